package io.domicile.core.recovery;

import io.domicile.core.recovery.RecoveryProcedure.Report;
import io.domicile.protocol.Limits;
import io.domicile.protocol.MapRanges;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.RecoveryStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Refuses a run of {@code region recover} that would have to guess the highest incarnation or the erasures of the lost
 * history. Each must be proved by surviving state, or covered by the operator's {@link Attestation}.
 *
 * <p>A jurisdiction that serves has lost nothing that it has committed. One that was restored together with this one
 * cannot serve yet, because its reconciliation waits for this run.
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

    /** The other jurisdictions that this run has not seen serving. */
    private final Set<String> unprovenJurisdictions;

    private int surveyCount;
    private boolean hasPassed;

    AttestationCheck(Collection<String> otherJurisdictions) {
        this.otherJurisdictions = List.copyOf(otherJurisdictions);
        unprovenJurisdictions = new TreeSet<>(otherJurisdictions);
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
            statuses.forEach(status -> unprovenJurisdictions.removeAll(status.getServingJurisdictionsList()));
        }
        int knownIncarnation = RecoveryProcedure.findHighestIncarnation(statuses);
        attestation.highestRecovery().ifPresent(bound -> requirePlausibleBound(bound, knownIncarnation));
        // A jurisdiction that was added later has no notice of the erasures before that.
        String jurisdiction =
                topology.locateNode(reports.getFirst().nodeId()).jurisdiction().name();
        boolean isOnlyFounder = topology.listFounderNames().equals(List.of(jurisdiction));
        List<String> problems =
                listProblems(attestation, knownIncarnation, hasIntactReplicas(topology, reports), isOnlyFounder);
        hasPassed = problems.isEmpty();
        if (!hasPassed && (otherJurisdictions.isEmpty() || surveyCount++ >= MAX_SURVEY_COUNT)) {
            String cause = unprovenJurisdictions.isEmpty()
                    ? "no region is intact"
                    : "these other jurisdictions do not serve: " + String.join(", ", unprovenJurisdictions);
            throw new RefusedException("nothing was changed, because " + cause + ". " + String.join(" ", problems));
        }
        return hasPassed;
    }

    private List<String> listProblems(
            Attestation attestation, int knownIncarnation, boolean hasIntactReplicas, boolean isOnlyFounder) {
        // A recovery needs every node of its own jurisdiction, and an answer from every other jurisdiction.
        boolean isIncarnationProven = otherJurisdictions.isEmpty()
                ? hasIntactReplicas
                : unprovenJurisdictions.size() < otherJurisdictions.size();
        // An erasure is done once every replica has applied it, and any one other jurisdiction has stored its notice.
        boolean areErasuresProven = hasIntactReplicas
                || (!otherJurisdictions.isEmpty() && !isOnlyFounder && unprovenJurisdictions.isEmpty());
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
        return problems;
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

    /** Returns whether each partition has a trusted replica whose trust does not stem from an unfinished recovery. */
    private static boolean hasIntactReplicas(Topology topology, List<Report> reports) {
        return reports.stream()
                        .filter(report -> report.getRecovery().getPlansCount() == 0)
                        .flatMap(report -> report.status().getGroupsList().stream())
                        .filter(group -> !group.getRecovering() && !group.getReconciling())
                        .map(GroupStatus::getPartition)
                        .distinct()
                        .count()
                == topology.getCatalogPartition() + 1;
    }
}
