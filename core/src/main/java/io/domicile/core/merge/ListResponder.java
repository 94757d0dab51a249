package io.domicile.core.merge;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.partition.Partition;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.runtime.LocalShard;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.ListReply;
import io.domicile.protocol.wire.ListRequest;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.storage.RecordStore;
import java.util.List;

/** Lists a partition's customers for the merge of a peer whose disk is a holder. */
final class ListResponder {
    private static final int LISTED_CUSTOMER_BYTES = 128;

    private final LocalShard localShard;
    private final ShardSettings settings;
    private final RecordStore store;

    ListResponder(LocalShard localShard, ShardSettings settings, RecordStore store) {
        this.localShard = localShard;
        this.settings = settings;
        this.store = store;
    }

    void receiveRequest(Partition partition, RemoteReplica peer, ListRequest request) {
        if (!partition.isHolder(peer)) {
            return;
        }
        ListReply.Builder reply = ListReply.newBuilder().setRequestId(request.getRequestId());
        for (RaftGroup group : partition.getGroups()) {
            reply.addApplied(group.describeApplied());
            reply.addTerms(group.getTerm());
        }
        int limit = Math.max(2, settings.chunkBytes() / LISTED_CUSTOMER_BYTES);
        List<RecordStore.IndexEntry> page = store.listCustomers(
                new Digest(request.getFirstDigestHigh(), request.getFirstDigestLow()),
                localShard.getTopology().getLastDigest(partition.getIndex()),
                limit);
        page.forEach(entry -> reply.addCustomers(Positions.create(entry.digest(), entry.sequence())));
        peer.sendBulk(PeerMessage.newBuilder().setListReply(reply.setHasMore(page.size() == limit)));
    }
}
