package io.domicile.core.move;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.wire.MoveChunk;
import io.domicile.protocol.wire.StoredRecord;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChunkWindowTest {
    private static final int CHUNK_BYTES = 1_000;

    private final ChunkWindow window = new ChunkWindow();
    private long nextIndex;
    private long nowMillis;
    private long backlogMillis;

    @Test
    void doublesEachRoundTripUpToTheMaximum() {
        List<Integer> counts = new ArrayList<>();
        for (int round = 0; round < 6; round++) {
            counts.add(runRoundTrip(100));
        }
        assertThat(counts).containsExactly(1, 2, 4, 8, 16, 16);
    }

    @Test
    void shrinksWhenAcknowledgementsQueue() {
        growToEightChunks();
        assertThat(runRoundTrip(300)).isEqualTo(8);
        assertThat(runRoundTrip(100)).isOne();
    }

    @Test
    void timeoutRepeatsHalfOfTheWindowFromTheOldestChunk() {
        growToEightChunks();
        assertThat(fillAndSend(0)).containsExactly(7L, 8L, 9L, 10L, 11L, 12L, 13L, 14L);
        nowMillis += 399;
        assertThat(fillAndSend(0)).isEmpty();
        nowMillis += 1;
        assertThat(fillAndSend(0)).containsExactly(7L, 8L, 9L, 10L);

        assertThat(window.acknowledgeChunks(7, nowMillis)).isFalse();
        assertThat(window.acknowledgeChunks(9, nowMillis)).isTrue();
        assertThat(fillAndSend(0)).containsExactly(11L, 12L);
    }

    @Test
    void repeatsNothingWhileSlowLinkCarriesTheChunk() {
        assertThat(fillAndSend(0)).containsExactly(0L);
        for (nowMillis = 300; nowMillis <= 9_000; nowMillis += 100) {
            backlogMillis = nowMillis;
            assertThat(fillAndSend(0)).isEmpty();
        }
        backlogMillis = 0;
        nowMillis = 9_399;
        assertThat(fillAndSend(0)).isEmpty();
        nowMillis = 9_400;
        assertThat(fillAndSend(0)).containsExactly(0L);
    }

    @Test
    void repeatsLostChunkAlthoughLaterFramesKeepTheLinkBusy() {
        assertThat(fillAndSend(0)).containsExactly(0L);
        backlogMillis = 1_000;
        while (fillAndSend(0).isEmpty() && nowMillis < 10_000) {
            nowMillis += 100;
        }
        assertThat(nowMillis).isEqualTo(2_700);
    }

    @Test
    void oversizedChunksCountByTheirBytes() {
        growToEightChunks();
        assertThat(fillAndSend(4 * CHUNK_BYTES)).hasSize(2);
    }

    private void growToEightChunks() {
        for (int round = 0; round < 3; round++) {
            runRoundTrip(100);
        }
    }

    /** Returns the number of chunks that were sent. */
    private int runRoundTrip(long latencyMillis) {
        int sentCount = fillAndSend(0).size();
        nowMillis += latencyMillis;
        window.acknowledgeChunks(nextIndex, nowMillis);
        return sentCount;
    }

    private List<Long> fillAndSend(int valueBytes) {
        while (window.hasRoom(CHUNK_BYTES)) {
            window.addChunk(MoveChunk.newBuilder()
                    .setIndex(nextIndex++)
                    .addMutations(StoredRecord.newBuilder().setValue(ByteString.copyFrom(new byte[valueBytes])))
                    .build());
        }
        List<Long> indexes = new ArrayList<>();
        window.sendDueChunks(nowMillis, backlogMillis, (chunk, _) -> indexes.add(chunk.getIndex()));
        return indexes;
    }
}
