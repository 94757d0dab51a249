package io.domicile.core.scrub;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.merge.Positions;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.state.ContentHash;
import io.domicile.core.state.Customers;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerHash;
import io.domicile.protocol.wire.HashReply;
import io.domicile.protocol.wire.HashRequest;
import io.domicile.protocol.wire.PeerMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares some customers of one partition with the peers, each at a sequence number that both have hashed. A replica
 * only ever marks its own records as damaged: when two peers agree with each other and none agrees with it.
 */
final class Comparison {
    private static final Logger LOG = LoggerFactory.getLogger(Comparison.class);
    private static final long POLL_MILLIS = 200;
    /** How long after the last sign of a scan in progress the replicas may take to reach a common sequence number. */
    private static final long TIMEOUT_MILLIS = 1_500;

    /** One customer, with the peers' answers. */
    private static final class Subject {
        final ContentHash hash;
        /** The latest answers that this replica cannot compare yet. */
        final Map<RemoteReplica, CustomerHash> answers = new LinkedHashMap<>();
        /** A peer's hash minus the local one. Changes to other records than the divergent ones do not affect it. */
        final Map<RemoteReplica, Long> differences = new LinkedHashMap<>();

        Subject(ContentHash hash) {
            this.hash = hash;
        }

        void compareAnswers() {
            if (!hash.isOpen()) {
                answers.clear();
                differences.clear();
            }
            answers.forEach((peer, answer) -> {
                Long localHash = hash.findValue(answer.getSequence());
                if (localHash != null) {
                    differences.putIfAbsent(peer, answer.getHash() - localHash);
                }
            });
        }

        /** Sequence number 0 means that the peer has no intact records of the customer. */
        boolean awaitsAnswer(RemoteReplica peer) {
            CustomerHash answer = answers.get(peer);
            return hash.isOpen() && !differences.containsKey(peer) && (answer == null || answer.getSequence() != 0);
        }
    }

    private final LocalShard localShard;
    private final LocalClock clock;
    private final Counters counters;
    private final Customers customers;
    private final List<RemoteReplica> peers;
    private final HashBatch batch;
    private final List<Subject> subjects;
    private long nextPollMillis;
    private long deadlineMillis;

    /** The scan has advanced, or a reply has arrived, since the answers were last compared. */
    private boolean hasChanged;

    Comparison(
            LocalShard localShard,
            ShardSettings settings,
            LocalClock clock,
            Counters counters,
            LoopScheduler scheduler,
            Customers customers,
            List<RemoteReplica> peers,
            HashRequest request) {
        this.localShard = localShard;
        this.clock = clock;
        this.counters = counters;
        this.customers = customers;
        this.peers = peers;
        batch = new HashBatch(settings, clock, scheduler, customers, request, () -> {});
        subjects = batch.getHashes().stream().map(Subject::new).toList();
        deadlineMillis = clock.getNowMillis() + TIMEOUT_MILLIS;
    }

    long getScannedBytes() {
        return batch.getScannedBytes();
    }

    void receiveReply(RemoteReplica from, HashReply reply) {
        if (reply.getKey() != batch.getRequest().getKey() || !peers.contains(from)) {
            return;
        }
        if (reply.getHashesCount() != subjects.size()) {
            deadlineMillis = clock.getNowMillis() + TIMEOUT_MILLIS;
            return;
        }
        hasChanged = true;
        for (int index = 0; index < subjects.size(); index++) {
            subjects.get(index).answers.put(from, reply.getHashes(index));
        }
    }

    /** Takes the next step, and returns whether the comparison has ended. */
    boolean advance() {
        long nowMillis = clock.getNowMillis();
        if (batch.isScanning()) {
            deadlineMillis = nowMillis + TIMEOUT_MILLIS;
            hasChanged = true;
        }
        if (nowMillis < nextPollMillis && (batch.isScanning() || !hasChanged)) {
            return false;
        }
        hasChanged = batch.isScanning();
        subjects.forEach(Subject::compareAnswers);
        List<RemoteReplica> awaitedPeers = peers.stream()
                .filter(peer -> subjects.stream().anyMatch(subject -> subject.awaitsAnswer(peer)))
                .toList();
        if (!batch.isScanning() && (awaitedPeers.isEmpty() || nowMillis >= deadlineMillis)) {
            subjects.forEach(this::judgeCustomer);
            batch.close();
            return true;
        }
        if (nowMillis >= nextPollMillis) {
            nextPollMillis = nowMillis + POLL_MILLIS;
            awaitedPeers.forEach(peer -> peer.sendBulk(PeerMessage.newBuilder().setHashRequest(batch.getRequest())));
        }
        return false;
    }

    private void judgeCustomer(Subject subject) {
        Digest digest = subject.hash.getDigest();
        Map<RemoteReplica, Long> differences = subject.differences;
        counters.count(differences.isEmpty() ? Counter.SCRUB_CUSTOMERS_SKIPPED : Counter.SCRUB_CUSTOMERS_COMPARED);
        List<RemoteReplica> differingPeers = peers.stream()
                .filter(peer -> differences.getOrDefault(peer, 0L) != 0)
                .toList();
        if (differingPeers.isEmpty()) {
            return;
        }
        counters.count(Counter.SCRUB_MISMATCHES);
        if (differences.containsValue(0L)) {
            differingPeers.forEach(
                    peer -> peer.sendBulk(PeerMessage.newBuilder().setComparisonRequest(Positions.create(digest, 0))));
        } else if (differingPeers.size() > 1 && Set.copyOf(differences.values()).size() == 1) {
            LOG.error(
                    "{}: the records of customer {} differ from those on which the other replicas agree",
                    localShard,
                    digest);
            customers.getStore().markCustomerDamaged(digest);
        } else {
            LOG.error("{}: the replicas of customer {} differ, and no two of them agree", localShard, digest);
            counters.count(Counter.SCRUB_MISMATCHES_WITHOUT_MAJORITY);
        }
    }
}
