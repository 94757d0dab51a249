package io.domicile.cli.data;

import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.ConfirmationOption;
import io.domicile.cli.console.Console;
import io.domicile.cli.feed.FeedPrinter;
import io.domicile.cli.operator.MoveOptions;
import io.domicile.cli.transfer.CustomerRestorer;
import io.domicile.client.CustomerChanges;
import io.domicile.client.Placement;
import io.domicile.protocol.Role;
import io.domicile.server.json.PlacementJson;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code customer} commands. */
@Command(
        name = "customer",
        description = "Create, list, locate, re-home, move, erase, purge, hold, restore and release customers.")
public final class CustomerCommand {
    private final Console console;

    public CustomerCommand(Console console) {
        this.console = console;
    }

    @Command(name = "create", description = "Create a customer in the jurisdiction that starts its id.")
    void createCustomer(
            @Mixin CustomerOptions customer,
            @Option(names = "--home", paramLabel = "REGION", description = "Default: the client's region.") @Nullable
                    String home,
            @Mixin IdempotencyOption idempotency) {
        try (Router router = customer.connection.connect(Role.APP)) {
            printPlacement(router.routeFrom(
                    Router.getIssuer(customer.id),
                    customer.id,
                    client -> client.asBlocking()
                            .createCustomer(
                                    customer.id,
                                    Objects.requireNonNullElse(home, client.getRegion()),
                                    idempotency.createRequestOptions())));
        }
    }

    @Command(name = "show", description = "Show a customer's jurisdiction, home and epoch. It also takes a digest.")
    void showCustomer(@Mixin CustomerOptions customer) {
        try (Router router = customer.connection.connect(Role.APP)) {
            printPlacement(router.routeIdOrDigest(customer.id, client -> client.locate(customer.id)));
        }
    }

    @Command(
            name = "list",
            description = "List the ids of the resident customers. With --output json, also their versions and homes.")
    void listCustomers(@Mixin CustomerListing listing) {
        listing.printCustomers(console);
    }

    @Command(name = "changes", description = "Print the changes of a customer that the feed retains, as JSON Lines.")
    void printChanges(
            @Mixin CustomerOptions customer,
            @Option(names = "--after-version", paramLabel = "VERSION", description = "Omit the changes up to VERSION.")
                    long afterVersion) {
        try (Router router = customer.connection.connectForContents(Role.FEED, UnaryOperator.identity())) {
            CustomerChanges page = new CustomerChanges(List.of(), false, afterVersion, true);
            while (page.hasMore()) {
                long version = page.version();
                page = router.route(customer.id, client -> client.readCustomerChanges(customer.id, version));
                if (page.hasGap()) {
                    console.printProgress("The feed lacks the changes that directly follow version " + version + ".");
                }
                FeedPrinter.printEvents(console, page.changes());
            }
        }
    }

    @Command(name = "rehome", description = "Make another region of the jurisdiction the home. No data is copied.")
    void rehomeCustomer(
            @Mixin CustomerOptions customer,
            @Option(names = "--home", required = true, paramLabel = "REGION", description = "The new home.")
                    String home,
            @Option(
                            names = "--pinned",
                            negatable = true,
                            description = "Whether the home stays where it is, whatever the traffic. Default: as now.")
                    @Nullable
                    Boolean pinned,
            @Mixin PlacementCommandOptions placement) {
        try (Router router = customer.connection.connect(Role.APP)) {
            printPlacement(router.routeFrom(
                    router.getJurisdictionOfRegion(home),
                    customer.id,
                    client ->
                            client.asBlocking().rehome(customer.id, home, pinned, placement.createPlacementOptions())));
        }
    }

    @Command(name = "move", description = "Move customers to another jurisdiction, and erase them from this one.")
    void moveCustomers(@Mixin CustomerMoveCommand command, @Mixin MoveOptions options)
            throws IOException, InterruptedException {
        command.moveCustomers(console, options);
    }

    @Command(
            name = "erase",
            description = "Erase a customer for good. Its id can never be used again. It also takes a digest.")
    void eraseCustomer(
            @Mixin CustomerOptions customer, @Mixin PlacementCommandOptions placement, @Mixin MoveOptions options) {
        try (Router router = customer.connection.connect(Role.ADMIN)) {
            StartedMove started = router.routeIdOrDigest(
                    customer.id,
                    client -> new StartedMove(
                            client, client.eraseCustomer(customer.id, placement.createPlacementOptions())));
            options.printStartedMove(console, started.source()::getMove, started.move());
        }
    }

    @Command(
            name = "purge",
            description =
                    "Erase a customer's deleted and overwritten records from all disks and backups. The customer stays.")
    void purgeCustomer(
            @Mixin CustomerOptions customer,
            @Mixin PlacementCommandOptions placement,
            @Mixin MoveOptions options,
            @Mixin ConfirmationOption confirmation) {
        confirmation.requireConfirmation("after a purge, no backup can restore an earlier state of the customer");
        try (Router router = customer.connection.connect(Role.ADMIN)) {
            StartedMove started = router.route(
                    customer.id,
                    client -> new StartedMove(
                            client, client.purgeCustomer(customer.id, placement.createPlacementOptions())));
            options.printStartedMove(console, _ -> started.readMove(router), started.move());
        }
    }

    @Command(
            name = "restore",
            description =
                    "Replace the records of a customer who is quarantined, or damaged on every replica, with those of an export.")
    void restoreCustomer(
            @Mixin CustomerOptions customer,
            @Parameters(index = "1", paramLabel = "FILE", description = "The export; - for stdin.") Path file,
            @Mixin ConfirmationOption confirmation) {
        try (Router router = customer.connection.connectForContents(Role.ADMIN, UnaryOperator.identity())) {
            CustomerRestorer.Result result = new CustomerRestorer(
                            router, customer.id, confirmation::requireConfirmation)
                    .restoreRecords(console, file);
            console.printResult(
                    result,
                    () -> "restored %d records; %s"
                            .formatted(
                                    result.recordCount(),
                                    result.hasLostKeys()
                                            ? "some idempotency keys may be lost; if the customer refuses new keys, 'customer release' ends that"
                                            : "all idempotency keys are kept"));
        }
    }

    @Command(
            name = "release",
            description =
                    "End a customer's quarantine, and serve its records as they are, or else accept that its restore has lost idempotency keys. It also takes a digest.")
    void releaseCustomer(@Mixin CustomerOptions customer, @Mixin ConfirmationOption confirmation) {
        confirmation.requireConfirmation(
                "a release serves the quarantined records, although the customer may have been erased or may have left their jurisdiction; after a restore that has lost idempotency keys, it lets their retries take effect again");
        try (Router router = customer.connection.connect(Role.ADMIN)) {
            printPlacement(router.routeIdOrDigest(customer.id, client -> client.releaseCustomer(customer.id)));
        }
    }

    @Command(
            name = "erase-duplicate",
            description =
                    "Erase the records that are quarantined as duplicate_id. The customer stays at its home. It also takes a digest.")
    void eraseDuplicate(
            @Mixin CustomerOptions customer,
            @Parameters(
                            index = "1",
                            paramLabel = "JURISDICTION",
                            description = "The jurisdiction that has the duplicate.")
                    String jurisdiction,
            @Mixin ConfirmationOption confirmation) {
        confirmation.requireConfirmation("the duplicate may be the last copy of another customer's records");
        try (Router router = customer.connection.connect(Role.ADMIN)) {
            CommandException.requireArgument(
                    router.getTopology().findJurisdiction(jurisdiction).isPresent(),
                    "there is no jurisdiction " + jurisdiction);
            router.getClient(jurisdiction).asBlocking().eraseDuplicate(customer.id);
            console.printResult(Map.of("jurisdiction", jurisdiction), () -> "erased the duplicate in " + jurisdiction);
        }
    }

    private void printPlacement(Placement placement) {
        console.printResult(
                PlacementJson.of(placement),
                () -> "jurisdiction %s, home %s%s, epoch %d"
                        .formatted(
                                placement.jurisdiction(),
                                placement.home(),
                                placement.pinned() ? " (pinned)" : "",
                                placement.epoch()));
    }
}
