package io.domicile.cli.operator;

import io.domicile.cli.connection.ConnectionOptions;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.Table;
import io.domicile.protocol.Role;
import io.domicile.server.admin.AdminRequest;
import io.domicile.server.admin.AdminRequest.History;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code history} command. */
@Command(name = "history", description = "Show the disk retirements and region recoveries, with their time and user.")
public final class HistoryCommand implements Runnable {
    private final Console console;

    @Mixin
    private ConnectionOptions connection;

    public HistoryCommand(Console console) {
        this.console = console;
    }

    @Override
    public void run() {
        try (Router router = connection.connect(Role.ADMIN)) {
            History history = new History(router.listSelectedJurisdictions().stream()
                    .flatMap(name -> router
                            .getAdminClient(name)
                            .executeRequest(new AdminRequest.ReadHistory(), History.class)
                            .entries()
                            .stream())
                    .toList());
            Table table = new Table("JURISDICTION", "TIME", "USER", "ACTION", "DETAILS");
            history.entries()
                    .forEach(entry -> table.addRow(
                            entry.jurisdiction(), entry.time(), entry.user(), entry.action(), entry.details()));
            console.printResult(history, () -> table);
        }
    }
}
