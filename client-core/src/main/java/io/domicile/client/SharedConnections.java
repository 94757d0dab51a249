package io.domicile.client;

import io.domicile.client.internal.ShardAddress;
import io.domicile.client.internal.SharedTopology;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.ConnectionKind;
import io.domicile.transport.Connection;
import io.domicile.transport.ConnectionListener;
import io.domicile.transport.Connector;
import io.domicile.transport.Sections;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The connections of one thread that carry its small frames to all shards of a busy node. Each shard keeps its own too. */
final class SharedConnections {
    interface Listener {
        void receiveSection(ShardAddress address, long connectionNumber, Slice frame);

        void finishRead();

        /** Frames to or from {@code address} may have been lost. */
        void handleLoss(ShardAddress address);
    }

    // The timeouts count ticks of 10 ms, so a pause of this thread is not taken for the node's.
    private static final int REDIAL_TICKS = 200;
    private static final int PING_TICKS = 10;
    private static final int UNREACHABLE_TICKS = 40;
    private static final int DISCONNECT_TICKS = 150;

    /** One minute, by when no attempt waits for a response. */
    private static final int MAX_IDLE_TICKS = 6_000;

    private final EventLoop loop;
    private final SharedTopology topology;
    private final Connector connector;
    private final Listener listener;
    private final Map<Integer, NodeConnection> connectionsByNodeId = new HashMap<>();
    private final List<Connection> unflushedConnections = new ArrayList<>();
    private final Slice body = new Slice();
    private boolean isClosed;

    SharedConnections(EventLoop loop, SharedTopology topology, Connector connector, Listener listener) {
        this.loop = loop;
        this.topology = topology;
        this.connector = connector;
        this.listener = listener;
    }

    /** Queues {@code frame} until {@link #flush}, or returns false if the shard's own connection must carry it. */
    boolean trySendFrame(ShardAddress address, long connectionNumber, Slice frame) {
        return frame.getLength() <= Sections.MAX_CLIENT_BODY_BYTES
                && connectionsByNodeId
                        .computeIfAbsent(address.nodeId(), NodeConnection::new)
                        .trySendFrame(address.shardIndex(), connectionNumber, frame);
    }

    void flush() {
        for (int index = 0; index < unflushedConnections.size(); index++) {
            unflushedConnections.get(index).flush();
        }
        unflushedConnections.clear();
    }

    /** A shard answers pings on its own connection, so its link would never notice that the shared one is silent. */
    void tick() {
        connectionsByNodeId.values().forEach(NodeConnection::tick);
    }

    /** Discards the unsent frames to {@code address}, and with them those to the node's other shards. */
    void resetConnection(ShardAddress address) {
        NodeConnection node = connectionsByNodeId.get(address.nodeId());
        if (node != null && node.connection != null && node.usedShards.get(address.shardIndex())) {
            node.usedShards.clear(address.shardIndex());
            node.connection.close();
        }
    }

    void close() {
        isClosed = true;
        for (NodeConnection node : List.copyOf(connectionsByNodeId.values())) {
            if (node.connection != null) {
                node.connection.close();
            }
        }
    }

    private final class NodeConnection implements ConnectionListener {
        final int nodeId;
        final BitSet usedShards = new BitSet();
        final ShardAddress[] addresses = new ShardAddress[topology.getTopology().shardCount()];

        @Nullable
        Connection connection;

        boolean isDialing;
        int redialDelayTicks;
        int idleTicks;

        /** A section was sent after the last frame arrived. */
        boolean awaitsFrame;

        int silentTicks;

        NodeConnection(int nodeId) {
            this.nodeId = nodeId;
            for (int index = 0; index < addresses.length; index++) {
                addresses[index] = new ShardAddress(nodeId, index);
            }
        }

        boolean trySendFrame(int shardIndex, long connectionNumber, Slice frame) {
            if (connection == null) {
                dialIfDue();
                return false;
            }
            if (!connection.isWritable() || silentTicks >= UNREACHABLE_TICKS) {
                return false;
            }
            usedShards.set(shardIndex);
            awaitsFrame = true;
            idleTicks = 0;
            connection.sendSection(Sections.encodeHeader(shardIndex, connectionNumber), frame);
            unflushedConnections.add(connection);
            return true;
        }

        void tick() {
            if (connection == null) {
                redialDelayTicks = Math.max(0, redialDelayTicks - 1);
            } else if (++idleTicks == MAX_IDLE_TICKS) {
                usedShards.clear();
                connection.close();
            } else if (awaitsFrame && ++silentTicks == PING_TICKS) {
                connection.send(new Slice());
                connection.flush();
            } else if (silentTicks == DISCONNECT_TICKS) {
                connection.close();
            }
        }

        @Override
        public void receiveFrame(Slice frame) {
            awaitsFrame = false;
            silentTicks = 0;
            if (!frame.isEmpty()) {
                long header = Sections.splitSection(frame, addresses.length, body);
                listener.receiveSection(addresses[Sections.getShardIndex(header)], Sections.getValue(header), body);
            }
        }

        @Override
        public void finishRead() {
            listener.finishRead();
        }

        @Override
        public void handleClose(@Nullable Throwable cause) {
            connection = null;
            redialDelayTicks = REDIAL_TICKS;
            int[] shardIndexes = usedShards.stream().toArray();
            usedShards.clear();
            for (int shardIndex : shardIndexes) {
                listener.handleLoss(addresses[shardIndex]);
            }
        }

        @SuppressWarnings("FutureReturnValueIgnored") // addListener returns the same future.
        private void dialIfDue() {
            if (isDialing || redialDelayTicks > 0) {
                return;
            }
            isDialing = true;
            Topology current = topology.getTopology();
            connector
                    .connectShared(
                            loop,
                            current,
                            current.getNode(nodeId),
                            ConnectionKind.CONNECTION_KIND_CLIENT,
                            this::adoptConnection)
                    .addListener(done -> {
                        isDialing = false;
                        redialDelayTicks = REDIAL_TICKS;
                    });
        }

        private ConnectionListener adoptConnection(Connection opened) {
            if (isClosed) {
                opened.close();
            } else {
                connection = opened;
                awaitsFrame = false;
                silentTicks = 0;
                idleTicks = 0;
                // Contents wait in the link, which can withdraw them, instead of in the socket.
                opened.setFragmentGuard(() -> true);
            }
            return this;
        }
    }
}
