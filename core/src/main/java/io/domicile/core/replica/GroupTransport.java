package io.domicile.core.replica;

import com.google.protobuf.CodedOutputStream;
import io.domicile.core.peer.ReplicaSet;
import io.domicile.core.raft.EntryReader;
import io.domicile.core.raft.Renewals;
import io.domicile.core.raft.Transport;
import io.domicile.protocol.Topology.Replica;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Append;
import io.domicile.protocol.wire.AppendReply;
import io.domicile.protocol.wire.Membership;
import io.domicile.protocol.wire.PeerMessage;

/** Carries the messages of one Raft group over the shard's peer sessions. */
final class GroupTransport implements Transport {
    private final ReplicaSet replicas;
    private final int home;

    private final Slice entry = new Slice();

    GroupTransport(ReplicaSet replicas, int home) {

        this.replicas = replicas;
        this.home = home;
    }

    @Override
    public void send(Replica to, PeerMessage.Builder message) {
        replicas.resolve(to).send(message.setHome(home));
    }

    @Override
    public void sendWhenDurable(Replica to, PeerMessage.Builder message) {
        replicas.resolve(to).sendWhenDurable(message.setHome(home));
    }

    @Override
    public void sendAppend(
            Replica to, Append.Builder header, EntryReader entries, long throughIndex, int maxDelayMillis) {
        writeAppend(to, header, entries, throughIndex, maxDelayMillis, false);
    }

    @Override
    public void sendBulkAppend(Replica to, Append.Builder header, EntryReader entries, long throughIndex) {
        writeAppend(to, header, entries, throughIndex, 0, true);
    }

    private void writeAppend(
            Replica to,
            Append.Builder header,
            EntryReader entries,
            long throughIndex,
            int maxDelayMillis,
            boolean isBulk) {
        int entryBytes = 0;
        for (long index = header.getPreviousIndex() + 1; index <= throughIndex; index++) {
            int sizeBytes = entries.readEntry(index, entry).getLength();
            entryBytes += CodedOutputStream.computeUInt32Size(Append.ENTRIES_FIELD_NUMBER, sizeBytes) + sizeBytes;
        }
        ProtoWriter frame = replicas.resolve(to).beginAppend(home, header, entryBytes, maxDelayMillis, isBulk);
        for (long index = header.getPreviousIndex() + 1; frame != null && index <= throughIndex; index++) {
            frame.writeOptionalBytes(Append.ENTRIES_FIELD_NUMBER, entries.readEntry(index, entry));
        }
        entry.clear();
    }

    @Override
    public void acknowledgeWhenDurable(Replica to, AppendReply.Builder reply) {
        replicas.resolve(to).acknowledgeWhenDurable(home, reply);
    }

    @Override
    public long getSession(Replica replica) {
        return replicas.resolve(replica).getSession();
    }

    @Override
    public Renewals getRenewals(Replica replica) {
        return replicas.resolve(replica).peer().getRenewals();
    }

    @Override
    public boolean isReachable(Replica replica) {
        return replicas.resolve(replica).isReachable();
    }

    @Override
    public boolean hasStalledWrites(Replica replica) {
        return replicas.resolve(replica).peer().hasStalledWrites();
    }

    @Override
    public boolean isHealthy(Replica replica) {
        return replicas.resolve(replica).peer().isHealthy();
    }

    @Override
    public long getBacklogMillis(Replica replica) {
        return replicas.resolve(replica).peer().getBacklogMillis();
    }

    /** A record may wait for the running sync, and then for its own. */
    @Override
    public long getSlowSyncMillis(Replica replica) {
        boolean lacksHealthyPeer = replicas.getListedOthers().stream()
                .noneMatch(other -> other.peer().isHealthy());
        return 2 * replicas.resolve(replica).peer().getSlowSyncMillis(lacksHealthyPeer);
    }

    @Override
    public boolean mustPauseCatchUp(Replica replica, Membership membership) {
        return replicas.mustPauseCatchUp(replicas.resolve(replica), membership);
    }
}
