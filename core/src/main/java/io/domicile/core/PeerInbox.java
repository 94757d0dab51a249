package io.domicile.core;

import io.domicile.core.lease.Heartbeats;
import io.domicile.core.listing.ReadIndexes;
import io.domicile.core.merge.CatchUp;
import io.domicile.core.move.BorderInbox;
import io.domicile.core.move.MoveDriver;
import io.domicile.core.peer.Peer;
import io.domicile.core.peer.PeerMessageView;
import io.domicile.core.peer.Peers;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.peer.Session;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.replica.Bootstrap;
import io.domicile.core.replica.Departures;
import io.domicile.core.replica.HolderRegistry;
import io.domicile.core.replica.Partition;
import io.domicile.core.replica.Partitions;
import io.domicile.core.request.RequestHandler;
import io.domicile.core.scrub.Scrubber;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.PeerFrameOrBuilder;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.storage.RecordStore;

/** Takes each message of a peer frame to the part of the shard that handles it. */
final class PeerInbox {
    private final RecordStore store;
    private final Session session;
    private final Peers peers;
    private final Partitions partitions;
    private final PeerFrameReader peerFrame;
    private final Heartbeats heartbeats;
    private final Bootstrap bootstrap;
    private final Departures departures;
    private final HolderRegistry holders;
    private final CatchUp catchUp;
    private final Scrubber scrubber;
    private final MoveDriver moveDriver;
    private final RequestHandler requests;
    private final ReadIndexes readIndexes;
    private final BorderInbox borderInbox;

    PeerInbox(
            RecordStore store,
            Session session,
            Peers peers,
            Partitions partitions,
            PeerFrameReader peerFrame,
            Heartbeats heartbeats,
            Bootstrap bootstrap,
            Departures departures,
            HolderRegistry holders,
            CatchUp catchUp,
            Scrubber scrubber,
            MoveDriver moveDriver,
            RequestHandler requests,
            ReadIndexes readIndexes,
            BorderInbox borderInbox) {
        this.store = store;
        this.session = session;
        this.peers = peers;
        this.partitions = partitions;
        this.peerFrame = peerFrame;
        this.heartbeats = heartbeats;
        this.bootstrap = bootstrap;
        this.departures = departures;
        this.holders = holders;
        this.catchUp = catchUp;
        this.scrubber = scrubber;
        this.moveDriver = moveDriver;
        this.requests = requests;
        this.readIndexes = readIndexes;
        this.borderInbox = borderInbox;
    }

    void receiveFrame(int fromNodeId, Slice encoded) {
        Peer from = peers.get(fromNodeId);
        if (from.getRegion() < 0) {
            throw new MalformedFrameException("node id " + fromNodeId + " is no other node of this jurisdiction");
        }
        try {
            peerFrame.openFrame(fromNodeId, encoded);
            if (session.isOpen()) {
                dispatchFrame(from, peerFrame.getEnvelope());
            }
        } finally {
            peerFrame.closeFrame();
        }
    }

    private void dispatchFrame(Peer from, PeerFrameOrBuilder envelope) {
        if (envelope.hasHeartbeat()) {
            heartbeats.receiveHeartbeat(from, envelope);
        } else if (envelope.hasHeartbeatReply()) {
            heartbeats.receiveReply(from, envelope);
        } else if (from.acceptFrame(envelope) && session.isSettled()) {
            store.prefetchHeaders(peerFrame.getChangedCustomers());
            while (peerFrame.tryReadMessage()) {
                dispatchMessage(from, peerFrame.getMessage(), peerFrame.getParsedMessage());
            }
        }
    }

    private void dispatchMessage(Peer from, PeerMessageView message, PeerMessage body) {
        if (!message.isAppendOrReply()) {
            partitions.applyDeferredEntries();
        }
        Partition partition = partitions.find(message.getPartition());
        if (body.hasReleaseRequest()) {
            holders.receiveReleaseRequest(from, body);
        } else if (partition == null && body.hasErasureRequest()) {
            moveDriver.receiveErasureRequest(
                    new RemoteReplica(
                            body.getPartition(),
                            body.getToReplicaId(),
                            body.getFromReplicaId(),
                            from.getRegion(),
                            from),
                    body.getErasureRequest());
        } else if (partition != null && body.hasReleaseReply()) {
            holders.receiveRelease(
                    partition, body.getFromReplicaId(), from.getNodeId(), from.getDiskId(), body.getReleaseReply());
        } else if (partition != null && partition.getReplicas().getLocalId() == message.getToReplicaId()) {
            RaftGroup group = partition.getGroup(message.getHome());
            Topology.Replica sender = partition.getReplicas().describeReplica(message.getFromReplicaId(), from);
            switch (message.getBodyCase()) {
                case APPEND -> {
                    if (!bootstrap.isPending(partition)) {
                        group.receiveAppend(sender, message.getAppendHeader(), peerFrame.getEntries());
                    }
                }
                case APPEND_REPLY -> group.receiveAppendReply(sender, message.getAppendReply());
                default -> dispatchBody(partition, sender, body);
            }
        }
    }

    private void dispatchBody(Partition partition, Topology.Replica sender, PeerMessage body) {
        RemoteReplica from = partition.getReplicas().resolve(sender);
        switch (body.getBodyCase()) {
            case LIST_REQUEST, LIST_REPLY, COPY_REQUEST, COPY_REPLY, COPY_ACKNOWLEDGEMENT ->
                catchUp.receive(partition, from, body);
            case HASH_REQUEST, HASH_REPLY, COMPARISON_REQUEST -> scrubber.receive(partition, from, body);
            case BOOTSTRAP_QUERY -> bootstrap.receiveQuery(partition, from, body.getBootstrapQuery());
            case BOOTSTRAP_REPLY -> bootstrap.receiveReply(partition, from, body.getBootstrapReply());
            case DEPARTURE_QUERY -> departures.receiveQuery(partition, from);
            case DEPARTURE_CONFIRMATION -> departures.receiveConfirmation(partition);
            case ERASURE_REQUEST -> moveDriver.receiveErasureRequest(from, body.getErasureRequest());
            case ERASURE_REPLY ->
                moveDriver.receiveStatement(
                        from.id(), from.peer().getNodeId(), from.peer().getDiskId(), body.getErasureReply());
            case READ_INDEX_QUERY ->
                readIndexes.receiveQuery(partition.getGroup(body.getHome()), from, body.getReadIndexQuery());
            case READ_INDEX_REPLY -> readIndexes.receiveReply(body.getHome(), body.getReadIndexReply());
            case RELAYED_REQUEST -> requests.receiveRelayedRequest(from, body.getRelayedRequest());
            case SALVAGE_REQUEST, SALVAGE_REPLY -> requests.receiveSalvageMessage(partition, from, body);
            case RELAYED_RESPONSE -> requests.receiveRelayedResponse(body.getRelayedResponse());
            case RELAYED_BORDER_MESSAGE -> borderInbox.receive(body.getRelayedBorderMessage());
            default -> partition.getGroups().get(body.getHome()).receiveMessage(sender, body);
        }
    }
}
