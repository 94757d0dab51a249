package io.domicile.core.move;

import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.state.Customers;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Limits;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Arrival;
import io.domicile.protocol.wire.BackupErasures;
import io.domicile.protocol.wire.BackupReport;
import io.domicile.protocol.wire.BackupStatement;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.ExchangeErasures;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.UnreadLink;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Holds the requests for statements until a backup agent polls for them, and its last report. A settlement repeats its request, so
 * a lost answer only costs time. The same holds for the queries whether an agent has a customer who has arrived.
 */
public final class BackupInbox {
    /** Each needs a header, which may have to be read from the disk. */
    private static final int MAX_REQUESTS_PER_POLL = 32;

    private static final int MAX_COVERAGE_QUERIES_PER_POLL = 1_024;
    private static final int MAX_QUEUED_REQUESTS = 20_000;

    private static final int MAX_UNLISTED_NAMES = 16;

    private static final class Agent {
        /** The values are the sequence numbers of the decisions. */
        final LinkedHashMap<MoveId, Long> requests = new LinkedHashMap<>();

        final LinkedHashSet<MoveId> coverageQueries = new LinkedHashSet<>();

        final HistoryLookups historyLookups = new HistoryLookups();

        BackupReport report = BackupReport.getDefaultInstance();
        long reportMillis = -Limits.BACKUP_SILENCE_MILLIS;
    }

    private final LocalShard localShard;
    private final LocalClock clock;
    private final Incarnations incarnations;
    private final Customers customers;
    private final BiConsumer<Long, BackupStatement> statementReceiver;
    private final Map<Long, Agent> agentsByDiskId = new HashMap<>();
    private final Set<String> unlistedNames = new TreeSet<>();
    private final LinkedHashMap<MoveId, Runnable> coverageCallbacks = new LinkedHashMap<>();

    /** {@code statementReceiver} also gets the id of the agent's disk. */
    BackupInbox(
            LocalShard localShard,
            LocalClock clock,
            Incarnations incarnations,
            Customers customers,
            BiConsumer<Long, BackupStatement> statementReceiver) {
        this.localShard = localShard;
        this.clock = clock;
        this.incarnations = incarnations;
        this.customers = customers;
        this.statementReceiver = statementReceiver;
    }

    /** Returns false if the agent is not polling, or has too many requests. */
    boolean tryRequestStatement(long diskId, MoveId moveId, long decisionSequence) {
        Agent agent = getAgent(diskId);
        boolean hasSpace = agent.requests.size() < MAX_QUEUED_REQUESTS;
        if (hasSpace) {
            agent.requests.put(moveId, decisionSequence);
        }
        return hasSpace && clock.getNowMillis() - agent.reportMillis < Limits.BACKUP_SILENCE_MILLIS;
    }

    /** Lists the disks of the active agents. */
    List<Long> listCoveringDisks() {
        return localShard.getJurisdiction().listActiveBackups().stream()
                .map(Topology.Backup::parseDiskId)
                .toList();
    }

    /**
     * Returns the last placement of a customer without a header whose creation a recovery has lost, or the default instance if no agent
     * has such a history. Returns null until the agents have answered.
     */
    public @Nullable Placement pollForgottenPlacement(Digest digest) {
        Placement result = Placement.getDefaultInstance();
        for (long diskId : incarnations.getCurrent() == 0 ? List.<Long>of() : listCoveringDisks()) {
            Placement answer = getAgent(diskId).historyLookups.pollPlacement(digest);
            if (answer == null) {
                result = null;
            } else if (!answer.equals(Placement.getDefaultInstance())) {
                return answer;
            }
        }
        return result;
    }

    /** Tells the {@code ReplacedRecordWriter} up to which time every agent has all snapshots. */
    void publishRestorePoint() {
        customers
                .getReplacedRecordWriter()
                .setRestorePoint(
                        computeLowestTime(BackupReport::getRestorePoint),
                        customers.getHybridClock().getHighestTime());
    }

    /** Returns the {@code unread_links} for the erasure of {@code customer}. */
    public List<UnreadLink> listUnreadLinks(OwnedCustomer customer) {
        long restorePoint = computeLowestTime(BackupReport::getAgentRestorePoint);
        return restorePoint == Long.MAX_VALUE
                ? List.of()
                : UnreadLinks.listLinks(customers.getStore(), customer, restorePoint);
    }

    /** Returns {@link Long#MAX_VALUE} without an agent, and below level 2. */
    private long computeLowestTime(ToLongFunction<BackupReport> timeGetter) {
        long restorePoint = Long.MAX_VALUE;
        if (localShard.isLevelActive(FeatureSet.RELEASE_0_5_LEVEL)) {
            for (long diskId : listCoveringDisks()) {
                restorePoint = Math.min(restorePoint, timeGetter.applyAsLong(getAgent(diskId).report));
            }
        }
        return restorePoint;
    }

    private Agent getAgent(long diskId) {
        return agentsByDiskId.computeIfAbsent(diskId, _ -> new Agent());
    }

    /** Runs {@code onCovered} if an agent soon confirms that it has the customer whom {@code arrival} has brought. */
    void queryCoverage(MoveId arrival, Runnable onCovered) {
        coverageCallbacks.putLast(arrival, onCovered);
        if (coverageCallbacks.size() > MAX_QUEUED_REQUESTS) {
            coverageCallbacks.pollFirstEntry();
        }
        for (long diskId : listCoveringDisks()) {
            Set<MoveId> queries = getAgent(diskId).coverageQueries;
            if (queries.size() < MAX_QUEUED_REQUESTS) {
                queries.add(arrival);
            }
        }
    }

    public BackupErasures exchangeErasures(ExchangeErasures exchange) {
        long diskId = exchange.getDisk().getDiskId();
        Topology.Backup backup = localShard
                .getJurisdiction()
                .findBackup(exchange.getDisk().getName())
                .orElse(null);
        BackupErasures.Builder answer = BackupErasures.newBuilder()
                .setIncarnation(incarnations.getCurrent())
                .setMapVersion(localShard.getJurisdiction().version())
                .setIsRetired(backup != null && backup.retired());
        Agent agent = backup != null && backup.parseDiskId() == diskId ? getAgent(diskId) : agentsByDiskId.get(diskId);
        if (backup == null && unlistedNames.size() < MAX_UNLISTED_NAMES) {
            unlistedNames.add(exchange.getDisk().getName());
        }
        if (agent == null) {
            return answer.build();
        }
        agent.report = exchange.getReport();
        incarnations.noteReconciledBackup(diskId, agent.report.getReconciledIncarnation());
        agent.reportMillis = clock.getNowMillis();
        exchange.getStatementsList().forEach(statement -> statementReceiver.accept(diskId, statement));
        for (int count = 0; count < MAX_REQUESTS_PER_POLL && !agent.requests.isEmpty(); count++) {
            Map.Entry<MoveId, Long> request = agent.requests.pollFirstEntry();
            Digest digest = request.getKey().digest();
            CustomerHeader header = customers.getHeader(digest);
            // The replica may have been removed or replaced since.
            if (header.getSequence() >= request.getValue()) {
                answer.addRequestsBuilder()
                        .setAttempt(request.getKey().attempt())
                        .getCustomerBuilder()
                        .setDigestHigh(digest.high())
                        .setDigestLow(digest.low())
                        .setHeader(header);
            }
        }
        exchangeCoverage(agent, exchange, answer);
        answer.addAllTimeJumps(customers.getHybridClock().listJumps());
        agent.historyLookups.exchangeQueries(exchange, answer);
        return answer.setHasMore(!agent.requests.isEmpty() || !agent.coverageQueries.isEmpty())
                .build();
    }

    private void exchangeCoverage(Agent agent, ExchangeErasures exchange, BackupErasures.Builder answer) {
        for (Arrival arrival : exchange.getCoveredArrivalsList()) {
            Runnable onCovered = coverageCallbacks.remove(
                    new MoveId(new Digest(arrival.getDigestHigh(), arrival.getDigestLow()), arrival.getAttempt()));
            if (onCovered != null) {
                onCovered.run();
            }
        }
        while (answer.getCoverageQueriesCount() < MAX_COVERAGE_QUERIES_PER_POLL && !agent.coverageQueries.isEmpty()) {
            MoveId arrival = agent.coverageQueries.removeFirst();
            answer.addCoverageQueriesBuilder()
                    .setDigestHigh(arrival.digest().high())
                    .setDigestLow(arrival.digest().low())
                    .setAttempt(arrival.attempt());
        }
    }

    /** Lists the agents that have polled this process, and that its map lacks. */
    public List<String> listUnlistedNames() {
        unlistedNames.removeIf(
                name -> localShard.getJurisdiction().findBackup(name).isPresent());
        return List.copyOf(unlistedNames);
    }

    public List<BackupReport> listReports() {
        return localShard.getJurisdiction().listActiveBackups().stream()
                .map(backup -> {
                    Agent agent = agentsByDiskId.getOrDefault(backup.parseDiskId(), new Agent());
                    return agent.report.toBuilder()
                            .setName(backup.name())
                            .setAgeMillis(clock.getNowMillis() - agent.reportMillis)
                            .build();
                })
                .toList();
    }
}
