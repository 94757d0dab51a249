package io.domicile.core.residence;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.LeaseQuery;
import io.domicile.protocol.wire.PlacementChange;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PlacementFeedTest {
    private static final int CAPACITY = 8;

    private final PlacementFeed feed = new PlacementFeed(CAPACITY);
    private final LeaseQuery query = LeaseQuery.newBuilder()
            .setFeedId(feed.renewLease(LeaseQuery.getDefaultInstance()).getFeedId())
            .build();

    @Test
    void listsChangesInOrder() {
        feed.addRehome(new Digest(0, 1), 0);
        feed.addDeparture(new Digest(0, 2));

        assertThat(feed.renewLease(query).getChangesList())
                .containsExactly(
                        PlacementChange.newBuilder().setDigestLow(1).setHome(0).build(),
                        PlacementChange.newBuilder().setDigestLow(2).build());
    }

    @Test
    void reportsGapOnceAChangeIsOverwritten() {
        for (int index = 0; index < CAPACITY; index++) {
            feed.addDeparture(new Digest(0, index));
        }
        assertThat(feed.renewLease(query).getContinuous()).isTrue();

        feed.addDeparture(Digest.MIN);

        assertThat(feed.renewLease(query).getContinuous()).isFalse();
    }

    @Test
    void listsChangesAcrossChunksAndTheEndOfTheRing() {
        PlacementFeed largeFeed = new PlacementFeed(600);
        largeFeed.restartAt(1, 500);
        LeaseQuery position = largeFeed.getPosition();
        LongStream.range(0, 600).forEach(number -> largeFeed.addDeparture(new Digest(0, number)));

        assertThat(largeFeed.renewLease(position).getChangesList())
                .extracting(PlacementChange::getDigestLow)
                .isEqualTo(LongStream.range(0, 600).boxed().toList());
    }

    @Test
    void reportsGapAfterRevocation() {
        feed.restartAt(query.getFeedId() + 1, 0);

        assertThat(feed.renewLease(query).getContinuous()).isFalse();
    }

    @Test
    void reportsGapBeforeTheFirstMirroredChange() {
        feed.restartAt(query.getFeedId(), 1);

        assertThat(feed.renewLease(query).getContinuous()).isFalse();
    }
}
