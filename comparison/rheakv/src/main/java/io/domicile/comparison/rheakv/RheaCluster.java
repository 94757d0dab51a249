package io.domicile.comparison.rheakv;

import com.alipay.sofa.jraft.rhea.client.DefaultRheaKVStore;
import com.alipay.sofa.jraft.rhea.client.RheaKVStore;
import com.alipay.sofa.jraft.rhea.options.PlacementDriverOptions;
import com.alipay.sofa.jraft.rhea.options.RheaKVStoreOptions;
import io.domicile.comparison.driver.Driver;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The static configuration that servers and client share: one Raft group per key range, and no placement driver. */
final class RheaCluster {
    /** A null key means that the range is unbounded on that side. */
    record KeyRange(
            long regionId,
            @Nullable String startKey,
            @Nullable String endKey) {}

    private RheaCluster() {}

    static List<KeyRange> listKeyRanges() {
        int groupCount = Driver.getIntegerOption("groups");
        return IntStream.range(0, groupCount)
                .mapToObj(index ->
                        new KeyRange(index + 1L, getBoundary(index, groupCount), getBoundary(index + 1, groupCount)))
                .toList();
    }

    static RheaKVStoreOptions createOptions() {
        PlacementDriverOptions placement = new PlacementDriverOptions();
        placement.setFake(true);
        RheaKVStoreOptions options = new RheaKVStoreOptions();
        options.setClusterName("kv");
        options.setInitialServerList(Driver.getOption("endpoints"));
        options.setPlacementDriverOptions(placement);
        return options;
    }

    static RheaKVStore startStore(RheaKVStoreOptions options) {
        RheaKVStore store = new DefaultRheaKVStore();
        if (!store.init(options)) {
            throw new IllegalStateException("RheaKV did not start with " + options);
        }
        return store;
    }

    private static @Nullable String getBoundary(int index, int groupCount) {
        return index == 0 || index == groupCount
                ? null
                : HexFormat.of().toHexDigits((int) (((long) index << Integer.SIZE) / groupCount));
    }
}
