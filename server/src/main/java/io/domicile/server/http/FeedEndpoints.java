package io.domicile.server.http;

import static io.domicile.server.http.Responses.createJsonResponse;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import io.domicile.client.DomicileClient;
import io.domicile.client.FeedEvent;
import io.domicile.client.FeedStart;
import io.domicile.client.GapPolicy;
import io.domicile.server.json.FeedEventJson;
import io.domicile.server.json.RefusesNull;
import io.domicile.server.json.StrictJson;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The part of the {@link Gateway} for the change feed. */
record FeedEndpoints(DomicileClient client) {
    @RefusesNull
    record FeedJson(
            String from,
            @Nullable Integer rangeCount,
            @Nullable Boolean acceptGaps) {}

    record CursorsJson(List<String> cursors) {}

    record PageJson(List<FeedEventJson> events, String cursor, long startTime, long resolvedTime) {
        /** Omits the cursor, which can hold a record key. */
        @Override
        public String toString() {
            return "PageJson[" + events.size() + " events]";
        }
    }

    record CustomerChangesJson(List<FeedEventJson> events, boolean hasGap, long version, boolean hasMore) {}

    CompletableFuture<FullHttpResponse> openFeed(byte[] body) {
        FeedJson feed = StrictJson.parse(body, FeedJson.class);
        FeedStart start = switch (feed.from()) {
            case "now" -> FeedStart.NOW;
            case "snapshot" -> FeedStart.SNAPSHOT;
            default -> throw RequestHead.reportInvalid("from must be now or snapshot");
        };
        GapPolicy gaps = selectGapPolicy(Boolean.TRUE.equals(feed.acceptGaps()));
        return (feed.rangeCount() == null
                        ? client.openFeed(start, gaps)
                        : client.openFeed(start, feed.rangeCount(), gaps))
                .thenApply(cursors -> createJsonResponse(OK, new CursorsJson(cursors)));
    }

    CompletableFuture<FullHttpResponse> readChanges(RequestHead head) {
        return client.readChanges(head.requireFeedCursor(), selectGapPolicy(head.parseFlag("accept_gaps")))
                .thenCompose(page -> PageEncoder.encodePage(head, PageEncoder.estimateBytes(page.events()), () -> {
                    head.setServedCustomerIds(listCustomerIds(page.events()));
                    return new PageJson(
                            encodeEvents(page.events()), page.cursor(), page.startTime(), page.resolvedTime());
                }));
    }

    CompletableFuture<FullHttpResponse> readCustomerChanges(RequestHead head) {
        return client.readCustomerChanges(head.getCustomerId(), head.parseAfterVersion())
                .thenCompose(page -> PageEncoder.encodePage(
                        head,
                        PageEncoder.estimateBytes(page.changes()),
                        () -> new CustomerChangesJson(
                                encodeEvents(page.changes()), page.hasGap(), page.version(), page.hasMore())));
    }

    private static GapPolicy selectGapPolicy(boolean acceptsGaps) {
        return acceptsGaps ? GapPolicy.ACCEPT : GapPolicy.FAIL;
    }

    private static List<String> listCustomerIds(List<FeedEvent> events) {
        return events.stream()
                .flatMap(event -> switch (event) {
                    case FeedEvent.Change change -> Stream.of(change.customerId());
                    case FeedEvent.Snapshot snapshot -> snapshot.customerId().stream();
                    case FeedEvent.Departure _, FeedEvent.Gap _ -> Stream.<String>empty();
                })
                .toList();
    }

    private static List<FeedEventJson> encodeEvents(List<? extends FeedEvent> events) {
        return events.stream().map(FeedEventJson::of).toList();
    }
}
