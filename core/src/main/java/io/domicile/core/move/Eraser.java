package io.domicile.core.move;

import io.domicile.core.host.Network;
import io.domicile.core.merge.Positions;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.replica.Partition;
import io.domicile.core.replica.Partitions;
import io.domicile.core.replica.Purger;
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

/**
 * A holder's side of erasure. Once it has applied a move's decision, it purges its files, waits until every residence
 * confirmation that it gave has expired and no slow link holds an earlier message, and signs a statement. It keeps no durable state: after a restart the leader
 * asks again. A purge removes only what tombstones cover, so a late request cannot harm a customer who has come back.
 */
final class Eraser {

    /** A replica that has not applied the decision after this time copies the customer's tombstone. A purge leaves none, and waits for the log. */
    private static final long COPY_DELAY_MILLIS = 300;

    private static final int MAX_COPY_REQUESTS = 8;
    private static final long STATEMENT_RETENTION_MILLIS = 10_000;
    private static final int MAX_JOBS = 20_000;
    private static final int MAX_STATEMENTS_PER_TICK = 48;

    private static final class Job {
        final ErasureRequest request;

        /** Null for this shard. */
        @Nullable
        RemoteReplica requester;

        /** The end of the job's present stage. */
        long deadlineMillis;

        int copyRequestCount;

        /** When this replica was found to have applied the decision. */
        long startMillis;

        @Nullable
        ErasureReply reply;

        Job(ErasureRequest request, long deadlineMillis) {
            this.request = request;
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
    private final Consumer<ErasureReply> localRequester;
    private final HeaderView header = new HeaderView();
    private final Map<ErasureRequest, Job> jobs = new HashMap<>();

    /** The latest started job of each customer's purges. */
    private final Map<Digest, Job> purgeJobs = new HashMap<>();

    private final ArrayDeque<Job> awaitingDecision = new ArrayDeque<>();
    private final PriorityQueue<Job> purged = new PriorityQueue<>(Comparator.comparingLong(job -> job.deadlineMillis));
    private final ArrayDeque<Job> finished = new ArrayDeque<>();
    private final LoopScheduler.Task decisionCheckTask;

    /** How many leading jobs of {@link #awaitingDecision} the current pass has yet to check. */
    private int uncheckedJobCount;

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
        this.localRequester = localRequester;
        // In the class of the moves, it would get one step per round of all their tasks.
        decisionCheckTask = scheduler.createTask(WorkClass.STORE_MAINTENANCE, this::checkNextDecision);
    }

    /** Answers {@code requester}, or this shard if it is null, once the statement is signed or cannot be. */
    void receiveRequest(@Nullable RemoteReplica requester, ErasureRequest request) {
        Job job = jobs.get(request);
        if (job == null) {
            if (jobs.size() >= MAX_JOBS) {
                return;
            }
            job = new Job(request, clock.getNowMillis() + COPY_DELAY_MILLIS);
            jobs.put(request, job);
            awaitingDecision.add(job);
        }
        job.requester = requester;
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
            jobs.remove(job.request);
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
        if (header.getSequence() >= sequence) {
            job.startMillis = nowMillis;
            job.deadlineMillis = nowMillis + Limits.RESIDENCE_EXPIRY_MILLIS;
            if (job.request.getPurge()) {
                purgeJobs.put(job.getDigest(), job);
            }
            purger.requestPurge(job.getDigest(), () -> purged.add(job));
            return true;
        }
        if (nowMillis >= job.deadlineMillis) {
            Partition partition = partitions.find(job.getDigest());
            if (partition == null || job.copyRequestCount++ == MAX_COPY_REQUESTS) {
                jobs.remove(job.request);
                return true;
            }
            if (!job.request.getPurge()) {
                partition.requestTombstone(job.getDigest(), sequence);
            }
            job.deadlineMillis = nowMillis + COPY_DELAY_MILLIS;
        }
        return false;
    }

    private void signStatement(Job job) {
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
