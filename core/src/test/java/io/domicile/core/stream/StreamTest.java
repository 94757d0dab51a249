package io.domicile.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.Timers;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Clock;
import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.StreamAcknowledgement;
import io.domicile.protocol.wire.StreamChunk;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StreamTest {
    private static final int CHUNK_BYTES = 1_000;
    private static final long STREAM_ID = 7;

    private long nowMillis;
    private long backlogMillis;
    private final StreamSender<StreamChunk> sender = new StreamSender<>(
            new LocalClock(new ManualClock(), new SplittableRandom(1)), CHUNK_BYTES, 16 * CHUNK_BYTES);

    @BeforeEach
    void openStream() {
        sender.openStream(STREAM_ID);
    }

    @Test
    void doublesEachRoundTripUpToTheMaximum() {
        List<Integer> counts = new ArrayList<>();
        for (int round = 0; round < 6; round++) {
            counts.add(runRoundTrip(100));
        }
        assertThat(counts).containsExactly(1, 2, 4, 8, 16, 16);
    }

    @Test
    void shrinksToOneChunkWhileAcknowledgementsQueue() {
        growToEightChunks();
        List<Integer> counts = new ArrayList<>();
        for (int round = 0; round < 6; round++) {
            counts.add(runRoundTrip(300));
        }
        assertThat(counts).containsExactly(8, 6, 4, 3, 2, 1);
    }

    @Test
    void timeoutRepeatsTheOldestChunkAndHalvesTheWindow() {
        growToEightChunks();
        assertThat(fillAndSend(0)).containsExactly(7L, 8L, 9L, 10L, 11L, 12L, 13L, 14L);
        nowMillis += 399;
        assertThat(fillAndSend(0)).isEmpty();
        nowMillis += 1;
        assertThat(fillAndSend(0)).containsExactly(7L);

        assertThat(acknowledgeChunks(STREAM_ID, 7)).isFalse();
        assertThat(acknowledgeChunks(STREAM_ID, 9)).isTrue();
        assertThat(fillAndSend(0)).containsExactly(9L, 10L, 11L, 12L);
    }

    @Test
    void ignoresAcknowledgementOfAnotherStreamOrOfUnknownChunks() {
        fillAndSend(0);
        assertThat(acknowledgeChunks(STREAM_ID + 1, 1)).isFalse();
        assertThat(acknowledgeChunks(STREAM_ID, 2)).isFalse();
        assertThat(acknowledgeChunks(STREAM_ID, -1)).isFalse();
        assertThat(sender.isDrained()).isFalse();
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
        assertThat(sender.getProgressMillis()).isEqualTo(9_000);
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
        assertThat(fillAndSend(2 * CHUNK_BYTES)).hasSize(4);
    }

    @Test
    void receiverJoinsFragmentsThatArriveReversedAndTwice() {
        growToEightChunks();
        sender.openStream(STREAM_ID + 1);
        byte[] batch = new byte[4 * CHUNK_BYTES + 1];
        new SplittableRandom(2).nextBytes(batch);
        sender.addBatch(new Slice().wrap(batch), chunk -> chunk);
        List<StreamChunk> chunks = sendDueChunks();
        StreamReceiver<Long> receiver = new StreamReceiver<>();
        for (StreamChunk chunk : chunks.reversed()) {
            assertThat(receiver.hasNextChunk()).isFalse();
            receiver.addChunk(chunk, chunk.getIndex());
            receiver.addChunk(chunk, chunk.getIndex());
        }

        for (int index = 0; index < 4; index++) {
            assertThat(receiver.takeNextChunk().mutations().size()).isZero();
        }
        assertThat(receiver.takeNextChunk()).isEqualTo(new StreamReceiver.Batch<>(ByteString.copyFrom(batch), 4L));
        receiver.addChunk(chunks.getLast(), 4L);
        assertThat(receiver.hasNextChunk()).isFalse();
    }

    @Test
    void batchHoldsOnlyWholeMutationsWithinTheLimits() {
        StoredRecord.Builder record = StoredRecord.newBuilder().setKey(ByteString.copyFromUtf8("key"));
        Change change = Change.newBuilder().addMutations(record).build();
        record.setKey(ByteString.copyFrom(new byte[Limits.MAX_KEY_BYTES + Timers.RECORD_KEY_OFFSET + 1]));

        assertThat(isValidBatch(change.toByteString())).isTrue();
        assertThat(isValidBatch(change.toByteString().substring(0, 4))).isFalse();
        assertThat(isValidBatch(change.toBuilder().setClear(true).build().toByteString()))
                .isFalse();
        assertThat(isValidBatch(change.toBuilder().addMutations(record).build().toByteString()))
                .isFalse();
    }

    private static boolean isValidBatch(ByteString batch) {
        return Batches.isValidBatch(Slice.copyOf(batch));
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
        acknowledgeChunks(STREAM_ID, sender.getNextIndex());
        return sentCount;
    }

    private boolean acknowledgeChunks(long streamId, long nextIndex) {
        return sender.acknowledgeChunks(StreamAcknowledgement.newBuilder()
                .setStream(streamId)
                .setNextIndex(nextIndex)
                .build());
    }

    private List<Long> fillAndSend(int batchBytes) {
        sender.checkTimeout(backlogMillis);
        while (sender.hasRoom()) {
            sender.addBatch(new Slice().wrap(new byte[batchBytes]), chunk -> chunk);
        }
        return sendDueChunks().stream().map(StreamChunk::getIndex).toList();
    }

    private List<StreamChunk> sendDueChunks() {
        List<StreamChunk> chunks = new ArrayList<>();
        while (sender.hasDueChunk()) {
            sender.sendDueChunk((chunk, _) -> chunks.add(chunk));
        }
        return chunks;
    }

    private final class ManualClock implements Clock {
        @Override
        public long getMonotonicNanos() {
            return nowMillis * 1_000_000;
        }

        @Override
        public long getWallMillis() {
            return nowMillis;
        }
    }
}
