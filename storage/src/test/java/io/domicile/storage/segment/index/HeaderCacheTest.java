package io.domicile.storage.segment.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Signed;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeaderCacheTest {
    private static final int CACHE_BYTES = 1 << 20;
    private static final int RECEIPT_BYTES = 3_000;

    /** An open puts each header once, and a running node once per state of the move. */
    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void receiptsFillTheCacheUpToItsSize(int updateCount) {
        SegmentStoreSettings settings = SegmentStoreSettings.DEFAULT.withCacheBytes(CACHE_BYTES, 0);
        CustomerIndex index = new CustomerIndex(settings);
        HeaderCache cache = new HeaderCache(settings, index);
        List<Customer> customers = new ArrayList<>();
        for (int number = 0; number < 2_000; number++) {
            customers.add(index.findOrAdd(Long.reverse(number), number));
            customers.getLast().addPin();
        }
        Move.Builder move =
                Move.newBuilder().setReceipt(Signed.newBuilder().setBody(ByteString.copyFrom(new byte[RECEIPT_BYTES])));

        for (Customer customer : customers) {
            for (int epoch = 1; epoch <= updateCount; epoch++) {
                cache.putHeader(
                        customer,
                        new HeaderView()
                                .setPlacement(Placement.newBuilder()
                                        .setEpoch(epoch)
                                        .addMoves(move)
                                        .build()));
            }
        }

        long cachedCount = customers.stream()
                .filter(customer -> cache.findHeader(customer) != null)
                .count();
        assertThat(cachedCount * RECEIPT_BYTES).isBetween(CACHE_BYTES / 2L, (long) CACHE_BYTES);
        assertThat(cache.findHeader(customers.getLast())).isNotNull();
    }
}
