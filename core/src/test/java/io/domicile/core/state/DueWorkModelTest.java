package io.domicile.core.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Intent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DueWorkModelTest {
    private static final int MAX_TIME = 100_000;

    /** The digests share 16 slots of the cache. */
    @ParameterizedTest
    @ValueSource(ints = {2, 40, 400})
    void agreesWithAScanOfAllHeaders(int customerCount) {
        SplittableRandom random = new SplittableRandom(customerCount);
        DueWork index = new DueWork(_ -> {});
        Map<Digest, CustomerHeader> headers = new HashMap<>();
        for (int step = 0; step < 5_000; step++) {
            int customer = random.nextInt(customerCount);
            Digest digest = new Digest(customer, customer % 16);
            CustomerHeader header = drawHeader(random);
            index.notifyReplacement(digest, headers.getOrDefault(digest, CustomerHeader.getDefaultInstance()), header);
            headers.put(digest, header);

            int home = random.nextInt(3);
            long time = random.nextLong(MAX_TIME);
            List<Digest> digestsWithWork = headers.keySet().stream()
                    .filter(each -> headers.get(each).hasWork()
                            && headers.get(each).getPlacement().getHome() == home)
                    .toList();
            assertThat(index.isEmpty()).isEqualTo(headers.values().stream().noneMatch(CustomerHeader::hasWork));
            assertThat(index.getOldestPrepareTime(home))
                    .isEqualTo(digestsWithWork.stream()
                            .map(each -> headers.get(each).getWork())
                            .filter(work -> work.hasIntent())
                            .mapToLong(work -> work.getIntent().getPrepareTime())
                            .min()
                            .orElse(Long.MAX_VALUE));
            assertThat(index.pollDueCustomers(home, time, Integer.MAX_VALUE))
                    .containsExactlyInAnyOrderElementsOf(digestsWithWork.stream()
                            .filter(each -> headers.get(each).getWork().getDueTime() <= time)
                            .toList());
        }
    }

    private static CustomerHeader drawHeader(SplittableRandom random) {
        CustomerHeader.Builder header = CustomerHeader.newBuilder();
        header.getPlacementBuilder().setHome(random.nextInt(3));
        if (random.nextBoolean()) {
            header.getWorkBuilder().setDueTime(random.nextLong(1, MAX_TIME));
            if (random.nextBoolean()) {
                header.getWorkBuilder().setIntent(Intent.newBuilder().setPrepareTime(random.nextLong(MAX_TIME)));
            }
        }
        return header.build();
    }
}
