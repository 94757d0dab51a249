package io.domicile.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DigestFilterTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @ValueSource(ints = {400, 100_000})
    void copyMatchesEveryAddedDigestAndFewOthers(int capacity) {
        DigestFilter filter = DigestFilter.createEmpty(capacity);
        List<Digest> added = drawDigests(capacity);
        added.forEach(digest -> filter.addDigest(digest.high(), digest.low()));
        DigestFilter copy = DigestFilter.fromMessage(filter.toMessage());

        assertThat(added).allMatch(digest -> copy.mayContain(digest.high(), digest.low()));
        assertThat(drawDigests(100_000))
                .filteredOn(digest -> copy.mayContain(digest.high(), digest.low()))
                .hasSizeLessThan(1_000);
        assertThat(copy.needsResize()).isFalse();

        drawDigests(capacity / 10).forEach(digest -> copy.addDigest(digest.high(), digest.low()));
        assertThat(copy.needsResize()).isTrue();
    }

    private List<Digest> drawDigests(int count) {
        return Stream.generate(() -> new Digest(random.nextLong(), random.nextLong()))
                .limit(count)
                .toList();
    }
}
