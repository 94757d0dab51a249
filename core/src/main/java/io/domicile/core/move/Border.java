package io.domicile.core.move;

import io.domicile.core.customer.Moves;
import io.domicile.core.host.Network;
import io.domicile.core.host.Network.BorderLane;
import io.domicile.core.routing.OwnedCustomer;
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
    private record Route(String jurisdiction, int partition, int home) {}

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
    public int findReplica(String jurisdiction, Digest digest) {
        return listReplicas(jurisdiction, digest).getFirst().nodeId();
    }

    /** Returns the age of the oldest frame that a slow link to a replica of {@code digest} has not delivered, or 0. */
    long getBacklogMillis(String jurisdiction, Digest digest) {
        long backlogMillis = 0;
        for (Topology.Replica replica : listReplicas(jurisdiction, digest)) {
            backlogMillis = Math.max(backlogMillis, network.getBacklogMillis(replica.nodeId()));
        }
        return backlogMillis;
    }

    static BorderLane selectLane(BorderMessageOrBuilder message) {
        if (!message.hasChunk()) {
            return BorderLane.CONTROL;
        }
        return message.getChunk().hasFinalState() ? BorderLane.CUTOVER : BorderLane.BULK;
    }

    /** Notes who has answered a message that was sent for {@code home}. */
    void recordReply(BorderMessage reply, int home) {
        int nodeId = reply.getOriginNodeId();
        preferredNodes.put(createRoute(getJurisdiction(nodeId), getDigest(reply), home), nodeId);
    }

    /**
     * Sends a message without contents. Each retry goes to another region.
     *
     * @param home the group that probably owns the customer there
     */
    void sendControl(String jurisdiction, Digest digest, int home, BorderMessage.Builder message, int retryCount) {
        requireNoChunk(message);
        send(selectReplica(jurisdiction, digest, home, -1, retryCount), digest, message);
    }

    /** Sends a message without contents to every replica of {@code digest} in the named jurisdiction. */
    public void sendToReplicas(String jurisdiction, Digest digest, BorderMessage.Builder message) {
        requireNoChunk(message);
        listReplicas(jurisdiction, digest).forEach(replica -> send(replica.nodeId(), digest, message));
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

    /**
     * The destination is read from the customer's committed placement, never taken from the caller.
     *
     * @param receiverNodeId the replica there that is tried first; any other id is ignored
     */
    void sendChunk(OwnedCustomer customer, MoveChunk chunk, int receiverNodeId, int retryCount) {
        Move move = Moves.findUndecided(customer.getPlacement());
        if (move == null) {
            throw new IllegalStateException("customer " + customer.getDigest() + " has no move that allows a chunk");
        }
        counters.count(Counter.MOVE_CHUNKS_SENT);
        Digest digest = customer.getDigest();
        send(
                selectReplica(
                        move.getDestinationJurisdiction(), digest, digest.getInitialHome(), receiverNodeId, retryCount),
                digest,
                BorderMessage.newBuilder().setAttempt(move.getAttempt()).setChunk(chunk));
    }

    /** Starts at {@code knownNodeId} unless it is -1, else at the node that answered last, else in the home region. */
    private int selectReplica(String jurisdiction, Digest digest, int home, int knownNodeId, int retryCount) {
        int firstNodeId = knownNodeId >= 0
                ? knownNodeId
                : preferredNodes.getOrDefault(createRoute(jurisdiction, digest, home), -1);
        List<Topology.Replica> replicas = listReplicas(jurisdiction, digest);
        int firstIndex = 0;
        for (int index = replicas.size() - 1; index >= 0; index--) {
            Topology.Replica replica = replicas.get(index);
            if (firstNodeId >= 0 ? replica.nodeId() == firstNodeId : replica.region() == home) {
                firstIndex = index;
            }
        }
        return replicas.get((firstIndex + retryCount) % replicas.size()).nodeId();
    }

    private Route createRoute(String jurisdiction, Digest digest, int home) {
        return new Route(jurisdiction, localShard.getTopology().getPartition(digest), home);
    }

    private List<Topology.Replica> listReplicas(String jurisdiction, Digest digest) {
        Topology topology = localShard.getTopology();
        return topology.listReplicas(
                topology.findJurisdiction(jurisdiction).orElseThrow(), topology.getPartition(digest));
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
