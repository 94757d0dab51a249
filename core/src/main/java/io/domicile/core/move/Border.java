package io.domicile.core.move;

import io.domicile.core.customer.Moves;
import io.domicile.core.host.Network;
import io.domicile.core.host.Network.BorderLane;
import io.domicile.core.partition.OwnedCustomer;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BorderMessage;
import io.domicile.protocol.wire.BorderMessageOrBuilder;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.MoveChunk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The only sender of border messages. A chunk can go only to the destination of a committed, undecided move. */
public final class Border {
    private static final long FIRST_RETRY_MILLIS = 400;
    private static final long MAX_RETRY_MILLIS = 1_200;

    private record Route(String jurisdiction, int partition) {}

    private final LocalShard localShard;
    private final Counters counters;
    private final Network network;
    private final Incarnations incarnations;

    private final Map<Integer, String> foreignJurisdictions = new HashMap<>();

    /** The node whose replica answered last. Any replica passes a message on to the leader. */
    private final Map<Route, Integer> preferredNodes = new HashMap<>();

    public Border(LocalShard localShard, Counters counters, Network network, Incarnations incarnations) {
        this.localShard = localShard;
        this.counters = counters;
        this.network = network;
        this.incarnations = incarnations;
        refresh();
    }

    /** Reads the shard's current topology. */
    public void refresh() {
        for (Topology.Location location : localShard.getTopology().listRegions()) {
            String jurisdiction = location.jurisdiction().name();
            if (!jurisdiction.equals(localShard.getJurisdiction().name())) {
                location.getRegion().nodes().forEach(node -> foreignJurisdictions.put(node.id(), jurisdiction));
            }
        }
    }

    public static Digest getDigest(BorderMessage message) {
        return new Digest(message.getDigestHigh(), message.getDigestLow());
    }

    /** Returns how long to wait for the answer to a message that has been sent {@code sendCount} times. */
    static long getRetryMillis(int sendCount) {
        return Math.min(MAX_RETRY_MILLIS, FIRST_RETRY_MILLIS * (1 + (sendCount - 1L) / Topology.REGION_COUNT));
    }

    public boolean isForeign(int nodeId) {
        return foreignJurisdictions.containsKey(nodeId);
    }

    public List<String> listForeignJurisdictions() {
        return foreignJurisdictions.values().stream().distinct().sorted().toList();
    }

    public String getJurisdiction(int nodeId) {
        return foreignJurisdictions.getOrDefault(
                nodeId, localShard.getJurisdiction().name());
    }

    /** Returns the id of a node that replicates {@code digest} in the named jurisdiction. */
    public int findReplica(String jurisdiction, Digest digest, int retryCount) {
        int partition = localShard.getTopology().getPartition(digest);
        List<Integer> nodeIds = listReplicaNodes(jurisdiction, partition);
        int preferredIndex = nodeIds.indexOf(preferredNodes.getOrDefault(new Route(jurisdiction, partition), -1));
        return nodeIds.get((Math.max(0, preferredIndex) + retryCount) % nodeIds.size());
    }

    /** Returns the age of the oldest frame that a slow link to a replica of {@code digest} has not delivered, or 0. */
    long getBacklogMillis(String jurisdiction, Digest digest) {
        return listReplicaNodes(jurisdiction, localShard.getTopology().getPartition(digest)).stream()
                .mapToLong(network::getBacklogMillis)
                .max()
                .orElse(0);
    }

    static BorderLane selectLane(BorderMessageOrBuilder message) {
        if (!message.hasChunk()) {
            return BorderLane.CONTROL;
        }
        return message.getChunk().hasFinalState() ? BorderLane.CUTOVER : BorderLane.BULK;
    }

    void recordReply(BorderMessage reply) {
        int partition = localShard.getTopology().getPartition(getDigest(reply));
        preferredNodes.put(new Route(getJurisdiction(reply.getOriginNodeId()), partition), reply.getOriginNodeId());
    }

    /** Sends a message without contents. Each retry goes to another region. */
    void sendControl(String jurisdiction, Digest digest, BorderMessage.Builder message, int retryCount) {
        requireNoChunk(message);
        send(findReplica(jurisdiction, digest, retryCount), digest, message);
    }

    /** Sends a message without contents to every replica of {@code digest} in the named jurisdiction. */
    public void sendToReplicas(String jurisdiction, Digest digest, BorderMessage.Builder message) {
        for (int index = 0;
                index
                        < listReplicaNodes(
                                        jurisdiction, localShard.getTopology().getPartition(digest))
                                .size();
                index++) {
            sendControl(jurisdiction, digest, message, index);
        }
    }

    /** Sends a message that concerns no customer and has no contents. */
    public void sendToNode(int nodeId, BorderMessage.Builder message) {
        requireNoChunk(message);
        send(nodeId, Digest.MIN, message);
    }

    public void sendReply(BorderMessage request, BorderMessage.Builder reply) {
        requireNoChunk(reply);
        send(request.getOriginNodeId(), getDigest(request), reply.setAttempt(request.getAttempt()));
    }

    /** The destination is read from the customer's committed placement, never taken from the caller. */
    void sendChunk(OwnedCustomer customer, MoveChunk chunk, int retryCount) {
        Move move = Moves.findUndecided(customer.getPlacement());
        if (move == null) {
            throw new IllegalStateException("customer " + customer.getDigest() + " has no move that allows a chunk");
        }
        counters.count(Counter.MOVE_CHUNKS_SENT);
        send(
                findReplica(move.getDestinationJurisdiction(), customer.getDigest(), retryCount),
                customer.getDigest(),
                BorderMessage.newBuilder().setAttempt(move.getAttempt()).setChunk(chunk));
    }

    private List<Integer> listReplicaNodes(String jurisdiction, int partition) {
        Topology topology = localShard.getTopology();
        return topology.listReplicas(topology.findJurisdiction(jurisdiction).orElseThrow(), partition).stream()
                .map(Topology.Replica::nodeId)
                .toList();
    }

    private static void requireNoChunk(BorderMessage.Builder message) {
        if (message.hasChunk()) {
            throw new IllegalArgumentException("a control message cannot hold a chunk");
        }
    }

    private void send(int nodeId, Digest digest, BorderMessage.Builder message) {
        message.setDigestHigh(digest.high())
                .setDigestLow(digest.low())
                .setOriginNodeId(localShard.getNodeId())
                .setSenderIncarnation(incarnations.getCurrent())
                .setHighestIncarnation(incarnations.getHighest());
        network.sendBorderFrame(nodeId, selectLane(message), message.build().toByteString());
    }
}
