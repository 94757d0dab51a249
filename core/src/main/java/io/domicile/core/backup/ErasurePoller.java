package io.domicile.core.backup;

import io.domicile.core.customer.Moves;
import io.domicile.core.runtime.BackgroundSigner;
import io.domicile.core.runtime.Statements;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Arrival;
import io.domicile.protocol.wire.BackupErasure;
import io.domicile.protocol.wire.BackupErasures;
import io.domicile.protocol.wire.BackupReport;
import io.domicile.protocol.wire.BackupStatement;
import io.domicile.protocol.wire.CertificateState;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.DigestHeader;
import io.domicile.protocol.wire.ErasureStatement;
import io.domicile.protocol.wire.ExchangeErasures;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Volume;
import io.domicile.storage.RecordStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * An agent's side of erasure, which for a departure does not depend on its position in the feed. It polls the nodes for decided moves, stores each
 * tombstone, purges, and signs. It keeps no durable state: a leader asks again until it has the statement. A leader asks for that of a
 * move abroad only once the customer has a later backup. The polls also carry the queries of {@link ArrivalCoverage}.
 */
final class ErasurePoller {
    private static final long POLL_MILLIS = 200;
    private static final long PURGE_INTERVAL_MILLIS = 250;
    /** The open jobs and the deferred ones each have this limit, because a full volume defers any number of purges. */
    private static final int MAX_JOB_COUNT = 20_000;

    private static final int MAX_STATEMENTS_PER_REQUEST = 256;

    private record Job(int nodeId, Digest digest, int attempt) {}

    private static final class NodeState {
        final ArrayDeque<BackupStatement> statements = new ArrayDeque<>();
        final List<Arrival> coveredArrivals = new ArrayList<>();
        final List<DigestHeader> historyAnswers = new ArrayList<>();
        long dueMillis;
    }

    private final AgentSettings settings;
    private final LocalClock clock;
    private final Repository repository;
    private final ArrivalCoverage coverage;
    private final ClusterAccess cluster;
    private final BackgroundSigner signer;
    private final Volume volume;
    private final Supplier<BackupReport> reportSource;
    private final Consumer<Digest> onTombstone;
    private final Consumer<Digest> onPendingPurge;
    private final Consumer<BackupErasures> onTimeJumps;
    private final Map<Integer, NodeState> nodesById = new HashMap<>();
    private final Set<Job> openJobs = new HashSet<>();
    private final Map<Job, Runnable> deferredPurges = new LinkedHashMap<>();
    private final Set<Holder> retiredDisks = new LinkedHashSet<>();
    private List<Job> unpurgedJobs = new ArrayList<>();

    /** The erasure count when the last purge started. It is -1 at first, because a crash may have interrupted a purge. */
    private long startedCount = -1;

    private long purgedCount = -1;
    private int openPurgeCount;

    private long nextPurgeMillis;
    private long nextRetryMillis;
    private boolean isRetired;

    /** {@code onTombstone} drops whatever other objects retain of a customer. {@code onPendingPurge} repeats until the purge has erased the history. */
    ErasurePoller(
            AgentSettings settings,
            LocalClock clock,
            Repository repository,
            ArrivalCoverage coverage,
            ClusterAccess cluster,
            BackgroundSigner signer,
            Volume volume,
            Supplier<BackupReport> reportSource,
            Consumer<Digest> onTombstone,
            Consumer<Digest> onPendingPurge,
            Consumer<BackupErasures> onTimeJumps) {
        this.onTimeJumps = onTimeJumps;
        this.settings = settings;
        this.clock = clock;
        this.repository = repository;
        this.coverage = coverage;
        this.cluster = cluster;
        this.signer = signer;
        this.volume = volume;
        this.reportSource = reportSource;
        this.onTombstone = onTombstone;
        this.onPendingPurge = onPendingPurge;
    }

    boolean isRetired() {
        return isRetired;
    }

    /** Returns the modifiable set of the nodes' disks that are known to be retired. */
    Set<Holder> getRetiredDisks() {
        return retiredDisks;
    }

    /** Returns up to which {@link Repository#getErasureCount} no file has a byte left. */
    long getPurgedCount() {
        return purgedCount;
    }

    void confirmArrival(ArrivalCoverage.Query query) {
        Objects.requireNonNull(nodesById.get(query.nodeId())).coveredArrivals.add(query.arrival());
    }

    void tick() {
        long nowMillis = clock.getNowMillis();
        for (Topology.Region region : getMap().regions()) {
            for (Topology.Node node : region.nodes()) {
                NodeState state = nodesById.computeIfAbsent(node.id(), _ -> new NodeState());
                if (node.state() != Topology.NodeState.REMOVED && nowMillis >= state.dueMillis) {
                    pollNode(node.id(), state);
                }
            }
        }
        if (nowMillis >= nextRetryMillis) {
            nextRetryMillis = nowMillis + POLL_MILLIS;
            List<Runnable> retries = List.copyOf(deferredPurges.values());
            deferredPurges.clear();
            retries.forEach(Runnable::run);
        }
        if (nowMillis >= nextPurgeMillis && (!unpurgedJobs.isEmpty() || repository.getErasureCount() != startedCount)) {
            startPurge();
        }
    }

    private Topology.Jurisdiction getMap() {
        return cluster.getTopology().findJurisdiction(settings.jurisdiction()).orElseThrow();
    }

    private void pollNode(int nodeId, NodeState state) {
        ExchangeErasures.Builder exchange =
                ExchangeErasures.newBuilder().setDisk(settings.describeDisk()).setReport(reportSource.get());
        while (!state.statements.isEmpty() && exchange.getStatementsCount() < MAX_STATEMENTS_PER_REQUEST) {
            exchange.addStatements(state.statements.remove());
        }
        exchange.setAnswersCoverageQueries(true).addAllCoveredArrivals(state.coveredArrivals);
        state.coveredArrivals.clear();
        exchange.addAllHistoryAnswers(state.historyAnswers);
        state.historyAnswers.clear();
        state.dueMillis = Long.MAX_VALUE;
        cluster.sendToShard(
                nodeId, Request.newBuilder().setExchangeErasures(exchange).build(), response -> {
                    BackupErasures erasures = response.getBackupErasures();
                    isRetired |= erasures.getIsRetired();
                    retiredDisks.addAll(erasures.getRetiredDisksList());
                    if (erasures.getTimeJumpsCount() > 0) {
                        onTimeJumps.accept(erasures);
                    }
                    if (erasures.getMapVersion() > getMap().version()) {
                        cluster.refreshTopology(nodeId);
                    }
                    erasures.getRequestsList().forEach(request -> startJob(nodeId, erasures.getIncarnation(), request));
                    for (Arrival arrival : erasures.getCoverageQueriesList()) {
                        coverage.addQuery(new ArrivalCoverage.Query(nodeId, erasures.getIncarnation(), arrival));
                    }
                    erasures.getHistoryQueriesList()
                            .forEach(query ->
                                    state.historyAnswers.add(ForgottenCustomers.answerQuery(repository, query)));
                    boolean hasMore =
                            erasures.getHasMore() || !state.statements.isEmpty() || !state.historyAnswers.isEmpty();
                    state.dueMillis = clock.getNowMillis() + (hasMore ? 0 : POLL_MILLIS);
                });
    }

    private void startJob(int nodeId, int incarnation, BackupErasure request) {
        Job job = new Job(nodeId, CustomerUpdate.getDigest(request.getCustomer()), request.getAttempt());
        CustomerHeader header = request.getCustomer().getHeader();
        if (openJobs.size() >= MAX_JOB_COUNT || !repository.tryWriteTombstone(job.digest, incarnation, header)) {
            return;
        }
        Move move = Moves.find(header.getPlacement(), job.attempt);
        if (move != null) {
            repository.releaseDepartedHistory(job.digest, move);
        }
        if (move != null && repository.readHeader(job.digest).delaysStatement(move)) {
            if (deferredPurges.size() < MAX_JOB_COUNT) {
                onPendingPurge.accept(job.digest);
                deferredPurges.put(job, () -> startJob(nodeId, incarnation, request));
            }
        } else if (openJobs.add(job)) {
            onTombstone.accept(job.digest);
            unpurgedJobs.add(job);
        }
    }

    private void startPurge() {
        List<Job> jobs = unpurgedJobs;
        unpurgedJobs = new ArrayList<>();
        startedCount = repository.getErasureCount();
        nextPurgeMillis = Long.MAX_VALUE;
        openPurgeCount++;
        RecordStore store = repository.getStore();
        store.purge(
                _ -> {
                    nextPurgeMillis = clock.getNowMillis() + PURGE_INTERVAL_MILLIS;
                    jobs.forEach(job -> store.runAfterDeferredErasures(job.digest, () -> signStatement(job)));
                },
                () -> purgedCount = --openPurgeCount == 0 ? startedCount : purgedCount);
    }

    private void signStatement(Job job) {
        ErasureStatement statement = Statements.createStatement(
                cluster.getTopology().clusterId(),
                settings.backup().name(),
                settings.backup().parseDiskId(),
                new MoveId(job.digest, job.attempt),
                clock.getWallMillis(),
                volume);
        CertificateState state = signer.signBody(
                statement.toByteString(),
                statement.getErasedAtMillis(),
                signed -> finishJob(job, BackupStatement.newBuilder().setStatement(signed)));
        if (state != CertificateState.CERTIFICATE_STATE_VALID) {
            finishJob(job, BackupStatement.newBuilder().setCertificateState(state));
        }
    }

    private void finishJob(Job job, BackupStatement.Builder answer) {
        openJobs.remove(job);
        Objects.requireNonNull(nodesById.get(job.nodeId))
                .statements
                .add(answer.setDigestHigh(job.digest.high())
                        .setDigestLow(job.digest.low())
                        .setAttempt(job.attempt)
                        .build());
    }
}
