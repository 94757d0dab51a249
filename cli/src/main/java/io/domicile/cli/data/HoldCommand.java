package io.domicile.cli.data;

import io.domicile.cli.connection.Router;
import io.domicile.cli.console.Console;
import io.domicile.client.BlockingClient;
import io.domicile.client.Hold;
import io.domicile.protocol.Role;
import io.domicile.server.json.HoldJson;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code customer hold} commands. */
@Command(name = "hold", description = "Add, remove and list legal holds, which forbid an erasure or a purge.")
public final class HoldCommand {
    private final Console console;

    public HoldCommand(Console console) {
        this.console = console;
    }

    @Command(name = "add", description = "Add a hold, or replace the one of the same name.")
    void addHold(
            @Mixin CustomerOptions customer,
            @Parameters(index = "1", paramLabel = "NAME", description = "The name of the hold, such as a case number.")
                    String name,
            @Option(names = "--blocks-move", description = "Also forbid a move to another jurisdiction.")
                    boolean blocksMove) {
        editHolds(customer, client -> client.putHold(customer.id, new Hold(name, blocksMove)));
    }

    @Command(name = "remove", description = "Remove a hold.")
    void removeHold(
            @Mixin CustomerOptions customer,
            @Parameters(index = "1", paramLabel = "NAME", description = "The name of the hold.") String name) {
        editHolds(customer, client -> client.removeHold(customer.id, name));
    }

    @Command(name = "list", description = "List the holds of a customer.")
    void listHolds(@Mixin CustomerOptions customer) {
        editHolds(customer, _ -> {});
    }

    /** Prints the holds after {@code edit}. */
    private void editHolds(CustomerOptions customer, Consumer<BlockingClient> edit) {
        try (Router router = customer.connection.connectForContents(Role.ADMIN, UnaryOperator.identity())) {
            router.route(customer.id, client -> {
                edit.accept(client);
                return client;
            });
            List<Hold> holds = router.route(customer.id, client -> client.listHolds(customer.id));
            console.printResult(
                    HoldJson.ListJson.of(holds),
                    () -> holds.isEmpty()
                            ? "no holds"
                            : holds.stream()
                                    .map(hold -> Console.escapeControlCharacters(hold.name())
                                            + (hold.blocksMove() ? " (blocks moves)" : ""))
                                    .collect(Collectors.joining("\n")));
        }
    }
}
