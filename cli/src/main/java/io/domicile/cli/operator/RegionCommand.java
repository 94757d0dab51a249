package io.domicile.cli.operator;

import io.domicile.cli.connection.ConnectionOptions;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.cli.deploy.TopologyFile;
import io.domicile.core.catalog.NodeAddress;
import io.domicile.protocol.Role;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code region} commands. */
@Command(name = "region", description = "Replace a lost region, or recover from the loss of two.")
public final class RegionCommand {
    private static final Pattern NODE =
            Pattern.compile("(?<name>[^=]+)=(?:\\[(?<ipv6>[^\\]]+)]|(?<host>[^:]+))(?::(?<port>\\d{1,5}))?");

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
                            description = "The new region: OLD again, or a name that starts with 'JURISDICTION-'.")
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
            description = "Rebuild two regions whose disks are lost from the third. It can lose acknowledged writes."
                    + " Start the nodes of the two regions with empty disks first.")
    void recoverRegions(
            @Parameters(paramLabel = "SURVIVOR", description = "The region that still has its disks.") String survivor,
            @Option(names = "--accept-data-loss", description = "Without it, only state what may be lost.")
                    boolean acceptsDataLoss,
            @Mixin ConnectionOptions connection) {
        try (Router router = connection.connect(Role.ADMIN)) {
            RegionRecovery.Result result =
                    new RegionRecovery(router, console, survivor).recoverRegions(acceptsDataLoss);
            console.printResult(result, result::formatText);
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
