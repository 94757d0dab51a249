package io.domicile.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.RecordStore;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.SimulatedDisk;
import io.domicile.storage.segment.SegmentStore;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A checkpoint that reads the disk many times per new record falls behind, and its shard then refuses all customers' writes.
 * Extents and the cache are 1/16 of those of a shard with 32 MiB of memory.
 */
class LongKeyCheckpointTest {
    private static final int SCALE = 16;
    private static final SegmentStoreSettings SETTINGS =
            new SegmentStoreSettings(1 << 20, (256 << 10) / SCALE, 1 << 10, 1 << 20, 256, (4 << 20) / SCALE, 0);
    private static final Digest CUSTOMER = new Digest(1, 1);
    private static final int CHECKPOINT_COUNT = 8;
    private static final int RECORDS_PER_CHECKPOINT = 4_000;
    private static final int MAX_READ_COUNT = 3 * RECORDS_PER_CHECKPOINT;
    private static final int RECORD_BYTES = 500;

    @Test
    void readsLittleForLongValues() {
        assertThat(countReads(20)).allMatch(readCount -> readCount <= MAX_READ_COUNT);
    }

    @Test
    void readsLittleForLongKeys() {
        List<Long> readCounts = countReads(RECORD_BYTES);

        assertThat(readCounts).allMatch(readCount -> readCount <= MAX_READ_COUNT);
    }

    /** Returns the number of disk reads of each checkpoint. */
    private static List<Long> countReads(int keyBytes) {
        EventQueue events = new EventQueue();
        AtomicLong readCount = new AtomicLong();
        Disk disk = new SimulatedDisk(1, events::scheduleNanos, SimulatedDisk.Settings.DEFAULT)
                .openDirectory("store", Runnable::run, error -> {
                    throw new AssertionError(error);
                });
        RecordStore store = SegmentStore.open(new ObservedDisk(disk, _ -> {}, readCount::incrementAndGet), SETTINGS);
        List<Long> readCounts = new ArrayList<>();
        for (int sequence = 1; sequence <= CHECKPOINT_COUNT; sequence++) {
            List<StoredRecord> records = IntStream.range(
                            sequence * RECORDS_PER_CHECKPOINT, (sequence + 1) * RECORDS_PER_CHECKPOINT)
                    .mapToObj(index -> createRecord(index, keyBytes))
                    .toList();
            store.apply(
                    CUSTOMER, CustomerHeader.newBuilder().setSequence(sequence).build(), false, records);
            AtomicBoolean isSaved = new AtomicBoolean();
            readCount.set(0);
            store.checkpoint(() -> {
                isSaved.set(true);
                readCounts.add(readCount.get());
            });
            events.runForMillis(60_000);
            assertThat(isSaved).isTrue();
        }
        return readCounts;
    }

    /** Four writers append to ranges of their own. */
    private static StoredRecord createRecord(int index, int keyBytes) {
        String prefix = "ledger/%d/%09d/".formatted(index % 4, index);
        return StoredRecord.newBuilder()
                .setKey(ByteString.copyFromUtf8(prefix + "k".repeat(keyBytes - prefix.length())))
                .setValue(ByteString.copyFromUtf8("v".repeat(RECORD_BYTES - keyBytes)))
                .setVersion(1)
                .build();
    }
}
