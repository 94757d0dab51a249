package io.domicile.core.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Clock;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.storage.RecordStore;
import java.lang.reflect.Proxy;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HotCustomersTest implements Clock {
    private static final long EVALUATION_NANOS = 17_000;
    private static final long CYCLE_NANOS = 500_000;

    private long nowNanos;
    private int servedCount;

    @ParameterizedTest
    @CsvSource({"true, 18000, 22000", "false, 2500, 3500"})
    void servesMoreDecidesThanOtherWritesInOneSecondWithoutSpareTime(boolean isDecide, int minCount, int maxCount) {
        LocalClock clock = new LocalClock(this, new SplittableRandom(1));
        LoopScheduler scheduler = new LoopScheduler(clock, new Counters());
        RecordStore cleanStore = (RecordStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {RecordStore.class}, (_, _, _) -> 0L);
        HotCustomers customers = new HotCustomers(
                ShardSettings.DEFAULT, clock, new ShardHealth(null, cleanStore, null, null, 1, 1), scheduler);
        Request.Builder write = Request.newBuilder();
        write.getTransactionBuilder().addOperationsBuilder().setType(OperationType.OPERATION_TYPE_ADD);
        if (isDecide) {
            write.getPartBuilder().getDecideBuilder();
        }
        RequestView request = RequestView.copyOf(write.build());

        for (long cycleStartNanos = 0; cycleStartNanos < 1_000_000_000; cycleStartNanos += CYCLE_NANOS) {
            nowNanos = Math.max(nowNanos, cycleStartNanos);
            for (int count = 0; count < 20; count++) {
                customers.tryQueueRequest(request, _ -> {
                    nowNanos += EVALUATION_NANOS;
                    servedCount++;
                });
            }
            scheduler.runSlice(0);
        }

        assertThat(servedCount).isBetween(minCount, maxCount);
    }

    @Override
    public long getMonotonicNanos() {
        return nowNanos;
    }

    @Override
    public long getWallMillis() {
        return nowNanos / 1_000_000;
    }
}
