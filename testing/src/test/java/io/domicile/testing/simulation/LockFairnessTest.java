package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.core.replica.Checkpointer;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.testing.KnownBugException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A transaction gets its lock beside a few clients that keep paying from the same customer. */
class LockFairnessTest {
    private static final int CLIENT_COUNT = 8;
    private static final int TRANSACTION_COUNT = 10;

    private boolean hasLoad = true;
    private int paymentCount;

    /** One payment of each client takes 2.5 s in all, which is half of the request timeout. */
    @Test
    @ExpectedToFail(value = "A prepare loses its queue position after 1 s", withExceptions = KnownBugException.class)
    void commitsTransactionThatWaitsLongerThanOneAttempt() {
        TransferScript.run(transfers -> {
            List<Failure> failures = collectFailures(
                    transfers, TransferScript.createAdd(transfers.payer, 0), /* decideDelayMillis= */ 250);

            KnownBugException.checkPromise(() -> assertThat(failures).isEmpty());
        });
    }

    @Test
    void commitsTransactionWhoseRecordsExceedCache() {
        TransferScript.run(transfers -> {
            Request.Builder write = TransferScript.createAdd(transfers.payer, 0);
            Request.Builder read = TransferScript.createAdd(transfers.payer, 0);
            for (int index = 0; index < 20; index++) {
                Operation.Builder access = Operation.newBuilder()
                        .setKey(ByteString.copyFromUtf8(index + Markers.createContentsMarker(transfers.payer.index())));
                read.getTransactionBuilder().addOperations(access);
                write.getTransactionBuilder()
                        .addOperations(access.setType(OperationType.OPERATION_TYPE_PUT)
                                .setValue(ByteString.copyFromUtf8("v".repeat(500))));
            }
            assertThat(transfers.call(EU, transfers.payer, write).hasFailure()).isFalse();
            transfers.script.runForMillis((int) Checkpointer.MAX_INTERVAL_MILLIS + 10_000);
            Cluster cluster = transfers.script.cluster;
            cluster.storeSettings = cluster.storeSettings.withCacheBytes(2_000, 0);
            cluster.listNodes(EU).forEach(node -> node.holdDown(/* losesPower= */ false));
            cluster.listNodes(EU).forEach(SimulatedNode::release);
            transfers.script.waitUntilSettled();

            assertThat(collectFailures(transfers, read, /* decideDelayMillis= */ 0))
                    .isEmpty();
        });
    }

    /** Sends transactions with {@code payerPart} one after another, while the other clients delay each decide. */
    private List<Failure> collectFailures(TransferScript transfers, Request.Builder payerPart, int decideDelayMillis) {
        List<Request.Builder> parts = List.of(payerPart, TransferScript.createAdd(transfers.payee, 0));
        assertThat(transfers.transact("", parts).failure()).as("without load").isNull();
        for (int count = 0; count < CLIENT_COUNT; count++) {
            transfers.script.runForMillis(1);
            repeatPayment(transfers, startCoordinator(transfers, decideDelayMillis));
        }
        transfers.script.runForMillis(3_000);

        List<Failure> failures = new ArrayList<>();
        for (int count = 0; count < TRANSACTION_COUNT; count++) {
            int previousPaymentCount = paymentCount;
            Failure failure = transfers.transact("", parts).failure();
            if (failure != null) {
                assertThat(failure.getCode()).isEqualTo(FailureCode.FAILURE_CODE_UNAVAILABLE);
                assertThat(paymentCount - previousPaymentCount)
                        .as("payments that have committed meanwhile, at most one per client of which is older")
                        .isGreaterThan(CLIENT_COUNT);
                failures.add(failure);
            }
        }
        hasLoad = false;
        return failures;
    }

    private void repeatPayment(TransferScript transfers, SimulatedCoordinator coordinator) {
        if (hasLoad) {
            TransferScript.startPayment(coordinator, transfers.payer, transfers.payee, 0, "")
                    .thenAccept(outcome -> {
                        paymentCount += outcome.failure() == null ? 1 : 0;
                        repeatPayment(transfers, coordinator);
                    });
        }
    }

    private static SimulatedCoordinator startCoordinator(TransferScript transfers, int decideDelayMillis) {
        Cluster cluster = transfers.script.cluster;
        return new SimulatedCoordinator(
                cluster,
                transfers.script.recorder,
                cluster.listClients(EU).getLast().machine,
                cluster.environment.createRandom("coordinator " + transfers.script.getNowMillis()),
                (request, sender) -> cluster.environment.events.scheduleMillis(
                        TransferScript.DECIDE.test(request) ? decideDelayMillis : 0, sender));
    }
}
