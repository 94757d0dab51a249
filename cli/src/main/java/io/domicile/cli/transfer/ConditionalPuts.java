package io.domicile.cli.transfer;

import io.domicile.client.Condition;
import io.domicile.client.Contents;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.Operation;
import io.domicile.client.OperationResult;
import io.domicile.client.RequestOptions;
import io.domicile.client.TransactionResult;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Writes the records of one batch on the condition that they have the versions last seen. If the network delays such a request
 * beyond the end of its command, it cannot overwrite a later write.
 */
public final class ConditionalPuts {
    /** A record that changes this often has a concurrent writer, which could make every attempt fail. */
    static final int MAX_CONFLICTS_PER_KEY = 8;

    /** The requests of one batch to its customer. */
    public interface RecordAccess {
        /** {@code omitsRecords} is true if {@code puts} lack a record of the batch that has a {@link Conflict}. */
        void writeRecords(List<Operation> puts, boolean omitsRecords);

        TransactionResult readRecords(List<Operation> reads, RequestOptions options);

        /** Returns whether the record with {@code key} exists and has {@code deadline}, which is null if it must not expire. */
        boolean hasDeadline(String key, @Nullable Instant deadline);
    }

    /** The reason for which a record was not written. */
    public enum Conflict {
        OTHER_VALUE("the record exists with another value or deadline; only --overwrite replaces it"),
        POSSIBLY_DELETED(
                "an earlier import may have written the record before its deletion; only --overwrite creates it"),
        CONCURRENT_WRITER("the record was not written, because another writer changed it during %d attempts"
                .formatted(MAX_CONFLICTS_PER_KEY));

        private final String detail;

        Conflict(String detail) {
            this.detail = detail;
        }

        String getDetail() {
            return detail;
        }
    }

    /** The records that were not written: {@code unchangedCount} already had their values, and the others have a conflict. */
    public record Outcome(int unchangedCount, Map<String, Conflict> conflictsByKey) {}

    /** A put that has not been applied yet. */
    private static final class PendingPut {
        final Put put;

        /** Most imported records are new, so the first attempt expects version 0 and needs no read. */
        long expectedVersion;

        int conflictCount;

        PendingPut(Put put) {
            this.put = put;
        }

        Operation toConditionalOperation() {
            return put.toOperation()
                    .withCondition(expectedVersion == 0 ? Condition.IF_ABSENT : Condition.ifVersion(expectedVersion));
        }
    }

    /** {@code value} is null if it is much larger than that of the put. */
    private record StoredState(long version, @Nullable Contents value) {}

    private final RecordAccess access;
    private final LongPredicate isReplaceable;
    private final Map<String, Conflict> conflictsByKey = new HashMap<>();
    private List<PendingPut> pendingPuts;
    private int unchangedCount;

    private ConditionalPuts(RecordAccess access, List<Put> puts, LongPredicate isReplaceable) {
        this.access = access;
        this.isReplaceable = isReplaceable;
        this.pendingPuts = puts.stream().map(PendingPut::new).toList();
    }

    /**
     * Applies {@code puts}, which have no key twice, in one transaction.
     *
     * @param isReplaceable tests whether a record of a version may be replaced; version 0 is that of a missing record
     */
    public static Outcome writeRecords(RecordAccess access, List<Put> puts, LongPredicate isReplaceable) {
        return new ConditionalPuts(access, puts, isReplaceable).writePendingPuts();
    }

    private Outcome writePendingPuts() {
        if (!isReplaceable.test(0)) {
            compareRecords(/* failedIndex= */ -1);
        }
        while (!pendingPuts.isEmpty()) {
            try {
                access.writeRecords(
                        pendingPuts.stream()
                                .map(PendingPut::toConditionalOperation)
                                .toList(),
                        !conflictsByKey.isEmpty());
                break;
            } catch (DomicileException e) {
                requireCode(e, ErrorCode.CONDITION_FAILED);
                compareRecords(e.getOperationIndex().orElseThrow(() -> e));
            }
        }
        return new Outcome(unchangedCount, conflictsByKey);
    }

    /** Updates the expected versions, and removes the puts that must not be sent again. */
    private void compareRecords(int failedIndex) {
        List<StoredState> states = readStates();
        List<PendingPut> remainingPuts = new ArrayList<>();
        for (int index = 0; index < states.size(); index++) {
            PendingPut pending = pendingPuts.get(index);
            StoredState state = states.get(index);
            pending.conflictCount += index == failedIndex || state.version() != pending.expectedVersion ? 1 : 0;
            pending.expectedVersion = state.version();
            if (!isReplaceable.test(state.version())) {
                keepRecord(pending.put, state);
            } else if (pending.conflictCount == MAX_CONFLICTS_PER_KEY) {
                conflictsByKey.put(pending.put.key(), Conflict.CONCURRENT_WRITER);
            } else {
                remainingPuts.add(pending);
            }
        }
        pendingPuts = remainingPuts;
    }

    private void keepRecord(Put put, StoredState state) {
        if (state.version() == 0) {
            conflictsByKey.put(put.key(), Conflict.POSSIBLY_DELETED);
        } else if (put.value().equals(state.value()) && access.hasDeadline(put.key(), put.deadline())) {
            unchangedCount++;
        } else {
            conflictsByKey.put(put.key(), Conflict.OTHER_VALUE);
        }
    }

    private List<StoredState> readStates() {
        List<Put> puts = pendingPuts.stream().map(pending -> pending.put).toList();
        List<StoredState> states = tryReadStates(puts);
        return states != null ? states : puts.stream().map(this::readState).toList();
    }

    /** Returns null if the stored values are more than twice as large as {@code puts}. */
    private @Nullable List<StoredState> tryReadStates(List<Put> puts) {
        int maxReadBytes = 2
                * puts.stream()
                        .mapToInt(put -> put.toOperation().getEncodedBytes())
                        .sum();
        try {
            return access
                    .readRecords(
                            puts.stream().map(put -> Operation.get(put.key())).toList(),
                            RequestOptions.DEFAULT.withMaxReadBytes(maxReadBytes))
                    .results()
                    .stream()
                    .map(result -> new StoredState(result.version(), result.value()))
                    .toList();
        } catch (DomicileException e) {
            requireCode(e, ErrorCode.TOO_LARGE);
            return null;
        }
    }

    private StoredState readState(Put put) {
        List<StoredState> states = tryReadStates(List.of(put));
        if (states != null) {
            return states.getFirst();
        }
        try {
            OperationResult result = access.readRecords(
                            List.of(Operation.check(put.key(), Condition.IF_PRESENT)), RequestOptions.DEFAULT)
                    .results()
                    .getFirst();
            return new StoredState(result.version(), null);
        } catch (DomicileException e) {
            requireCode(e, ErrorCode.CONDITION_FAILED);
            return new StoredState(0, null);
        }
    }

    private static void requireCode(DomicileException error, ErrorCode expectedCode) {
        if (error.getCode() != expectedCode) {
            throw error;
        }
    }
}
