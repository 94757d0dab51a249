package io.domicile.server.http;

import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import io.domicile.client.Contents;
import io.domicile.client.CustomerPage;
import io.domicile.client.FeedEvent;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Encodes the pages of feeds and listings on the common pool, since a full one would hold the client's I/O thread for milliseconds. */
final class PageEncoder {
    /** About the size of the objects of one event, mutation or customer. */
    private static final long ITEM_BYTES = 256;

    private PageEncoder() {}

    /** Throws {@code overloaded} unless the caller can be charged for the page while it waits for a thread. */
    static CompletableFuture<FullHttpResponse> encodePage(RequestHead head, long pageBytes, Supplier<Object> json) {
        head.reserveMemory(pageBytes);
        return CompletableFuture.supplyAsync(() -> Responses.createJsonResponse(OK, json.get()));
    }

    static long estimateBytes(CustomerPage page) {
        return ITEM_BYTES * page.customers().size();
    }

    static long estimateBytes(List<? extends FeedEvent> events) {
        long byteCount = ITEM_BYTES * events.size();
        for (FeedEvent event : events) {
            for (FeedEvent.Mutation mutation : listMutations(event)) {
                byteCount += ITEM_BYTES
                        + mutation.key().size()
                        + mutation.value().map(Contents::size).orElse(0);
            }
        }
        return byteCount;
    }

    private static List<FeedEvent.Mutation> listMutations(FeedEvent event) {
        return switch (event) {
            case FeedEvent.Change change -> change.mutations();
            case FeedEvent.Snapshot snapshot -> snapshot.mutations();
            case FeedEvent.Departure _, FeedEvent.Gap _ -> List.of();
        };
    }
}
