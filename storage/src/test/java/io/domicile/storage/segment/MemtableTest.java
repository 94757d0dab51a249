package io.domicile.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.format.RecordCursor;
import io.domicile.storage.segment.memtable.Memtable;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemtableTest {
    private static final int PAGE_BYTES = 256;

    @ParameterizedTest
    @ValueSource(ints = {0, 2, 10, 100})
    void agreesWithSortedMap(int largeValuePercent) {
        SplittableRandom random = new SplittableRandom(largeValuePercent);
        Memtable memtable = new Memtable(PAGE_BYTES);
        NavigableMap<String, StoredRecord> expected = new TreeMap<>();
        for (int step = 0; step < 1000; step++) {
            int valueBytes = random.nextInt(random.nextInt(100) < largeValuePercent ? 3 * PAGE_BYTES : 40);
            String key = Integer.toString(random.nextInt(300));
            expected.put(
                    key,
                    TestRecords.createRecord(key, Integer.toString(step % 10).repeat(valueBytes)));
            memtable.putRecord(RecordView.copyOf(expected.get(key)));

            String probeKey = Integer.toString(random.nextInt(300));
            byte[] probeBytes = ByteString.copyFromUtf8(probeKey).toByteArray();
            EncodedRecord found = memtable.findRecord(probeBytes);
            assertThat(found == null ? null : found.decode()).isEqualTo(expected.get(probeKey));
            assertThat(readRecords(memtable.openCursor(probeBytes, false)))
                    .isEqualTo(List.copyOf(expected.tailMap(probeKey, true).values()));
            assertThat(readRecords(memtable.openCursor(probeBytes, true)))
                    .isEqualTo(List.copyOf(
                            expected.headMap(probeKey, false).descendingMap().values()));
        }
        long encodedBytes = expected.values().stream()
                .map(RecordView::copyOf)
                .mapToLong(EncodedRecord::computeLengthBytes)
                .sum();
        assertThat(memtable.getEncodedBytes()).isEqualTo(encodedBytes);
        assertThat(memtable.getMemoryBytes()).isBetween(encodedBytes, 4 * encodedBytes);
    }

    static List<StoredRecord> readRecords(RecordCursor cursor) {
        List<StoredRecord> records = new ArrayList<>();
        for (EncodedRecord record = cursor.readNext(); record != null; record = cursor.readNext()) {
            records.add(record.decode());
        }
        return records;
    }
}
