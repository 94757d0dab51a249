package io.domicile.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CustomerCacheTest {

    @Test
    void keepsEntriesWhileItGrows() {
        CustomerCache cache = new CustomerCache(1 << 16);
        long[] digests = new Random(1).longs(5_000).toArray();
        for (int index = 0; index < digests.length; index++) {
            cache.putEntry(index, digests[index], index % 3, index);
        }

        for (int index = 0; index < digests.length; index++) {
            int entry = cache.findEntry(index, digests[index]);
            assertThat(cache.getHome(entry)).isEqualTo(index % 3);
            assertThat(cache.getExpiryNanos(entry)).isEqualTo(index);
            assertThat(cache.findEntry(index + 1, digests[index])).isEqualTo(CustomerCache.ABSENT);
        }
    }

    @Test
    void evictsTheOldestConfirmationWhenFull() {
        CustomerCache cache = new CustomerCache(8);
        for (int customer = 0; customer < 8; customer++) {
            cache.putEntry(0, customer, 0, customer);
        }
        cache.putEntry(0, 0, 0, 100);

        cache.putEntry(0, 8, 0, 50);

        assertThat(IntStream.rangeClosed(0, 8).filter(customer -> cache.findEntry(0, customer) == CustomerCache.ABSENT))
                .containsExactly(1);
    }
}
