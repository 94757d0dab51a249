package io.domicile.core.listing;

import io.domicile.core.lease.Heartbeats;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.raft.Leader;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.replica.Partition;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.protocol.wire.ReadIndex;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Raft's read index protocol, for the three groups of a partition. A replica that has applied the result of a query has
 * every change that was committed before that query was opened.
 */
public final class ReadIndexes {
    /** Collects one commit index per group. */
    public final class Query {
        private final long id = ++lastQueryId;
        private final Partition partition;
        private final Runnable onComplete;
        private final Map<Integer, Long> indexesByHome = new TreeMap<>();

        private Query(Partition partition, Runnable onComplete) {
            this.partition = partition;
            this.onComplete = onComplete;
        }

        /** Asks the leaders that have not answered. The caller repeats it, since a message can be lost. */
        public void sendRequests() {
            for (RaftGroup group : partition.getGroups()) {
                if (indexesByHome.containsKey(group.getHome())) {
                    continue;
                }
                RemoteReplica leader = partition.findRemoteLeader(group);
                if (leader == null) {
                    confirmCommitIndex(group, index -> addIndex(group.getHome(), index));
                } else {
                    leader.send(PeerMessage.newBuilder()
                            .setHome(group.getHome())
                            .setReadIndexQuery(ReadIndex.newBuilder().setQueryId(id)));
                }
            }
        }

        /** Returns the indexes by home, or null while one is missing. */
        public @Nullable List<Long> findIndexes() {
            return indexesByHome.size() == Topology.REGION_COUNT ? List.copyOf(indexesByHome.values()) : null;
        }

        public void close() {
            openQueries.remove(id);
        }

        private void addIndex(int home, long commitIndex) {
            if (indexesByHome.putIfAbsent(home, commitIndex) == null && findIndexes() != null) {
                onComplete.run();
            }
        }
    }

    /** The answer of a leader without a lease, which waits for a heartbeat round. */
    private record PendingAnswer(RaftGroup group, Leader leader, long round, Runnable sender) {}

    private final Heartbeats heartbeats;
    private final Map<Long, Query> openQueries = new HashMap<>();
    private final List<PendingAnswer> pendingAnswers = new ArrayList<>();
    private long lastQueryId;

    public ReadIndexes(Heartbeats heartbeats) {
        this.heartbeats = heartbeats;
    }

    public Query openQuery(Partition partition, Runnable onComplete) {
        Query query = new Query(partition, onComplete);
        openQueries.put(query.id, query);
        return query;
    }

    public void receiveQuery(RaftGroup group, RemoteReplica from, ReadIndex query) {
        confirmCommitIndex(
                group,
                index -> from.send(PeerMessage.newBuilder()
                        .setHome(group.getHome())
                        .setReadIndexReply(query.toBuilder().setCommitIndex(index))));
    }

    public void receiveReply(int home, ReadIndex reply) {
        Query query = openQueries.get(reply.getQueryId());
        if (query != null) {
            query.addIndex(home, reply.getCommitIndex());
        }
    }

    public void tick() {
        pendingAnswers.removeIf(answer -> {
            if (!answer.leader().equals(answer.group().getLeader())) {
                return true;
            }
            boolean isConfirmed = answer.leader().getConfirmedRound() >= answer.round();
            if (isConfirmed) {
                answer.sender().run();
            }
            return isConfirmed;
        });
    }

    private void confirmCommitIndex(RaftGroup group, LongConsumer receiver) {
        Leader leader = group.getLeader();
        if (leader == null || !leader.isServing()) {
            return;
        }
        long commitIndex = group.getCommitIndex();
        leader.announceCommit();
        if (leader.hasLease()) {
            receiver.accept(commitIndex);
        } else {
            pendingAnswers.add(
                    new PendingAnswer(group, leader, heartbeats.requestRound(), () -> receiver.accept(commitIndex)));
        }
    }
}
