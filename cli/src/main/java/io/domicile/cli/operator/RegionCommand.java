package io.domicile.cli.operator;

import static java.util.Objects.requireNonNullElse;

import io.domicile.cli.connection.ConnectionOptions;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.cli.deploy.TopologyFile;
import io.domicile.core.catalog.MapEdits;
import io.domicile.core.catalog.NodeAddress;
import io.domicile.core.recovery.Attestation;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.server.admin.AdminRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code region} commands. */
@Command(name = "region", description = "Replace a lost region, or recover from the loss of two.")
public final class RegionCommand {
    private static final Pattern NODE =
            Pattern.compile("(?<name>[^=]+)=(?:\\[(?<ipv6>[^\\]]+)]|(?<host>[^:]+))(?::(?<port>\\d{1,5}))?");

    private static final String UNCHECKED_COUNT_FIELD = "unchecked_customer_count";

    private final Console console;

    public RegionCommand(Console console) {
        this.console = console;
    }

    @Command(
            name = "replace",
            description = "Remove all nodes of a lost region for good, and rebuild its replicas in a new region of the"
                    + " same jurisdiction. The customers at home in OLD are then at home in NEW.")
    void replaceRegion(
            @Parameters(paramLabel = "OLD", description = "The lost region.") String oldName,
            @Parameters(
                            paramLabel = "NEW",
                            description = "The new region: an unused name that starts with 'JURISDICTION-'.")
                    String newName,
            @Option(
                            names = "--node",
                            required = true,
                            paramLabel = "NAME=HOST[:PORT]",
                            description = "A node of the new region. It uses PORT (default 7100) and the next two."
                                    + " Repeatable.")
                    List<String> nodes,
            @Mixin InstallOptions options)
            throws IOException {
        List<NodeAddress> addresses =
                nodes.stream().map(RegionCommand::parseNode).toList();
        options.printNodes(console, options.createInstaller().replaceRegion(oldName, newName, addresses));
    }

    @Command(
            name = "recover",
            description =
                    "Restore service after two or three regions have lost their disks or got old ones. It can lose"
                            + " acknowledged writes. Start every node first, with the newest disk that exists or an empty one.")
    void recoverRegions(
            @Parameters(paramLabel = "SURVIVOR", description = "A region that has its disks, or restored ones.")
                    String survivor,
            @Option(names = "--accept-data-loss", description = "Without it, only state what may be lost.")
                    boolean acceptsDataLoss,
            @Option(
                            names = "--receipts",
                            paramLabel = "PATH",
                            description =
                                    "A receipt, or a directory of them, whose erasures, moves and purges are enforced. Repeatable.")
                    @Nullable
                    List<Path> receipts,
            @Option(
                            names = "--audit-logs",
                            paramLabel = "PATH",
                            description =
                                    "An audit log file, or a directory of them, whose erasures, moves, purges and legal holds"
                                            + " are enforced. Repeatable.")
                    @Nullable
                    List<Path> auditLogs,
            @Option(
                            names = "--accept-lost-erasures",
                            description = "Proceed without --receipts and --audit-logs although erased customers can"
                                    + " reappear. The audit log records it.")
                    boolean acceptsLostErasures,
            @Option(
                            names = "--accept-lost-moves",
                            description = "Proceed without --receipts and --audit-logs although customers can be served"
                                    + " in a jurisdiction that they had left. The audit log records it.")
                    boolean acceptsLostMoves,
            @Option(
                            names = "--attest-absent",
                            paramLabel = "NAME",
                            description =
                                    "Attest that a backup agent, region or jurisdiction that the maps lack does not"
                                            + " exist, or that its disks are destroyed. The audit log records it. Repeatable.")
                    @Nullable
                    List<String> absentNames,
            @Option(
                            names = "--highest-recovery",
                            paramLabel = "N",
                            description = "Attest that no earlier recovery of any jurisdiction had a number above N."
                                    + " Required if no jurisdiction is intact. The audit log records it.")
                    @Nullable
                    Integer highestRecovery,
            @Option(
                            names = "--accept-partial-transactions",
                            description =
                                    "Proceed although the disks' ages differ by more than 20 hours, so that half of"
                                            + " an older transaction across customers can be served.")
                    boolean acceptsPartialTransactions,
            @Mixin ConnectionOptions connection)
            throws IOException {
        try (Router router = connection.connect(Role.ADMIN)) {
            Topology.Location location = MapEdits.locateRegion(router.getTopology(), survivor);
            RecoveryEvidence evidence = new RecoveryEvidence(
                    console, router.getTopology(), location.jurisdiction().name());
            for (Path path : requireNonNullElse(receipts, List.<Path>of())) {
                evidence.readReceipts(path, connection::readReceiptAuthorities);
            }
            for (Path path : requireNonNullElse(auditLogs, List.<Path>of())) {
                evidence.readAuditLogs(path);
            }
            RegionRecovery recovery = new RegionRecovery(router, console, location, acceptsPartialTransactions);
            Attestation attestation = new Attestation(
                    highestRecovery == null ? OptionalInt.empty() : OptionalInt.of(highestRecovery),
                    receipts != null || auditLogs != null,
                    acceptsLostErasures,
                    acceptsLostMoves,
                    requireNonNullElse(absentNames, List.of()));
            RegionRecovery.Result result = recovery.recoverRegions(acceptsDataLoss, evidence, attestation);
            RegionRecovery.Result reported = acceptsDataLoss && result.incarnation() == 0
                    ? recordInterruptedRecovery(router, recovery.readLastRecovery(evidence))
                            .map(_ -> recovery.finishLastRecovery(evidence))
                            .orElseGet(() -> mayHaveUncheckedCustomers(router, result.jurisdiction())
                                    ? recovery.repeatSearch()
                                            .map(result::withSearch)
                                            .orElse(result)
                                    : result)
                    : result;
            console.printResult(reported, reported::formatText);
            reported.quarantine().describeUndonePurges(evidence.listPurges()).forEach(console::printProgress);
            if (result.incarnation() > 0) {
                recordRecovery(router, result, /* hasSearched= */ true);
            }
            if (reported.incarnation() > 0) {
                saveMap(router, connection, reported.jurisdiction());
            }
            int quarantinedCount = reported.quarantine().quarantinedCustomerCount();
            if (quarantinedCount > 0) {
                throw new CommandException(
                        "customers_quarantined",
                        "jurisdiction %s serves, and has %d quarantined customers; see 'customer list --quarantined'"
                                .formatted(reported.jurisdiction(), quarantinedCount));
            }
            reported.search().requireAllChecked();
        }
    }

    /** Returns the last recovery if the history lacked it. The history keeps the first entry for each recovery. */
    private Optional<RegionRecovery.Result> recordInterruptedRecovery(Router router, RegionRecovery.Result last) {
        if (last.incarnation() == 0) {
            return Optional.empty();
        }
        long recordedCount = listRecordedRecoveries(router, last.jurisdiction()).size();
        recordRecovery(router, last, /* hasSearched= */ false);
        if (listRecordedRecoveries(router, last.jurisdiction()).size() == recordedCount) {
            return Optional.empty();
        }
        console.printProgress(last.possibleLoss());
        return Optional.of(last);
    }

    /** Only the history shows that the search of the last recovery has checked all customers. */
    private static boolean mayHaveUncheckedCustomers(Router router, String jurisdiction) {
        List<AdminRequest.History.Entry> entries = listRecordedRecoveries(router, jurisdiction);
        return !entries.isEmpty()
                && !(entries.getLast().details().get(UNCHECKED_COUNT_FIELD) instanceof Number count
                        && count.intValue() == 0);
    }

    /** The oldest is first. */
    private static List<AdminRequest.History.Entry> listRecordedRecoveries(Router router, String jurisdiction) {
        return router
                .getAdminClient(jurisdiction)
                .executeRequest(new AdminRequest.ReadHistory(), AdminRequest.History.class)
                .entries()
                .stream()
                .filter(entry -> entry.action().equals("recover"))
                .toList();
    }

    /** The map's version shows the incarnation to a later recovery from the same copies. */
    private void saveMap(Router router, ConnectionOptions connection, String jurisdiction) {
        try {
            connection.saveTopology(
                    router.getAdminClient(jurisdiction).executeRequest(new AdminRequest.ReadMap(), Topology.class));
        } catch (CommandException | IOException e) {
            console.printProgress("warning: cluster.json lacks the map of this recovery: " + e.getMessage());
        }
    }

    private void recordRecovery(Router router, RegionRecovery.Result result, boolean hasSearched) {
        Map<String, Object> details = new TreeMap<>(Map.of(
                "rebuilt_nodes",
                result.rebuiltNodes(),
                "reerased_customers",
                result.reerasedCustomers(),
                "quarantined_customer_count",
                result.quarantine().quarantinedCustomerCount(),
                "lost_customers",
                result.quarantine().lostCustomers(),
                "undone_moves",
                result.quarantine().undoneMoves(),
                "uncertain_erasures",
                result.uncertainErasures(),
                "unrepeated_erasures",
                result.unrepeatedErasures(),
                "customers_with_gaps",
                result.quarantine().customersWithGaps(),
                "rolled_back_customers",
                result.rolledBackCustomers()));
        if (hasSearched) {
            details.put(
                    UNCHECKED_COUNT_FIELD, result.search().uncheckedCustomers().size());
        }
        if (result.newestWriteAt() != null) {
            details.put("newest_write_at", result.newestWriteAt());
        }
        try {
            router.getAdminClient(result.jurisdiction())
                    .executeRequest(
                            new AdminRequest.RecordRecovery(result.incarnation(), details),
                            AdminRequest.History.Entry.class);
        } catch (CommandException e) {
            console.printProgress(
                    "warning: 'history' will not list this recovery, so keep this output: " + e.getMessage());
        }
    }

    private static NodeAddress parseNode(String text) {
        Matcher matcher = NODE.matcher(text);
        CommandException.requireArgument(
                matcher.matches(),
                "--node must be NAME=HOST or NAME=HOST:PORT, with an IPv6 address in brackets, not '" + text + "'");
        String host = matcher.group("host") == null ? matcher.group("ipv6") : matcher.group("host");
        Integer port = matcher.group("port") == null ? null : Integer.valueOf(matcher.group("port"));
        return new TopologyFile.NodeEntry(matcher.group("name"), host, port, null, null).createAddress();
    }
}
