package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Environment.require;

import io.domicile.core.customer.Moves;
import io.domicile.core.transaction.TransactionKeys;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.TransactionId;
import io.domicile.protocol.wire.TransactionLink;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Checks that a quarantined customer is not served, does not move and keeps its records, and that no quarantine is needless. */
final class QuarantineChecker {
    private record Key(int jurisdiction, Digest digest) {}

    /** The newest applied header, and the time since which its quarantine reason is unchanged. */
    private record State(CustomerHeader header, long sinceMillis) {}

    private final Environment environment;
    private final Map<Key, State> states = new HashMap<>();
    private final Set<Key> orderedDuplicateErasures = new HashSet<>();
    private final Map<Key, UnprovenCopyEvidence> evidenceByKey = new HashMap<>();

    /** The nonces of the links that each customer has logged in any jurisdiction. */
    private final Map<Digest, Set<Long>> linkNoncesByDigest = new HashMap<>();

    /** The customers whose quarantine abroad a search has ordered for one of those links, until their next release or restore. */
    private final Set<Digest> foreignFindings = new HashSet<>();

    /** The transactions whose deciders have answered an inquiry with {@code records_damaged}. */
    private final Set<TransactionId> undecidableTransactions = new HashSet<>();

    /** The customers who have had an intent of one of those since that answer. */
    private final Set<Key> undecidableParticipants = new HashSet<>();

    private final int[] lossCounts = new int[Scenario.JURISDICTIONS.size()];
    private final Set<Integer> recoveringJurisdictions = new HashSet<>();
    private final Set<Integer> jurisdictionsWithAgents = new HashSet<>();

    QuarantineChecker(Environment environment) {
        this.environment = environment;
    }

    void observeBackupAgent(int jurisdiction) {
        jurisdictionsWithAgents.add(jurisdiction);
    }

    void beginLoss(int jurisdiction) {
        lossCounts[jurisdiction]++;
        recoveringJurisdictions.add(jurisdiction);
        states.keySet().removeIf(key -> key.jurisdiction() == jurisdiction);
        evidenceByKey.forEach((key, evidence) -> {
            if (key.jurisdiction() == jurisdiction) {
                evidence.observeLoss();
            }
        });
    }

    void endLoss(int jurisdiction) {
        recoveringJurisdictions.remove(jurisdiction);
    }

    void observeCall(int jurisdiction, Request request) {
        if (request.hasEraseDuplicate()) {
            orderedDuplicateErasures.add(new Key(jurisdiction, Requests.getDigest(request)));
        } else if (request.getTransactionAudit().hasPartialLink()
                && lossCounts[jurisdiction] > 0
                && linkNoncesByDigest
                        .getOrDefault(Requests.getDigest(request), Set.of())
                        .contains(request.getTransactionAudit().getPartialLink().getNonce())) {
            foreignFindings.add(Requests.getDigest(request));
        }
    }

    /** A script marks the customer as {@code partial_transaction} without a cause. */
    void allowOperatorMark(int jurisdiction, Digest digest) {
        undecidableParticipants.add(new Key(jurisdiction, digest));
    }

    void observeUnreadableDecision(TransactionId id) {
        undecidableTransactions.add(id);
    }

    void observeLoggedChange(int jurisdiction, LoggedChange change) {
        for (StoredRecord mutation : change.change().getMutationsList()) {
            if (mutation.getKey().startsWith(TransactionKeys.LINK_PREFIX)) {
                linkNoncesByDigest
                        .computeIfAbsent(change.digest(), _ -> new HashSet<>())
                        .add(Slice.copyOf(mutation.getValue())
                                .parseMessage(TransactionLink.parser())
                                .getNonce());
            }
        }
        getEvidence(new Key(jurisdiction, change.digest()))
                .observeLoggedHeader(change.change().getHeader());
    }

    void observeHeader(Machine machine, Digest digest, CustomerHeader header) {
        Key key = new Key(machine.jurisdiction, digest);
        getEvidence(key).observeAppliedHeader(header);
        State state = states.getOrDefault(key, new State(CustomerHeader.getDefaultInstance(), 0));
        if (header.getSequence() <= state.header().getSequence()) {
            return;
        }
        Placement previous = state.header().getPlacement();
        Placement placement = header.getPlacement();
        boolean hasSameReason = Quarantine.getReason(previous) == Quarantine.getReason(placement);
        states.put(key, new State(header, hasSameReason ? state.sinceMillis() : environment.events.getNowMillis()));
        collectEvidence(key, header);
        if (!recoveringJurisdictions.contains(machine.jurisdiction)) {
            getEvidence(key).observeSettledHeader(header);
        }
        if (lossCounts[machine.jurisdiction] == 0
                && hasPartialTransaction(previous)
                && !hasPartialTransaction(placement)) {
            foreignFindings.remove(digest);
        }
        if (undecidableTransactions.contains(header.getWork().getIntent().getTransactionId())) {
            undecidableParticipants.add(key);
        }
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
                            || !Quarantine.isQuarantined(state.header().getPlacement())
                            || resumesRestore(request, state.header().getPlacement()),
                    Invariant.QUARANTINE,
                    () -> machine + " serves quarantined customer " + Requests.getDigest(request));
        }
    }

    /** A repeated {@code backup restore} reads the records of a customer who has no other quarantine. */
    private static boolean resumesRestore(Request request, Placement placement) {
        return request.getScan().getReadsUnfinishedRestore()
                && Quarantine.getReasons(placement)
                        .equals(Set.of(QuarantineReason.QUARANTINE_REASON_UNFINISHED_RESTORE));
    }

    private void collectEvidence(Key key, CustomerHeader header) {
        getEvidence(key).observeLocalHeader(header);
        IntStream.range(0, lossCounts.length)
                .filter(other -> other != key.jurisdiction())
                .forEach(other -> getEvidence(new Key(other, key.digest())).observeForeignHeader(header));
        for (Move move : header.getPlacement().getMovesList()) {
            int destination = Scenario.JURISDICTIONS.indexOf(move.getDestinationJurisdiction());
            if (!move.getInbound() && destination != key.jurisdiction()) {
                UnprovenCopyEvidence evidence = getEvidence(new Key(destination, key.digest()));
                evidence.observeArrival(header, move, jurisdictionsWithAgents.contains(key.jurisdiction()));
                if (recoveringJurisdictions.contains(destination)) {
                    evidence.observeLoss();
                }
            }
        }
    }

    private UnprovenCopyEvidence getEvidence(Key key) {
        return evidenceByKey.computeIfAbsent(key, _ -> new UnprovenCopyEvidence());
    }

    private static boolean hasPartialTransaction(Placement placement) {
        return placement.getQuarantineReasonsList().contains(QuarantineReason.QUARANTINE_REASON_PARTIAL_TRANSACTION);
    }

    /** Records can be outside the history that the others know only if an earlier recovery of their own jurisdiction has discarded them. */
    private boolean isPossible(QuarantineReason reason, Key key, CustomerHeader header) {
        int jurisdiction = key.jurisdiction();
        return switch (reason) {
            case QUARANTINE_REASON_UNDONE_MOVE, QUARANTINE_REASON_AMBIGUOUS_ERASURE ->
                lossCounts[jurisdiction] > 0 && Arrays.stream(lossCounts).sum() > 1;
            case QUARANTINE_REASON_UNPROVEN_COPY ->
                lossCounts[jurisdiction] > 0
                        && getEvidence(key)
                                .justifiesQuarantine(
                                        header, Arrays.stream(lossCounts).sum() > 1);
            case QUARANTINE_REASON_PARTIAL_TRANSACTION ->
                lossCounts[jurisdiction] > 0
                        || foreignFindings.contains(key.digest())
                        || undecidableParticipants.contains(key);
            case QUARANTINE_REASON_DUPLICATE_ID -> lossCounts[jurisdiction] > 1;
            default -> reason == QuarantineReason.QUARANTINE_REASON_UNFINISHED_RESTORE;
        };
    }
}
