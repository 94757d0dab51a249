package io.domicile.storage.segment;

import static io.domicile.storage.segment.TestRecords.createDeletion;
import static io.domicile.storage.segment.TestRecords.createDigest;
import static io.domicile.storage.segment.TestRecords.createHeader;
import static io.domicile.storage.segment.TestRecords.createRecord;
import static io.domicile.storage.segment.TestRecords.readRecords;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.RecordStore;
import io.domicile.storage.disk.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SegmentStoreSalvageTest {
    private static final Digest DIGEST = createDigest(1);
    private static final ByteString END_KEY = ByteString.fromHex("ffff");
    private static final ByteString FROM_KEY = ByteString.copyFromUtf8("m");
    private static final String LARGE_VALUE = "large".repeat(240);
    private static final List<StoredRecord> RANGE = IntStream.range(10, 40)
            .mapToObj(index -> createRecord("m" + index, "value " + index))
            .toList();

    private final SimulatedStore simulation = new SimulatedStore(1, SimulatedStore.TINY_SETTINGS);
    private final SimulatedDisk disk = simulation.disk;
    private final List<StoredRecord> salvaged = new ArrayList<>();

    @BeforeEach
    void writeTwoRuns() {
        RecordStore store = simulation.openStore();
        store.apply(
                DIGEST,
                createHeader(1, 0),
                false,
                List.of(createRecord("a", "small"), createRecord("b", LARGE_VALUE), createRecord("n", "deleted")));
        store.apply(DIGEST, createHeader(2, 0), false, RANGE.subList(2, RANGE.size()));
        simulation.awaitCallback(store::checkpoint);
        store.apply(DIGEST, createHeader(3, 0), false, List.of(RANGE.get(1), createDeletion("n")));
        simulation.awaitCallback(store::checkpoint);
    }

    @Test
    void flippedBitLosesAtMostOneExtentAndEveryLossIsReported() {
        SimulatedDisk.Snapshot snapshot = disk.takeSnapshot();
        int lossCount = 0;
        for (String path : disk.listPaths()) {
            disk.restoreSnapshot(snapshot);
            for (int offset = disk.getFileSizeBytes(path) - 1; offset >= 0; offset -= 7) {
                disk.restoreSnapshot(snapshot);
                disk.corruptBit(path, offset);
                RecordStore store = simulation.openStore();

                if (addChangeAndSalvage(store)) {
                    assertThat(salvaged).isEqualTo(RANGE.reversed());
                } else {
                    lossCount++;
                    assertThat(store.isCustomerDamaged(DIGEST)).isTrue();
                    salvaged.remove(createRecord("n", "deleted"));
                    assertThat(salvaged)
                            .hasSizeGreaterThan(10)
                            .contains(RANGE.getFirst())
                            .isSubsetOf(RANGE);
                }
            }
        }
        assertThat(lossCount).isGreaterThan(100);
    }

    @Test
    void visitsOnlyRecordsBelowEndKey() {
        RecordStore store = simulation.reopenAfterCrash();
        addChangeAndSalvage(store);
        for (int count = 0; count < RANGE.size(); count++) {
            salvaged.clear();

            assertThat(store.salvageRecords(DIGEST, FROM_KEY, RANGE.get(count).getKey(), salvaged::add))
                    .isTrue();
            assertThat(salvaged).isEqualTo(RANGE.subList(0, count).reversed());
        }
    }

    @Test
    void lookupFindsRecordOrReportsItsLoss() {
        SimulatedDisk.Snapshot snapshot = disk.takeSnapshot();
        StoredRecord expected = RANGE.getLast();
        int lossCount = 0;
        int salvageCount = 0;
        for (String path : disk.listPaths()) {
            disk.restoreSnapshot(snapshot);
            for (int offset = disk.getFileSizeBytes(path) - 1; offset >= 0; offset -= 29) {
                disk.restoreSnapshot(snapshot);
                disk.corruptBit(path, offset);
                RecordStore store = simulation.openStore();
                store.salvageRecords(DIGEST, ByteString.EMPTY, END_KEY, _ -> true);
                salvaged.clear();

                if (store.salvageRecord(DIGEST, expected.getKey(), salvaged::add)) {
                    assertThat(salvaged).containsExactly(expected);
                    salvageCount += store.isCustomerDamaged(DIGEST) ? 1 : 0;
                } else {
                    lossCount++;
                }
            }
        }
        assertThat(lossCount).isPositive();
        assertThat(salvageCount).isGreaterThan(lossCount);
    }

    @Test
    void damageBelowTheRangeLosesNothingAcrossRestart() {
        for (String path : disk.listPaths()) {
            int offset = new String(disk.copyRawBytes(path), ISO_8859_1).indexOf(LARGE_VALUE);
            if (offset >= 0) {
                disk.corruptBit(path, offset);
            }
        }
        RecordStore store = simulation.reopenAfterCrash();
        assertThatThrownBy(() -> readRecords(store, DIGEST)).isInstanceOf(DamagedCustomerException.class);
        simulation.awaitCallback(store::checkpoint);

        assertThat(addChangeAndSalvage(simulation.reopenAfterCrash())).isTrue();
        assertThat(salvaged).isEqualTo(RANGE.reversed());
    }

    @Test
    void recordsThatTheCallerHasMarkedAreIncompleteUntilCleared() {
        RecordStore store = simulation.reopenAfterCrash();
        store.markCustomerDamaged(DIGEST);
        simulation.awaitCallback(store::checkpoint);
        store = simulation.reopenAfterCrash();

        assertThat(addChangeAndSalvage(store)).isFalse();
        assertThat(salvaged).isEqualTo(RANGE.reversed());
        store.apply(DIGEST, createHeader(5, 0), true, List.of());
        assertThat(store.salvageRecords(DIGEST, FROM_KEY, END_KEY, _ -> true)).isTrue();
    }

    private boolean addChangeAndSalvage(RecordStore store) {
        store.apply(DIGEST, createHeader(4, 0), false, List.of(RANGE.getFirst()));
        salvaged.clear();
        return store.salvageRecords(DIGEST, FROM_KEY, END_KEY, salvaged::add);
    }
}
