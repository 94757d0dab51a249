package io.domicile.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Limits;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FloorsTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, Limits.MAX_INCARNATION})
    void versionOffsetSaturatesBelowNextFloor(int incarnation) {
        long floor = Floors.forIncarnation(incarnation).version();
        long nextFloor = Floors.forIncarnation(incarnation + 1).version();

        long maxVersion = Floors.addVersionOffset(floor, nextFloor);

        assertThat(maxVersion + 1).isLessThan(nextFloor).isLessThan(1L << 53);
        assertThat(Floors.isVersionRangeExhausted(maxVersion)).isTrue();
        assertThat(Floors.isVersionRangeExhausted(maxVersion - 1)).isFalse();
        assertThat(Floors.addVersionOffset(maxVersion + 1, 65_536)).isEqualTo(maxVersion + 1);
        assertThat(Floors.addVersionOffset(floor, 65_536)).isEqualTo(floor + 65_536);
    }
}
