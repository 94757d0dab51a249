package io.domicile.server.json;

import io.domicile.client.FeedEvent;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The JSON form of a {@link FeedEvent}. */
public record FeedEventJson(
        String type,
        @Nullable String customer,
        String digest,
        long version,
        long time,
        List<MutationJson> mutations,
        FeedEvent.@Nullable Transaction transaction,
        @Nullable Boolean first,
        @Nullable Boolean last,
        @Nullable Long completeTime,
        @Nullable String destinationJurisdiction,
        @Nullable Long afterTime,
        @Nullable Long endTime,
        @Nullable String cause) {
    /** A put, or a deletion, which has no value. */
    public record MutationJson(
            String op,
            String key,
            long version,
            @Nullable String valueBase64,
            @Nullable String expiresAt) {
        static List<MutationJson> listOf(List<FeedEvent.Mutation> mutations) {
            return mutations.stream()
                    .map(mutation -> new MutationJson(
                            mutation.value().isPresent() ? "put" : "delete",
                            mutation.key().decodeUtf8(),
                            mutation.version(),
                            mutation.value()
                                    .map(value -> Base64.getEncoder().encodeToString(value.toByteArray()))
                                    .orElse(null),
                            mutation.deadline().map(Instant::toString).orElse(null)))
                    .toList();
        }

        /** Omits the contents. */
        @Override
        public String toString() {
            return "MutationJson[version=" + version + "]";
        }
    }

    public static FeedEventJson of(FeedEvent event) {
        String digest = event.digest().toString();
        return switch (event) {
            case FeedEvent.Change change ->
                new FeedEventJson(
                        "change",
                        change.customerId(),
                        digest,
                        event.version(),
                        event.time(),
                        MutationJson.listOf(change.mutations()),
                        change.transaction().orElse(null),
                        null,
                        null,
                        null,
                        null,
                        null,
                        null,
                        null);
            case FeedEvent.Snapshot page ->
                new FeedEventJson(
                        "snapshot",
                        page.customerId().orElse(null),
                        digest,
                        event.version(),
                        event.time(),
                        MutationJson.listOf(page.mutations()),
                        null,
                        page.isFirst(),
                        page.isLast(),
                        page.isLast() ? Long.valueOf(page.completeTime()) : null,
                        null,
                        null,
                        null,
                        null);
            case FeedEvent.Departure departure ->
                new FeedEventJson(
                        "departed",
                        null,
                        digest,
                        event.version(),
                        event.time(),
                        List.of(),
                        null,
                        null,
                        null,
                        null,
                        departure.destinationJurisdiction().orElse(null),
                        null,
                        null,
                        null);
            case FeedEvent.Gap gap ->
                new FeedEventJson(
                        "gap",
                        null,
                        digest,
                        event.version(),
                        event.time(),
                        List.of(),
                        null,
                        null,
                        null,
                        null,
                        null,
                        gap.afterTime(),
                        gap.endTime(),
                        gap.cause().name().toLowerCase(Locale.ROOT));
        };
    }

    /** Omits the id. */
    @Override
    public String toString() {
        return "FeedEventJson[type=" + type + ", digest=" + digest + "]";
    }
}
