package io.domicile.server.net;

import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.ConnectionKind;
import io.domicile.server.limits.PortLimits;
import io.domicile.transport.Connection;
import io.domicile.transport.ConnectionListener;
import io.domicile.transport.Connector;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The node's I/O thread. It owns the shared connections, and exchanges their sections with the shards through rings. Heartbeats,
 * large frames and the frames of an idle shard never pass it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // No task has a result.
public final class NodeIo {
    /** The time over which the thread collects the sections of one packet. */
    public static final Duration POLL_INTERVAL = Duration.ofNanos(400_000);

    private static final long REDIAL_MILLIS = 1_000;

    private final EventLoop loop;
    private final int ownNodeId;
    private final List<ShardRings> rings;
    private final long[] answeredCounts;
    private final List<SharedConnection> unflushedConnections = new ArrayList<>();
    private final Map<Integer, SharedPeerConnection> connectionsByNodeId = new ConcurrentHashMap<>();
    private final Set<Integer> dialedNodeIds = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean isCycleRequested = new AtomicBoolean();
    private final Runnable cycleTask = this::runCycle;
    private final SectionRing.Receiver<SharedConnection> sender = this::sendSection;
    private long cycleNanos;

    public NodeIo(EventLoop loop, int ownNodeId, int shardCount) {
        this.loop = loop;
        this.ownNodeId = ownNodeId;
        rings = Stream.generate(ShardRings::new).limit(shardCount).toList();
        answeredCounts = new long[shardCount];
    }

    public EventLoop getLoop() {
        return loop;
    }

    /** Is called on the loop. */
    public ConnectionListener acceptConnection(Connection connection, Topology topology, PortLimits limits) {
        if (connection.getHello().getKind() == ConnectionKind.CONNECTION_KIND_CLIENT) {
            return new SharedClientConnection(this, connection, limits);
        }
        return addPeerConnection(
                connection,
                topology.findNode(connection.getPeer().name()).orElseThrow().id());
    }

    int getShardCount() {
        return rings.size();
    }

    /** Returns the number of the shard's inbound sections whose immediate responses have left its outbound ring. */
    long getAnsweredCount(int shardIndex) {
        return answeredCounts[shardIndex];
    }

    ShardRings getRings(int shardIndex) {
        return rings.get(shardIndex);
    }

    /** Any thread may call it. */
    @Nullable
    SharedPeerConnection findPeerConnection(int nodeId) {
        return connectionsByNodeId.get(nodeId);
    }

    /** Any thread may call it. Of two nodes, only the one with the lower id dials. */
    void dialPeer(Connector connector, Topology topology, int nodeId) {
        if (ownNodeId < nodeId && dialedNodeIds.add(nodeId)) {
            executeTask(() -> connector
                    .connectShared(
                            loop,
                            topology,
                            topology.getNode(nodeId),
                            ConnectionKind.CONNECTION_KIND_PEER,
                            connection -> addPeerConnection(connection, nodeId))
                    .addListener(_ ->
                            loop.schedule(() -> dialedNodeIds.remove(nodeId), REDIAL_MILLIS, TimeUnit.MILLISECONDS)));
        }
    }

    void removePeerConnection(SharedPeerConnection connection) {
        connectionsByNodeId.remove(connection.getNodeId(), connection);
    }

    /** Any thread may call it. */
    void requestCycle() {
        if (!isCycleRequested.get() && !isCycleRequested.getAndSet(true)) {
            executeTask(cycleTask);
        }
    }

    /** Any thread may call it. */
    void executeTask(Runnable task) {
        try {
            loop.execute(task);
        } catch (RejectedExecutionException _) {
            // The node stops, and the connections are closed.
        }
    }

    private SharedPeerConnection addPeerConnection(Connection connection, int nodeId) {
        SharedPeerConnection shared = new SharedPeerConnection(this, connection, nodeId);
        SharedPeerConnection previous = connectionsByNodeId.put(nodeId, shared);
        if (previous != null) {
            previous.requestReset();
        }
        return shared;
    }

    private void runCycle() {
        isCycleRequested.set(false);
        cycleNanos = System.nanoTime();
        for (int index = 0; index < rings.size(); index++) {
            rings.get(index).notifyShard();
        }
        for (int index = 0; index < rings.size(); index++) {
            answeredCounts[index] = rings.get(index).getFinishedCount();
            rings.get(index).outbound.drainSections(Integer.MAX_VALUE, sender);
        }
        unflushedConnections.removeIf(connection -> connection.flushIfDue(cycleNanos));
        if (!unflushedConnections.isEmpty() && !isCycleRequested.getAndSet(true)) {
            // Unlike execute, schedule puts the task after the loop's next poll.
            loop.schedule(cycleTask, 0, TimeUnit.NANOSECONDS);
        }
    }

    private void sendSection(SharedConnection connection, long header, Slice body) {
        if (connection.sendSection(header, body, cycleNanos)) {
            unflushedConnections.add(connection);
        }
    }
}
