package io.domicile.testing.harness;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.testing.harness.RunLog.Check;
import java.io.IOException;
import java.nio.file.Path;

/** Runs {@code audit} on every data directory of a stopped cluster, those of removed nodes included. */
final class AuditChecker {
    private AuditChecker() {}

    static void checkCluster(Path clusterDirectory, RunLog log) throws IOException {
        CommandRunner.Result result = new CommandRunner(clusterDirectory).runCommand("audit");
        long customerCount = 0;
        for (JsonNode node : result.parseOutput().path("nodes")) {
            log.incrementCounter("audited_nodes");
            customerCount += node.required("customer_count").asLong();
            for (JsonNode finding : node.required("findings")) {
                log.reportViolation(Check.AUDIT, node.required("node").asText() + ": " + finding);
            }
        }
        log.recordMaximum("audited_customer_copies", customerCount);
        if (result.exitCode() != 0 || customerCount == 0) {
            log.reportViolation(
                    Check.AUDIT,
                    "audit exited with %d after %d customers: %s"
                            .formatted(result.exitCode(), customerCount, result.stderr()));
        }
    }
}
