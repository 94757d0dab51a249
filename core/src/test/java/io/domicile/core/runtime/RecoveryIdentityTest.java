package io.domicile.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryIdentityTest {
    @Test
    void ordersByIncarnationAndThenByTimeWithEarlierReleasesFirst() {
        List<RecoveryIdentity> ascending = List.of(
                new RecoveryIdentity(0, List.of()),
                new RecoveryIdentity(1, List.of()),
                new RecoveryIdentity(2, List.of()),
                new RecoveryIdentity(1, List.of(10L)),
                new RecoveryIdentity(1, List.of(20L, 21L)),
                new RecoveryIdentity(2, List.of(10L)));

        for (RecoveryIdentity first : ascending) {
            for (RecoveryIdentity second : ascending) {
                assertThat(first.isLaterThan(second)).isEqualTo(ascending.indexOf(first) > ascending.indexOf(second));
                assertThat(first.isSameRecovery(second)).isEqualTo(first.equals(second));
            }
        }
    }

    @Test
    void identitiesWithCommonIdAreSameRecovery() {
        RecoveryIdentity first = new RecoveryIdentity(1, List.of(10L));
        RecoveryIdentity second = new RecoveryIdentity(1, List.of(10L, 11L));

        assertThat(second.isSameRecovery(first)).isTrue();
        assertThat(second.isLaterThan(first)).isFalse();
    }
}
