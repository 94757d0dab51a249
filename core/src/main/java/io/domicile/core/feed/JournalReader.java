package io.domicile.core.feed;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.SystemKeys;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.ChangeEvent;
import io.domicile.protocol.wire.JournalKind;
import io.domicile.protocol.wire.JournalRecord;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.RecordStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads the {@link JournalRecord}s of customers from the store. Its methods throw {@link DamagedCustomerException}. */
final class JournalReader {
    /** One journal record, with the commit time of its change. */
    record Entry(long time, long expiresAtMillis, int sizeBytes, JournalRecord record) {
        /** Replicas drop expired records at different times, so a reader treats them as missing. */
        boolean isExpired(HeaderView header) {
            return expiresAtMillis <= header.getWatermarkMillis();
        }

        /** Returns whether this is a change, and no other lies between it and {@code knownTime}. */
        boolean followsTime(long knownTime) {
            return record.getKind() == JournalKind.JOURNAL_KIND_CHANGE && record.getPreviousTime() <= knownTime;
        }

        boolean isCreation() {
            return record.getKind() == JournalKind.JOURNAL_KIND_CREATION;
        }

        long getPreviousVersion() {
            return record.getVersion() - record.getVersionIncrease();
        }

        ChangeEvent.Builder toEvent(Digest digest, ByteString customerId) {
            ChangeEvent.Builder event = ChangeEvent.newBuilder()
                    .setDigestHigh(digest.high())
                    .setDigestLow(digest.low())
                    .setCustomerId(customerId)
                    .setVersion(record.getVersion())
                    .setTime(time)
                    .addAllMutations(record.getMutationsList());
            return record.hasCommittedPart() ? event.setCommittedPart(record.getCommittedPart()) : event;
        }
    }

    /** Reading a record takes about as long as copying this many bytes. */
    private static final int RECORD_OVERHEAD_BYTES = 128;

    private static final int MAX_LOOKUP_COUNT = 4;

    private static final JournalRecord DROPPED_RECORD = JournalRecord.newBuilder()
            .setKind(JournalKind.JOURNAL_KIND_REPLACEMENT)
            .build();

    private final RecordStore store;
    private final Slice customerIdKey = Slice.copyOf(SystemKeys.CUSTOMER_ID);

    JournalReader(RecordStore store) {
        this.store = store;
    }

    /** Visits the entries above {@code afterTime} in order, until {@code visitor} returns false. It must not call the store. */
    void visitEntries(Digest digest, long afterTime, Predicate<Entry> visitor) {
        // Version 1 also selects the deletion markers of expired records, of which a scan could otherwise pass
        // millions.
        store.scanSlice(digest, SystemKeys.forJournal(afterTime + 1), 1, Long.MAX_VALUE, record -> {
            long time = SystemKeys.findJournalTime(record.getKey());
            return time != 0 && visitor.test(decodeEntry(time, record.getExpiresAtMillis(), record.getValue()));
        });
    }

    /**
     * Like {@link #visitEntries}, for a customer whose last change has {@code lastTime}. It first tries to follow the chain backward,
     * because a scan sorts the customer's unsaved changes and opens each of its runs.
     */
    void visitRecentEntries(Digest digest, long afterTime, long lastTime, Predicate<Entry> visitor) {
        Deque<Entry> entries = new ArrayDeque<>(MAX_LOOKUP_COUNT);
        for (long time = lastTime;
                time > afterTime;
                time = entries.getFirst().record().getPreviousTime()) {
            StoredRecord record =
                    entries.size() < MAX_LOOKUP_COUNT ? store.getRecord(digest, SystemKeys.forJournal(time)) : null;
            Entry entry = record == null
                    ? null
                    : decodeEntry(time, record.getExpiresAtMillis(), Slice.copyOf(record.getValue()));
            if (entry == null || !entry.followsTime(time)) {
                visitEntries(digest, afterTime, visitor);
                return;
            }
            entries.addFirst(entry);
        }
        while (!entries.isEmpty() && visitor.test(entries.getFirst())) {
            entries.removeFirst();
        }
    }

    /** Only a deletion marker has an empty {@code value}. */
    private static Entry decodeEntry(long time, long expiresAtMillis, Slice value) {
        JournalRecord record = value.isEmpty() ? DROPPED_RECORD : value.parseMessage(JournalRecord.parser());
        return new Entry(
                time, value.isEmpty() ? 0 : expiresAtMillis, RECORD_OVERHEAD_BYTES + value.getLength(), record);
    }

    @Nullable
    Entry findEntry(Digest digest, long afterTime) {
        List<Entry> entries = new ArrayList<>(1);
        visitEntries(digest, afterTime, entry -> !entries.add(entry));
        return entries.isEmpty() ? null : entries.getFirst();
    }

    /** The result is empty only in a trial. A snapshot visits every customer once, so it does not fill the cache. */
    ByteString readCustomerId(Digest digest, boolean fillsCache) {
        if (!fillsCache) {
            StoredRecord record = store.getRecord(digest, SystemKeys.CUSTOMER_ID);
            return record == null ? ByteString.EMPTY : record.getValue();
        }
        RecordView record = new RecordView();
        return store.readRecord(digest.high(), digest.low(), customerIdKey, record)
                ? record.getValue().toByteString()
                : ByteString.EMPTY;
    }
}
