package io.domicile.testing.harness;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Requests;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.testing.harness.RunLog.Check;
import io.domicile.testing.history.Call;
import io.domicile.testing.history.HistoryChecker;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks the history of a finished run: its consistency, its error codes, its write stalls and its outages. */
final class CallChecker {
    static final Duration MAX_WRITE_STALL = Duration.ofSeconds(5);

    private static final Set<FailureCode> RETRYABLE_CODES = Set.of(
            FailureCode.FAILURE_CODE_OVERLOADED,
            FailureCode.FAILURE_CODE_MOVING,
            FailureCode.FAILURE_CODE_UNAVAILABLE,
            FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN);
    private static final Set<FailureCode> UNEXPECTED_CODES = Set.of(
            FailureCode.FAILURE_CODE_INVALID_ARGUMENT,
            FailureCode.FAILURE_CODE_PERMISSION_DENIED,
            FailureCode.FAILURE_CODE_TOO_LARGE,
            FailureCode.FAILURE_CODE_RECORD_NOT_FOUND);

    /** A period in which at least two regions were down in the jurisdiction of {@code regions}. */
    record Outage(List<String> regions, long startNanos, long endNanos) {
        boolean containsCall(Call call) {
            return regions.contains(call.client())
                    && startNanos <= call.invokeNanos()
                    && call.completeNanos() <= endNanos;
        }
    }

    private CallChecker() {}

    static boolean isRetryable(FailureCode code) {
        return RETRYABLE_CODES.contains(code);
    }

    static void checkHistory(List<Call> history, List<Outage> outages, RunLog log) {
        HistoryChecker.findViolations(history)
                .forEach(violation -> log.reportViolation(Check.HISTORY, violation.toString()));
        Set<ByteString> idempotencyKeys = new HashSet<>();
        for (Call call : history.stream()
                .sorted(Comparator.comparingLong(Call::invokeNanos))
                .toList()) {
            countCall(call, log);
            if (call.response().hasFailure()
                    && UNEXPECTED_CODES.contains(call.response().getFailure().getCode())) {
                log.reportViolation(
                        Check.UNEXPECTED_ERROR,
                        "call " + call.id() + " failed: "
                                + call.response().getFailure().getDetail());
            }
            if (call.request().hasTransaction() && Requests.isWrite(call.request())) {
                ByteString key = call.request().getIdempotencyKey();
                boolean isReplay = !key.isEmpty() && !idempotencyKeys.add(key);
                checkWrite(call, isReplay ? List.of() : outages, log);
            }
        }
    }

    private static void checkWrite(Call call, List<Outage> outages, RunLog log) {
        Duration latency = Duration.ofNanos(call.completeNanos() - call.invokeNanos());
        log.recordMaximum("max_write_call_millis", latency.toMillis());
        boolean isRetryable = call.response().hasFailure()
                && isRetryable(call.response().getFailure().getCode());
        if (!isRetryable && latency.compareTo(MAX_WRITE_STALL) > 0) {
            log.reportViolation(Check.WRITE_STALL, "write call " + call.id() + " took " + latency.toMillis() + " ms");
        }
        if (outages.stream().anyMatch(outage -> outage.containsCall(call))) {
            log.incrementCounter("writes_during_outages");
            if (call.getOutcome() == Call.Outcome.SUCCEEDED) {
                log.reportViolation(
                        Check.WRITE_WITHOUT_QUORUM,
                        "write call " + call.id() + " from " + call.client() + " succeeded with two regions down");
            }
        }
    }

    private static void countCall(Call call, RunLog log) {
        log.incrementCounter(
                call.response().hasFailure()
                        ? RunLog.toLowerCase(call.response().getFailure().getCode())
                                .replace("failure_code_", "calls_failed_")
                        : "calls_succeeded_" + RunLog.toLowerCase(call.request().getCommandCase()));
    }
}
