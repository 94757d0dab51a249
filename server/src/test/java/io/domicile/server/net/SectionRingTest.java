package io.domicile.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.codec.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SectionRingTest {
    private static final int CAPACITY_BYTES = 1_000;

    private final SectionRing<String> ring = new SectionRing<>(CAPACITY_BYTES);

    @Test
    void refusesASectionUntilItsBytesAreFree() {
        assertThat(ring.tryAddSection("a", 1, createSection(1, 600))).isTrue();
        assertThat(ring.tryAddSection("a", 2, createSection(2, 300))).isTrue();
        assertThat(ring.tryAddSection("a", 3, createSection(3, 200))).isFalse();

        assertThat(ring.drainSections(1, (_, _, _) -> {})).isEqualTo(1);

        assertThat(ring.tryAddSection("a", 3, createSection(3, 601))).isFalse();
        assertThat(ring.tryAddSection("a", 3, createSection(3, 600))).isTrue();
    }

    @Test
    void zeroesEachSectionAfterItsDelivery() {
        List<byte[]> arrays = new ArrayList<>();
        ring.tryAddSection("a", 1, createSection(1, 600));

        ring.drainSections(CAPACITY_BYTES, (_, _, body) -> arrays.add(body.getArray()));

        assertThat(arrays.getFirst()).containsOnly(0);
    }

    @Test
    void passesEverySectionIntactToAnotherThread() {
        int sectionCount = 20_000;
        CompletableFuture<Void> producer = CompletableFuture.runAsync(
                () -> {
                    for (int seed = 0; seed < sectionCount; seed++) {
                        while (!ring.tryAddSection("c" + seed, seed, createSection(seed, seed * 37 % 300))) {
                            Thread.yield();
                        }
                    }
                },
                Thread.ofPlatform().daemon()::start);
        List<Long> headers = new ArrayList<>();
        while (!producer.isDone() || !ring.isEmpty()) {
            ring.drainSections(400, (connection, header, body) -> {
                int seed = headers.size();
                assertThat(connection).isEqualTo("c" + seed);
                assertThat(body.toByteArray())
                        .isEqualTo(createSection(seed, seed * 37 % 300).toByteArray());
                headers.add(header);
            });
            Thread.yield();
        }

        assertThat(headers).hasSize(sectionCount).isSorted();
    }

    private static Slice createSection(int seed, int byteCount) {
        byte[] bytes = new byte[byteCount];
        new Random(seed).nextBytes(bytes);
        return new Slice().wrap(bytes);
    }
}
