package io.domicile.cli.feed;

import io.domicile.cli.connection.ConnectionOptions;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.server.admin.AdminRequest;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code feed} commands. */
@Command(name = "feed", description = "Enable, disable and read the change feed of a jurisdiction.")
public final class FeedCommand {
    private final Console console;

    private record FeedState(String jurisdiction, boolean enabled, int retentionSeconds) {
        static FeedState of(Topology topology, String jurisdiction) {
            int seconds = topology.findJurisdiction(jurisdiction).orElseThrow().feedRetentionSeconds();
            return new FeedState(jurisdiction, seconds > 0, seconds);
        }

        @Override
        public String toString() {
            return "The feed of " + jurisdiction
                    + (enabled ? " keeps changes for " + retentionSeconds + " s." : " is disabled.");
        }
    }

    public FeedCommand(Console console) {
        this.console = console;
    }

    @Command(name = "enable", description = "Start recording changes, or change the retention.")
    void enableFeed(
            @Option(
                            names = "--retention",
                            paramLabel = "SECONDS",
                            description =
                                    "How long a change is kept, unless a move, purge or erasure removes it earlier. Default: as before, or 900.")
                    @Nullable
                    Integer retentionSeconds,
            @Mixin ConnectionOptions connection)
            throws IOException {
        CommandException.requireArgument(
                retentionSeconds == null
                        || (retentionSeconds >= 1 && retentionSeconds <= Limits.MAX_FEED_RETENTION_SECONDS),
                "--retention must be from 1 to " + Limits.MAX_FEED_RETENTION_SECONDS + ", not " + retentionSeconds);
        configureFeed(connection, retentionSeconds);
    }

    @Command(name = "disable", description = "Stop recording changes. Readers fail until the feed is enabled again.")
    void disableFeed(@Mixin ConnectionOptions connection) throws IOException {
        configureFeed(connection, 0);
    }

    @Command(name = "status", description = "Show whether the feed is enabled, and its retention.")
    void showStatus(@Mixin ConnectionOptions connection) {
        try (Router router = connection.connect(Role.ADMIN)) {
            List<FeedState> states = router.listSelectedJurisdictions().stream()
                    .map(name -> FeedState.of(
                            router.getAdminClient(name).executeRequest(new AdminRequest.ReadMap(), Topology.class),
                            name))
                    .toList();
            console.printResult(
                    Map.of("feeds", states),
                    () -> states.stream().map(FeedState::toString).collect(Collectors.joining("\n")));
        }
    }

    @Command(name = "read", description = "Print the events up to now as JSON Lines.")
    void readFeed(@Mixin FeedPrinter printer, @Mixin ConnectionOptions connection) throws IOException {
        try (Router router = connection.connectForContents(Role.FEED, UnaryOperator.identity())) {
            printer.printFeed(
                    console, router.getClient(selectJurisdiction(router)).asBlocking());
        }
    }

    private void configureFeed(ConnectionOptions connection, @Nullable Integer retentionSeconds) throws IOException {
        try (Router router = connection.connect(Role.ADMIN)) {
            String jurisdiction = selectJurisdiction(router);
            Topology updated = router.getAdminClient(jurisdiction)
                    .executeRequest(new AdminRequest.ConfigureFeed(retentionSeconds), Topology.class);
            connection.saveTopology(updated);
            FeedState state = FeedState.of(updated, jurisdiction);
            console.printResult(state, () -> state);
        }
    }

    private static String selectJurisdiction(Router router) {
        List<String> names = router.listSelectedJurisdictions();
        CommandException.requireArgument(
                names.size() == 1, "each jurisdiction has its own feed, so select one with --region");
        return names.getFirst();
    }
}
