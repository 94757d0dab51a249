package io.domicile.cli.operator;

import static io.domicile.cli.console.CommandException.requireArgument;

import io.domicile.cli.connection.ConnectionOptions;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.Polling;
import io.domicile.cli.console.ProgressThrottle;
import io.domicile.cli.console.Table;
import io.domicile.cli.health.JurisdictionHealth;
import io.domicile.client.BlockingClient;
import io.domicile.client.ShardReport;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code disk} commands. */
@Command(name = "disk", description = "List the disks that may hold data, and retire destroyed ones.")
public final class DiskCommand {
    private static final Duration RETIRE_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration RETIRE_INTERVAL = Duration.ofMillis(250);

    private final Console console;

    private record Result(List<Disk> disks) {}

    public DiskCommand(Console console) {
        this.console = console;
    }

    @Command(name = "list", description = "Show every disk that a move must account for.")
    void listDisks(@Mixin ConnectionOptions connection) {
        try (Router router = connection.connect(Role.ADMIN)) {
            List<Disk> disks = JurisdictionReports.fetchForListing(router, console).stream()
                    .flatMap(each -> Disk.listDisks(router.getTopology(), each.reports()).stream())
                    .toList();
            Table table = new Table("NODE", "DISK", "STATE");
            disks.forEach(disk -> table.addRow(disk.node(), disk.diskId(), disk.state()));
            console.printResult(new Result(disks), () -> table);
        }
    }

    @Command(
            name = "retire",
            description = "Attest that a disk is destroyed, so that moves stop waiting for it. Receipts record the"
                    + " attestation. It cannot be undone.")
    void retireDisk(
            @Parameters(paramLabel = "NODE", description = "The node that had the disk.") String nodeName,
            @Parameters(paramLabel = "DISK", description = "The disk id from 'disk list'.") String diskIdText,
            @Mixin ConnectionOptions connection) {
        requireArgument(diskIdText.matches("\\p{XDigit}{1,16}"), "DISK must be 1 to 16 hexadecimal digits");
        long diskId = HexFormat.fromHexDigitsToLong(diskIdText);
        Disk retired = new Disk(nodeName, HexFormat.of().toHexDigits(diskId), Disk.RETIRED);
        try (Router router = connection.connect(Role.ADMIN)) {
            Topology.Node node = router.findNode(nodeName);
            String jurisdiction =
                    router.getTopology().locateNode(node.id()).jurisdiction().name();
            JurisdictionReports current = JurisdictionReports.fetch(router, jurisdiction);
            requireRetirable(retired, router.getTopology(), current);

            BlockingClient client = router.getClient(jurisdiction).asBlocking();
            ProgressThrottle throttle = new ProgressThrottle(console::printProgress);
            boolean finished = Polling.waitUntil(RETIRE_TIMEOUT, RETIRE_INTERVAL, () -> {
                throttle.reportProgress(() -> "waiting for every partition to commit the attestation");
                List<ShardReport> reports = client.retireDisk(node.id(), diskId);
                Topology topology = router.getTopology();
                // Unless every group has a leader, a partition that lacks the attestation may be missing from reports.
                return Disk.listDisks(topology, reports).contains(retired)
                        && JurisdictionHealth.create(topology, jurisdiction, reports)
                                .serving();
            });
            if (!finished) {
                throw new CommandException(
                        CommandException.UNAVAILABLE,
                        "not every partition committed the attestation within %d s; repeat the command"
                                .formatted(RETIRE_TIMEOUT.toSeconds()));
            }
        }
        console.printResult(retired, () -> "Disk %s of node %s is retired.".formatted(retired.diskId(), nodeName));
    }

    private static void requireRetirable(Disk target, Topology topology, JurisdictionReports reports) {
        if (!reports.health().serving()) {
            throw new CommandException(
                    CommandException.UNAVAILABLE,
                    "jurisdiction " + reports.health().name() + " is not serving; see 'status'");
        }
        Disk disk = Disk.listDisks(topology, reports.reports()).stream()
                .filter(each ->
                        each.node().equals(target.node()) && each.diskId().equals(target.diskId()))
                .findFirst()
                .orElseThrow(() -> CommandException.createInvalidArgument(
                        "node %s never had disk %s; see 'disk list'".formatted(target.node(), target.diskId())));
        requireArgument(
                !disk.state().equals(Disk.IN_USE),
                "node %s is running with disk %s, so the disk is not destroyed".formatted(disk.node(), disk.diskId()));
    }
}
