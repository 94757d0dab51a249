package io.domicile.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.FeedEvent;
import io.domicile.protocol.Digest;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FeedModelTest {
    private final Customer customer = CustomerFixture.createCustomer(0);
    private final ViolationLog violations = new ViolationLog();
    private final FeedModel model = new FeedModel(List.of(customer), _ -> Digest.MIN, 2, violations);

    @Test
    void findsMissingAndRepeatedChanges() {
        passChange(2);
        LongStream.of(2, 3, 4).forEach(version -> model.acknowledgeWrite(customer, version));
        passChange(4);
        passChange(4);

        assertThat(model.finishCheck()).isZero();
        assertThat(violations.getExamples())
                .hasSize(2)
                .asString()
                .contains("version 4 after 4", "acknowledged version 3");
    }

    @Test
    void snapshotExcusesNoChangeOfResident() {
        model.acknowledgeWrite(customer, 2);
        passSnapshot(0, 2);

        assertThat(model.finishCheck()).isZero();
        assertThat(violations.getTotalCount()).isOne();
    }

    @Test
    void moveExcusesOnlyTheChangesAfterTheLastEvent() {
        LongStream.of(2, 3, 4).forEach(version -> model.acknowledgeWrite(customer, version));
        passChange(3);
        customer.getResidence().beginChange(true);
        model.checkEvent(0, new FeedEvent.Departure(Digest.MIN, 4, 1, Optional.of("us")));
        passSnapshot(1, 4);

        assertThat(model.finishCheck()).isOne();
        assertThat(violations.getExamples()).singleElement().asString().contains("acknowledged version 2");
    }

    private void passChange(long version) {
        model.checkEvent(
                0, new FeedEvent.Change(Digest.MIN, customer.getId(), version, 1, List.of(), Optional.empty()));
    }

    private void passSnapshot(int jurisdiction, long version) {
        model.checkEvent(
                jurisdiction,
                new FeedEvent.Snapshot(
                        Digest.MIN, Optional.of(customer.getId()), version, 1, List.of(), true, true, 1));
    }
}
