package io.domicile.storage.segment.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ChunkedQueueTest {
    @Test
    void matchesAnArrayDequeAcrossChunks() {
        SplittableRandom random = new SplittableRandom(1);
        ChunkedQueue<Integer> queue = new ChunkedQueue<>();
        ArrayDeque<Integer> expected = new ArrayDeque<>();
        for (int round = 0; round < 40; round++) {
            for (int count = random.nextInt(3 * ChunkedQueue.CHUNK_SIZE); count > 0; count--) {
                expected.add(random.nextInt());
                queue.addElement(expected.getLast());
            }
            Integer[] oldest = new Integer[Math.min(expected.size(), ChunkedQueue.CHUNK_SIZE + 1)];
            queue.copyOldest(oldest);
            assertThat(oldest).isEqualTo(expected.stream().limit(oldest.length).toArray());

            for (int count = round % 4 == 0 ? expected.size() : random.nextInt(expected.size()); count > 0; count--) {
                assertThat(queue.removeOldest()).isEqualTo(expected.remove());
            }
            assertThat(queue.getSize()).isEqualTo(expected.size());
        }
    }
}
