package io.domicile.testing.history;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Requests;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.ScanResult;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.TransactionResult;
import io.domicile.testing.history.Call.Outcome;
import io.domicile.testing.history.Violation.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One customer's calls as steps, with everything about their order that follows from versions without a search. */
final class CustomerHistory {
    /** A version that some call saw, and the writes that can have made it. */
    record Slot(long version, List<Step> candidates) {}

    private final List<Step> steps = new ArrayList<>();
    private final NavigableMap<Long, Slot> slots = new TreeMap<>();
    private final Set<Step> unversionedWrites = new LinkedHashSet<>();
    private final List<Violation> violations = new ArrayList<>();
    private final Map<ByteString, List<Step>> unknownWritesByKey = new HashMap<>();
    private final Map<ByteString, Call> storedResultsByIdempotencyKey = new HashMap<>();
    private final Set<ByteString> mismatchedKeys = new HashSet<>();

    CustomerHistory(List<Call> calls) {
        List<Call> creations = new ArrayList<>();
        List<Call> erasures = new ArrayList<>();
        Map<ByteString, List<Call>> callsByIdempotencyKey = new LinkedHashMap<>();
        for (Call call : calls) {
            ByteString idempotencyKey = call.request().getIdempotencyKey();
            boolean isRecordAccess =
                    call.request().hasTransaction() || call.request().hasScan();
            if (call.hasStoredResult() && !call.request().hasCreateCustomer()) {
                checkReplay(call);
            } else if (call.hasFailure(FailureCode.FAILURE_CODE_IDEMPOTENCY_MISMATCH)) {
                mismatchedKeys.add(idempotencyKey);
            }
            if (call.getOutcome() == Outcome.FAILED && !(isRecordAccess && call.hasStoredResult())) {
                if (CustomerModel.isObservation(call)) {
                    steps.add(new Step(call, false, call.invokeNanos(), call.completeNanos()));
                }
            } else if (call.request().hasCreateCustomer()) {
                creations.add(call);
            } else if (call.isErase()) {
                erasures.add(call);
            } else if (isRecordAccess && !Requests.isWrite(call.request())) {
                if (call.getOutcome() == Outcome.SUCCEEDED) {
                    steps.add(new Step(call, false, call.invokeNanos(), call.completeNanos()));
                }
            } else if (isRecordAccess && idempotencyKey.isEmpty()) {
                addWrite(List.of(call));
            } else if (isRecordAccess) {
                callsByIdempotencyKey
                        .computeIfAbsent(idempotencyKey, _ -> new ArrayList<>())
                        .add(call);
            }
        }
        addCreation(creations);
        addWrite(erasures);
        callsByIdempotencyKey.forEach(this::addIdempotentWrites);
        steps.forEach(this::addObservedVersions);
        postponeAbsentWrites();
    }

    List<Step> getSteps() {
        return steps;
    }

    /** Returns the slots by ascending version. */
    List<Slot> listSlots() {
        return List.copyOf(slots.values());
    }

    /** Returns the creation, the erasure, and the unknown writes that are not bound to one slot. */
    List<Step> listUnversionedWrites() {
        return unversionedWrites.stream()
                .sorted(Comparator.comparingLong(step -> step.invokeNanos))
                .toList();
    }

    List<Violation> getViolations() {
        return violations;
    }

    private void addCreation(List<Call> calls) {
        List<Call> successes = listSuccesses(calls);
        if (successes.isEmpty()) {
            addWrite(calls);
            return;
        }
        Call first = successes.getFirst();
        ByteString key = first.request().getIdempotencyKey();
        List<Call> attempts = new ArrayList<>();
        for (Call call : calls) {
            if (call.id() == first.id()
                    || (!key.isEmpty() && key.equals(call.request().getIdempotencyKey()))) {
                attempts.add(call);
            } else if (call.getOutcome() == Outcome.SUCCEEDED) {
                report(Kind.APPLIED_TWICE, call, "call " + first.id() + " also created the customer");
            }
        }
        addWrite(attempts);
    }

    /** All calls with one idempotency key that get a stored result have the same command and the same result. */
    private void checkReplay(Call call) {
        Call first = storedResultsByIdempotencyKey.putIfAbsent(call.request().getIdempotencyKey(), call);
        if (first != null && !listReplayedFields(first).equals(listReplayedFields(call))) {
            report(
                    Kind.APPLIED_TWICE,
                    call,
                    "call " + first.id() + " has the same idempotency key and another request or result");
        }
    }

    private static List<Object> listReplayedFields(Call call) {
        Request request = call.request();
        Response response = call.response();
        return List.of(
                request.getTransaction(),
                request.getRehome(),
                request.getStartMove(),
                response.getTransaction(),
                response.getPlacement(),
                // A key that is first used after the erasure is not stored, so its repeats see the erasure advance.
                call.isErase() ? response.getMove().getMoveId() : response.getMove(),
                response.getFailure().getCode(),
                response.getFailure().getOperationIndex());
    }

    /** Adds the step that uses {@code idempotencyKey}, or all candidates if no call got its result. */
    private void addIdempotentWrites(ByteString idempotencyKey, List<Call> calls) {
        Map<Object, List<Call>> callsByRequest = new LinkedHashMap<>();
        for (Call call : calls) {
            callsByRequest
                    .computeIfAbsent(call.request().getTransaction(), _ -> new ArrayList<>())
                    .add(call);
        }
        Call stored = storedResultsByIdempotencyKey.get(idempotencyKey);
        if (stored != null) {
            addWrite(callsByRequest.getOrDefault(stored.request().getTransaction(), List.of()));
            return;
        }
        for (List<Call> repeats : callsByRequest.values()) {
            addWrite(repeats);
            // Only a mismatch can reveal a failed condition that no call was told of.
            if (mismatchedKeys.contains(idempotencyKey)) {
                steps.add(steps.getLast().createDeclinedStep());
                unversionedWrites.add(steps.getLast());
            }
        }
    }

    /** Adds the one effect of {@code calls}, which lies between their first invocation and their first result. */
    private void addWrite(List<Call> calls) {
        if (calls.isEmpty()) {
            return;
        }
        long invokeNanos = calls.stream().mapToLong(Call::invokeNanos).min().orElseThrow();
        Step step = calls.stream()
                .filter(call -> call.getOutcome() != Outcome.UNKNOWN)
                .min(Comparator.comparingLong(Call::completeNanos))
                .map(call -> new Step(call, call.getOutcome() == Outcome.SUCCEEDED, invokeNanos, call.completeNanos()))
                .orElseGet(() -> new Step(calls.getFirst(), true, invokeNanos, Step.NEVER));
        steps.add(step);
        if (!step.isWrite) {
            return;
        }
        if (step.isUnknown() || !step.call.request().hasTransaction()) {
            unversionedWrites.add(step);
            step.listMutations().stream()
                    .map(Operation::getKey)
                    .distinct()
                    .forEach(key -> unknownWritesByKey
                            .computeIfAbsent(key, _ -> new ArrayList<>())
                            .add(step));
            return;
        }
        long version = step.call.response().getTransaction().getVersion();
        Slot other = slots.put(version, new Slot(version, List.of(step)));
        if (other != null) {
            long otherId = other.candidates().getFirst().call.id();
            report(Kind.REPEATED_VERSION, step.call, "call " + otherId + " also has version " + version);
        }
    }

    private void addObservedVersions(Step step) {
        Call call = step.call;
        boolean keysOnly = call.request().getScan().getKeysOnly();
        for (StoredRecord record : call.response().getScan().getRecordsList()) {
            addObservedVersion(call, record.getVersion(), record.getKey(), keysOnly ? null : record.getValue());
        }
        List<Operation> operations = call.request().getTransaction().getOperationsList();
        TransactionResult result = call.response().getTransaction();
        for (int index = 0; index < Math.min(operations.size(), result.getResultsCount()); index++) {
            Operation operation = operations.get(index);
            boolean isGet = operation.getType() == OperationType.OPERATION_TYPE_GET;
            ByteString value = isGet ? result.getResults(index).getValue() : null;
            addObservedVersion(call, result.getResults(index).getVersion(), operation.getKey(), value);
            addObservedVersion(call, operation.getIfVersion(), operation.getKey(), null);
        }
    }

    /** Narrows the unknown writes that can have made {@code version} to those that write this record. */
    private void addObservedVersion(Call call, long version, ByteString key, @Nullable ByteString value) {
        Slot slot = slots.get(version);
        if (version == 0 || (slot != null && slot.candidates().size() <= 1)) {
            return;
        }
        List<Step> candidates = (slot != null ? slot.candidates() : unknownWritesByKey.getOrDefault(key, List.of()))
                .stream()
                        .filter(step -> step.invokeNanos <= call.completeNanos() && canWrite(step, key, value))
                        .toList();
        slots.put(version, new Slot(version, candidates));
        if (candidates.isEmpty()) {
            report(Kind.UNEXPLAINED_VERSION, call, "no successful or unknown write explains version " + version);
        } else if (candidates.size() == 1) {
            unversionedWrites.remove(candidates.getFirst());
        }
    }

    private static boolean canWrite(Step step, ByteString key, @Nullable ByteString value) {
        for (Operation mutation : step.listMutations().reversed()) {
            if (mutation.getKey().equals(key)) {
                return mutation.getType() == OperationType.OPERATION_TYPE_ADD
                        || (mutation.getType() == OperationType.OPERATION_TYPE_PUT
                                && (value == null || value.equals(mutation.getValue())));
            }
        }
        return false;
    }

    /**
     * If an unknown write creates a record that nothing deletes, it cannot precede a read that misses the record. After
     * a final scan, this removes the writes that never took effect from the search.
     */
    private void postponeAbsentWrites() {
        NavigableMap<ByteString, List<Step>> writesByKey = new TreeMap<>(CustomerModel.KEY_ORDER);
        writesByKey.putAll(unknownWritesByKey);
        for (Step step : steps) {
            for (Operation mutation : step.listMutations()) {
                if (mutation.getType() == OperationType.OPERATION_TYPE_DELETE) {
                    writesByKey.remove(mutation.getKey());
                }
            }
        }
        if (writesByKey.isEmpty()) {
            return;
        }
        for (Step step : steps) {
            if (!step.isWrite) {
                for (ByteString key : listAbsentKeys(step.call, writesByKey)) {
                    for (Step write : writesByKey.getOrDefault(key, List.of())) {
                        write.invokeNanos = Math.max(write.invokeNanos, step.invokeNanos);
                    }
                }
            }
        }
    }

    private static List<ByteString> listAbsentKeys(Call call, NavigableMap<ByteString, ?> recordsByKey) {
        List<ByteString> absentKeys = new ArrayList<>();
        List<Operation> operations = call.request().getTransaction().getOperationsList();
        TransactionResult result = call.response().getTransaction();
        for (int index = 0; index < Math.min(operations.size(), result.getResultsCount()); index++) {
            if (result.getResults(index).getVersion() == 0) {
                absentKeys.add(operations.get(index).getKey());
            }
        }
        if (call.response().hasScan()) {
            Scan scan = call.request().getScan();
            ScanResult page = call.response().getScan();
            Set<ByteString> returnedKeys = new HashSet<>();
            page.getRecordsList().forEach(record -> returnedKeys.add(record.getKey()));
            Comparator<ByteString> order =
                    scan.getReverse() ? CustomerModel.KEY_ORDER.reversed() : CustomerModel.KEY_ORDER;
            for (ByteString key : CustomerModel.selectRange(recordsByKey, scan).keySet()) {
                if (page.getHasMore()
                        && (page.getRecordsCount() == 0
                                || order.compare(
                                                key,
                                                page.getRecordsList().getLast().getKey())
                                        > 0)) {
                    break;
                }
                if (!returnedKeys.contains(key)) {
                    absentKeys.add(key);
                }
            }
        }
        return absentKeys;
    }

    private static List<Call> listSuccesses(List<Call> calls) {
        return calls.stream()
                .filter(call -> call.getOutcome() == Outcome.SUCCEEDED)
                .toList();
    }

    private void report(Kind kind, Call call, String detail) {
        violations.add(new Violation(kind, call.customerId(), call.id(), detail));
    }
}
