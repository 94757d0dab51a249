package io.domicile.testing.history;

import com.google.protobuf.ByteString;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.ScanResult;
import io.domicile.testing.history.Call.Outcome;
import io.domicile.testing.history.Violation.Kind;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Reduces the calls of each transaction across customers to one ordinary call per customer, and checks that it takes effect
 * once, at all of them or at none. A part reveals its effect by a <em>witness</em>: a put of a key that nothing else writes.
 */
final class AtomicityChecker {
    private record RecordId(String customerId, ByteString key) {}

    private final List<Call> ordinaryCalls = new ArrayList<>();
    private final List<Violation> violations = new ArrayList<>();
    private final Map<RecordId, Call> storedResultsByKey = new HashMap<>();
    private final Map<RecordId, Integer> writerCounts = new HashMap<>();
    private final Map<String, List<Call>> scansByCustomer = new HashMap<>();

    AtomicityChecker(Collection<Call> history) {
        Map<ByteString, List<Call>> callsByEffect = new LinkedHashMap<>();
        for (Call call : history) {
            if (call.request().hasPart()) {
                callsByEffect
                        .computeIfAbsent(call.request().getPart().getFingerprint(), _ -> new ArrayList<>())
                        .add(call);
            } else {
                ordinaryCalls.add(call);
            }
        }
        callsByEffect.values().forEach(this::reduceCalls);
        for (Call call : ordinaryCalls) {
            listMutatedRecords(call).forEach(record -> writerCounts.merge(record, 1, Integer::sum));
            if (call.response().hasScan()) {
                scansByCustomer
                        .computeIfAbsent(call.customerId(), _ -> new ArrayList<>())
                        .add(call);
            }
        }
        callsByEffect.values().forEach(this::checkWitnesses);
    }

    /** Returns the history without parts. The calls that stand for one transaction have the same id and times. */
    List<Call> getOrdinaryCalls() {
        return ordinaryCalls;
    }

    List<Violation> getViolations() {
        return violations;
    }

    private void reduceCalls(List<Call> calls) {
        List<Call> finalCalls = calls.stream()
                .filter(call -> call.getOutcome() == Outcome.SUCCEEDED
                        || call.hasFailure(FailureCode.FAILURE_CODE_CONDITION_FAILED))
                .sorted(Comparator.comparingLong(Call::completeNanos))
                .toList();
        List<Call> candidates = Stream.concat(
                        finalCalls.stream(), calls.stream().filter(call -> call.getOutcome() == Outcome.UNKNOWN))
                .toList();
        if (candidates.isEmpty()) {
            return;
        }
        Call first = candidates.getFirst();
        long invokeNanos =
                candidates.stream().mapToLong(Call::invokeNanos).min().orElseThrow();
        Map<String, Call> callsByCustomer = new LinkedHashMap<>();
        for (Call call : finalCalls.isEmpty() ? candidates : finalCalls) {
            callsByCustomer.merge(call.customerId(), call, (earlier, later) -> hasAnswer(earlier) ? earlier : later);
        }
        for (Call call : callsByCustomer.values()) {
            ordinaryCalls.add(new Call(
                    first.id(),
                    call.client(),
                    call.customerId(),
                    invokeNanos,
                    first.completeNanos(),
                    call.request().toBuilder().clearPart().clearIdempotencyKey().build(),
                    hasAnswer(call)
                            ? call.response()
                            : Response.newBuilder()
                                    .setFailure(Failure.getDefaultInstance())
                                    .build()));
        }
        finalCalls.forEach(
                call -> checkRepeat(call, first, Objects.requireNonNull(callsByCustomer.get(call.customerId()))));
        if (!finalCalls.isEmpty()) {
            calls.stream()
                    .filter(call -> !call.request().getIdempotencyKey().isEmpty())
                    .findFirst()
                    .ifPresent(this::checkKeyIsUnused);
        }
    }

    private void checkRepeat(Call call, Call first, Call firstOfCustomer) {
        if (!call.response()
                        .getFailure()
                        .getDetail()
                        .equals(first.response().getFailure().getDetail())
                || call.getOutcome() != first.getOutcome()
                || (hasAnswer(call)
                        && !call.response()
                                .getTransaction()
                                .equals(firstOfCustomer.response().getTransaction()))) {
            report(Kind.APPLIED_TWICE, call, "call " + first.id() + " has the same idempotency key and another result");
        }
    }

    private void checkKeyIsUnused(Call call) {
        Call other = storedResultsByKey.put(
                new RecordId(call.customerId(), call.request().getIdempotencyKey()), call);
        if (other != null) {
            report(Kind.APPLIED_TWICE, call, "call " + other.id() + " has the same idempotency key and other parts");
        }
    }

    /** Once any call has seen the effect of any part, no scan may miss a witness. */
    private void checkWitnesses(List<Call> calls) {
        long visibleNanos = calls.stream()
                .filter(call -> call.getOutcome() == Outcome.SUCCEEDED)
                .mapToLong(Call::completeNanos)
                .min()
                .orElse(Long.MAX_VALUE);
        Call lastMiss = null;
        for (RecordId witness :
                calls.stream().flatMap(this::streamWitnesses).distinct().toList()) {
            for (Call scan : scansByCustomer.getOrDefault(witness.customerId(), List.of())) {
                if (!coversKey(scan, witness.key())) {
                    continue;
                }
                if (scan.response().getScan().getRecordsList().stream()
                        .anyMatch(record -> record.getKey().equals(witness.key()))) {
                    visibleNanos = Math.min(visibleNanos, scan.completeNanos());
                } else if (lastMiss == null || scan.invokeNanos() > lastMiss.invokeNanos()) {
                    lastMiss = scan;
                }
            }
        }
        if (lastMiss != null && lastMiss.invokeNanos() > visibleNanos) {
            report(
                    Kind.NOT_ATOMIC,
                    lastMiss,
                    "it misses a part of call " + calls.getFirst().id() + ", whose effect was visible before");
        }
    }

    private Stream<RecordId> streamWitnesses(Call call) {
        return call.request().getTransaction().getOperationsList().stream()
                .filter(operation -> operation.getType() == OperationType.OPERATION_TYPE_PUT)
                .map(operation -> new RecordId(call.customerId(), operation.getKey()))
                .filter(record -> writerCounts.getOrDefault(record, 0) == 1);
    }

    private static boolean coversKey(Call call, ByteString key) {
        Scan scan = call.request().getScan();
        ScanResult page = call.response().getScan();
        Comparator<ByteString> order = scan.getReverse() ? CustomerModel.KEY_ORDER.reversed() : CustomerModel.KEY_ORDER;
        return key.startsWith(scan.getPrefix())
                && (scan.getAfterKey().isEmpty() || order.compare(key, scan.getAfterKey()) > 0)
                && (!page.getHasMore()
                        || (page.getRecordsCount() > 0
                                && order.compare(
                                                key,
                                                page.getRecordsList().getLast().getKey())
                                        <= 0));
    }

    private static List<RecordId> listMutatedRecords(Call call) {
        return new Step(call, true, 0, 0)
                .listMutations().stream()
                        .map(operation -> new RecordId(call.customerId(), operation.getKey()))
                        .toList();
    }

    private static boolean hasAnswer(Call call) {
        return call.response().getResultCase() != Response.ResultCase.RESULT_NOT_SET;
    }

    private void report(Kind kind, Call call, String detail) {
        violations.add(new Violation(kind, call.customerId(), call.id(), detail));
    }
}
