package io.domicile.cli.operator;

import static io.domicile.cli.console.CommandException.requireArgument;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.cli.console.Polling;
import io.domicile.cli.console.ProgressThrottle;
import io.domicile.client.DomicileClient;
import io.domicile.client.OperatorCalls;
import io.domicile.client.ShardReport;
import io.domicile.core.recovery.Attestation;
import io.domicile.core.recovery.AttestationCheck;
import io.domicile.core.recovery.RecoveryProcedure;
import io.domicile.core.recovery.SearchPlanner;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.MapRanges;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ForcedRebuild;
import io.domicile.protocol.wire.HoldState;
import io.domicile.protocol.wire.SearchState;
import io.domicile.server.admin.DiskState;
import io.domicile.server.admin.JurisdictionHealth;
import io.domicile.server.admin.NodeHealth;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One run of {@code region recover}. Repeating an interrupted run completes it. */
final class RegionRecovery {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(10);
    private static final int MAX_FAILED_ORDER_COUNT = 10;

    private final Router router;
    private final Console console;
    private final Topology.Location survivor;
    private final String jurisdiction;
    private final boolean acceptsPartialTransactions;
    private int failedOrderCount;

    /**
     * The outcome.
     *
     * @param preview nothing was changed, because {@code --accept-data-loss} was not given
     * @param rebuiltNodes the nodes that had lost state
     * @param possibleLoss empty if the jurisdiction was serving already
     * @param newestWriteAt the time of the newest write that survives; null if no disk states it
     * @param incarnation 0 in the same case, and in a preview
     * @param repeatedErasures the erasures in the given files that hold
     * @param reerasedCustomers the customers who were erased again, by those files or by a witness
     * @param uncertainErasures the digests of customers whose erasure was ordered with an unknown outcome
     * @param unrepeatedErasures the digests of erased customers whom another jurisdiction has restored
     * @param rolledBackCustomers the digests of customers who are served from their newest intact copy
     * @param search the transactions across customers of which only some parts survive
     * @param disksToRetire the disks for whose retirement moves and erasures wait
     */
    record Result(
            String jurisdiction,
            boolean preview,
            List<String> rebuiltNodes,
            String possibleLoss,
            @Nullable String newestWriteAt,
            int incarnation,
            int repeatedErasures,
            int reerasedCustomers,
            @JsonUnwrapped QuarantineSummary quarantine,
            List<String> uncertainErasures,
            List<String> unrepeatedErasures,
            List<String> rolledBackCustomers,
            @JsonUnwrapped TransactionCheck.Result search,
            List<DiskState> disksToRetire) {
        Result withSearch(TransactionCheck.Result newSearch) {
            return new Result(
                    jurisdiction,
                    preview,
                    rebuiltNodes,
                    possibleLoss,
                    newestWriteAt,
                    incarnation,
                    repeatedErasures,
                    reerasedCustomers,
                    quarantine,
                    uncertainErasures,
                    unrepeatedErasures,
                    rolledBackCustomers,
                    newSearch,
                    disksToRetire);
        }

        String formatText() {
            if (preview) {
                return possibleLoss + "\nNothing was changed; to proceed, add --accept-data-loss.";
            }
            List<String> lines = new ArrayList<>();
            if (incarnation == 0) {
                lines.add("Jurisdiction " + jurisdiction + " is serving, so nothing was changed.");
            } else {
                addOutcome(lines);
            }
            lines.addAll(search.formatLines());
            lines.addAll(quarantine.formatLines());
            if (!disksToRetire.isEmpty()) {
                lines.add("Moves and erasures wait for the following disks. An id of zeros, or one that starts with f,"
                        + " stands for every disk of its node except the present one: the original of a copy, or a disk"
                        + " that was installed after the copies. Run each command once those disks are destroyed, or if"
                        + " there were none:");
                disksToRetire.forEach(disk -> lines.add("  domicile disk retire " + disk.node() + " " + disk.diskId()));
            }
            return String.join("\n", lines);
        }

        private void addOutcome(List<String> lines) {
            lines.add("Jurisdiction %s serves again. Watch 'status', and retire the destroyed disks in 'disk list'."
                    .formatted(jurisdiction));
            lines.add("This was recovery number " + incarnation
                    + ". Record it outside the cluster: a later recovery can need it for --highest-recovery.");
            lines.add(("Customers who had left it were erased there. %d customers who were erased in the lost time are"
                            + " erased again. Every erasure that another jurisdiction witnessed holds, and so do %d erasures"
                            + " in the given receipts and audit logs.")
                    .formatted(reerasedCustomers, repeatedErasures));
            uncertainErasures.forEach(digest ->
                    lines.add("The erasure of customer " + digest + " has an unknown outcome, and was not repeated."));
            unrepeatedErasures.forEach(
                    digest -> lines.add(
                            "Not erased: customer " + digest
                                    + " is in the restored data of another jurisdiction. Erase it again, unless its id was created again."));
            rolledBackCustomers.forEach(digest -> lines.add("Rolled back: customer " + digest
                    + " is served from its newest intact copy, which lacks its latest changes."));
        }
    }

    RegionRecovery(Router router, Console console, Topology.Location survivor, boolean acceptsPartialTransactions) {
        this.acceptsPartialTransactions = acceptsPartialTransactions;
        this.router = router;
        this.console = console;
        this.survivor = survivor;
        jurisdiction = survivor.jurisdiction().name();
    }

    /** Returns once every group serves, which can take as long as copying one region. */
    Result recoverRegions(boolean acceptsDataLoss, RecoveryEvidence evidence, Attestation attestation) {
        try {
            return previewOrRecover(acceptsDataLoss, evidence, attestation);
        } catch (AttestationCheck.RefusedException e) {
            throw new CommandException(CommandException.INVALID_ARGUMENT, String.valueOf(e.getMessage()), e);
        } catch (RecoveryProcedure.BlockedException e) {
            throw new CommandException(CommandException.UNAVAILABLE, String.valueOf(e.getMessage()), e);
        }
    }

    /** Returns the outcome of the last recovery of a serving jurisdiction. Its incarnation is 0 if there was none. */
    Result readLastRecovery(RecoveryEvidence evidence) {
        return readLastRecovery(evidence, TransactionCheck.Result.EMPTY);
    }

    /** Repeats the search of an interrupted recovery, whose findings no run has printed. */
    Result finishLastRecovery(RecoveryEvidence evidence) {
        // Release 0.4.0 stores neither the start of its search nor that it has ended.
        long earliestTime =
                TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()) - Limits.MIN_LINK_LIFETIME_MICROS;
        return readLastRecovery(evidence, repeatSearch().orElseGet(() -> checkTransactions(earliestTime, true)));
    }

    /** Repeats the search of the last recovery, unless release 0.4.0 has run that. A quarantine would undo the operator's releases. */
    Optional<TransactionCheck.Result> repeatSearch() {
        List<RecoveryProcedure.Report> reports =
                JurisdictionHealth.listAnswers(router.getTopology(), fetchReports(router.getClient(jurisdiction)));
        return SearchPlanner.findCurrentSearch(reports).map(search -> checkTransactions(search.getStartTime(), false));
    }

    private Result readLastRecovery(RecoveryEvidence evidence, TransactionCheck.Result search) {
        List<ShardReport> answers = router.getClient(jurisdiction).asBlocking().getShardReports();
        List<RecoveryProcedure.Report> reports = JurisdictionHealth.listAnswers(router.getTopology(), answers);
        RecoveryProcedure run = RecoveryProcedure.readFinishedRun(reports);
        boolean hasAllLists = reports.size() == answers.size()
                && reports.stream()
                        .allMatch(report -> report.status().getRecovery().getStarted());
        return new Result(
                jurisdiction,
                false,
                List.of(),
                "An earlier run was interrupted, and the nodes have finished it."
                        + (hasAllLists ? "" : " A node is down or has restarted, so its log may name more customers."),
                null,
                run.getIncarnation(),
                0,
                run.getReerasedCustomerCount(),
                QuarantineSummary.summarizeReports(answers),
                listUncertainErasures(evidence),
                run.listUnrepeatedErasures(),
                run.listRolledBackCustomers(),
                search,
                DiskState.listDisksToRetire(router.getTopology(), answers));
    }

    private Result previewOrRecover(boolean acceptsDataLoss, RecoveryEvidence evidence, Attestation attestation) {
        // A restored node may give the client a map that lacks the nodes that were added later.
        router.getClient(jurisdiction).updateTopology(router.getTopology());
        waitForElections();
        JurisdictionReports current = JurisdictionReports.fetch(router, jurisdiction);
        if (isServing(current.health())) {
            return new Result(
                    jurisdiction,
                    false,
                    List.of(),
                    "",
                    null,
                    0,
                    0,
                    0,
                    QuarantineSummary.summarizeReports(current.reports()),
                    List.of(),
                    List.of(),
                    List.of(),
                    TransactionCheck.Result.EMPTY,
                    DiskState.listDisksToRetire(router.getTopology(), current.reports()));
        }
        List<RecoveryProcedure.Report> answers =
                JurisdictionHealth.listAnswers(router.getTopology(), current.reports());
        Optional<SearchState> pendingSearch = SearchPlanner.findPendingSearch(answers);
        if (pendingSearch.isPresent() && !RecoveryProcedure.isNeeded(router.getTopology(), answers)) {
            return acceptsDataLoss
                    ? readLastRecovery(evidence, finishSearch(pendingSearch.get()))
                    : createPreview(
                            List.of(),
                            "An earlier run was interrupted before the end of its search for partial transactions.",
                            null);
        }
        List<RecoveryProcedure.Report> reports = requireAllNodes(current.reports());
        requireRecoveryNeeded(reports);
        evidence.requireListedMembers(router.getTopology(), attestation);
        Set<Digest> erased = evidence.listErased();
        Set<Digest> erasedAbroad = evidence.listErasedAbroad();
        int erasureCount = erased.size() + erasedAbroad.size();
        List<MoveId> movesAbroad = evidence.listMovesAbroad();
        List<MoveId> purges = evidence.listPurges();
        Map<Digest, HoldState> holdStates = evidence.listHoldStates();
        int otherCount = movesAbroad.size() + purges.size() + holdStates.size();
        requireArgument(
                erasureCount + 2L * otherCount <= Limits.MAX_REPEATED_ERASURES,
                ("the files show %d erasures and %d moves, purges and legal holds, which count twice, and the limit is %d;"
                                + " give only those since the oldest disk's state")
                        .formatted(erasureCount, otherCount, Limits.MAX_REPEATED_ERASURES));
        List<String> nodeNames = reports.stream()
                .filter(RecoveryProcedure.Report::isRecovering)
                .map(RecoveryProcedure.Report::nodeName)
                .distinct()
                .toList();
        String newestWriteAt = RecoveryProcedure.findNewestWriteTime(router.getTopology(), reports)
                .map(time -> time.truncatedTo(ChronoUnit.SECONDS).toString())
                .orElse(null);
        String possibleLoss = describePossibleLoss(nodeNames, erased.size())
                + describeRemovedHolders(reports)
                + (newestWriteAt == null
                        ? "\nThe disks do not state the time of the newest surviving write."
                        : "\nIn the partition that has lost most, the newest surviving write is from " + newestWriteAt
                                + ".");
        if (!acceptsDataLoss) {
            return createPreview(nodeNames, possibleLoss, newestWriteAt);
        }
        console.printProgress(possibleLoss);
        RecoveryProcedure procedure = new RecoveryProcedure(
                router.getTopology().jurisdictions().stream()
                        .map(Topology.Jurisdiction::name)
                        .filter(name -> !name.equals(jurisdiction))
                        .toList(),
                System.currentTimeMillis());
        procedure.setAttestation(attestation);
        procedure.addMovesAbroad(movesAbroad);
        procedure.addPurges(purges);
        procedure.addHoldStates(holdStates);
        procedure.addErasures(evidence.listErasureIds(erased), evidence.listErasureIds(erasedAbroad));
        procedure.addRevokedUsers(evidence.listRevokedUsers());
        if (acceptsPartialTransactions) {
            procedure.acceptPartialTransactions();
        }
        runProcedure(procedure, current.reports());
        TransactionCheck.Result search = finishSearch(procedure.getSearch());
        List<ShardReport> finalReports = fetchReports(router.getClient(jurisdiction));
        return new Result(
                jurisdiction,
                false,
                nodeNames,
                possibleLoss,
                newestWriteAt,
                procedure.getIncarnation(),
                erased.size()
                        - (int) procedure.listUnrepeatedErasures().stream()
                                .map(Digest::parseHex)
                                .filter(erased::contains)
                                .count(),
                procedure.getReerasedCustomerCount(),
                QuarantineSummary.summarizeReports(finalReports),
                listUncertainErasures(evidence),
                procedure.listUnrepeatedErasures(),
                procedure.listRolledBackCustomers(),
                search,
                DiskState.listDisksToRetire(router.getTopology(), finalReports));
    }

    private Result createPreview(List<String> nodeNames, String possibleLoss, @Nullable String newestWriteAt) {
        return new Result(
                jurisdiction,
                true,
                nodeNames,
                possibleLoss,
                newestWriteAt,
                0,
                0,
                0,
                QuarantineSummary.summarizeReports(List.of()),
                List.of(),
                List.of(),
                List.of(),
                TransactionCheck.Result.EMPTY,
                List.of());
    }

    /** Runs {@code search}, and then lets the shards serve. One that is down learns the end from its peers. */
    private TransactionCheck.Result finishSearch(SearchState search) {
        TransactionCheck.Result result = checkTransactions(search.getStartTime(), true);
        DomicileClient client = router.getClient(jurisdiction);
        while (SearchPlanner.findPendingSearch(JurisdictionHealth.listAnswers(
                        router.getTopology(), client.asBlocking().getShardReports()))
                .filter(pending -> pending.getIncarnation() <= search.getIncarnation())
                .isPresent()) {
            sendOrder(client, SearchPlanner.createEndOrder(search));
            Polling.sleep(POLL_INTERVAL);
        }
        return result;
    }

    private TransactionCheck.Result checkTransactions(long startTime, boolean quarantines) {
        console.printProgress("running 'transaction check%s --since %s'"
                .formatted(quarantines ? " --quarantine" : "", TransactionCheck.formatTime(startTime)));
        return new TransactionCheck(router.getClient(jurisdiction), console).checkTransactions(startTime, quarantines);
    }

    private static List<String> listUncertainErasures(RecoveryEvidence evidence) {
        return evidence.listUncertain().stream().map(Digest::toString).toList();
    }

    /** Just after a restart, no leader can say whether the jurisdiction serves or an earlier run is unfinished. */
    private void waitForElections() {
        Polling.waitUntil(ELECTION_TIMEOUT, POLL_INTERVAL, () -> {
            JurisdictionHealth health =
                    JurisdictionReports.fetch(router, jurisdiction).health();
            return isServing(health)
                    || health.needsRecovery()
                    || health.nodes().stream().anyMatch(NodeHealth::isUnreachable);
        });
    }

    /** Returns when every group has a leader that has reconciled it. */
    private void runProcedure(RecoveryProcedure procedure, List<ShardReport> firstReports) {
        DomicileClient client = router.getClient(jurisdiction);
        ProgressThrottle progress = new ProgressThrottle(console::printProgress);
        List<ShardReport> answers = firstReports;
        while (true) {
            List<RecoveryProcedure.Report> reports = requireAllNodes(answers);
            int previousIncarnation = procedure.getIncarnation();
            ForcedRebuild order = procedure.planOrder(router.getTopology(), reports);
            if (procedure.getIncarnation() != previousIncarnation) {
                console.printProgress("starting recovery number " + procedure.getIncarnation());
            }
            JurisdictionHealth health = JurisdictionHealth.create(router.getTopology(), jurisdiction, answers);
            // Until the new map is published, a change of nodes could repeat the version of a lost map.
            boolean isMapPublished = reports.stream()
                    .allMatch(report -> report.status().getRecovery().getMapVersion()
                            >= MapRanges.getFirstVersion(procedure.getIncarnation()));
            if (order == null && health.hasAllLeaders() && isMapPublished) {
                return;
            }
            Set<String> awaited = procedure.listAwaitedJurisdictions(reports);
            progress.reportProgress(() -> awaited.isEmpty()
                    ? "recovering: " + String.join("; ", health.listProblems())
                    : "waiting for an answer from jurisdiction " + String.join(", ", awaited));
            if (order != null) {
                sendOrder(client, order);
            }
            Polling.sleep(POLL_INTERVAL);
            answers = fetchReports(client);
        }
    }

    /** A shard that is busy with the recovery can miss a call's timeout. */
    private List<ShardReport> fetchReports(DomicileClient client) {
        List<ShardReport> reports = new ArrayList<>();
        Polling.waitUntil(STATUS_TIMEOUT, POLL_INTERVAL, () -> {
            reports.clear();
            reports.addAll(client.asBlocking().getShardReports());
            return reports.stream().allMatch(report -> report.status().isPresent());
        });
        return reports;
    }

    /** A node first asks all shards whether the order is justified, so it may accept one after the call's timeout. */
    private void sendOrder(DomicileClient client, ForcedRebuild order) {
        List<ShardReport> results = OperatorCalls.forceRebuild(client, order).join();
        failedOrderCount = results.stream().allMatch(report -> report.status().isPresent()) ? 0 : failedOrderCount + 1;
        if (failedOrderCount >= MAX_FAILED_ORDER_COUNT) {
            requireAllNodes(results);
        }
    }

    private static boolean isServing(JurisdictionHealth health) {
        return health.serving() && health.catalogAvailable();
    }

    /** Any node may have a replica that only a lost map lists. Returns the statuses of the shards that answered. */
    private List<RecoveryProcedure.Report> requireAllNodes(List<ShardReport> reports) {
        Topology topology = router.getTopology();
        List<RecoveryProcedure.Report> answers = JurisdictionHealth.listAnswers(topology, reports).stream()
                .filter(answer -> topology.getNode(answer.nodeId()).state() != Topology.NodeState.REMOVED)
                .toList();
        List<String> missing =
                RecoveryProcedure.listSilentNodes(
                                topology,
                                topology.findJurisdiction(jurisdiction).orElseThrow(),
                                answers)
                        .stream()
                        .map(Topology.Node::name)
                        .toList();
        if (reports.isEmpty() || !missing.isEmpty()) {
            throw new CommandException(
                    CommandException.UNAVAILABLE,
                    "no answer from %s; start each node, with its disk if that exists and otherwise with an empty one"
                            .formatted(
                                    missing.isEmpty() ? "jurisdiction " + jurisdiction : String.join(", ", missing)));
        }
        return answers;
    }

    private void requireRecoveryNeeded(List<RecoveryProcedure.Report> reports) {
        requireArgument(
                reports.stream().anyMatch(report -> report.region() == survivor.regionIndex() && report.hasState()),
                "SURVIVOR " + survivor.getRegion().name()
                        + " has no intact replica; name a region that still has its disks, or restored ones");
        requireArgument(
                RecoveryProcedure.isNeeded(router.getTopology(), reports),
                "no partition of " + jurisdiction + " has lost state in two regions; see 'status'");
        RecoveryProcedure.requireRecoverable(router.getTopology(), reports);
    }

    private String describePossibleLoss(List<String> nodeNames, int erasureCount) {
        return ("Recovering %s, where %s may have lost state, loses every acknowledged change that %s and the other"
                        + " regions' present disks all lack: those of the last round trip before the failure if one"
                        + " was caught up, and otherwise all since the newest one fell behind or was copied. This"
                        + " includes idempotency keys, re-homes and changes of nodes. A revocation holds if any node,"
                        + " cluster.json or --audit-logs has it. Moves are reconciled"
                        + " with the other jurisdictions, so the command waits until each of them answers. A customer"
                        + " who arrived in that time is reported as lost."
                        + " Restored records that may be neither served nor erased on proof are quarantined, such as those of a move that"
                        + " its destination has lost too, if another jurisdiction or --receipts has that move."
                        + " The erasures that another jurisdiction witnessed are repeated, and so are %d erasures from --receipts and --audit-logs."
                        + " Any other customer who was erased in that time can reappear."
                        + " The legal holds of that time stay in force only if --audit-logs has them, and its purged values are served again"
                        + " unless one of those files has the purge.")
                .formatted(
                        jurisdiction,
                        nodeNames.isEmpty() ? "two regions" : String.join(", ", nodeNames),
                        survivor.getRegion().name(),
                        erasureCount);
    }

    private String describeRemovedHolders(List<RecoveryProcedure.Report> reports) {
        Topology topology = router.getTopology();
        List<String> nodeNames = reports.stream()
                .flatMap(report -> report.status().getHoldersList().stream())
                .filter(holder -> !holder.getRetired())
                .flatMap(holder -> topology.findNode(holder.getNodeId()).stream())
                .filter(node -> node.state() == Topology.NodeState.REMOVED)
                .map(Topology.Node::name)
                .distinct()
                .sorted()
                .toList();
        return nodeNames.isEmpty()
                ? ""
                : "\nThe disks of the removed nodes " + String.join(", ", nodeNames)
                        + " take no part. Destroy and retire them afterwards.";
    }
}
