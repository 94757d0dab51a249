package io.domicile.cli.viewer;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.server.console.ConsoleSite;
import io.domicile.server.json.StrictJson;
import java.util.concurrent.CompletableFuture;

/** Fetches the console's data from the nodes. Its methods block, and throw a {@link CommandException}. */
record RemoteSource(Router router) implements ConsoleSite.DataSource {
    @Override
    public CompletableFuture<byte[]> fetchSample(String jurisdiction) {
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
}
