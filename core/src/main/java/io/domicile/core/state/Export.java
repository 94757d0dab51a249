package io.domicile.core.state;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.ExpiredRecordException;
import io.domicile.core.customer.ResultKeys;
import io.domicile.core.customer.StoredResults;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.customer.SystemRecordKind;
import io.domicile.core.customer.Timers;
import io.domicile.protocol.Deadlines;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.RecordStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads a customer in parts while it keeps changing, for catch-up, moves and clients. It scans the records once, then sends
 * the keys that changed since it began. When it is complete, its parts bring the receiver to the current state.
 */
public final class Export implements ChangeObserver {
    /**
     * What the receiver has already: the records as of an earlier header of the same generation, or later states of them.
     *
     * @param endKey if not null, the receiver may lack the records from this key on
     */
    public record Base(
            long sequence, long version, @Nullable ByteString endKey) {}

    /** The objects of one entry of {@link #changedKeys}. */
    private static final int KEY_OVERHEAD_BYTES = 112;

    private final Customers customers;
    private final Digest digest;
    private final @Nullable Base base;
    private final HeaderView header = new HeaderView();

    /** The keys to send again, with the size of their latest mutation. */
    private final LinkedHashMap<ByteString, Integer> changedKeys = new LinkedHashMap<>();

    private long changedBytes;
    private long memoryBytes;
    private long maxMemoryBytes = Long.MAX_VALUE;
    private boolean omitsSystemKeys;
    private boolean isForMove;
    private boolean includesIdempotencyKeys;
    private long keyWatermarkMillis;
    private long expiryCutoffMillis;

    /** The position of the scan, or null after its end. */
    private @Nullable ByteString nextKey = ByteString.EMPTY;

    /** The scan selects only what has changed since the base. */
    private boolean scansDelta;

    private boolean open = true;

    private Export(Customers customers, Digest digest, @Nullable Base base) {
        this.customers = customers;
        this.digest = digest;
        this.base = base;
        scansDelta = base != null;
    }

    /** Without a {@code base}, the export reads every record. */
    public static Export openExport(Customers customers, Digest digest, @Nullable Base base) {
        return customers.addObserver(digest, new Export(customers, digest, base));
    }

    /** Restricts the export to the keys of users. The call precedes the first read. */
    public void omitSystemKeys() {
        omitsSystemKeys = true;
    }

    /**
     * Exempts the idempotency keys that outlast {@code watermarkMillis} from {@link #omitSystemKeys}. Their records have no result. The
     * call precedes the first read.
     */
    public void includeIdempotencyKeys(long watermarkMillis) {
        includesIdempotencyKeys = true;
        keyWatermarkMillis = watermarkMillis;
    }

    /** Omits the journal, which only the feed of this jurisdiction reads. The call precedes the first read. */
    public Export markForMove() {
        isForMove = true;
        return this;
    }

    /** Makes the scan throw {@link ExpiredRecordException} at a deadline up to {@code cutoffMillis}, which may have no timer. */
    public void setExpiryCutoffMillis(long cutoffMillis) {
        expiryCutoffMillis = cutoffMillis;
    }

    /** Makes {@link #isFull} true from {@code byteCount} of changed keys on. */
    public void setMaxMemoryBytes(long byteCount) {
        maxMemoryBytes = byteCount;
    }

    /** Returns whether the customer's writes must be refused until changed keys have been read. */
    @Override
    public boolean isFull() {
        return memoryBytes >= maxMemoryBytes;
    }

    /** Returns the approximate heap size of the changed keys. */
    public long getMemoryBytes() {
        return memoryBytes;
    }

    /** Returns false once it was closed, the records were replaced or found damaged, or the store lacks the delta. */
    public boolean isOpen() {
        return open
                && !customers.isDamaged(digest)
                && (base == null
                        || !scansDelta
                        || isScanned()
                        || customers.getStore().hasDelta(digest, base.sequence()));
    }

    public boolean hasBase() {
        return base != null;
    }

    public boolean isScanned() {
        return nextKey == null;
    }

    public boolean isComplete() {
        return isScanned() && changedKeys.isEmpty();
    }

    public long getChangedBytes() {
        return changedBytes;
    }

    /** Returns the key below which every record has been read or is in the base, or null during the scan of a delta. */
    public @Nullable ByteString findEndKey() {
        return scansDelta ? null : Objects.requireNonNullElse(nextKey, SystemKeys.END);
    }

    /** Reads about {@code maxBytes} of the scan as a trial, without advancing, and returns their size. */
    public long tryScan(long maxBytes) {
        return nextKey == null || scanSlice(nextKey, maxBytes, _ -> true) == null ? 0 : maxBytes;
    }

    /**
     * Appends the next mutations, which may be none, to {@code target} as fields of a {@link Change}.
     *
     * @return the size of the records that it has read, which the last one takes beyond {@code maxBytes}
     * @throws DamagedCustomerException if it meets damage, which ends the export
     */
    public long readRecords(ProtoWriter target, long maxBytes) {
        int startOffset = target.getLength();
        long endOffset = startOffset + maxBytes;
        customers.readHeader(digest.high(), digest.low(), header);
        if (nextKey != null) {
            nextKey = scanSlice(nextKey, maxBytes, record -> {
                boolean isOmitted = isForMove && isOmittedFromMoves(record.getKey());
                if (!isOmitted && !isExpired(record) && !hasChanged(record)) {
                    if (Deadlines.hasPassed(Timers.findDeadline(record), expiryCutoffMillis)) {
                        throw new ExpiredRecordException(List.of(record.getKey().toByteString()));
                    }
                    writeRecord(record, target);
                }
                return target.getLength() < endOffset;
            });
        }
        if (nextKey == null && scansDelta && base != null && base.endKey() != null) {
            scansDelta = false;
            nextKey = limitScanPosition(base.endKey());
        }
        if (isScanned()) {
            readChangedRecords(target, endOffset);
        }
        return Math.max(target.getLength() - startOffset, isScanned() ? 0 : maxBytes);
    }

    /**
     * Appends the present state of changed keys until {@code target} has {@code endOffset} bytes. During the scan, this
     * frees memory at the cost of reading some keys twice.
     */
    public void readChangedRecords(ProtoWriter target, long endOffset) {
        customers.readHeader(digest.high(), digest.low(), header);
        while (target.getLength() < endOffset && !changedKeys.isEmpty()) {
            target.writeMessage(Change.MUTATIONS_FIELD_NUMBER, readChangedRecord());
        }
    }

    @Override
    public void close() {
        open = false;
        changedKeys.clear();
        nextKey = ByteString.EMPTY;
        customers.removeObserver(digest, this);
    }

    @Override
    public void observe(Change change) {
        for (StoredRecord mutation : change.getMutationsList()) {
            if ((omitsSystemKeys && isOmittedSystemRecord(mutation))
                    || (isForMove && isOmittedFromMoves(Slice.copyOf(mutation.getKey())))) {
                continue;
            }
            Integer previousSize = changedKeys.put(mutation.getKey(), mutation.getSerializedSize());
            changedBytes += mutation.getSerializedSize() - (previousSize == null ? 0 : previousSize);
            memoryBytes += previousSize == null
                    ? KEY_OVERHEAD_BYTES + mutation.getKey().size()
                    : 0;
        }
    }

    private static boolean isOmittedFromMoves(Slice key) {
        return SystemRecordKind.matchesKey(key, SystemRecordKind::isOmittedFromMoves);
    }

    private boolean isOmittedSystemRecord(StoredRecord record) {
        return SystemKeys.isSystemKey(record.getKey())
                && !(includesIdempotencyKeys && ResultKeys.isKeyedResult(record));
    }

    private void writeRecord(RecordView record, ProtoWriter target) {
        if (!omitsSystemKeys || !SystemKeys.isSystemKey(record.getKey())) {
            record.writeTo(target, Change.MUTATIONS_FIELD_NUMBER);
        } else if (!Deadlines.isDead(record.getExpiresAtMillis(), keyWatermarkMillis)) {
            StoredRecord result = record.toMessage();
            if (StoredResults.isExported(result)) {
                target.writeMessage(Change.MUTATIONS_FIELD_NUMBER, StoredResults.removeResult(result));
            }
        }
    }

    /** The scan omits changed keys, so that it ends even if a writer appends faster than the receiver takes records. */
    private boolean hasChanged(RecordView record) {
        return !changedKeys.isEmpty() && changedKeys.containsKey(record.getKey().toByteString());
    }

    private @Nullable ByteString scanSlice(ByteString fromKey, long maxBytes, Predicate<RecordView> visitor) {
        long minVersion = base != null && scansDelta ? base.version() + 1 : 0;
        Predicate<RecordView> limitedVisitor =
                omitsSystemKeys ? record -> isInScannedRange(record.getKey()) && visitor.test(record) : visitor;
        RecordStore.ScannedSlice slice =
                customers.getStore().scanSlice(digest, fromKey, minVersion, maxBytes, limitedVisitor);
        ByteString endKey = limitScanPosition(slice.nextKey());
        return endKey != null && !endKey.equals(slice.nextKey()) && slice.scannedBytes() < maxBytes
                ? scanSlice(endKey, maxBytes - slice.scannedBytes(), visitor)
                : endKey;
    }

    private boolean isInScannedRange(Slice key) {
        return !SystemKeys.isSystemKey(key) || SystemRecordKind.matchesKey(key, this::isScannedKind);
    }

    private boolean isScannedKind(SystemRecordKind kind) {
        return includesIdempotencyKeys && kind.hasExportedKeys();
    }

    /** The system keys follow all others, so a scan that omits them ends at the first, or skips to the idempotency keys. */
    private @Nullable ByteString limitScanPosition(@Nullable ByteString key) {
        return !omitsSystemKeys || key == null ? key : SystemRecordKind.findNextKey(key, this::isScannedKind);
    }

    private boolean isExpired(RecordView record) {
        return Deadlines.isDead(record.getExpiresAtMillis(), header.getWatermarkMillis());
    }

    private StoredRecord readChangedRecord() {
        Map.Entry<ByteString, Integer> changed = changedKeys.pollFirstEntry();
        changedBytes -= changed.getValue();
        memoryBytes -= KEY_OVERHEAD_BYTES + changed.getKey().size();
        StoredRecord record = customers.getStore().getRecord(digest, changed.getKey());
        if (record != null && omitsSystemKeys && SystemKeys.isSystemKey(record.getKey())) {
            record = StoredResults.isExported(record) ? StoredResults.removeResult(record) : null;
        }
        // No earlier header has this version, so a delta from any of them includes the deletion.
        return record != null
                ? record
                : StoredRecord.newBuilder()
                        .setKey(changed.getKey())
                        .setDeleted(true)
                        .setVersion(header.getVersion() + 1)
                        .build();
    }
}
