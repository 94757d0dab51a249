package io.domicile.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class MoveIdTest {
    @Property(seed = "1")
    void parsesItsOwnText(
            @ForAll long high, @ForAll long low, @ForAll @IntRange(min = 1, max = 999_999_999) int attempt) {
        MoveId id = new MoveId(new Digest(high, low), attempt);

        assertThat(MoveId.parse(id.toString())).isEqualTo(id);
    }

    @Property(seed = "1")
    void acceptsOnlyCanonicalText(@ForAll @IntRange(max = 34) int index, @ForAll char replacement) {
        StringBuilder text = new StringBuilder(new MoveId(new Digest(1, -1), 12).toString());
        text.setCharAt(index, replacement);

        try {
            assertThat(MoveId.parse(text.toString())).hasToString(text.toString());
        } catch (IllegalArgumentException refusal) {
            assertThat(refusal).hasMessageStartingWith("a move id is");
        }
    }
}
