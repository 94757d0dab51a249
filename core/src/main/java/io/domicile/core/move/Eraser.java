package io.domicile.core.move;

import io.domicile.core.host.Network;
import io.domicile.core.merge.Positions;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.replica.Partition;
import io.domicile.core.replica.Partitions;
import io.domicile.core.replica.Purger;
import io.domicile.core.replica.ReplicaLifecycle;
import io.domicile.core.runtime.BackgroundSigner;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.Statements;
import io.domicile.core.runtime.WorkClass;
import io.domicile.core.state.Customers;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.wire.CertificateState;
import io.domicile.protocol.wire.CustomerPosition;
import io.domicile.protocol.wire.ErasureReply;
import io.domicile.protocol.wire.ErasureRequest;
import io.domicile.protocol.wire.ErasureStatement;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.protocol.wire.Volume;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A holder's side of erasure. Once it has applied a move's decision, it purges its files, waits until every residence
 * confirmation that it gave has expired and no slow link holds an earlier message, and signs a statement. It keeps no durable state: after a restart the leader
 * asks again. A purge removes only what tombstones cover, so a late request cannot harm a customer who has come back.
 *
 * <p>A replica that has left the map gets no decision. Once it is dropped, it erases the customer entirely, and signs after the same waits.
 */
final class Eraser {
    private static final Logger LOG = LoggerFactory.getLogger(Eraser.class);

    /** A statement that takes this long after its request is logged, at most once per {@link #LOG_INTERVAL_MILLIS}. */
    private static final long SLOW_STATEMENT_MILLIS = 4_000;

    private static final long LOG_INTERVAL_MILLIS = 10_000;

    /** A replica that has not applied the decision after this time copies the customer's tombstone. A purge leaves none, and waits for the log. */
    private static final long COPY_DELAY_MILLIS = 300;

    private static final int MAX_COPY_REQUESTS = 8;
    private static final long STATEMENT_RETENTION_MILLIS = 10_000;
    private static final int MAX_JOBS = 20_000;
    private static final int MAX_STATEMENTS_PER_TICK = 48;

    /** The statement of a dropped replica does not cover a later one on the same disk. */
    private record JobKey(int replicaId, ErasureRequest request) {}

    private static final class Job {
        final JobKey key;
        final ErasureRequest request;

        /** Null for this shard. */
        @Nullable
        RemoteReplica requester;

        /** The end of the job's present stage. */
        long deadlineMillis;

        int copyRequestCount;

        /** When this replica was found to have applied the decision, or to be dropped. */
        long startMillis;

        long requestMillis;
        long purgedMillis;

        @Nullable
        ErasureReply reply;

        Job(JobKey key, long deadlineMillis) {
            this.key = key;
            request = key.request;
            this.deadlineMillis = deadlineMillis;
        }

        Digest getDigest() {
            return Positions.getDigest(request.getCustomer());
        }
    }

    private final LocalShard localShard;
    private final LocalClock clock;
    private final Counters counters;
    private final Network network;
    private final BackgroundSigner signer;
    private final Volume volume;
    private final Partitions partitions;
    private final Customers customers;
    private final Purger purger;
    private final ReplicaLifecycle lifecycle;
    private final Consumer<ErasureReply> localRequester;
    private final HeaderView header = new HeaderView();
    private final Map<JobKey, Job> jobs = new HashMap<>();

    /** The latest started job of each customer's purges. */
    private final Map<Digest, Job> purgeJobs = new HashMap<>();

    private final ArrayDeque<Job> awaitingDecision = new ArrayDeque<>();
    private final PriorityQueue<Job> purged = new PriorityQueue<>(Comparator.comparingLong(job -> job.deadlineMillis));
    private final ArrayDeque<Job> finished = new ArrayDeque<>();
    private final LoopScheduler.Task decisionCheckTask;

    /** How many leading jobs of {@link #awaitingDecision} the current pass has yet to check. */
    private int uncheckedJobCount;

    private long nextLogMillis;

    Eraser(
            LocalShard localShard,
            LocalClock clock,
            Counters counters,
            LoopScheduler scheduler,
            Network network,
            BackgroundSigner signer,
            Volume volume,
            Partitions partitions,
            Customers customers,
            Purger purger,
            ReplicaLifecycle lifecycle,
            Consumer<ErasureReply> localRequester) {
        this.localShard = localShard;
        this.clock = clock;
        this.counters = counters;
        this.network = network;
        this.signer = signer;
        this.volume = volume;
        this.partitions = partitions;
        this.customers = customers;
        this.purger = purger;
        this.lifecycle = lifecycle;
        this.localRequester = localRequester;
        // In the class of the moves, it would get one step per round of all their tasks.
        decisionCheckTask = scheduler.createTask(WorkClass.STORE_MAINTENANCE, this::checkNextDecision);
    }

    /** Answers {@code requester}, or this shard if it is null, once the statement of the local replica {@code replicaId} is signed or cannot be. */
    void receiveRequest(@Nullable RemoteReplica requester, int replicaId, ErasureRequest request) {
        JobKey key = new JobKey(replicaId, request);
        Job job = jobs.get(key);
        if (job == null) {
            if (jobs.size() >= MAX_JOBS) {
                return;
            }
            job = new Job(key, clock.getNowMillis() + COPY_DELAY_MILLIS);
            job.requestMillis = clock.getNowMillis();
            jobs.put(key, job);
            awaitingDecision.add(job);
        }
        job.requester = requester;
        // Otherwise a job that waits for its decision is dropped just after the repeat, and the next one comes seconds
        // later.
        job.copyRequestCount = 0;
        sendReply(job);
    }

    void tick() {
        long nowMillis = clock.getNowMillis();
        uncheckedJobCount = awaitingDecision.size();
        if (uncheckedJobCount > 0) {
            decisionCheckTask.wakeTask();
        }
        int remainingCount = MAX_STATEMENTS_PER_TICK;
        while (remainingCount-- > 0
                && isDue(purged.peek(), nowMillis)
                && !network.hasPendingMessages(
                        clock.getNowMillis() - (purged.element().deadlineMillis - Limits.RESIDENCE_EXPIRY_MILLIS))) {
            signStatement(purged.remove());
        }
        for (int count = 0; count < 2 * MAX_STATEMENTS_PER_TICK && isDue(finished.peek(), nowMillis); count++) {
            Job job = finished.remove();
            jobs.remove(job.key);
            purgeJobs.remove(job.getDigest(), job);
        }
    }

    /** Returns the time since the job of the customer's latest purge started, or -1 if that job has been dropped. */
    long getPurgeAgeMillis(long digestHigh, long digestLow) {
        Job job = purgeJobs.isEmpty() ? null : purgeJobs.get(new Digest(digestHigh, digestLow));
        return job == null ? -1 : clock.getNowMillis() - job.startMillis;
    }

    /** Checks one job per step, because its customer's header may have to be read from the disk. */
    private boolean checkNextDecision() {
        Job job = awaitingDecision.remove();
        if (!tryStart(job, clock.getNowMillis())) {
            awaitingDecision.add(job);
        }
        return --uncheckedJobCount > 0;
    }

    private static boolean isDue(@Nullable Job job, long nowMillis) {
        return job != null && nowMillis >= job.deadlineMillis;
    }

    /** Returns false if the job must keep waiting for the decision. */
    private boolean tryStart(Job job, long nowMillis) {
        CustomerPosition position = job.request.getCustomer();
        long sequence = position.getSequence();
        customers.readHeader(position.getDigestHigh(), position.getDigestLow(), header);
        boolean hasDecision = header.getSequence() >= sequence;
        if (hasDecision) {
            if (job.request.getPurge()) {
                purgeJobs.put(job.getDigest(), job);
            }
            purger.requestPurge(job.getDigest(), () -> finishPurge(job));
        }
        if (hasDecision || lifecycle.tryEraseCustomer(job.getDigest(), job.key.replicaId, () -> finishPurge(job))) {
            job.startMillis = nowMillis;
            job.deadlineMillis = nowMillis + Limits.RESIDENCE_EXPIRY_MILLIS;
            return true;
        }
        if (nowMillis >= job.deadlineMillis) {
            if (job.copyRequestCount++ == MAX_COPY_REQUESTS) {
                jobs.remove(job.key);
                return true;
            }
            Partition partition = partitions.find(job.getDigest());
            if (partition != null && !job.request.getPurge()) {
                partition.requestTombstone(job.getDigest(), sequence);
            }
            job.deadlineMillis = nowMillis + COPY_DELAY_MILLIS;
        }
        return false;
    }

    private void finishPurge(Job job) {
        job.purgedMillis = clock.getNowMillis();
        purged.add(job);
    }

    private void logIfSlow(Job job) {
        long nowMillis = clock.getNowMillis();
        if (nowMillis - job.requestMillis >= SLOW_STATEMENT_MILLIS && nowMillis >= nextLogMillis) {
            nextLogMillis = nowMillis + LOG_INTERVAL_MILLIS;
            LOG.info(
                    "{}: an erasure waited {} ms for its decision, {} ms for the purge, and {} ms for the residence window and pending frames",
                    localShard,
                    job.startMillis - job.requestMillis,
                    job.purgedMillis - job.startMillis,
                    nowMillis - job.purgedMillis);
        }
    }

    private void signStatement(Job job) {
        logIfSlow(job);
        ErasureStatement statement = Statements.createStatement(
                localShard.getTopology().clusterId(),
                localShard.getNodeName(),
                localShard.getDiskId(),
                new MoveId(job.getDigest(), job.request.getAttempt()),
                clock.getWallMillis(),
                volume);
        CertificateState state = signer.signBody(statement.toByteString(), statement.getErasedAtMillis(), signature -> {
            counters.count(Counter.STATEMENTS_SIGNED);
            finishJob(job, ErasureReply.newBuilder().setStatement(signature));
        });
        if (state != CertificateState.CERTIFICATE_STATE_VALID) {
            finishJob(job, ErasureReply.newBuilder().setCertificateState(state));
        }
    }

    /** The reply is repeated until the job is dropped. A request after that starts a new job, which signs again. */
    private void finishJob(Job job, ErasureReply.Builder reply) {
        job.reply = reply.setCustomer(job.request.getCustomer())
                .setAttempt(job.request.getAttempt())
                .build();
        job.deadlineMillis = clock.getNowMillis() + STATEMENT_RETENTION_MILLIS;
        finished.add(job);
        sendReply(job);
    }

    private void sendReply(Job job) {
        if (job.reply == null) {
            return;
        }
        if (job.requester == null) {
            localRequester.accept(job.reply);
        } else {
            job.requester.send(PeerMessage.newBuilder().setErasureReply(job.reply));
        }
    }
}
