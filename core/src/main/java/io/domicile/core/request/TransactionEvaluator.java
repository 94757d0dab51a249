package io.domicile.core.request;

import io.domicile.core.catalog.Catalog;
import io.domicile.core.customer.ExpiredRecordException;
import io.domicile.core.customer.ExpiryContext;
import io.domicile.core.customer.RecordReader;
import io.domicile.core.customer.Timers;
import io.domicile.protocol.Deadlines;
import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.OperationView;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.OperationResult;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.TransactionResult;
import io.domicile.storage.ReadLimitException;
import io.domicile.storage.RecordStore;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates one transaction at a time into its encoded result and its mutations. Each operation sees the earlier ones.
 */
final class TransactionEvaluator {
    private static final int MAX_INTEGER_BYTES = 20;

    private final Slice emptyValue = new Slice();
    private final RecordView storedRecord = new RecordView();
    private final List<RecordView> mutations = new ArrayList<>();
    private int mutationCount;
    private long version;
    private long resultBytes;
    private long readByteCount;
    private long firstDeadlineMillis;
    private long readDeadlineMillis;

    /**
     * Writes the result as a field of a {@link Response}, or else writes nothing and returns the failure. The caller
     * ends each evaluation with {@link #clear}, also after an exception.
     *
     * @param resultVersion of the result, and of every record that the transaction writes
     * @throws ExpiredRecordException if the result depends on an expired record
     */
    @Nullable
    Failure evaluate(
            ExpiryContext customer,
            RequestView request,
            RecordReader reader,
            long resultVersion,
            ProtoWriter response) {
        version = resultVersion;
        resultBytes = 0;
        readDeadlineMillis = 0;
        firstDeadlineMillis = request.isWrite() ? customer.getFirstDeadlineMillis() : 0;
        long initialReadByteCount = readByteCount;
        int initialLength = response.getLength();
        int maxResultBytes = request.hasPart() ? Limits.MAX_PART_BYTES : Limits.MAX_TRANSACTION_BYTES;
        // The result of a write is usually small, and is stored.
        int resultOffset = request.isWrite()
                ? response.beginMessage(Response.TRANSACTION_FIELD_NUMBER)
                : response.beginPaddedMessage(Response.TRANSACTION_FIELD_NUMBER);
        response.writeVarint(TransactionResult.VERSION_FIELD_NUMBER, version);
        for (int index = 0; index < request.getOperationCount(); index++) {
            OperationView operation = request.getOperation(index);
            storedRecord.setNeedsValue(operation.needsValue());
            // An overwrite must find the timer of the old record.
            RecordView current =
                    operation.needsRecord() || firstDeadlineMillis != 0 ? findRecord(reader, operation.getKey()) : null;
            long expiry = current == null ? 0 : current.getExpiresAtMillis();
            if (expiry != 0 && operation.needsRecord() && findMutation(operation.getKey()) == null) {
                readDeadlineMillis = Deadlines.selectEarlier(readDeadlineMillis, Deadlines.decodeDeadline(expiry));
                if (Deadlines.hasPassed(Deadlines.decodeDeadline(expiry), customer.getExpiryCutoffMillis())) {
                    throw new ExpiredRecordException(List.of(operation.getKey().toByteString()));
                }
            }
            // The store's limit misses the values of this transaction and of pending ones.
            readByteCount += current == null || !operation.needsRecord()
                    ? 0
                    : current.getValue().getLength();
            if (request.computeReadLimit() > 0 && readByteCount - initialReadByteCount > request.computeReadLimit()) {
                throw new ReadLimitException();
            }
            String violation = checkConditions(operation, current);
            if (request.isForCatalog()
                    && operation.getType() == OperationType.OPERATION_TYPE_PUT
                    && Catalog.isOutdatedMapWrite(operation.getKey(), operation.getValue(), version)) {
                violation = "the map version is not in the range of the last recovery";
            }
            if (violation == null) {
                violation = applyOperation(operation, current, response);
            }
            if (violation == null
                    && operation.isMutation()
                    && (expiry | operation.getTtlSeconds() | operation.getDeadlineMillis()) != 0) {
                updateDeadline(customer, operation, Deadlines.decodeDeadline(expiry));
            }
            if (violation != null || resultBytes > maxResultBytes) {
                response.truncate(initialLength);
                return createFailure(index, violation, maxResultBytes);
            }
        }
        if (request.isWrite()) {
            response.endMessage(resultOffset);
        } else {
            response.endPaddedMessage(resultOffset);
        }
        return null;
    }

    /** Reads the records that {@link #evaluate} will need from {@code store}, and ignores them. */
    static void tryReads(RecordStore store, RequestView request) {
        RecordView record = new RecordView();
        HeaderView header = new HeaderView();
        boolean hasTimers = request.hasMutation()
                && store.readHeader(request.getDigestHigh(), request.getDigestLow(), header)
                && header.getFirstDeadlineMillis() != 0;
        for (int index = 0; index < request.getOperationCount(); index++) {
            OperationView operation = request.getOperation(index);
            if (operation.needsRecord() || hasTimers) {
                store.readRecord(
                        request.getDigestHigh(),
                        request.getDigestLow(),
                        operation.getKey(),
                        record.setNeedsValue(operation.needsValue()));
            }
        }
    }

    /** Returns the size of the values that all evaluations have read, also for conditions. */
    long getReadByteCount() {
        return readByteCount;
    }

    /** Returns the header's {@code first_deadline_millis} after a successful evaluation of a write. */
    long getFirstDeadlineMillis() {
        return firstDeadlineMillis;
    }

    /** Returns the earliest deadline of the stored records on which the last evaluation depends, or 0. */
    long getReadDeadlineMillis() {
        return readDeadlineMillis;
    }

    /** Returns the number of mutations of a successful evaluation, at most one per key. */
    int getMutationCount() {
        return mutationCount;
    }

    /** Returns a mutation, which refers to the bytes of the request. */
    RecordView getMutation(int index) {
        return mutations.get(index);
    }

    /** Appends the mutations of the last evaluation to {@code change}. */
    void writeMutations(ProtoWriter change) {
        for (int index = 0; index < mutationCount; index++) {
            mutations.get(index).writeTo(change, Change.MUTATIONS_FIELD_NUMBER);
        }
    }

    /** Drops the mutations, and every reference to contents. */
    void clear() {
        storedRecord.clear();
        while (mutationCount > 0) {
            mutations.get(--mutationCount).clear();
        }
    }

    private static @Nullable String checkConditions(OperationView operation, @Nullable RecordView current) {
        if (current == null) {
            return operation.hasIfVersion() || operation.getIfPresent() ? "the record does not exist" : null;
        }
        if (operation.getIfAbsent()) {
            return "the record exists";
        }
        return operation.hasIfVersion() && operation.getIfVersion() != current.getVersion()
                ? "the record has version " + current.getVersion() + ", not "
                        + Long.toUnsignedString(operation.getIfVersion())
                : null;
    }

    /** Writes the operation's result, and returns the violated condition or null. */
    private @Nullable String applyOperation(
            OperationView operation, @Nullable RecordView current, ProtoWriter response) {
        long currentVersion = current == null ? 0 : current.getVersion();
        switch (operation.getType()) {
            case OPERATION_TYPE_GET ->
                writeResult(currentVersion, current == null ? emptyValue : current.getValue(), response);
            case OPERATION_TYPE_PUT -> {
                addMutation(operation.getKey(), operation.getValue(), false);
                writeResult(version, emptyValue, response);
            }
            case OPERATION_TYPE_DELETE -> {
                addMutation(operation.getKey(), emptyValue, true);
                writeResult(0, emptyValue, response);
            }
            case OPERATION_TYPE_ADD -> {
                return addAmount(operation, current, response);
            }
            default -> writeResult(currentVersion, emptyValue, response);
        }
        return null;
    }

    /** Sets the deadline of the record that {@code operation} has mutated, and replaces its timer. Only an add keeps the old one. */
    private void updateDeadline(ExpiryContext customer, OperationView operation, long oldMillis) {
        long newMillis =
                operation.getType() == OperationType.OPERATION_TYPE_ADD ? oldMillis : operation.getDeadlineMillis();
        if (operation.getTtlSeconds() != 0) {
            newMillis = customer.getTtlStartMillis() + TimeUnit.SECONDS.toMillis(operation.getTtlSeconds());
        }
        RecordView mutation = Objects.requireNonNull(findMutation(operation.getKey()));
        mutation.setMetadata(version, mutation.isDeleted(), Deadlines.encodeDeadline(newMillis));
        if (oldMillis != 0 && oldMillis != newMillis) {
            addMutation(Timers.encodeKey(oldMillis, operation.getKey()), emptyValue, true);
        }
        if (newMillis != 0 && oldMillis != newMillis) {
            addMutation(Timers.encodeKey(newMillis, operation.getKey()), emptyValue, false);
            firstDeadlineMillis = Deadlines.selectEarlier(firstDeadlineMillis, newMillis);
        }
    }

    private @Nullable String addAmount(OperationView operation, @Nullable RecordView current, ProtoWriter response) {
        long sum;
        try {
            sum = Math.addExact(current == null ? 0 : parseInteger(current.getValue()), operation.getAmount());
        } catch (NumberFormatException e) {
            return "the record's value is not a signed 64-bit decimal integer";
        } catch (ArithmeticException e) {
            return "the sum overflows a signed 64-bit integer";
        }
        if (operation.hasMin() && sum < operation.getMin()) {
            return "the sum is under min";
        }
        Slice value = new Slice().wrap(Long.toString(sum).getBytes(StandardCharsets.US_ASCII));
        addMutation(operation.getKey(), value, false);
        writeResult(version, value, response);
        return null;
    }

    /** Decodes as ASCII, because {@link Long#parseLong} also accepts the digits of other scripts. */
    private static long parseInteger(Slice value) {
        if (value.getLength() > MAX_INTEGER_BYTES) {
            throw new NumberFormatException();
        }
        return Long.parseLong(
                new String(value.getArray(), value.getOffset(), value.getLength(), StandardCharsets.US_ASCII));
    }

    private void writeResult(long recordVersion, Slice value, ProtoWriter response) {
        resultBytes += value.getLength();
        response.writeLengthPrefix(
                TransactionResult.RESULTS_FIELD_NUMBER,
                ProtoWriter.computeVarintBytes(OperationResult.VERSION_FIELD_NUMBER, recordVersion)
                        + ProtoWriter.computeFieldBytes(OperationResult.VALUE_FIELD_NUMBER, value));
        response.writeVarint(OperationResult.VERSION_FIELD_NUMBER, recordVersion);
        response.writeBytes(OperationResult.VALUE_FIELD_NUMBER, value);
    }

    private @Nullable RecordView findRecord(RecordReader reader, Slice key) {
        RecordView mutation = findMutation(key);
        if (mutation != null) {
            return mutation.isDeleted() ? null : mutation;
        }
        return reader.readRecord(key, storedRecord) ? storedRecord : null;
    }

    private @Nullable RecordView findMutation(Slice key) {
        for (int index = 0; index < mutationCount; index++) {
            if (mutations.get(index).getKey().hasSameBytes(key)) {
                return mutations.get(index);
            }
        }
        return null;
    }

    private void addMutation(Slice key, Slice value, boolean deleted) {
        RecordView mutation = findMutation(key);
        if (mutation == null) {
            if (mutationCount == mutations.size()) {
                mutations.add(new RecordView());
            }
            mutation = mutations.get(mutationCount++);
            mutation.getKey().wrap(key);
        }
        mutation.getValue().wrap(value);
        mutation.setMetadata(version, deleted, 0);
    }

    /** Without a {@code violation}, the result is too large. */
    private static Failure createFailure(int operationIndex, @Nullable String violation, int maxResultBytes) {
        String detail = violation != null ? violation : "the values read exceed " + maxResultBytes + " bytes";
        return Failure.newBuilder()
                .setCode(
                        violation != null
                                ? FailureCode.FAILURE_CODE_CONDITION_FAILED
                                : FailureCode.FAILURE_CODE_TOO_LARGE)
                .setOperationIndex(operationIndex)
                .setDetail("operation " + operationIndex + ": " + detail)
                .build();
    }
}
