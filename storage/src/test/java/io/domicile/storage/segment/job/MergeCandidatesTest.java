package io.domicile.storage.segment.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.storage.segment.format.Address;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import io.domicile.storage.segment.index.Customer;
import io.domicile.storage.segment.index.CustomerIndex;
import io.domicile.storage.segment.index.HeaderCache;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MergeCandidatesTest {
    private static final SegmentStoreSettings SETTINGS = new SegmentStoreSettings(2048, 512, 128, 1024, 1, 0, 0);
    private static final long RUN = Address.pack(true, 0, 16, 100);

    @Test
    void returnsMoreCandidatesThanItsQueueHolds() {
        try (CustomerIndex index = new CustomerIndex(SETTINGS)) {
            HeaderCache headers = new HeaderCache(SETTINGS, index);
            MergeCandidates candidates = new MergeCandidates(SETTINGS, index);
            List<Digest> expectedDigests = new ArrayList<>();
            for (int number = 0; number < 600; number++) {
                Customer customer = index.findOrAdd(Long.reverse(number), number);
                headers.putHeader(customer, new HeaderView());
                if (number % 3 == 0) {
                    customer.extents = new long[] {RUN, RUN};
                    expectedDigests.add(customer.getDigest());
                }
                candidates.considerCustomer(customer);
            }
            assertThat(index.getLoadedCount()).isOne();

            List<Digest> mergedDigests = new ArrayList<>();
            while (candidates.hasNext()) {
                Customer customer = candidates.loadNext();
                if (customer != null) {
                    customer.extents = new long[] {RUN};
                    mergedDigests.add(customer.getDigest());
                }
            }

            assertThat(mergedDigests).containsExactlyInAnyOrderElementsOf(expectedDigests);
        }
    }
}
