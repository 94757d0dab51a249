package io.domicile.core.peer;

import io.domicile.core.runtime.LocalShard;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.HeartbeatReply;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * The other nodes of the shard's region, in a cluster of one jurisdiction, which has no {@link Witnesses}. They can share no
 * partition with this node, and are then the only ones that remember its earlier disk after all replicas of a partition have lost theirs.
 */
public final class RegionWitnesses {
    private final LocalShard localShard;
    private final Session session;
    private final Peers peers;
    private final BooleanSupplier hasEmptyGroup;
    private final Set<Integer> answeredNodeIds = new HashSet<>();
    private List<Integer> witnessIds = List.of();

    public RegionWitnesses(LocalShard localShard, Session session, Peers peers, BooleanSupplier hasEmptyGroup) {
        this.localShard = localShard;
        this.session = session;
        this.peers = peers;
        this.hasEmptyGroup = hasEmptyGroup;
        updateWitnesses();
    }

    /** Follows a change of the topology. */
    public void updateWitnesses() {
        witnessIds = localShard.getTopology().jurisdictions().size() > 1
                ? List.of()
                : localShard.getJurisdiction().regions().get(localShard.getRegion()).nodes().stream()
                        .filter(node ->
                                node.id() != localShard.getNodeId() && node.state() != Topology.NodeState.REMOVED)
                        .map(Topology.Node::id)
                        .toList();
    }

    /** Returns whether every witness has stored this disk, and has said whether it knows another one. */
    public boolean hasAllAnswers() {
        return answeredNodeIds.containsAll(witnessIds);
    }

    /** Exchanges heartbeats until this shard has stored a disk of each witness, and has the answers that a founding needs. */
    public void tick() {
        for (int nodeId : witnessIds) {
            if (answeredNodeIds.contains(nodeId)) {
                continue;
            }
            Peer peer = peers.get(nodeId);
            HeartbeatReply reply = peer.getLastReply();
            if (reply.hasKnowsOtherDisk()) {
                answeredNodeIds.add(nodeId);
                if (reply.getKnowsOtherDisk()) {
                    session.recordOtherLineage();
                }
            } else if (peer.getDiskId() == 0 || hasEmptyGroup.getAsBoolean()) {
                peer.keepInContact();
            }
        }
    }
}
