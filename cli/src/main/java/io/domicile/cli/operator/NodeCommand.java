package io.domicile.cli.operator;

import io.domicile.cli.connection.ConnectionOptions;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.Table;
import io.domicile.cli.health.NodeHealth;
import io.domicile.protocol.Role;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code node} commands. */
@Command(name = "node", description = "Inspect nodes.")
public final class NodeCommand {
    private final Console console;

    private record Result(List<NodeHealth> nodes) {}

    public NodeCommand(Console console) {
        this.console = console;
    }

    @Command(name = "list", description = "Show each node's state, replicas and leaderships.")
    void listNodes(@Mixin ConnectionOptions connection) {
        try (Router router = connection.connect(Role.ADMIN)) {
            List<NodeHealth> nodes = JurisdictionReports.fetchAll(router).stream()
                    .flatMap(reports -> reports.health().nodes().stream())
                    .toList();
            Table table = new Table("NODE", "REGION", "ENDPOINT", "STATE", "REPLICAS", "GROUPS LED");
            for (NodeHealth node : nodes) {
                table.addRow(
                        node.name(),
                        node.region(),
                        node.endpoint(),
                        node.state(),
                        node.replicaCount(),
                        node.leaderCount());
            }
            console.printResult(new Result(nodes), () -> table);
        }
    }
}
