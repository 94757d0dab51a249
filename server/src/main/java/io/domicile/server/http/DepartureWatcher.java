package io.domicile.server.http;

import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.protocol.Limits;
import io.domicile.server.limits.ConnectionLimit;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Ends the slow transfers that have contents of a customer who has left the jurisdiction, or was erased or purged. */
final class DepartureWatcher {
    /** A move or a purge is done no earlier than one residence window after its commit. */
    static final long PROBE_INTERVAL_MILLIS = Limits.RESIDENCE_WINDOW_MILLIS / 4;

    /** Bounds the load of a node's probes. More watched customers lengthen the interval. */
    static final int MAX_PROBES_PER_MILLI = 10;

    private static final int MAX_PROBES_PER_BATCH = 128;

    /** Sends one probe. */
    interface Prober {
        /** Returns the milliseconds since the replica began to erase for a recent purge. Fails unless the customer is resident. */
        CompletableFuture<OptionalLong> probeResidence(String customerId, boolean acceptsLeaseDenial);
    }

    private final Prober prober;
    private final AtomicLong watchedCount;

    /** All watchers of a node share {@code watchedCount}, the number of customers that they probe. */
    DepartureWatcher(Prober prober, AtomicLong watchedCount) {
        this.prober = prober;
        this.watchedCount = watchedCount;
    }

    /** Resets the connection if a customer departs before {@code write} is done, or is purged after {@code requestNanos}. */
    void watchResponse(ChannelFuture write, List<String> customerIds, long requestNanos) {
        Runnable reset = () -> ConnectionLimit.evictChannel(write.channel());
        LongConsumer purgeListener = ageMillis -> {
            if (ageMillis <= TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - requestNanos)) {
                reset.run();
            }
        };
        new Watch(write.channel(), write::isDone, /* acceptsLeaseDenial= */ true, _ -> reset.run(), purgeListener)
                .startProbes(customerIds, PROBE_INTERVAL_MILLIS);
    }

    /** Reports a denial before {@code isDone}. It becomes the response to a write, so a quorum must confirm it. */
    void watchUpload(
            Channel channel,
            String customerId,
            long delayMillis,
            BooleanSupplier isDone,
            Consumer<DomicileException> denialListener) {
        new Watch(channel, isDone, /* acceptsLeaseDenial= */ false, denialListener, _ -> {})
                .startProbes(List.of(customerId), delayMillis);
    }

    private static boolean isDenial(ErrorCode code) {
        return code == ErrorCode.WRONG_JURISDICTION || code == ErrorCode.CUSTOMER_NOT_FOUND;
    }

    /** Probes the customers of one transfer round-robin, on the channel's event loop. */
    @SuppressWarnings("FutureReturnValueIgnored") // The tasks have no result.
    private final class Watch {
        private final Channel channel;
        private final BooleanSupplier isDone;
        private final boolean acceptsLeaseDenial;
        private final Consumer<DomicileException> denialListener;
        private final LongConsumer purgeListener;
        private final BitSet pendingIndexes = new BitSet();
        private List<String> customerIds = List.of();

        Watch(
                Channel channel,
                BooleanSupplier isDone,
                boolean acceptsLeaseDenial,
                Consumer<DomicileException> denialListener,
                LongConsumer purgeListener) {
            this.channel = channel;
            this.isDone = isDone;
            this.acceptsLeaseDenial = acceptsLeaseDenial;
            this.denialListener = denialListener;
            this.purgeListener = purgeListener;
        }

        /** Most transfers end within {@code delayMillis}, and then cost only its timer. */
        void startProbes(List<String> transferredIds, long delayMillis) {
            Runnable firstBatch = () -> {
                if (!isDone.getAsBoolean()) {
                    customerIds = transferredIds.stream().distinct().toList();
                    watchedCount.addAndGet(customerIds.size());
                    probeBatch(0);
                }
            };
            channel.eventLoop().schedule(firstBatch, delayMillis, TimeUnit.MILLISECONDS);
        }

        private void probeBatch(int fromIndex) {
            int customerCount = customerIds.size();
            if (isDone.getAsBoolean() || customerCount == 0) {
                watchedCount.addAndGet(-customerCount);
                customerIds = List.of();
                return;
            }
            int toIndex = Math.min(customerCount, fromIndex + MAX_PROBES_PER_BATCH);
            long intervalMillis = Math.max(PROBE_INTERVAL_MILLIS, watchedCount.get() / MAX_PROBES_PER_MILLI);
            long delayNanos = TimeUnit.MILLISECONDS.toNanos(intervalMillis) * (toIndex - fromIndex) / customerCount;
            channel.eventLoop().schedule(() -> probeBatch(toIndex % customerCount), delayNanos, TimeUnit.NANOSECONDS);
            for (int index = fromIndex; index < toIndex; index++) {
                if (!pendingIndexes.get(index)) {
                    probeCustomer(index);
                }
            }
        }

        /** No other failure than a denial ends the transfer, since an overload would otherwise end all of them. */
        private void probeCustomer(int index) {
            pendingIndexes.set(index);
            prober.probeResidence(customerIds.get(index), acceptsLeaseDenial)
                    .whenCompleteAsync(
                            (purgeAgeMillis, error) -> {
                                pendingIndexes.clear(index);
                                if (isDone.getAsBoolean()) {
                                    return;
                                }
                                if (error == null) {
                                    purgeAgeMillis.ifPresent(purgeListener);
                                    return;
                                }
                                DomicileException failure = Responses.convertToFailure(error);
                                if (isDenial(failure.getCode())) {
                                    denialListener.accept(failure);
                                }
                            },
                            channel.eventLoop());
        }
    }
}
