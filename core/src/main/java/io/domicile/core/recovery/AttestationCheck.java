package io.domicile.core.recovery;

import io.domicile.core.recovery.RecoveryProcedure.Report;
import io.domicile.protocol.Limits;
import io.domicile.protocol.MapRanges;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.RecoveryStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Refuses a run of {@code region recover} that would have to guess the highest incarnation, the erasures or the moves of the lost
 * history. Each must be proved by surviving state, or covered by the operator's {@link Attestation}.
 *
 * <p>A partition that serves abroad has lost nothing that it has committed. One that was restored together with the local
 * one cannot serve yet, because its reconciliation waits for this run. Other nodes can host the other partitions, so each needs its own proof.
 */
public final class AttestationCheck {
    /** A jurisdiction that has just returned answers surveys before it has elected its leaders. */
    private static final int MAX_SURVEY_COUNT = 20;

    /** The attestation is missing or implausible. The message names the options that the operator must give. */
    public static final class RefusedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        RefusedException(String message) {
            super(message);
        }
    }

    private final List<String> otherJurisdictions;

    /** By partition index, the other jurisdictions that this run has seen serving it. */
    private final Map<Integer, Set<String>> servingJurisdictions = new HashMap<>();

    private int surveyCount;
    private boolean hasPassed;

    AttestationCheck(Collection<String> otherJurisdictions) {
        this.otherJurisdictions = List.copyOf(otherJurisdictions);
    }

    /**
     * Returns false if the shards must survey the other jurisdictions again.
     *
     * @throws RefusedException if the surveys have not proved what {@code attestation} lacks
     */
    boolean tryVerify(Attestation attestation, Topology topology, List<Report> reports) {
        if (hasPassed) {
            return true;
        }
        List<RecoveryStatus> statuses =
                reports.stream().map(Report::getRecovery).toList();
        // Until this run's first survey, the statuses have the answers to an earlier run.
        if (surveyCount > 0) {
            statuses.forEach(status -> status.getServingJurisdictionsMap()
                    .forEach((partition, serving) -> servingJurisdictions
                            .computeIfAbsent(partition, _ -> new HashSet<>())
                            .addAll(serving.getNamesList())));
        }
        int knownIncarnation = RecoveryProcedure.findHighestIncarnation(statuses);
        attestation.highestRecovery().ifPresent(bound -> requirePlausibleBound(bound, knownIncarnation));
        Topology.Jurisdiction map =
                topology.locateNode(reports.getFirst().nodeId()).jurisdiction();
        Set<Integer> intactPartitions = listIntactPartitions(reports);
        List<Integer> partitions =
                IntStream.range(0, topology.getCatalogPartition()).boxed().toList();
        List<Integer> lostPartitions = partitions.stream()
                .filter(index -> !intactPartitions.contains(index))
                .toList();
        List<String> unprovenJurisdictions = listUnprovenJurisdictions(partitions);
        // A recovery needs every node of its own jurisdiction, and an answer from every other jurisdiction.
        boolean isIncarnationProven = otherJurisdictions.isEmpty()
                ? lostPartitions.isEmpty() && intactPartitions.contains(topology.getCatalogPartition())
                : unprovenJurisdictions.size() < otherJurisdictions.size();
        // A move is done once every replica of its source has applied it, and its destination has committed it.
        boolean areMovesProven = listUnprovenJurisdictions(lostPartitions).isEmpty();
        // An erasure is done once every replica has applied it, and any one other jurisdiction has stored its notice.
        // A jurisdiction that was added later has no notice of the erasures before that.
        boolean isOnlyFounder = topology.listFounderNames().equals(List.of(map.name()));
        boolean areErasuresProven =
                lostPartitions.isEmpty() || (areMovesProven && !otherJurisdictions.isEmpty() && !isOnlyFounder);
        List<String> problems = new ArrayList<>();
        if (!isIncarnationProven && attestation.highestRecovery().isEmpty()) {
            problems.add(("The disks know of recovery numbers up to %d, but may predate later ones: add"
                            + " --highest-recovery N, where N is at least the number of every earlier recovery of any"
                            + " jurisdiction, or 0 if there was none.")
                    .formatted(knownIncarnation));
        }
        if (!areErasuresProven && !attestation.hasErasureFiles() && !attestation.acceptsLostErasures()) {
            problems.add("Customers who were erased in the lost time can reappear: add the --receipts or --audit-logs"
                    + " of all jurisdictions, or --accept-lost-erasures.");
        }
        if (!areMovesProven && !attestation.hasErasureFiles() && !attestation.acceptsLostMoves()) {
            problems.add("Customers who moved abroad in the lost time can be served here again: add the --receipts or"
                    + " --audit-logs of all jurisdictions, or --accept-lost-moves.");
        }
        requireCompleteMaps(attestation, topology, map, statuses);
        hasPassed = problems.isEmpty();
        if (!hasPassed && (otherJurisdictions.isEmpty() || surveyCount++ >= MAX_SURVEY_COUNT)) {
            String cause = unprovenJurisdictions.isEmpty()
                    ? "no region is intact"
                    : "these other jurisdictions do not serve: " + String.join(", ", unprovenJurisdictions);
            throw new RefusedException("nothing was changed, because " + cause + ". " + String.join(" ", problems));
        }
        return hasPassed;
    }

    /** Lists the other jurisdictions that this run has not seen serving one of {@code partitions}. */
    private List<String> listUnprovenJurisdictions(List<Integer> partitions) {
        return otherJurisdictions.stream()
                .filter(name -> !partitions.stream()
                        .allMatch(index -> servingJurisdictions
                                .getOrDefault(index, Set.of())
                                .contains(name)))
                .sorted()
                .toList();
    }

    private static void requireCompleteMaps(
            Attestation attestation, Topology topology, Topology.Jurisdiction map, List<RecoveryStatus> statuses) {
        attestation.requireAbsent(
                "jurisdiction",
                statuses.stream()
                        .flatMap(status -> status.getUnlistedJurisdictionsList().stream())
                        .filter(name -> topology.findJurisdiction(name).isEmpty())
                        .toList());
        attestation.requireAbsent(
                "backup agent",
                statuses.stream()
                        .flatMap(status -> status.getUnlistedBackupNamesList().stream())
                        .filter(name -> map.findBackup(name).isEmpty())
                        .toList());
    }

    /** Every skipped incarnation is used up for all jurisdictions. */
    private static void requirePlausibleBound(int bound, int knownIncarnation) {
        int maxBound = Math.min(knownIncarnation + MapRanges.MAX_LOST_INCARNATIONS, Limits.MAX_INCARNATION - 1);
        if (bound < 0 || bound > maxBound) {
            throw new RefusedException(
                    "--highest-recovery must be from 0 to %d, not %d; the disks know of recovery numbers up to %d"
                            .formatted(maxBound, bound, knownIncarnation));
        }
    }

    /** Lists the partitions with a trusted replica whose trust does not stem from an unfinished recovery. */
    private static Set<Integer> listIntactPartitions(List<Report> reports) {
        return reports.stream()
                .filter(report -> report.getRecovery().getPlansCount() == 0)
                .flatMap(report -> report.status().getGroupsList().stream())
                .filter(group -> !group.getRecovering() && !group.getReconciling())
                .map(GroupStatus::getPartition)
                .collect(Collectors.toSet());
    }
}
