package io.domicile.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.cli.console.Console;
import io.domicile.core.recovery.Attestation;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.HoldState;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecoveryEvidenceTest {
    private static final Topology TOPOLOGY =
            new Topology("test", 1, 1, List.of(createJurisdiction("eu", 0), createJurisdiction("us", 3)), List.of());

    @Test
    void keepsTheRevocationsOfARegionThatIsNewerThanTheMap(@TempDir Path directory) throws IOException {
        Path auditLog = Files.write(
                directory.resolve("audit.jsonl"),
                List.of(
                        formatRevocation("eu-1-0", "eu-1"),
                        formatRevocation("eu-2-0", "eu-4"),
                        formatRevocation("eu-5-0", "eu-5"),
                        formatRevocation("us-1-0", "us-1"),
                        formatRevocation("us-2-0", "us-4")));
        RecoveryEvidence evidence = createEvidence();

        evidence.readAuditLogs(auditLog);

        assertThat(evidence.listRevokedUsers())
                .extracting(Topology.User::region)
                .containsExactlyInAnyOrder("eu-1", "eu-4", "eu-5");
    }

    @Test
    void listsAuditedMovesAbroadUnlessAbortedOrReversed(@TempDir Path directory) throws IOException {
        String departed = "a".repeat(32);
        String aborted = "b".repeat(32);
        String returned = "c".repeat(32);
        RecoveryEvidence evidence = createEvidence();

        evidence.readAuditLogs(Files.write(
                directory.resolve("audit.jsonl"),
                List.of(
                        formatAcceptedOrder("move", departed + "-1", "us-1"),
                        formatAcceptedOrder("move", aborted + "-1", "us-1"),
                        formatAcceptedOrder("abort", aborted + "-1", ""),
                        formatAcceptedOrder("move", returned + "-1", "us-1"),
                        formatAcceptedOrder("move", returned + "-2", "eu-1"))));

        assertThat(evidence.listMovesAbroad()).containsExactly(MoveId.parse(departed + "-1"));
    }

    @Test
    void listsFirstAuditedAttemptOfEachErasure(@TempDir Path directory) throws IOException {
        MoveId original = MoveId.parse("a".repeat(32) + "-2");
        MoveId repeated = new MoveId(original.digest(), 1_000_001);
        MoveId afterRecovery = MoveId.parse("b".repeat(32) + "-2000001");
        RecoveryEvidence evidence = createEvidence();

        evidence.readAuditLogs(Files.write(
                directory.resolve("audit.jsonl"),
                Stream.of(repeated, original, afterRecovery)
                        .map(id -> formatAcceptedOrder("erase", id.toString(), ""))
                        .toList()));

        assertThat(evidence.listErasureIds(evidence.listErased())).containsExactlyInAnyOrder(original, afterRecovery);
    }

    @ParameterizedTest
    @CsvSource({"add_backup,target,vault", "move,destination,uk-1"})
    void refusesAuditedHolderThatMapsLack(String action, String field, String name, @TempDir Path directory)
            throws IOException {
        RecoveryEvidence evidence = createEvidence();
        evidence.readAuditLogs(Files.writeString(
                directory.resolve("audit.jsonl"),
                """
                {"format_version": 1, "id": "1", "node": "eu-1-0", "order": {"action": "%s", "%s": "%s"}}
                {"format_version": 1, "id": "1", "outcome": "accepted", "move_id": "%s-1"}
                """.formatted(action, field, name, "a".repeat(32))
                        + formatAcceptedOrder("move", "b".repeat(32) + "-1", "us-4")));

        assertThatThrownBy(() -> evidence.requireListedMembers(TOPOLOGY, Attestation.NONE))
                .hasMessageContaining("--attest-absent " + name);
        evidence.requireListedMembers(
                TOPOLOGY, new Attestation(OptionalInt.empty(), true, false, false, List.of(name)));
    }

    @Test
    void listsNewestPurgeThatIsNotAborted(@TempDir Path directory) throws IOException {
        String digest = "a".repeat(32);
        RecoveryEvidence evidence = createEvidence();

        evidence.readAuditLogs(Files.write(
                directory.resolve("audit.jsonl"),
                List.of(
                        formatAcceptedOrder("purge", digest + "-1", ""),
                        formatAcceptedOrder("purge", digest + "-2", ""),
                        formatAcceptedOrder("purge", digest + "-3", ""),
                        formatAcceptedOrder("abort", digest + "-3", ""))));

        assertThat(evidence.listPurges()).containsExactly(MoveId.parse(digest + "-2"));
    }

    /** A removal with a stated result follows at minute 10. The order of the put has no stated result, as in release 0.4.0. */
    @ParameterizedTest
    @CsvSource({"accepted,20,true", "outcome_unknown,20,true", "too_large,20,false", "accepted,5,false"})
    void countsPutWithoutStateUnlessRefusedOrSuperseded(
            String outcome, int minute, boolean expectsHold, @TempDir Path directory) throws IOException {
        RecoveryEvidence evidence = createEvidence();

        evidence.readAuditLogs(
                Files.writeString(directory.resolve("audit.jsonl"), """
                {"format_version": 1, "id": "1", "time": "2027-01-01T00:%2$02d:00Z", "order": {"action": "put_hold", "customer_digest": "%3$s"}}
                {"format_version": 1, "id": "1", "outcome": "%1$s"}
                {"format_version": 1, "id": "2", "time": "2027-01-01T00:10:00Z", "order": {"action": "remove_hold", "customer_digest": "%3$s"}}
                {"format_version": 1, "id": "2", "time": "2027-01-01T00:10:00Z", "outcome": "accepted", "holds": {"commit_time": 7}}
                """.formatted(outcome, minute, "a".repeat(32))));

        assertThat(evidence.listHoldStates().values())
                .map(HoldState::getHasHolds)
                .containsExactly(expectsHold);
    }

    private static RecoveryEvidence createEvidence() {
        return new RecoveryEvidence(new Console(InputStream.nullInputStream(), System.out, System.err), TOPOLOGY, "eu");
    }

    private static String formatAcceptedOrder(String action, String moveId, String destination) {
        return """
                {"format_version": 1, "id": "%1$s-%2$s", "order": {"action": "%1$s", "destination": "%3$s", "customer_digest": "%4$s"}}
                {"format_version": 1, "id": "%1$s-%2$s", "outcome": "accepted", "move_id": "%2$s"}
                """.formatted(action, moveId, destination, MoveId.parse(moveId).digest());
    }

    private static Topology.Jurisdiction createJurisdiction(String name, int firstNodeId) {
        return new Topology.Jurisdiction(
                name,
                IntStream.rangeClosed(1, 3)
                        .mapToObj(number -> new Topology.Region(
                                name + "-" + number,
                                List.of(new Topology.Node(
                                        firstNodeId + number - 1, name + "-" + number + "-0", "127.0.0.1", 1, 2, 3))))
                        .toList());
    }

    private static String formatRevocation(String node, String region) {
        return """
                {"format_version": 1, "id": "%1$s", "node": "%1$s", \
                "order": {"action": "revoke", "revoked_users": [{"region": "%2$s", "name": "alice"}]}}\
                """.formatted(node, region);
    }
}
