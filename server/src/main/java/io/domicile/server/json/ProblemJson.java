package io.domicile.server.json;

import io.domicile.client.DomicileException;
import org.jspecify.annotations.Nullable;

/**
 * The JSON form of an error.
 *
 * @param operationIndex the operation of a transaction that caused the error
 * @param jurisdiction with {@code epoch}, a hint of where the customer resides
 * @param epoch without {@code jurisdiction}, the current epoch of a customer whose expected epoch is missing or wrong
 * @param part the part of a transaction across customers that caused the error
 */
public record ProblemJson(
        String code,
        String detail,
        boolean retryable,
        @Nullable Integer operationIndex,
        @Nullable String jurisdiction,
        @Nullable Long epoch,
        @Nullable Integer part) {
    public ProblemJson(
            String code,
            String detail,
            boolean retryable,
            @Nullable Integer operationIndex,
            @Nullable String jurisdiction,
            @Nullable Long epoch) {
        this(code, detail, retryable, operationIndex, jurisdiction, epoch, null);
    }

    public static ProblemJson of(DomicileException error) {
        return new ProblemJson(
                error.getCode().getCodeName(),
                error.getDetail(),
                error.isRetryable(),
                error.getOperationIndex().isPresent()
                        ? error.getOperationIndex().getAsInt()
                        : null,
                error.getHintJurisdiction().orElse(null),
                error.getHintJurisdiction().isPresent() || error.getHintEpoch() != 0 ? error.getHintEpoch() : null,
                error.getPartIndex().isPresent() ? error.getPartIndex().getAsInt() : null);
    }
}
