package io.domicile.cli.audit;

import io.domicile.cli.console.Table;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** The result of {@code audit}. */
record AuditReport(boolean passed, int findingCount, List<NodeReport> nodes) {
    private static final int MAX_PRINTED_FINDINGS = 100;

    /**
     * The result for one data directory.
     *
     * @param customerCount the customers with data that may be there, which shows that the scan can see stored data
     */
    record NodeReport(
            String node,
            Path dataDirectory,
            String diskId,
            long scannedBytes,
            long customerCount,
            List<Finding> findings) {}

    static AuditReport summarize(List<NodeReport> nodes) {
        int findingCount =
                nodes.stream().mapToInt(node -> node.findings().size()).sum();
        return new AuditReport(findingCount == 0, findingCount, nodes);
    }

    String renderText() {
        Table summary = new Table("NODE", "DISK", "SCANNED MIB", "CUSTOMERS", "FINDINGS");
        Table findings = new Table("NODE", "KIND", "PATH", "DIGEST", "DETAIL");
        boolean truncated = false;
        for (NodeReport node : nodes) {
            summary.addRow(
                    node.node(),
                    node.diskId(),
                    node.scannedBytes() >> 20,
                    node.customerCount(),
                    node.findings().size());
            truncated |= node.findings().size() > MAX_PRINTED_FINDINGS;
            node.findings().stream()
                    .limit(MAX_PRINTED_FINDINGS)
                    .forEach(finding -> findings.addRow(
                            node.node(),
                            finding.kind().getKindName(),
                            finding.path(),
                            Objects.toString(finding.digest(), "-"),
                            finding.detail()));
        }
        String note =
                truncated ? "\nAt most " + MAX_PRINTED_FINDINGS + " per node are shown; --output json lists all." : "";
        return summary + "\n\n" + (passed ? "All data may be where it is." : findings + note);
    }
}
