package io.domicile.client;

import io.domicile.client.internal.TransactionParts;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A failed request. The message holds no contents. Only the blocking API fills in a stack trace. */
public final class DomicileException extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final Map<FailureCode, ErrorCode> CODES_BY_WIRE_CODE = Stream.of(ErrorCode.values())
            .filter(code -> code != ErrorCode.WRITE_UNDONE && code != ErrorCode.FEED_GAP)
            .collect(Collectors.toMap(code -> FailureCode.valueOf("FAILURE_CODE_" + code.name()), code -> code));

    private final ErrorCode code;
    private final Failure failure;
    private final RequestTrace trace;

    /** Creates the error of a request that was refused before any attempt. */
    public DomicileException(ErrorCode code, String detail) {
        this(code, Failure.newBuilder().setDetail(detail).build(), RequestTrace.NOT_SENT, false);
    }

    DomicileException(Failure failure, RequestTrace trace) {
        this(decodeErrorCode(failure), failure, trace, false);
    }

    private DomicileException(ErrorCode code, Failure failure, RequestTrace trace, boolean hasStackTrace) {
        super(null, null, true, hasStackTrace);
        this.code = code;
        this.failure = failure;
        this.trace = trace;
    }

    /** Two codes are flags of another wire code, which earlier clients report instead. */
    private static ErrorCode decodeErrorCode(Failure failure) {
        if (failure.getWriteUndone()) {
            return ErrorCode.WRITE_UNDONE;
        }
        return failure.getFeedGap()
                ? ErrorCode.FEED_GAP
                : Objects.requireNonNull(CODES_BY_WIRE_CODE.get(failure.getCode()));
    }

    /** Builds the message on demand, because an overloaded client fails many requests whose callers read only the code. */
    @Override
    public String getMessage() {
        return code.getCodeName() + ": " + failure.getDetail();
    }

    public ErrorCode getCode() {
        return code;
    }

    /** Returns the message without the code. */
    public String getDetail() {
        return failure.getDetail();
    }

    public boolean isRetryable() {
        return code.isRetryable();
    }

    /** Returns the index of the transaction's operation that caused the failure. */
    public OptionalInt getOperationIndex() {
        return failure.hasOperationIndex() ? OptionalInt.of(failure.getOperationIndex()) : OptionalInt.empty();
    }

    /** Returns the index of the part that caused the failure of a transaction across customers. */
    public OptionalInt getPartIndex() {
        return failure.hasPartIndex() ? OptionalInt.of(failure.getPartIndex()) : OptionalInt.empty();
    }

    /** Returns where the customer resides, as far as this jurisdiction knows. */
    public Optional<String> getHintJurisdiction() {
        return Optional.of(failure.getHintJurisdiction()).filter(name -> !name.isEmpty());
    }

    /**
     * Returns the placement epoch of the hint, or 0. Of two hints, the one with the higher epoch is newer. If an expected
     * epoch was wrong, it returns the current one.
     */
    public long getHintEpoch() {
        return failure.getHintEpoch();
    }

    public RequestTrace getTrace() {
        return trace;
    }

    Failure getFailure() {
        return failure;
    }

    FailureCode getWireCode() {
        return failure.getCode();
    }

    DomicileException copyWithStackTrace() {
        return new DomicileException(code, failure, trace, true);
    }

    DomicileException copyWithPartIndex(int index) {
        return new DomicileException(code, TransactionParts.addPartIndex(failure, index), trace, false);
    }
}
