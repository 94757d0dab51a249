package io.domicile.storage.segment;

import static io.domicile.storage.segment.TestRecords.createDeletion;
import static io.domicile.storage.segment.TestRecords.createDigest;
import static io.domicile.storage.segment.TestRecords.createHeader;
import static io.domicile.storage.segment.TestRecords.createRecord;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Deadlines;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.ReadLimitException;
import io.domicile.storage.RecordStore;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request pays only for the large values that it needs. */
class LargeValueReadTest {
    private static final Digest DIGEST = createDigest(1);

    private final SimulatedStore simulation =
            new SimulatedStore(1, SegmentStoreSettings.DEFAULT.withCacheBytes(1 << 20, 1 << 16));
    private final RecordStore store = simulation.openStore();

    @Test
    void readLimitIgnoresPrecedingAndDeletedRecords() {
        store.apply(
                DIGEST,
                createHeader(1, 0),
                false,
                List.of(createRecord("a", "v".repeat(200 << 10)), createRecord("b1", "v")));
        simulation.awaitCallback(store::checkpoint);

        assertThat(countRecordsWithLimit("b")).isEqualTo(1);
        assertThatThrownBy(() -> countRecordsWithLimit("")).isInstanceOf(ReadLimitException.class);
        store.apply(DIGEST, createHeader(2, 0), false, List.of(createDeletion("a")));
        assertThat(countRecordsWithLimit("")).isEqualTo(1);
    }

    @Test
    void readsTheVersionOfALargeRecordWithoutItsValue() {
        StoredRecord record =
                createRecord("a", "v".repeat(2 << 20)).toBuilder().setVersion(7).build();
        store.apply(
                DIGEST,
                createHeader(1, 0),
                false,
                List.of(createRecord("0", "v").toBuilder().setVersion(9).build(), record));
        simulation.awaitCallback(store::checkpoint);
        Slice key = Slice.copyOf(record.getKey());
        RecordView view = new RecordView();

        store.setReadLimit(1);
        assertThat(store.readRecord(DIGEST.high(), DIGEST.low(), key, view.setNeedsValue(false)))
                .isTrue();
        assertThat(view.getVersion()).isEqualTo(7);
        assertThat(store.getLargeBlockByteCount()).isZero();

        store.setReadLimit(0);
        assertThat(store.readRecord(DIGEST.high(), DIGEST.low(), key, view.setNeedsValue(true)))
                .isTrue();
        assertThat(view.getValue().getLength()).isEqualTo(2 << 20);
    }

    @ParameterizedTest
    @ValueSource(ints = {20 << 10, 300 << 10, 2 << 20})
    void readsTheDeadlineOfARecordWithoutChargingItsValue(int valueBytes) {
        long expiresAtMillis = Deadlines.encodeDeadline(1_800_000_000_000L);
        StoredRecord record = createRecord("a", "v".repeat(valueBytes)).toBuilder()
                .setVersion(7)
                .setExpiresAtMillis(expiresAtMillis)
                .build();
        store.apply(DIGEST, createHeader(1, 0), false, List.of(record));
        simulation.awaitCallback(store::checkpoint);
        RecordView view = new RecordView().setNeedsValue(false);

        store.setReadLimit(1);
        assertThat(store.readRecord(DIGEST.high(), DIGEST.low(), Slice.copyOf(record.getKey()), view))
                .isTrue();

        assertThat(view.getVersion()).isEqualTo(7);
        assertThat(view.getExpiresAtMillis()).isEqualTo(expiresAtMillis);
    }

    private int countRecordsWithLimit(String prefix) {
        store.setReadLimit(64 << 10);
        Scan.Builder scan =
                Scan.newBuilder().setPrefix(ByteString.copyFromUtf8(prefix)).setLimit(10);
        return RecordCacheTest.listRecords(store, DIGEST, RecordCacheTest.createScan(scan))
                .size();
    }
}
