package io.domicile.server.pki;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.domicile.client.Move;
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
    public MoveJson {
        startedAt = Receipts.normalizeTime(startedAt);
        finishedAt = Receipts.normalizeTime(finishedAt);
    }

    public static MoveJson of(Move move) {
        ReceiptJson receipt = move.receipt().map(Receipts::convertToJson).orElse(null);
        return new MoveJson(
                move.moveId(),
                move.state().getStateName(),
                move.destinationJurisdiction().orElse(null),
                // The region may have been replaced since the receipt was signed.
                receipt != null && receipt.destinationHome() != null
                        ? receipt.destinationHome()
                        : move.destinationHome().orElse(null),
                move.waitingFor(),
                Receipts.formatTime(move.startedAtMillis()),
                Receipts.formatTime(move.finishedAtMillis()),
                receipt);
    }
}
