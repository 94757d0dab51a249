package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.domicile.bench.BenchCluster;
import io.domicile.cli.bench.DirectoryBenchCluster;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.client.DomicileClient;
import io.domicile.client.Move;
import io.domicile.client.SignedReceipt;
import io.domicile.protocol.Role;
import io.domicile.protocol.wire.Signed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The checks and figures of {@code bench} that need real nodes. Latencies are not asserted. */
class BenchIT {
    private static final String WORKLOAD = """
            {"format_version": 1, "name": "small", "customers": 100, "rate": 50, "duration_seconds": 3,
             "cohorts": [{"name": "all", "weight": 1, "jurisdictions": {"eu": 1}, "ledger": {"count": 1, "bytes": 64}}],
             "streams": [{"name": "payments", "cohort": "all", "weight": 1,
                          "operations": [{"type": "payment", "weight": 1}]}],
             "placement": {"cohort": "all", "rehomes_per_second": 5, "moves_per_second": 6}}""";

    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    @Test
    void checksSampledMovesAndReportsHostFigures(@TempDir Path directory) throws IOException {
        Path workloadFile = Files.writeString(directory.resolve("workload.json"), WORKLOAD);
        CommandResult result = CLUSTER.runCommand("bench", "--workload=" + workloadFile, "--output=json");
        assertThat(result.stdout()).as(result.stderr()).isNotEmpty();
        JsonNode report = ClusterExtension.MAPPER.readTree(result.stdout());

        assertThat(report.required("violation_examples")).isEmpty();
        assertThat(report.requiredAt("/move_checks/verified_receipt_count").asInt())
                .isPositive();
        assertThat(report.requiredAt("/move_checks/searched_move_count").asInt())
                .isPositive();
        assertThat(report.requiredAt("/faults/without_fault/unreachable_shard_count")
                        .asInt())
                .isZero();
        assertThat(report.required("steal_cores").isNumber()).isTrue();
        assertThat(report.required("void").isBoolean()).isTrue();
        assertThat(report.requiredAt("/traffic/windows/0/goodput_per_second").isNumber())
                .isTrue();
        // A temporary directory can be in memory or on an overlay.
        if (!report.required("notes").toString().contains("no block device")) {
            assertThat(report.required("device_bytes_per_write").asDouble()).isGreaterThan(3 * 64);
        }
    }

    @Test
    void acceptsOnlyIntactReceiptOfSameMove() throws IOException {
        ClusterDirectory directory = ClusterDirectory.open(CLUSTER.getDirectory());
        BenchCluster cluster = new DirectoryBenchCluster(directory, null, false);
        Curl admin = new Curl(CLUSTER, "eu-1", "admin");
        admin.createCustomer("eu:bench-receipt");
        String moveId = admin.moveCustomer("eu:bench-receipt", "us-1").getField("move_id");
        Move move;
        try (DomicileClient client =
                directory.createClientBuilder("eu-1", Role.ADMIN).build()) {
            move = client.asBlocking().getMove(moveId);
        }
        Signed receipt = move.receipt().orElseThrow().toMessage();
        Signed unsigned = receipt.toBuilder().setSignature(ByteString.EMPTY).build();

        assertThat(cluster.findReceiptError(move, "eu")).isEmpty();
        assertThat(cluster.findReceiptError(move, "us")).isPresent();
        assertThat(cluster.findReceiptError(copyMove(move, moveId, unsigned), "eu"))
                .isPresent();
        assertThat(cluster.findReceiptError(copyMove(move, moveId + "0", receipt), "eu"))
                .isPresent();
    }

    private static Move copyMove(Move move, String moveId, Signed receipt) {
        return new Move(
                moveId,
                move.state(),
                move.destinationJurisdiction(),
                move.destinationHome(),
                move.waitingFor(),
                Optional.of(SignedReceipt.of(receipt)),
                move.startedAtMillis(),
                move.finishedAtMillis());
    }
}
