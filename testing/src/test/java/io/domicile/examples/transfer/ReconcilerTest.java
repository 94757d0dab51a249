package io.domicile.examples.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.FeedEvent;
import io.domicile.protocol.Digest;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReconcilerTest {
    private static final long CUT_TIME = 100;

    @ParameterizedTest
    @CsvSource({"0, true", "65537, false"})
    void newCustomerIsExactOnlyIfLaterSnapshotPrecedesItsFirstWrite(long version, boolean isExact) {
        Reconciler.Account account = new Reconciler.Account();
        account.pendingEvents.add(new FeedEvent.Snapshot(
                new Digest(1, 2), Optional.of("eu:new"), version, CUT_TIME + 1, List.of(), true, true, CUT_TIME + 1));

        account.advanceTo(CUT_TIME);

        assertThat(account.isExactAt(CUT_TIME)).isEqualTo(isExact);
    }
}
