package io.domicile.cli.viewer;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.server.console.ConsoleSite;
import io.domicile.server.json.StrictJson;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/** Fetches the console's data from the nodes. Its methods block, and throw a {@link CommandException}. */
final class RemoteSource implements ConsoleSite.DataSource {
    private static final Duration MAP_REFRESH_INTERVAL = Duration.ofSeconds(3);

    private final Router router;
    private final Set<String> refreshingJurisdictions = ConcurrentHashMap.newKeySet();

    RemoteSource(Router router) {
        this.router = router;
    }

    @Override
    public CompletableFuture<byte[]> fetchSample(String jurisdiction) {
        if (refreshingJurisdictions.add(jurisdiction)) {
            Thread.startVirtualThread(() -> refreshMap(jurisdiction));
        }
        return CompletableFuture.completedFuture(router.getAdminClient(jurisdiction)
                .fetchResource(
                        "/console/sample-" + jurisdiction + ".json",
                        body -> StrictJson.parseUnbounded(body, JsonNode.class)
                                .at("/health/serving")
                                .asBoolean()));
    }

    @Override
    public CompletableFuture<byte[]> fetchMove(String jurisdiction, String moveId) {
        return CompletableFuture.completedFuture(router.getAdminClient(jurisdiction)
                .fetchResource("/console/move-" + moveId + "-" + jurisdiction + ".json", _ -> true));
    }

    /** The console can outlast the nodes that it knew at its start. */
    private void refreshMap(String jurisdiction) {
        try {
            router.refreshMap(jurisdiction);
        } catch (CommandException | RejectedExecutionException _) {
            // The sample reports the outage, or the console has been closed.
        } finally {
            CompletableFuture.delayedExecutor(MAP_REFRESH_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
                    .execute(() -> refreshingJurisdictions.remove(jurisdiction));
        }
    }
}
