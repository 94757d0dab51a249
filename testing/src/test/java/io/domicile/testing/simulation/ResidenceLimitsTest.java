package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.BR;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static io.domicile.testing.simulation.ForgottenMoveRecoveryTest.takeBackups;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.recovery.Attestation;
import io.domicile.protocol.wire.CreateCustomer;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RequestFrame;
import io.domicile.testing.KnownBugException;
import io.domicile.testing.simulation.ForgottenMoveRecoveryTest.Backup;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The cases in which a jurisdiction receives or keeps a customer's data after {@code done}. */
class ResidenceLimitsTest {
    @Test
    @ExpectedToFail(value = "The check and the socket write are not atomic", withExceptions = KnownBugException.class)
    void pausedClientSendsNoContentsAfterDone() {
        FaultScript.run(script -> {
            SimulatedClient client = script.cluster.listClients(EU).getLast();
            client.writeInterceptor = (frame, write) -> {
                if (hasContents(script, frame) && !client.machine.isPaused()) {
                    client.machine.pause();
                }
                client.machine.runTask(write);
            };
            client.submit(script.createPut("other", "value"), null, _ -> {});
            script.waitUntil(client.machine::isPaused);
            client.writeInterceptor = (_, write) -> write.run();
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);

            checkInvariant(Invariant.RESIDENCY, () -> {
                client.machine.resume();
                script.runForMillis(1_000);
            });
        });
    }

    @Test
    @ExpectedToFail(value = "The issuer takes a lost id for an unused one", withExceptions = KnownBugException.class)
    void clientSendsNoContentsOfDepartedCustomerWhoseCreationIsLost() {
        FaultScript.runWithoutCustomer(script -> {
            List<Backup> backups = takeBackups(script);
            script.initializeCustomer();
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            assertThat(sendsContentsToIssuer(script)).as("before the recovery").isFalse();

            Runnable endLoss = RecoveryAttestationTest.restoreBackups(script, backups);
            for (int jurisdiction : List.of(EU, US, BR)) {
                RecoveryAttestationTest.startRecovery(
                        script, jurisdiction, new Attestation(OptionalInt.of(0), true, false));
            }
            script.recoverJurisdiction(EU, endLoss);

            KnownBugException.throwIf(sendsContentsToIssuer(script), "a client has sent contents to eu");
        });
    }

    /** The neighbor's digest is the one that a node of release 0.3.0 with a wrong secret has computed for the same id. */
    @Test
    @ExpectedToFail(value = "An erasure finds a customer only by its digest", withExceptions = KnownBugException.class)
    void erasureRemovesDuplicateWithAnotherDigest() {
        FaultScript.runWithUncreatedNeighbor(script -> {
            script.initializeCustomer();
            Request.Builder duplicate = script.neighbors
                    .getFirst()
                    .createRequest()
                    .setCreateCustomer(CreateCustomer.newBuilder().setCustomerId(script.customer.id()));
            assertThat(script.await(script.startUnrecordedCall(duplicate.build()))
                            .hasPlacement())
                    .isTrue();

            checkInvariant(Invariant.ERASURE, () -> RegionRecoveryTest.eraseCustomer(script, EU));
        });
    }

    /** Repeats a put for 10 s, so that the client has time to fetch a new filter of non-residents. */
    private static boolean sendsContentsToIssuer(FaultScript script) {
        AtomicBoolean hasSentContents = new AtomicBoolean();
        script.cluster.listClients(EU).getFirst().writeInterceptor = (frame, write) -> {
            hasSentContents.compareAndSet(false, hasContents(script, frame));
            write.run();
        };
        for (int count = 0; count < 20; count++) {
            assertThat(script.await(script.startUnrecordedCall(script.createPut("key", "new")))
                            .hasTransaction())
                    .isFalse();
            script.runForMillis(500);
        }
        return hasSentContents.get();
    }

    private static boolean hasContents(FaultScript script, RequestFrame frame) {
        return (Markers.findCustomers(frame.toByteString().toString(ISO_8859_1), false) & script.customer.getMask())
                != 0;
    }

    /** Reports a violation of {@code invariant} during {@code steps} as the known bug, and rethrows any other. */
    private static void checkInvariant(Invariant invariant, Runnable steps) {
        try {
            steps.run();
        } catch (InvariantViolation violation) {
            KnownBugException.throwIf(violation.getInvariant() == invariant, String.valueOf(violation.getMessage()));
            throw violation;
        }
    }
}
