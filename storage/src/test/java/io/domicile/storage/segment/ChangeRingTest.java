package io.domicile.storage.segment;

import static io.domicile.storage.segment.TestRecords.createRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.segment.memtable.ChangeRing;
import io.domicile.storage.segment.memtable.ChangeSorter;
import io.domicile.storage.segment.memtable.Memtable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ChangeRingTest {
    private static final class NodeList {
        final Map<String, StoredRecord> expectedRecords = new HashMap<>();
        long lastPosition = ChangeRing.NO_POSITION;
        int byteCount;
    }

    private final ChangeRing ring = new ChangeRing(512);
    private final Memtable memtable = new Memtable(256);

    /** An erasure follows links into released slabs, and must stop before those that other lists have reused. */
    @Test
    void keepsUnreleasedNodesThroughGrowthReuseAndErasureOfOtherLists() {
        SplittableRandom random = new SplittableRandom(1);
        List<NodeList> lists = Stream.generate(NodeList::new).limit(8).toList();
        for (int round = 0; round < 300; round++) {
            long checkpointPosition = ring.getEndPosition();
            for (NodeList flushed : lists) {
                for (int step = random.nextInt(round % 10 == 0 ? 100 : 5); step > 0; step--) {
                    NodeList list = lists.get(random.nextInt(lists.size()));
                    if (random.nextInt(20) == 0) {
                        ring.eraseNodes(list.lastPosition, Long.MAX_VALUE);
                        list.lastPosition = ChangeRing.NO_POSITION;
                        list.byteCount = 0;
                        list.expectedRecords.clear();
                    } else {
                        appendRecord(list, "key" + random.nextInt(9), (round + "/" + step).repeat(random.nextInt(40)));
                    }
                }
                verifyAndForgetRecords(flushed);
            }
            ring.releaseNodes(checkpointPosition);
        }
    }

    private void appendRecord(NodeList list, String key, String value) {
        StoredRecord record = createRecord(key, value);
        Slice mutations = ChangeView.copyOf(
                        Change.newBuilder().addMutations(record).build())
                .getEncodedMutations();
        list.lastPosition = ring.appendNode(list.lastPosition, mutations);
        list.byteCount += ChangeRing.NODE_HEADER_BYTES + mutations.getLength();
        list.expectedRecords.put(key, record);
    }

    private void verifyAndForgetRecords(NodeList list) {
        memtable.clear();
        new ChangeSorter(ring).insertNodes(list.lastPosition, list.byteCount, memtable);
        assertThat(
                        memtable.isEmpty()
                                ? List.<StoredRecord>of()
                                : MemtableTest.readRecords(memtable.openCursor(null, true)))
                .containsExactlyInAnyOrderElementsOf(list.expectedRecords.values());
        list.byteCount = 0;
        list.expectedRecords.clear();
    }
}
