package io.domicile.core.move;

import io.domicile.core.customer.Moves;
import io.domicile.core.customer.PlacementTransition;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Floors;
import io.domicile.core.state.Completion;
import io.domicile.core.state.Customers;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.wire.BorderMessage;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Decision;
import io.domicile.protocol.wire.DecisionReply;
import io.domicile.protocol.wire.ErasureNotice;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.MoveDecision;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Residence;
import io.domicile.protocol.wire.RetirementReply;
import io.domicile.storage.LogPriority;

/**
 * The receiving side of a move. It never decides: it obeys the source, and answers only with what it has committed.
 * Staged records have the attempt as their generation, so the header's generation fences late messages.
 */
final class Destination {
    private final LocalClock clock;
    private final Counters counters;
    private final Border border;
    private final LostHolders lostHolders;
    private final MoveDriver driver;

    Destination(LocalClock clock, Counters counters, Border border, LostHolders lostHolders, MoveDriver driver) {
        this.clock = clock;
        this.counters = counters;
        this.border = border;
        this.lostHolders = lostHolders;
        this.driver = driver;
    }

    void receiveDecision(OwnedCustomer customer, BorderMessage message) {
        if (message.getDecision().getDecision() == Decision.DECISION_ABORT) {
            abort(customer, message);
        } else {
            activate(customer, message);
        }
    }

    /** Adds the sender to the customer's header. Its residence and hint stay, so no request gets another answer. */
    void receiveErasureNotice(OwnedCustomer customer, BorderMessage message) {
        String sender = border.getJurisdiction(message.getOriginNodeId());
        Completion acknowledge = committed -> {
            if (committed) {
                border.sendReply(
                        message, BorderMessage.newBuilder().setErasureNoticeReply(ErasureNotice.getDefaultInstance()));
            }
        };
        Placement.Builder placement = customer.getPlacement().toBuilder();
        if (!placement.getErasingJurisdictionsList().contains(sender)) {
            placement.addErasingJurisdictions(sender);
        }
        ErasureNotice notice = message.getErasureNotice();
        if (notice.hasIncarnation() && !placement.getErasedIncarnationsList().contains(notice.getIncarnation())) {
            placement.addErasedIncarnations(notice.getIncarnation());
        }
        if (placement.build().equals(customer.getPlacement())) {
            acknowledge.complete(true);
            return;
        }
        if (!customer.admitsErasure()) {
            // The sender repeats its notice.
            return;
        }
        counters.count(Counter.ERASURES_WITNESSED);
        Change.Builder change = customer.createChange();
        change.getHeaderBuilder().setPlacement(placement);
        customer.propose(change, acknowledge);
    }

    void receiveOwnershipClaim(OwnedCustomer customer, BorderMessage message) {
        Placement placement = customer.getPlacement();
        if (OwnershipClaims.isGrantable(placement, message.getAttempt()) && customer.admitsErasure()) {
            String claimant = border.getJurisdiction(message.getOriginNodeId());
            customer.propose(
                    OwnershipClaims.grantClaim(customer.createChange(), placement, claimant), Completion.IGNORE);
        }
    }

    void receiveIdReservation(OwnedCustomer customer, BorderMessage message) {
        if (IdReservations.isReservable(customer.getAppliedHeader(), message.getIdReservation())
                && customer.admitsErasure()) {
            String sender = border.getJurisdiction(message.getOriginNodeId());
            customer.propose(
                    IdReservations.reserveId(
                            customer.createChange(), customer.getPlacement(), message.getIdReservation(), sender),
                    Completion.IGNORE);
        }
    }

    void receiveDuplicateNotice(OwnedCustomer customer, BorderMessage message) {
        Placement.Builder placement = customer.getPlacement().toBuilder();
        if (Quarantine.addDuplicateJurisdiction(placement, border.getJurisdiction(message.getOriginNodeId()))
                && customer.admitsErasure()) {
            Change.Builder change = customer.createChange();
            change.getHeaderBuilder().setPlacement(placement);
            customer.propose(change, Completion.IGNORE);
        }
    }

    void receiveRetirementQuery(OwnedCustomer customer, BorderMessage message) {
        Placement placement = customer.getPlacement();
        boolean mayHoldDuplicate = Quarantine.isDuplicate(placement)
                || placement.getMovesList().stream().anyMatch(move -> move.getInbound() && !Moves.isFinished(move));
        if (!mayHoldDuplicate && !lostHolders.hasLostHolders(customer.getPartition(), customer.getGroup())) {
            border.sendReply(
                    message, BorderMessage.newBuilder().setRetirementReply(RetirementReply.getDefaultInstance()));
        }
    }

    private void activate(OwnedCustomer customer, BorderMessage message) {
        MoveDecision decision = message.getDecision();
        int attempt = message.getAttempt();
        int generation = customer.getAppliedHeader().getGeneration();
        Placement.Builder placement = customer.getPlacement().toBuilder();
        Change.Builder change = customer.createChange();
        if (generation == attempt && placement.getResidence() == Residence.RESIDENCE_PREPARED) {
            PlacementTransition.ARRIVE
                    .applyTo(placement)
                    .setHome(decision.getHome())
                    .setEpoch(decision.getEpoch())
                    .setAttempt(attempt)
                    .clearHintJurisdiction()
                    .clearStream()
                    .clearNextChunk();
            change.getHeaderBuilder()
                    .setCommitTime(Math.max(change.getHeader().getCommitTime(), decision.getDepartureTime() + 1));
            Floors.forIncarnation(decision.getIncarnation())
                    .raiseCounters(change.getHeaderBuilder(), placement, clock.getWallMillis());
        } else if (placement.getAttempt() < attempt) {
            // The source commits only after this jurisdiction has prepared, so no correct source sends this.
            return;
        }
        if (decision.getDecision() == Decision.DECISION_SETTLE) {
            placement.setSettledAttempt(Math.max(attempt, placement.getSettledAttempt()));
        }
        Moves.recordSource(placement, attempt, border.getJurisdiction(message.getOriginNodeId()));
        boolean awaitsBackup = decision.getDecision() == Decision.DECISION_ACTIVATE
                && driver.lacksBackup(customer.getDigest(), placement.build());
        MoveId arrival = new MoveId(customer.getDigest(), attempt);
        Completion acknowledge = committed -> {
            acknowledgeDecision(message, committed, awaitsBackup);
            if (committed && awaitsBackup) {
                driver.getBackupInbox().queryCoverage(arrival, () -> acknowledgeDecision(message, true));
            }
        };
        if (placement.build().equals(customer.getPlacement())) {
            acknowledge.complete(true);
        } else if (customer.getPlacement().getResidence() == Residence.RESIDENCE_PREPARED
                || customer.admitsChange(LogPriority.ADMITTED_CHANGE)) {
            // Requests wait for an activation, and the transfers in flight bound their number. The source repeats any
            // other decision.
            change.getHeaderBuilder().setPlacement(placement);
            customer.propose(change, acknowledge);
        }
    }

    /** Fences the attempt even if nothing was staged, because its chunks may still be on their way. */
    private void abort(OwnedCustomer customer, BorderMessage message) {
        int attempt = message.getAttempt();
        Move recorded = Moves.find(customer.getPlacement(), attempt);
        if (recorded != null) {
            acknowledgeDecision(message, Moves.isFinished(recorded));
            return;
        } else if (!customer.admitsErasure()) {
            // The source repeats its decision.
            return;
        }
        Change.Builder change = customer.createChange();
        Placement.Builder placement = customer.getPlacement().toBuilder();
        // A recovery can find that the customer has arrived since, without the generation of that arrival.
        boolean hasArrivedSince = placement.getAttempt() > attempt
                && (placement.getLost() || Customers.isResident(customer.getAppliedHeader()));
        if (Quarantine.isDuplicate(placement)) {
            // The mark refuses the chunks. Its removal raises the generation above the attempt of the hint.
            if (attempt > placement.getAttempt()) {
                placement
                        .setAttempt(attempt)
                        .setHintJurisdiction(border.getJurisdiction(message.getOriginNodeId()))
                        .setEpoch(message.getDecision().getEpoch());
            }
        } else if (!hasArrivedSince && customer.getAppliedHeader().getGeneration() <= attempt) {
            if (Customers.isResident(customer.getAppliedHeader())) {
                // The customer was at the source during the attempt, so no correct source sends this.
                return;
            }
            change.setClear(true).getHeaderBuilder().setGeneration(attempt + 1);
            PlacementTransition.DISCARD_COPY
                    .applyTo(placement)
                    .setHintJurisdiction(border.getJurisdiction(message.getOriginNodeId()))
                    .setEpoch(message.getDecision().getEpoch())
                    .clearStream()
                    .clearNextChunk();
        }
        Move.Builder move = Move.newBuilder()
                .setAttempt(attempt)
                .setState(MoveState.MOVE_STATE_ABORTING)
                .setInbound(true)
                .setDecisionSequence(change.getHeader().getSequence());
        // recordSource drops the source of an attempt <= settled_attempt unless placement lists its unfinished abort.
        Moves.putMove(change, placement, move);
        Moves.recordSource(placement, attempt, border.getJurisdiction(message.getOriginNodeId()));
        change.getHeaderBuilder().setPlacement(placement);
        customer.propose(change, committed -> acknowledgeDecision(message, false));
    }

    static boolean isStaging(Placement placement) {
        return placement.getResidence() == Residence.RESIDENCE_STAGING
                || placement.getResidence() == Residence.RESIDENCE_PREPARED;
    }

    private void acknowledgeDecision(BorderMessage message, boolean complete) {
        acknowledgeDecision(message, complete, /* awaitsBackup= */ false);
    }

    private void acknowledgeDecision(BorderMessage message, boolean complete, boolean awaitsBackup) {
        DecisionReply.Builder reply = DecisionReply.newBuilder()
                .setDecision(message.getDecision().getDecision())
                .setComplete(complete)
                .setAwaitsBackup(awaitsBackup);
        border.sendReply(message, BorderMessage.newBuilder().setDecisionReply(reply));
    }
}
