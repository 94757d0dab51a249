package io.domicile.server.json;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.domicile.client.Move;
import io.domicile.server.pki.ReceiptJson;
import io.domicile.server.pki.Receipts;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The JSON form of a move's status. An erase has no destination. Times are in RFC 3339 format. */
public record MoveJson(
        String moveId,
        String state,
        @Nullable String destinationJurisdiction,
        @Nullable String destinationHome,
        List<String> waitingFor,
        @Nullable String startedAt,
        @Nullable String finishedAt,
        @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable ReceiptJson receipt) {
    public static MoveJson of(Move move) {
        return new MoveJson(
                move.moveId(),
                move.state().getStateName(),
                move.destinationJurisdiction().orElse(null),
                move.destinationHome().orElse(null),
                move.waitingFor(),
                formatTime(move.startedAtMillis()),
                formatTime(move.finishedAtMillis()),
                move.receipt().map(Receipts::convertToJson).orElse(null));
    }

    private static @Nullable String formatTime(long millis) {
        return millis == 0 ? null : Instant.ofEpochMilli(millis).toString();
    }
}
