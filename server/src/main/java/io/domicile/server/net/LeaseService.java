package io.domicile.server.net;

import io.domicile.client.DomicileClient;
import io.domicile.client.OperatorCalls;
import io.domicile.core.residence.LeaseCollector;
import io.domicile.protocol.Clock;
import io.domicile.protocol.wire.CollectedRenewals;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.ShardLeases;
import io.netty.channel.EventLoop;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the node's {@link LeaseCollector} outside the shards' threads. Thread-safe. */
public final class LeaseService {
    private record RunningCollector(EventLoop loop, LeaseCollector collector) {}

    private volatile @Nullable RunningCollector running;

    /** Starts the collector on {@code loop}, which is the only thread of {@code client}. It ends with that loop. */
    @SuppressWarnings("FutureReturnValueIgnored") // A failed poll becomes a response without a renewal.
    public void start(int nodeId, EventLoop loop, DomicileClient client) {
        LeaseCollector collector = new LeaseCollector(
                client::getTopology,
                nodeId,
                Clock.SYSTEM,
                (targetNodeId, shardIndex, request, receiver) -> OperatorCalls.callShard(
                                client, targetNodeId, shardIndex, request)
                        .exceptionally(_ -> Response.getDefaultInstance())
                        .thenAccept(receiver));
        loop.scheduleWithFixedDelay(
                collector::pollShards, 0, LeaseCollector.POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        running = new RunningCollector(loop, collector);
    }

    /** Calls {@code receiver} on any thread. While the node starts or stops, nothing is renewed. */
    void renewLeases(ShardLeases leases, Consumer<CollectedRenewals> receiver) {
        RunningCollector current = running;
        if (current == null) {
            receiver.accept(CollectedRenewals.getDefaultInstance());
            return;
        }
        try {
            current.loop().execute(() -> receiver.accept(current.collector().renewLeases(leases)));
        } catch (RejectedExecutionException _) {
            receiver.accept(CollectedRenewals.getDefaultInstance());
        }
    }
}
