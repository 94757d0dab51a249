package io.domicile.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardIdentity;
import io.domicile.core.replica.Partitions;
import io.domicile.core.runtime.LocalShard;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Append;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Entry;
import io.domicile.protocol.wire.PeerFrame;
import io.domicile.protocol.wire.PeerMessage;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PeerFrameReaderTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final PeerFrameReader reader = createReader();

    /** A follower that refuses an append reads none or only some of its entries. */
    @Test
    void yieldsEntriesOfEachAppendWithinAndBeyondKeptViews() {
        for (int count = 0; count < 200; count++) {
            PeerFrame frame = drawFrame();
            reader.openFrame(1, new Slice().wrap(frame.toByteArray()));
            for (PeerMessage message : frame.getMessagesList()) {
                Append append = message.getAppend();
                assertThat(reader.tryReadMessage()).isTrue();
                assertThat(reader.getMessage().getAppendHeader().getPreviousIndex())
                        .isEqualTo(append.getPreviousIndex());
                int readCount = random.nextInt(append.getEntriesCount() + 1);
                for (int index = 1; index <= readCount; index++) {
                    assertThat(reader.getEntries().next().getChange().getDigestLow())
                            .isEqualTo(append.getPreviousIndex() + index);
                }
                assertThat(reader.getEntries().hasNext()).isEqualTo(readCount < append.getEntriesCount());
            }
            assertThat(reader.tryReadMessage()).isFalse();
            reader.closeFrame();
        }
    }

    /** The low half of each entry's digest is its log index. */
    private PeerFrame drawFrame() {
        PeerFrame.Builder frame = PeerFrame.newBuilder();
        long lastIndex = random.nextInt(1_000_000);
        int maxEntryCount = random.nextInt(1, 8);
        for (int messageCount = random.nextInt(150); messageCount > 0; messageCount--) {
            Append.Builder append =
                    frame.addMessagesBuilder().getAppendBuilder().setPreviousIndex(lastIndex);
            for (int entryCount = random.nextInt(maxEntryCount + 1); entryCount > 0; entryCount--) {
                append.addEntries(Entry.newBuilder()
                        .setChange(Change.newBuilder().setDigestLow(++lastIndex))
                        .build()
                        .toByteString());
            }
        }
        return frame.build();
    }

    private static PeerFrameReader createReader() {
        List<Topology.Region> regions = IntStream.range(0, Topology.REGION_COUNT)
                .mapToObj(id ->
                        new Topology.Region("eu-" + id, List.of(new Topology.Node(id, "node-" + id, "", 0, 0, 0))))
                .toList();
        Topology topology = new Topology("cluster", 1, 1, List.of(new Topology.Jurisdiction("eu", regions)), List.of());
        LocalShard shard = new LocalShard(new ShardIdentity(topology, 0, 0, 1, false, List.of()));
        return new PeerFrameReader(new FrameValidator(new Partitions(shard, null), null));
    }
}
