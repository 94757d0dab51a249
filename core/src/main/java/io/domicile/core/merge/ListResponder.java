package io.domicile.core.merge;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.replica.Partition;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.WorkClass;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerPosition;
import io.domicile.protocol.wire.ListReply;
import io.domicile.protocol.wire.ListRequest;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.storage.RecordStore;
import io.domicile.storage.RecordStore.IndexEntry;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists a partition's customers for the merge of a peer whose disk is a holder. */
final class ListResponder {
    private record ListingKey(RemoteReplica peer, Digest firstDigest) {}

    /** A reply that is being built: its page is read, and then encoded, in slices. */
    private static final class Listing {
        private static final int SLICE_ENTRY_COUNT = 1_024;

        final long session;
        final ListReply.Builder reply;
        private final ListRequest request;
        private final IndexPage page;

        /** Null while the page is being read, and empty if all its entries are listed. */
        private @Nullable LongList hashes;

        private int visitedCount;

        Listing(long session, ListRequest request, ListReply.Builder reply, IndexPage page) {
            this.session = session;
            this.request = request;
            this.reply = reply;
            this.page = page;
        }

        /** Returns whether the reply is complete. */
        boolean addSlice() {
            if (hashes == null) {
                if (page.readSlice()) {
                    return false;
                }
                int bucketCount = page.coversRange() ? request.getBucketHashesCount() : 0;
                hashes = bucketCount == 0 ? LongList.of() : page.computeBucketHashes(bucketCount);
                reply.setHasMore(!page.coversRange());
            }
            List<IndexEntry> entries = page.getEntries();
            int endIndex = Math.min(entries.size(), visitedCount + SLICE_ENTRY_COUNT);
            for (IndexEntry entry : entries.subList(visitedCount, endIndex)) {
                int bucket = hashes.isEmpty() ? 0 : IndexPage.getBucket(entry, hashes.size());
                if (hashes.isEmpty() || hashes.getLong(bucket) != request.getBucketHashes(bucket)) {
                    ListedCustomers.addEntry(reply, entry);
                }
            }
            visitedCount = endIndex;
            return visitedCount == entries.size();
        }
    }

    private final LocalShard localShard;
    private final ShardSettings settings;
    private final RecordStore store;
    private final LoopScheduler.Task task;

    /** The latest request for each range. */
    private final LinkedHashMap<ListingKey, Listing> listings = new LinkedHashMap<>();

    ListResponder(MergeContext context) {
        localShard = context.localShard();
        settings = context.settings();
        store = context.customers().getStore();
        task = context.scheduler().createTask(WorkClass.CATCH_UP, this::runStep);
    }

    void receiveRequest(Partition partition, RemoteReplica peer, ListRequest request) {
        Digest first = new Digest(request.getFirstDigestHigh(), request.getFirstDigestLow());
        Digest last = new Digest(request.getLastDigestHigh(), request.getLastDigestLow());
        if (!partition.isHolder(peer)
                || localShard.getTopology().getPartition(first) != partition.getIndex()
                || localShard.getTopology().getPartition(last) != partition.getIndex()) {
            return;
        }
        ListReply.Builder reply = ListReply.newBuilder()
                .setRequestId(request.getRequestId())
                .setHybridTime(partition.getHybridClock().getHighestTime())
                .setProcessedLogs(partition.getGroups().stream().allMatch(RaftGroup::hasCommittedInTerm));
        for (RaftGroup group : partition.getGroups()) {
            reply.addApplied(group.describeApplied());
            reply.addTerms(group.getTerm());
        }
        reply.setReconciling(request.getReconciling() || partition.isReconciling());
        CustomerPosition cursor = request.getLastDetached();
        reply.addAllDetachedChanges(partition
                .getDetachedChanges()
                .listChanges(
                        Positions.getDigest(cursor),
                        cursor.getSequence(),
                        settings.chunkBytes(),
                        reply.getReconciling()));
        if (reply.getDetachedChangesCount() > 0) {
            peer.sendBulk(PeerMessage.newBuilder().setListReply(reply));
            return;
        }
        IndexPage page = new IndexPage(store, first, last, 2 * IndexPage.computeRequestSize(settings));
        listings.put(new ListingKey(peer, first), new Listing(peer.getSession(), request, reply, page));
        task.setWorkClass(CopyPriority.selectMergeClass(partition, peer));
        task.wakeTask();
    }

    void removePartition(Partition partition) {
        listings.keySet().removeIf(key -> key.peer().partition() == partition.getIndex());
    }

    private boolean runStep() {
        var oldest = listings.firstEntry();
        if (oldest != null && oldest.getValue().addSlice()) {
            RemoteReplica peer = oldest.getKey().peer();
            listings.remove(oldest.getKey());
            if (peer.getSession() == oldest.getValue().session) {
                peer.sendBulk(PeerMessage.newBuilder().setListReply(oldest.getValue().reply));
            }
        }
        return !listings.isEmpty();
    }
}
