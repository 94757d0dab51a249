package io.domicile.cli.operator;

import static io.domicile.cli.console.CommandException.requireArgument;

import io.domicile.cli.connection.ConnectionOptions;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.Table;
import io.domicile.protocol.Role;
import io.domicile.server.admin.AdminRequest;
import io.domicile.server.admin.DiskState;
import java.util.HexFormat;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code disk} commands. */
@Command(name = "disk", description = "List the disks that may hold data, and retire destroyed ones.")
public final class DiskCommand {

    private final Console console;

    private record Result(List<DiskState> disks) {}

    public DiskCommand(Console console) {
        this.console = console;
    }

    @Command(name = "list", description = "Show every disk that a move must account for.")
    void listDisks(@Mixin ConnectionOptions connection) {
        try (Router router = connection.connect(Role.ADMIN)) {
            List<DiskState> disks = JurisdictionReports.fetchForListing(router, console).stream()
                    .flatMap(each -> DiskState.listDisks(router.getTopology(), each.reports()).stream())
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
        try (Router router = connection.connect(Role.ADMIN)) {
            DiskState retired = router.getAdminClientOfNode(nodeName)
                    .executeRequest(new AdminRequest.RetireDisk(nodeName, diskId), DiskState.class);
            console.printResult(retired, () -> "Disk %s of node %s is retired.".formatted(retired.diskId(), nodeName));
        }
    }
}
