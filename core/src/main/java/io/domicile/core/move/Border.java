package io.domicile.core.move;

import io.domicile.core.partition.OwnedCustomer;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.ShardContext;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BorderMessage;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.MoveChunk;
import java.util.HashMap;
import java.util.Map;

/** The only sender of border messages. A chunk can go only to the destination of a committed, undecided move. */
public final class Border {
    private static final long FIRST_RETRY_MILLIS = 400;
    private static final long MAX_RETRY_MILLIS = 1_200;

    private record Route(String jurisdiction, int partition) {}

    private final ShardContext context;
    private final Topology topology;
    private final Map<Integer, Topology.Location> foreignNodes = new HashMap<>();

    /** The region whose replica answered last. Any replica passes a message on to the leader. */
    private final Map<Route, Integer> preferredRegions = new HashMap<>();

    public Border(ShardContext context) {
        this.context = context;
        topology = context.getTopology();
        for (Topology.Location location : topology.listRegions()) {
            if (!location.jurisdiction().equals(context.getJurisdiction())) {
                location.getRegion().nodes().forEach(node -> foreignNodes.put(node.id(), location));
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
        return foreignNodes.containsKey(nodeId);
    }

    String getJurisdiction(int nodeId) {
        return foreignNodes.containsKey(nodeId)
                ? foreignNodes.get(nodeId).jurisdiction().name()
                : context.getJurisdiction().name();
    }

    /** Returns the id of a node that replicates {@code digest} in the named jurisdiction. */
    int findReplica(String jurisdiction, Digest digest, int retryCount) {
        int partition = topology.getPartition(digest);
        int preferred = preferredRegions.getOrDefault(new Route(jurisdiction, partition), digest.getInitialHome());
        int region = (preferred + retryCount) % Topology.REGION_COUNT;
        return topology.getReplica(topology.findJurisdiction(jurisdiction).orElseThrow(), partition, region)
                .id();
    }

    void recordReply(BorderMessage reply) {
        Topology.Location origin = foreignNodes.get(reply.getOriginNodeId());
        if (origin != null) {
            Route route = new Route(origin.jurisdiction().name(), topology.getPartition(getDigest(reply)));
            preferredRegions.put(route, origin.regionIndex());
        }
    }

    /** Sends a message without contents. Each retry goes to another region. */
    void sendControl(String jurisdiction, Digest digest, BorderMessage.Builder message, int retryCount) {
        requireNoChunk(message);
        send(findReplica(jurisdiction, digest, retryCount), digest, message);
    }

    void sendReply(BorderMessage request, BorderMessage.Builder reply) {
        requireNoChunk(reply);
        send(request.getOriginNodeId(), getDigest(request), reply.setAttempt(request.getAttempt()));
    }

    /** The destination is read from the customer's committed placement, never taken from the caller. */
    void sendChunk(OwnedCustomer customer, MoveChunk chunk, int retryCount) {
        Move move = Moves.findUndecided(customer.getPlacement());
        if (move == null) {
            throw new IllegalStateException("customer " + customer.getDigest() + " has no move that allows a chunk");
        }
        context.count(Counter.MOVE_CHUNKS_SENT);
        send(
                findReplica(move.getDestinationJurisdiction(), customer.getDigest(), retryCount),
                customer.getDigest(),
                BorderMessage.newBuilder().setAttempt(move.getAttempt()).setChunk(chunk));
    }

    private static void requireNoChunk(BorderMessage.Builder message) {
        if (message.hasChunk()) {
            throw new IllegalArgumentException("a control message cannot hold a chunk");
        }
    }

    private void send(int nodeId, Digest digest, BorderMessage.Builder message) {
        message.setDigestHigh(digest.high())
                .setDigestLow(digest.low())
                .setOriginNodeId(context.getIdentity().nodeId());
        context.getHost().network().sendBorderFrame(nodeId, message.build().toByteString());
    }
}
