package io.domicile.testing.history;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Requests;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationResult;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.ScanResult;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.Transaction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The sequential specification of one customer, written independently of the product. Changes can be undone. */
final class CustomerModel {
    static final Comparator<ByteString> KEY_ORDER = ByteString.unsignedLexicographicalComparator();

    /** Stands for a version that no call saw. */
    static final long UNSEEN_VERSION = -1;

    /** No UTF-8 key contains this byte, so it bounds the keys with a prefix. */
    private static final ByteString MAX_SUFFIX = ByteString.copyFrom(new byte[] {-1});

    private enum Lifecycle {
        ABSENT,
        PRESENT,
        ERASED
    }

    private record Value(ByteString bytes, long version) {}

    private record RecordVersion(ByteString key, long version) {}

    private final NavigableMap<ByteString, Value> records = new TreeMap<>(KEY_ORDER);
    private final Map<ByteString, Transaction> transactionsByIdempotencyKey = new HashMap<>();
    private final Map<RecordVersion, ByteString> scannedValues = new HashMap<>();
    private final List<Runnable> undoLog;
    private Lifecycle lifecycle = Lifecycle.ABSENT;
    private long recordsHash;

    /** Every change appends its inverse to {@code undoLog}. */
    CustomerModel(List<Runnable> undoLog) {
        this.undoLog = undoLog;
    }

    /** Returns whether the definite failure of {@code call} says something about the customer's state. */
    static boolean isObservation(Call call) {
        Request request = call.request();
        return switch (call.response().getFailure().getCode()) {
            case FAILURE_CODE_CONDITION_FAILED, FAILURE_CODE_IDEMPOTENCY_MISMATCH -> request.hasTransaction();
            case FAILURE_CODE_CUSTOMER_EXISTS -> true;
            case FAILURE_CODE_CUSTOMER_NOT_FOUND -> !request.hasGetMove() && !request.hasAbortMove();
            default -> false;
        };
    }

    /** Returns the entries that {@code scan} covers, in its order. */
    static <V> NavigableMap<ByteString, V> selectRange(NavigableMap<ByteString, V> map, Scan scan) {
        ByteString fromKey = scan.getPrefix();
        ByteString toKey = fromKey.concat(MAX_SUFFIX);
        ByteString afterKey = scan.getAfterKey();
        boolean includesFromKey = true;
        if (!afterKey.isEmpty() && scan.getReverse() && KEY_ORDER.compare(afterKey, toKey) < 0) {
            toKey = afterKey;
        } else if (!afterKey.isEmpty() && !scan.getReverse() && KEY_ORDER.compare(afterKey, fromKey) >= 0) {
            fromKey = afterKey;
            includesFromKey = false;
        }
        if (KEY_ORDER.compare(fromKey, toKey) >= 0) {
            return Collections.emptyNavigableMap();
        }
        NavigableMap<ByteString, V> range = map.subMap(fromKey, includesFromKey, toKey, false);
        return scan.getReverse() ? range.descendingMap() : range;
    }

    static long mixBits(long value) {
        return new SplittableRandom(value).nextLong();
    }

    long getRecordsHash() {
        return recordsHash;
    }

    /** Returns whether a read or a failure gives the response of {@code call} in the current state. */
    boolean matchesObservation(Call call) {
        Request request = call.request();
        Transaction transaction = request.getTransaction();
        if (!call.response().hasFailure()) {
            List<OperationResult> results = new ArrayList<>();
            return lifecycle == Lifecycle.PRESENT
                    && (request.hasScan()
                            ? matchesScan(request.getScan(), call.response().getScan())
                            : evaluate(transaction, UNSEEN_VERSION, new HashMap<>(), results)
                                    && matchesResults(call, results));
        }
        Failure failure = call.response().getFailure();
        Transaction earlier =
                Requests.isWrite(request) ? transactionsByIdempotencyKey.get(request.getIdempotencyKey()) : null;
        return switch (failure.getCode()) {
            case FAILURE_CODE_CUSTOMER_NOT_FOUND -> lifecycle != Lifecycle.PRESENT;
            case FAILURE_CODE_CUSTOMER_EXISTS -> lifecycle != Lifecycle.ABSENT;
            case FAILURE_CODE_IDEMPOTENCY_MISMATCH ->
                lifecycle == Lifecycle.PRESENT && earlier != null && !earlier.equals(transaction);
            default -> {
                List<OperationResult> results = new ArrayList<>();
                yield lifecycle == Lifecycle.PRESENT
                        && earlier == null
                        && !evaluate(transaction, UNSEEN_VERSION, new HashMap<>(), results)
                        && (!failure.hasOperationIndex() || failure.getOperationIndex() == results.size());
            }
        };
    }

    /**
     * Returns whether {@code step} is a read that returned a record version up to {@code lastVersion} that the record
     * does not have. A version is never assigned again, so such a read matches no later state.
     */
    boolean hasOverwrittenResult(Step step, long lastVersion) {
        if (step.isWrite) {
            return false;
        }
        List<Operation> operations = step.call.request().getTransaction().getOperationsList();
        List<OperationResult> results = step.call.response().getTransaction().getResultsList();
        for (int index = 0; index < Math.min(operations.size(), results.size()); index++) {
            if (isOverwritten(operations.get(index).getKey(), results.get(index).getVersion(), lastVersion)) {
                return true;
            }
        }
        return step.call.response().getScan().getRecordsList().stream()
                .anyMatch(record -> isOverwritten(record.getKey(), record.getVersion(), lastVersion));
    }

    private boolean isOverwritten(ByteString key, long version, long lastVersion) {
        Value current = records.get(key);
        return version > 0 && version <= lastVersion && (current == null || current.version() != version);
    }

    /** Makes {@link #applyWrite} refuse an unknown write that gives a record of the scan {@code call} its version with another value. */
    void addScannedValues(Call call) {
        if (!call.request().getScan().getKeysOnly()) {
            for (StoredRecord record : call.response().getScan().getRecordsList()) {
                scannedValues.put(new RecordVersion(record.getKey(), record.getVersion()), record.getValue());
            }
        }
    }

    private boolean contradictsScan(ByteString key, @Nullable Value value) {
        return value != null
                && !scannedValues
                        .getOrDefault(new RecordVersion(key, value.version()), value.bytes())
                        .equals(value.bytes());
    }

    /** Applies {@code step} if it succeeds in the current state with the results that its caller saw. */
    boolean applyWrite(Step step, long version) {
        Request request = step.call.request();
        if (request.hasCreateCustomer()) {
            return changeLifecycle(Lifecycle.ABSENT, Lifecycle.PRESENT);
        }
        if (step.call.isErase()) {
            return changeLifecycle(Lifecycle.PRESENT, Lifecycle.ERASED);
        }
        Map<ByteString, @Nullable Value> changes = new HashMap<>();
        List<OperationResult> results = new ArrayList<>();
        if (lifecycle != Lifecycle.PRESENT
                || transactionsByIdempotencyKey.containsKey(request.getIdempotencyKey())
                || evaluate(request.getTransaction(), version, changes, results) == step.isDeclined
                || !(step.isUnknown() || matchesResults(step.call, results))) {
            return false;
        }
        if (!step.isDeclined) {
            if (step.isUnknown()
                    && changes.entrySet().stream()
                            .anyMatch(change -> contradictsScan(change.getKey(), change.getValue()))) {
                return false;
            }
            changes.forEach((key, value) -> {
                Value previous = replaceRecord(key, value);
                undoLog.add(() -> replaceRecord(key, previous));
            });
        }
        storeIdempotencyKey(request);
        return true;
    }

    /** Uses the idempotency key of an observation, if it is a write whose condition failed. */
    void storeFailedCondition(Call call) {
        if (call.hasStoredResult()) {
            storeIdempotencyKey(call.request());
        }
    }

    private void storeIdempotencyKey(Request request) {
        ByteString idempotencyKey = request.getIdempotencyKey();
        if (!idempotencyKey.isEmpty()) {
            transactionsByIdempotencyKey.put(idempotencyKey, request.getTransaction());
            undoLog.add(() -> transactionsByIdempotencyKey.remove(idempotencyKey));
        }
    }

    private static boolean matchesResults(Call call, List<OperationResult> results) {
        return results.equals(call.response().getTransaction().getResultsList());
    }

    private boolean changeLifecycle(Lifecycle from, Lifecycle to) {
        if (lifecycle != from) {
            return false;
        }
        lifecycle = to;
        undoLog.add(() -> lifecycle = from);
        return true;
    }

    private @Nullable Value replaceRecord(ByteString key, @Nullable Value value) {
        Value previous = value == null ? records.remove(key) : records.put(key, value);
        recordsHash ^= hashRecord(key, previous) ^ hashRecord(key, value);
        return previous;
    }

    private static long hashRecord(ByteString key, @Nullable Value value) {
        return value == null
                ? 0
                : mixBits(mixBits(((long) key.hashCode() << 32) + value.bytes().hashCode()) + value.version());
    }

    /** Returns false if a condition fails. {@code results} then ends before the failed operation. */
    private boolean evaluate(
            Transaction transaction,
            long version,
            Map<ByteString, @Nullable Value> changes,
            List<OperationResult> results) {
        for (Operation operation : transaction.getOperationsList()) {
            ByteString key = operation.getKey();
            Value current = changes.containsKey(key) ? changes.get(key) : records.get(key);
            if (current == null
                    ? operation.hasIfVersion() || operation.getIfPresent()
                    : operation.getIfAbsent()
                            || (operation.hasIfVersion() && operation.getIfVersion() != current.version())) {
                return false;
            }
            OperationResult.Builder result = OperationResult.newBuilder();
            switch (operation.getType()) {
                case OPERATION_TYPE_PUT -> {
                    changes.put(key, new Value(operation.getValue(), version));
                    result.setVersion(version);
                }
                case OPERATION_TYPE_DELETE -> changes.put(key, null);
                case OPERATION_TYPE_ADD -> {
                    ByteString sum = addAmount(current, operation);
                    if (sum == null) {
                        return false;
                    }
                    changes.put(key, new Value(sum, version));
                    result.setVersion(version).setValue(sum);
                }
                case OPERATION_TYPE_GET -> {
                    if (current != null) {
                        result.setVersion(current.version()).setValue(current.bytes());
                    }
                }
                default -> result.setVersion(current == null ? 0 : current.version());
            }
            results.add(result.build());
        }
        return true;
    }

    private static @Nullable ByteString addAmount(@Nullable Value current, Operation operation) {
        try {
            long balance = current == null ? 0 : Long.parseLong(current.bytes().toStringUtf8());
            long sum = Math.addExact(balance, operation.getAmount());
            return operation.hasMin() && sum < operation.getMin() ? null : ByteString.copyFromUtf8(Long.toString(sum));
        } catch (NumberFormatException | ArithmeticException e) {
            return null;
        }
    }

    private boolean matchesScan(Scan scan, ScanResult page) {
        Iterator<Map.Entry<ByteString, Value>> expected =
                selectRange(records, scan).entrySet().iterator();
        for (StoredRecord record : page.getRecordsList()) {
            if (!expected.hasNext()) {
                return false;
            }
            Map.Entry<ByteString, Value> entry = expected.next();
            ByteString value =
                    scan.getKeysOnly() ? ByteString.EMPTY : entry.getValue().bytes();
            if (record.getVersion() != entry.getValue().version()
                    || !record.getKey().equals(entry.getKey())
                    || !record.getValue().equals(value)) {
                return false;
            }
        }
        boolean isFull =
                page.getRecordsCount() == scan.getLimit() || page.getSerializedSize() >= Limits.SCAN_PAGE_BYTES;
        return page.getRecordsCount() <= scan.getLimit() && (page.getHasMore() ? isFull : !expected.hasNext());
    }
}
