package io.domicile.core.recovery;

import io.domicile.core.customer.Moves;
import io.domicile.core.customer.PlacementTransition;
import io.domicile.core.runtime.Floors;
import io.domicile.core.state.Customers;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.MoveSource;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.MoveSummary;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.Residence;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides where one customer lives after a recovery, and builds the change that makes this jurisdiction agree with the
 * others. The newest {@link Location} wins. The change also completes the records of the moves that another jurisdiction
 * still waits for, and the ordinary move protocol then finishes them. Resolving the result again changes nothing.
 */
final class CustomerResolver {
    /** What the change does to the customer. */
    enum Outcome {
        UNCHANGED,
        DEPARTED,
        ARRIVED,
        LOST,
        ERASED
    }

    private final String jurisdiction;
    private final CustomerHeader previous;
    private final List<ForeignRecord> records;
    private final int incarnation;
    private final long wallMillis;
    private final Change.Builder change;
    private final Placement.Builder placement;
    private final Map<Integer, Move> moves = new TreeMap<>();
    private Set<String> reconcilingJurisdictions = Set.of();
    private Set<String> recoveredJurisdictions = Set.of();
    private @Nullable Location localLocation;
    private boolean provesErasure = true;
    private boolean provesDeparture = true;

    /** Edits {@code change}, the next one after {@code previous}. {@code records} has one per jurisdiction at most. */
    CustomerResolver(
            String jurisdiction,
            CustomerHeader previous,
            List<ForeignRecord> records,
            int incarnation,
            long wallMillis,
            Change.Builder change) {
        this.jurisdiction = jurisdiction;
        this.previous = previous;
        this.records = records;
        this.incarnation = incarnation;
        this.wallMillis = wallMillis;
        this.change = change;
        placement = previous.getPlacement().toBuilder();
        localLocation = Location.deduce(previous, jurisdiction);
        // A restored log can hold an uncommitted move whose attempt a move to another destination then took.
        placement.getMovesList().stream()
                .filter(move -> move.getInbound() || Moves.isCommitted(move) || !hasOtherDestination(move))
                .forEach(move -> moves.put(move.getAttempt(), move));
    }

    /**
     * Lists the attempts that brought the customer to another jurisdiction, which still waits for the source to finish,
     * and of which no other jurisdiction is the source.
     */
    static List<Integer> listUnclaimedArrivals(ForeignRecord destination, List<ForeignRecord> records) {
        return destination
                .streamArrivals()
                .filter(attempt -> attempt > destination.summary().getSettledAttempt()
                        && !hasOtherSource(attempt, destination, records))
                .boxed()
                .toList();
    }

    private static boolean hasOtherSource(int attempt, ForeignRecord destination, List<ForeignRecord> records) {
        return destination.summary().getOtherSourceAttemptsList().contains(attempt)
                || records.stream()
                        .flatMap(record -> record.listDepartures().stream())
                        .anyMatch(move -> move.getAttempt() == attempt);
    }

    /** Names those that are recovering too, and those that may have forgotten a move and will not reconcile the customer again. */
    void setOtherJurisdictions(Set<String> reconciling, Set<String> recovered) {
        reconcilingJurisdictions = reconciling;
        recoveredJurisdictions = recovered;
    }

    /** Without the proof of {@link RestoredCopy}, an erasure or a departure keeps the records. */
    void setProofs(boolean provesErasure, boolean provesDeparture) {
        this.provesErasure = provesErasure;
        this.provesDeparture = provesDeparture;
    }

    /** Applies {@code arrival} to the local header. The caller has applied it to the records. */
    void replaceLocalLocation(ForgottenArrival arrival) {
        localLocation = localLocation == null ? null : arrival.replaceLocation(localLocation);
    }

    /** Drops the restored erasure, if the header has one. */
    void dropErasure() {
        if (placement.getErased()) {
            moves.remove(placement.getAttempt());
            placement.clearErased().clearNeedsWitness();
        }
    }

    /** Returns whether this jurisdiction must store anything about a customer of whom it has no header. */
    boolean needsHeader() {
        // The issuer needs a tombstone, or the id could be created again.
        boolean hasForeignIssuer = records.stream().anyMatch(ForeignRecord::provesCreation);
        // Another jurisdiction may refer requests here, or wait for this one to acknowledge a move.
        boolean isReferred = streamInboundMoves().findAny().isPresent()
                || records.stream()
                        .anyMatch(record -> record.location().jurisdiction().equals(jurisdiction));
        return !hasForeignIssuer || isReferred || !moves.isEmpty() || placement.getLost() || placement.getErased();
    }

    /** Completes the change. With {@code wasErased}, an operator has shown that this jurisdiction erased the customer. */
    Outcome resolve(boolean wasErased) {
        // A restored log can hold an uncommitted erasure. Any move with its attempt or a later one proves that.
        Move erasure = placement.getErased() ? moves.get(placement.getAttempt()) : null;
        if (erasure == null || Moves.isFinished(erasure)) {
            return resolvePlacement(wasErased);
        }
        boolean hasLeft = records.stream()
                .anyMatch(record -> record.streamArrivals().anyMatch(attempt -> attempt >= erasure.getAttempt())
                        || (record.location().attempt() >= erasure.getAttempt()
                                && !record.location().jurisdiction().equals(jurisdiction)));
        ForeignRecord preparedCopy = records.stream()
                .filter(record -> record.hasCopyFrom(jurisdiction)
                        && record.isPrepared(record.summary().getGeneration())
                        && record.summary().getGeneration() >= erasure.getAttempt())
                .max(Comparator.comparingInt(record -> record.summary().getGeneration()))
                .orElse(null);
        if (hasLeft
                || records.stream()
                        .flatMapToInt(this::streamStagedAttempts)
                        .anyMatch(attempt -> attempt >= erasure.getAttempt())) {
            dropErasure();
            return hasLeft || wasErased || preparedCopy == null
                    ? resolvePlacement(!hasLeft)
                    : commitLastCopy(preparedCopy);
        }
        return resolvePlacement(wasErased);
    }

    /** Commits the move that has left the only copy, since a discarded erasure has removed the records here. */
    private Outcome commitLastCopy(ForeignRecord destination) {
        int attempt = destination.summary().getGeneration();
        decideMove(attempt, destination, MoveState.MOVE_STATE_ERASING);
        decideOtherMoves();
        settleArrivals();
        Outcome outcome = depart(new Location(attempt, destination.jurisdiction()));
        Moves.setMoves(change, placement, moves.values());
        return outcome;
    }

    private Outcome resolvePlacement(boolean wasErased) {
        Location location = findNewestLocation();
        boolean isHere = location == null
                ? wasErased
                : location.jurisdiction().equals(jurisdiction) || (wasErased && hasOnlyCompleteCopy(location));
        ForeignRecord newerCopy = isHere && !wasErased ? findNewerCopy(location) : null;
        if (newerCopy != null) {
            int attempt = newerCopy.summary().getGeneration();
            decideMove(attempt, newerCopy, MoveState.MOVE_STATE_ERASING);
            location = new Location(attempt, newerCopy.jurisdiction());
            isHere = false;
        }
        if (location != null) {
            commitReferredCopy(location);
        }
        int newestAttempt = location == null ? 0 : location.attempt();
        if (decideOtherMoves() && !isHere && newerCopy == null) {
            // The commit that proved the departure never took effect.
            // A third jurisdiction that is recovering too can have copied it into its hint.
            isHere = records.stream()
                    .noneMatch(record -> record.location().attempt() > newestAttempt
                            || record.location().equals(new Location(newestAttempt, record.jurisdiction())));
        }
        if (isHere && placement.getResidence() == Residence.RESIDENCE_PREPARED) {
            Moves.recordSource(placement, previous.getGeneration(), placement.getHintJurisdiction());
        }
        if (!isHere && awaitsSourceOfCopy(location)) {
            Moves.setMoves(change, placement, moves.values());
            return Outcome.UNCHANGED;
        }
        settleArrivals();
        Outcome outcome = Outcome.UNCHANGED;
        if (isHere && !placement.getErased()) {
            outcome = wasErased && provesErasure
                    ? erase()
                    : keep(!wasErased && provesDeparture && hasSupersededCopy(location));
        } else if (location != null && !placement.getErased()) {
            outcome = depart(location);
        }
        Moves.setMoves(change, placement, moves.values());
        return outcome;
    }

    /** Returns whether only a restored erasure outranks the prepared copy here. Its source will drop that, and decide the move. */
    private boolean awaitsSourceOfCopy(@Nullable Location location) {
        return placement.getResidence() == Residence.RESIDENCE_PREPARED
                && new Location(previous.getGeneration(), placement.getHintJurisdiction()).equals(location)
                && records.stream().anyMatch(record -> record.hasRestoredErasure(previous.getGeneration()));
    }

    /** Returns whether the prepared copy here is the newest state, which a restored source would activate. */
    private boolean hasOnlyCompleteCopy(Location location) {
        return placement.getResidence() == Residence.RESIDENCE_PREPARED
                && location.attempt() < previous.getGeneration()
                && records.stream().noneMatch(ForeignRecord::isResident);
    }

    private boolean hasOtherDestination(Move move) {
        return records.stream()
                .anyMatch(record -> streamStagedAttempts(record).anyMatch(attempt -> attempt == move.getAttempt())
                        && !record.jurisdiction().equals(move.getDestinationJurisdiction()));
    }

    /** Returns the attempts from here whose staged records a disk of {@code destination} may hold. */
    private IntStream streamStagedAttempts(ForeignRecord destination) {
        return IntStream.concat(
                destination.streamUnfinishedAborts().filter(attempt -> !hasOtherSource(attempt, destination, records)),
                destination.hasCopyFrom(jurisdiction)
                        ? IntStream.of(destination.summary().getGeneration())
                        : IntStream.empty());
    }

    /**
     * A restored log can end with an entry that was never committed, so a tie goes to the other jurisdictions. An arrival
     * here wins it, since it follows the source's commit of that attempt.
     */
    private @Nullable Location findNewestLocation() {
        Location local = localLocation;
        Location foreign = records.stream()
                .map(ForeignRecord::location)
                .max(Comparator.comparingInt(Location::attempt))
                .orElse(null);
        if (local == null || foreign == null) {
            return local == null ? foreign : local;
        }
        boolean hasArrived = Customers.isResident(previous)
                && foreign.attempt() > 0
                && Moves.getArrivalGeneration(previous) == foreign.attempt();
        return local.attempt() > foreign.attempt() || hasArrived ? local : foreign;
    }

    /** Finds the complete copy of a move from here that has writes which this jurisdiction lost. */
    private @Nullable ForeignRecord findNewerCopy(@Nullable Location location) {
        for (ForeignRecord record : records) {
            Move move = moves.get(record.summary().getGeneration());
            if (record.summary().getResidence() == Residence.RESIDENCE_PREPARED
                    && record.location().equals(location)
                    && (move == null || Moves.isUndecided(move))
                    && !placement.getErased()
                    && (!Customers.isResident(previous)
                            || record.summary().getVersion() > getIntactVersionBound(move))) {
                return record;
            }
        }
        return null;
    }

    /** A complete copy abroad is better than records of the same version that lack some changes, or whose cutover is deferred. */
    private long getIntactVersionBound(@Nullable Move move) {
        boolean hasDeferredCutover = move != null && move.getDecisionSequence() > 0;
        return previous.getVersion() - (placement.hasIntactSequence() || hasDeferredCutover ? 1 : 0);
    }

    /** A third jurisdiction's hint can be the only trace of a commit. An abort would then destroy the last copy. */
    private void commitReferredCopy(Location location) {
        for (ForeignRecord record : records) {
            Move move = moves.get(location.attempt());
            if (record.jurisdiction().equals(location.jurisdiction())
                    && record.hasCopyFrom(jurisdiction)
                    && record.isPrepared(location.attempt())
                    && (move == null || Moves.isUndecided(move))) {
                decideMove(location.attempt(), record, MoveState.MOVE_STATE_ERASING);
            }
        }
    }

    /** Decides every move from here by what its destination has. Returns whether it had to revoke a commit. */
    private boolean decideOtherMoves() {
        boolean revokesCommit = false;
        for (ForeignRecord record : records) {
            List<Integer> unclaimed = listUnclaimedArrivals(record, records);
            for (int attempt : record.streamArrivals().toArray()) {
                Move move = moves.get(attempt);
                // An earlier recovery of the destination can have found this move unfinished, and still wait for it.
                boolean isForgottenAsDone = move != null
                        && move.getState() == MoveState.MOVE_STATE_DONE
                        && recoveredJurisdictions.contains(record.jurisdiction());
                if ((move == null || isForgottenAsDone)
                        ? unclaimed.contains(attempt)
                        : !move.getInbound() && !Moves.isCommitted(move)) {
                    decideMove(attempt, record, MoveState.MOVE_STATE_ERASING);
                }
            }
            for (int attempt : streamStagedAttempts(record).toArray()) {
                if (!moves.containsKey(attempt)) {
                    decideMove(attempt, record, MoveState.MOVE_STATE_ABORTING);
                }
            }
            for (Move move : List.copyOf(moves.values())) {
                int attempt = move.getAttempt();
                if (move.getState() != MoveState.MOVE_STATE_ERASING
                        || !move.getDestinationJurisdiction().equals(record.jurisdiction())) {
                    continue;
                }
                if (record.isStaging(attempt) || record.hasAborted(attempt)) {
                    decideMove(attempt, record, MoveState.MOVE_STATE_ABORTING);
                    revokesCommit = true;
                } else if (record.isPrepared(attempt)) {
                    // The lost history may have discarded this commit, and issued higher versions than the copy has.
                    moves.put(
                            attempt,
                            move.toBuilder().setIncarnation(incarnation).build());
                }
            }
        }
        // The destination may have staged a stream of a term that was lost, and would refuse every lower one.
        moves.replaceAll((_, move) -> Moves.isUndecided(move) || isForgottenAtDestination(move)
                ? move.toBuilder()
                        .setState(MoveState.MOVE_STATE_ABORTING)
                        .setDecisionSequence(change.getHeader().getSequence())
                        .clearReceipt()
                        .build()
                : move);
        return revokesCommit;
    }

    /** Such a destination would never acknowledge the commit. It does acknowledge an abort, after its lost disks are retired. */
    private boolean isForgottenAtDestination(Move move) {
        String destination = move.getDestinationJurisdiction();
        return move.getState() == MoveState.MOVE_STATE_ERASING
                && recoveredJurisdictions.contains(destination)
                && ForgottenArrival.isUnknown(new Location(move.getAttempt(), destination), records);
    }

    private void decideMove(int attempt, ForeignRecord destination, MoveState state) {
        Move known = moves.get(attempt);
        Move.Builder move = known != null
                ? known.toBuilder()
                : Move.newBuilder().setAttempt(attempt).setArrivalAttempt(findLastArrival(attempt));
        move.setState(state)
                .clearPurge()
                .setDestinationJurisdiction(destination.jurisdiction())
                .setIncarnation(incarnation)
                .setEpoch(destination.summary().getEpoch() + (state == MoveState.MOVE_STATE_ERASING ? 1 : 0))
                .setDecisionSequence(change.getHeader().getSequence())
                .clearReceipt()
                .clearFinishedAtMillis();
        moves.put(attempt, move.build());
    }

    /** A source that has finished a move never says so again. Moves finish in the order of their attempts. */
    private void settleArrivals() {
        int settledAttempt = streamInboundMoves()
                .filter(move -> move.getState() != MoveState.MOVE_STATE_DONE && !isAborted(move))
                .mapToInt(move -> move.getAttempt() - 1)
                .min()
                .orElseGet(this::findNewestSettledAttempt);
        settledAttempt = placement.getMoveSourcesList().stream()
                .filter(this::isLostAtSource)
                .mapToInt(source -> source.getAttempt() - 1)
                .reduce(settledAttempt, Math::min);
        // An earlier move can be unfinished again, if its source was rolled back too.
        placement.setSettledAttempt(streamInboundMoves()
                .filter(move -> move.getState() == MoveState.MOVE_STATE_DONE)
                .mapToInt(MoveSummary::getAttempt)
                .reduce(Math.max(placement.getSettledAttempt(), settledAttempt), Math::max));
        for (ForeignRecord source : records) {
            source.listDepartures().stream()
                    .filter(move -> move.getToRequester() && move.getState() == MoveState.MOVE_STATE_ERASING)
                    .forEach(move -> Moves.recordSource(placement, move.getAttempt(), source.jurisdiction()));
        }
    }

    /** Without an unfinished inbound move, a source that has recovered has finished its move or has forgotten it. */
    private int findNewestSettledAttempt() {
        return placement.getMoveSourcesList().stream()
                .filter(source -> recoveredJurisdictions.contains(source.getJurisdiction()))
                .mapToInt(MoveSource::getAttempt)
                .reduce(ForeignRecord.findNewestAttempt(records, 0), Math::max);
    }

    /** Returns whether the source of an arrival is recovering from a state before it. It resumes only an unsettled move. */
    private boolean isLostAtSource(MoveSource source) {
        return reconcilingJurisdictions.contains(source.getJurisdiction())
                && !moves.containsKey(source.getAttempt())
                && records.stream()
                        .noneMatch(record -> record.jurisdiction().equals(source.getJurisdiction())
                                && record.location().attempt() >= source.getAttempt());
    }

    /**
     * Returns whether the records here are from before the arrival at {@code location}, and a recovering jurisdiction has
     * newer ones. That jurisdiction waits, and claims the customer once it is marked as lost here. A copy that was
     * prepared from {@code location} is not claimed, and {@link #findNewerCopy} has compared it.
     */
    private boolean hasSupersededCopy(@Nullable Location location) {
        Location local = Location.deduce(previous, jurisdiction);
        return location != null
                && local != null
                && local.attempt() < location.attempt()
                && records.stream()
                        .noneMatch(record ->
                                record.hasCompleteCopy() && record.location().equals(location))
                && records.stream().anyMatch(record -> record.hasRestoredCopyAfter(previous));
    }

    private Outcome keep(boolean discardsRecords) {
        Outcome outcome = Outcome.UNCHANGED;
        if (discardsRecords || !RestoredCopy.hasRecords(previous)) {
            outcome = Outcome.LOST;
            removeRecords(previous.getGeneration() + (placement.getLost() ? 0 : 1));
        } else if (placement.getResidence() == Residence.RESIDENCE_PREPARED) {
            outcome = Outcome.ARRIVED;
        }
        (outcome == Outcome.LOST ? PlacementTransition.RECOVER_AS_ABSENT : PlacementTransition.RECOVER_AS_RESIDENT)
                .applyTo(placement)
                .setLost(outcome == Outcome.LOST)
                .setArrivalAttempt(Math.max(placement.getArrivalAttempt(), findLastArrival(Integer.MAX_VALUE)))
                .clearHintJurisdiction()
                .clearStream()
                .clearNextChunk();
        Floors.forIncarnation(incarnation).raiseCounters(change.getHeaderBuilder(), placement, wallMillis);
        // An earlier recovery with a fast clock can have issued attempts above this floor.
        placement.setAttempt(records.stream()
                .mapToInt(record -> record.getHighestAttempt() + 1)
                .reduce(placement.getAttempt(), Math::max));
        // A concurrent recovery can have a higher incarnation, and hints are ordered by their epochs.
        placement.setEpoch(records.stream()
                .mapToLong(record -> record.summary().getEpoch() + 1)
                .reduce(placement.getEpoch(), Math::max));
        return outcome;
    }

    private Outcome erase() {
        keep(false);
        int attempt = placement.getAttempt() + 1;
        Move erasure = Move.newBuilder()
                .setAttempt(attempt)
                .setArrivalAttempt(Moves.getArrivalAttempt(change.getHeader().getGeneration(), placement))
                .setStartedAtMillis(wallMillis)
                .build();
        Moves.commit(change, placement.build(), erasure);
        placement.clear().mergeFrom(change.getHeader().getPlacement());
        moves.put(attempt, placement.getMovesList().getLast());
        return Outcome.ERASED;
    }

    private Outcome depart(Location location) {
        boolean isStaged = placement.getResidence() == Residence.RESIDENCE_STAGING
                || placement.getResidence() == Residence.RESIDENCE_PREPARED;
        if (isStaged && location.attempt() < previous.getGeneration()) {
            // The source has not decided the move, and starts its copy again.
            return Outcome.UNCHANGED;
        }
        // The receipt of a reconstructed move states that no older records are here.
        if (provesDeparture
                || moves.values().stream()
                        .anyMatch(move -> Moves.isCommitted(move) && move.getAttempt() > previous.getGeneration())) {
            removeRecords(Math.max(previous.getGeneration() + (isStaged ? 1 : 0), location.attempt()));
            restoreDepartureVersion(location);
        } else {
            Quarantine.addReason(placement, QuarantineReason.QUARANTINE_REASON_DUPLICATE_ID);
        }
        PlacementTransition.RECOVER_AS_ABSENT
                .applyTo(placement)
                .setAttempt(location.attempt())
                .setEpoch(records.stream()
                        .mapToLong(record -> record.summary().getEpoch())
                        .reduce(placement.getEpoch(), Math::max))
                .setHintJurisdiction(location.jurisdiction())
                .clearPinned()
                .clearStream()
                .clearNextChunk();
        return Customers.isResident(previous) ? Outcome.DEPARTED : Outcome.UNCHANGED;
    }

    /**
     * Raises the version to that with which the move to {@code location} was committed, if it has had an earlier complete copy. A later
     * recovery of the destination recognizes that copy by its lower version. See {@link RestoredCopy}.
     */
    private void restoreDepartureVersion(Location location) {
        records.stream()
                .filter(record -> record.jurisdiction().equals(location.jurisdiction())
                        && record.hasCompleteCopy()
                        && record.summary().getGeneration() == location.attempt())
                .mapToLong(record -> record.summary().getRecopiedVersion())
                .filter(version -> version > previous.getVersion())
                .forEach(change.getHeaderBuilder()::setVersion);
    }

    private void removeRecords(int generation) {
        change.setClear(true).getHeaderBuilder().setGeneration(generation);
        Quarantine.clearMark(placement);
    }

    /** Returns the last committed move to this jurisdiction before {@code attempt}, or 0. */
    private int findLastArrival(int attempt) {
        return streamInboundMoves()
                .filter(move -> move.getAttempt() < attempt
                        && (move.getState() == MoveState.MOVE_STATE_ERASING
                                || move.getState() == MoveState.MOVE_STATE_DONE))
                .mapToInt(MoveSummary::getAttempt)
                .max()
                .orElse(0);
    }

    private Stream<MoveSummary> streamInboundMoves() {
        return records.stream()
                .flatMap(record -> record.listDepartures().stream())
                .filter(MoveSummary::getToRequester);
    }

    private static boolean isAborted(MoveSummary move) {
        return move.getState() == MoveState.MOVE_STATE_ABORTING || move.getState() == MoveState.MOVE_STATE_ABORTED;
    }
}
