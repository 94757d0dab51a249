package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Environment.require;

import io.domicile.core.customer.Moves;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.Requests;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Checks that a quarantined customer is not served, does not move and keeps its records, and that no quarantine is needless. */
final class QuarantineChecker {
    private record Key(int jurisdiction, Digest digest) {}

    /** The newest applied header, and the time since which its quarantine reason is unchanged. */
    private record State(CustomerHeader header, long sinceMillis) {}

    private final Environment environment;
    private final Map<Key, State> states = new HashMap<>();
    private final Set<Key> orderedDuplicateErasures = new HashSet<>();
    private final Set<Digest> orderedErasures = new HashSet<>();
    private final int[] lossCounts = new int[Scenario.JURISDICTIONS.size()];
    private final Set<Integer> recoveringJurisdictions = new HashSet<>();

    /** The script gives a recovery the receipt of a purge that the restored disks precede. */
    boolean hasLostPurge;

    /** An agent abroad can have a later stay than the restored records. */
    boolean hasBackupAgents;

    QuarantineChecker(Environment environment) {
        this.environment = environment;
    }

    void beginLoss(int jurisdiction) {
        lossCounts[jurisdiction]++;
        recoveringJurisdictions.add(jurisdiction);
        states.keySet().removeIf(key -> key.jurisdiction() == jurisdiction);
    }

    void endLoss(int jurisdiction) {
        recoveringJurisdictions.remove(jurisdiction);
    }

    void observeCall(int jurisdiction, Request request) {
        if (Requests.isErase(request)) {
            orderedErasures.add(Requests.getDigest(request));
        }
        if (request.hasEraseDuplicate()) {
            orderedDuplicateErasures.add(new Key(jurisdiction, Requests.getDigest(request)));
        }
    }

    void observeHeader(Machine machine, Digest digest, CustomerHeader header) {
        Key key = new Key(machine.jurisdiction, digest);
        State state = states.getOrDefault(key, new State(CustomerHeader.getDefaultInstance(), 0));
        if (header.getSequence() <= state.header().getSequence()) {
            return;
        }
        Placement previous = state.header().getPlacement();
        Placement placement = header.getPlacement();
        boolean hasSameReason = Quarantine.getReason(previous) == Quarantine.getReason(placement);
        states.put(key, new State(header, hasSameReason ? state.sinceMillis() : environment.events.getNowMillis()));
        for (QuarantineReason reason : placement.getQuarantineReasonsList()) {
            require(
                    isPossible(reason, key, header),
                    Invariant.QUARANTINE,
                    () -> machine + " has a needless " + reason + " for " + digest + " after losses "
                            + Arrays.toString(lossCounts));
        }
        if (!Quarantine.isQuarantined(previous) || previous.getLost()) {
            return;
        }
        require(
                Moves.findUndecided(placement) == null
                        || Moves.findUndecided(previous) != null
                        || !Quarantine.isQuarantined(placement)
                        || recoveringJurisdictions.contains(machine.jurisdiction),
                Invariant.QUARANTINE,
                () -> machine + " starts a move of quarantined customer " + digest);
        // A recovery can prove that a resident has left in the lost time.
        boolean mayRemoveRecords = Quarantine.isDuplicate(previous)
                ? orderedDuplicateErasures.contains(key)
                : placement.getErased() || recoveringJurisdictions.contains(machine.jurisdiction);
        require(
                header.getGeneration() == state.header().getGeneration() || mayRemoveRecords,
                Invariant.QUARANTINE,
                () -> machine + " removes the records of quarantined customer " + digest);
    }

    void checkResponse(Machine machine, Request request, long arrivalMillis, Response response) {
        if (response.hasTransaction()
                || (response.hasScan() && !request.getScan().getAllowsGap())) {
            State state = states.get(new Key(machine.jurisdiction, Requests.getDigest(request)));
            require(
                    state == null
                            || state.sinceMillis() >= arrivalMillis
                            || !Quarantine.isQuarantined(state.header().getPlacement()),
                    Invariant.QUARANTINE,
                    () -> machine + " serves quarantined customer " + Requests.getDigest(request));
        }
    }

    /**
     * After one loss, the intact jurisdictions prove every case. Records can be outside the history that the others know only if
     * an earlier recovery of their own jurisdiction has discarded them. An erasure whose commit no disk shows is unproven too.
     */
    private boolean isPossible(QuarantineReason reason, Key key, CustomerHeader header) {
        int jurisdiction = key.jurisdiction();
        return switch (reason) {
            case QUARANTINE_REASON_UNDONE_MOVE, QUARANTINE_REASON_AMBIGUOUS_ERASURE ->
                lossCounts[jurisdiction] > 0 && Arrays.stream(lossCounts).sum() > 1;
            case QUARANTINE_REASON_UNPROVEN_COPY ->
                lossCounts[jurisdiction] > 0
                        && (hasLostPurge
                                || (hasBackupAgents
                                        && header.getPlacement().getArrivalAttempt()
                                                > Moves.getArrivalGeneration(header))
                                || orderedErasures.contains(key.digest())
                                || Arrays.stream(lossCounts).sum() > 1);
            case QUARANTINE_REASON_PARTIAL_TRANSACTION -> lossCounts[jurisdiction] > 0;
            case QUARANTINE_REASON_DUPLICATE_ID -> lossCounts[jurisdiction] > 1;
            default -> reason == QuarantineReason.QUARANTINE_REASON_UNFINISHED_RESTORE;
        };
    }
}
