package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Environment.require;

import io.domicile.core.customer.Moves;
import io.domicile.core.state.Customers;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Residence;
import io.domicile.testing.simulation.Environment.TraceLevel;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Where one customer is, judged by the headers that replicas apply. It checks that there is one accepting home: each
 * sequence number of a jurisdiction has one header, only the owner is resident, and versions never go back.
 */
final class PlacementTracker {
    /** Is told when a move reaches a further state. */
    interface MoveListener {
        void observeMove(TrackedMove move, Move record, Machine machine);
    }

    private final Environment environment;
    private final Customer customer;
    private final List<MoveListener> listeners;
    private final List<Map<Long, CustomerHeader>> headersBySequence = new ArrayList<>();
    private final CustomerHeader[] latestHeaders = new CustomerHeader[Scenario.JURISDICTIONS.size()];
    /** Unlike {@link #latestHeaders}, it includes those that only witness an erasure. */
    private final CustomerHeader[] storedHeaders = new CustomerHeader[Scenario.JURISDICTIONS.size()];

    /** The value of {@link #latestHeaders} when a disk of the jurisdiction last lost state. */
    private final CustomerHeader[] headersAtDiskLoss = new CustomerHeader[Scenario.JURISDICTIONS.size()];

    /** Has an entry from a jurisdiction's disaster until its recovery. */
    private final Map<Integer, SurvivorHeaders> survivorHeadersByJurisdiction = new HashMap<>();

    private final NavigableMap<Integer, TrackedMove> movesByAttempt = new TreeMap<>();
    private int owner;
    private int allowedMask;

    /** The issuer, and the destination of every move so far. */
    private int participantMask;

    private long latestVersion;

    /** The commit time of the last header that accepted writes, in any jurisdiction. */
    private long latestResidentTime;

    private boolean hasLostHistory;
    private int lastUntrackedAttempt;
    private boolean livedAbroad;
    private int unrecoveredMask;
    private int lossMask;
    private int witnessMask;
    private int disasterMask;

    /** The jurisdictions in which the customer was resident after they had lost state. */
    private int restoredHomeMask;

    PlacementTracker(Environment environment, Customer customer, List<MoveListener> listeners) {
        this.environment = environment;
        this.customer = customer;
        this.listeners = listeners;
        Scenario.JURISDICTIONS.forEach(_ -> headersBySequence.add(new HashMap<>()));
        owner = customer.issuer();
        allowedMask = TrackedMove.getJurisdictionMask(owner);
        participantMask = allowedMask;
    }

    /** Returns the destination of the last committed move, or the issuer. */
    int getOwner() {
        return owner;
    }

    /** Returns the jurisdictions that may hold contents: the owner, and both ends of every unfinished move. */
    int getAllowedMask() {
        return allowedMask;
    }

    /** Returns the jurisdiction in which the customer lives or was lost, as a mask. Only that may hold contents at rest. */
    int getHomeMask() {
        return IntStream.range(0, latestHeaders.length)
                .filter(index -> latestHeaders[index] != null
                        && latestHeaders[index].getPlacement().getLost())
                .map(TrackedMove::getJurisdictionMask)
                .reduce(TrackedMove.getJurisdictionMask(owner), (first, second) -> first | second);
    }

    /** Returns whether the customer is lost or quarantined, so that no agent can copy it, and its former homes keep their backups. */
    boolean awaitsOperator() {
        return Arrays.stream(latestHeaders)
                .filter(Objects::nonNull)
                .map(CustomerHeader::getPlacement)
                .anyMatch(placement -> placement.getLost()
                        || (Customers.isResident(placement) && Quarantine.isQuarantined(placement)));
    }

    /** Returns whether a move from {@code jurisdiction} is in the state in which its agents may keep the customer's history. */
    boolean mayAwaitBackupAbroad(int jurisdiction) {
        CustomerHeader header = getLatestHeader(jurisdiction);
        return header != null
                && header.getPlacement().getMovesList().stream().anyMatch(Moves::mayAwaitDestinationBackup);
    }

    /** Returns whether a purge in {@code jurisdiction} is in the state in which its agents keep the history until they have a new snapshot. */
    boolean mayAwaitPurgeSnapshot(int jurisdiction) {
        CustomerHeader header = getLatestHeader(jurisdiction);
        return header != null
                && header.getPlacement().getMovesList().stream()
                        .anyMatch(move -> move.getPurge()
                                && move.getState() == MoveState.MOVE_STATE_ERASING
                                && !move.hasReceipt());
    }

    Collection<TrackedMove> getMoves() {
        return movesByAttempt.values();
    }

    TrackedMove findMove(int attempt) {
        return movesByAttempt.get(attempt);
    }

    CustomerHeader getStoredHeader(int jurisdiction) {
        return storedHeaders[jurisdiction];
    }

    CustomerHeader getLatestHeader(int jurisdiction) {
        return latestHeaders[jurisdiction];
    }

    /** Returns whether a jurisdiction may have lost committed changes of the customer, whose moves are then unknown. */
    boolean hasLostHistory() {
        return hasLostHistory;
    }

    /** Returns whether {@code jurisdiction} lost state, and the customer was resident in another after that one did. */
    boolean isRestoredOutside(int jurisdiction) {
        int mask = TrackedMove.getJurisdictionMask(jurisdiction);
        return (lossMask & mask) != 0 && (restoredHomeMask & ~mask) != 0;
    }

    /** Returns whether a jurisdiction that never lost state has committed the notice of an erasure. */
    boolean hasIntactWitness() {
        return (witnessMask & ~disasterMask) != 0;
    }

    /** Forgets the history in {@code jurisdiction}. Until {@link #endLoss}, its headers may contradict the others. */
    void beginLoss(int jurisdiction) {
        int mask = TrackedMove.getJurisdictionMask(jurisdiction);
        disasterMask |= mask;
        storedHeaders[jurisdiction] = null;
        survivorHeadersByJurisdiction.put(
                jurisdiction,
                new SurvivorHeaders(headersBySequence.get(jurisdiction).values()));
        headersBySequence.get(jurisdiction).clear();
        if (hasLostHistory || latestHeaders[jurisdiction] != null || (allowedMask & mask) != 0) {
            // The source can still commit a move on the acknowledgement of a copy that is now lost.
            boolean isPrepared = latestHeaders[jurisdiction] != null
                    && latestHeaders[jurisdiction].getPlacement().getResidence() == Residence.RESIDENCE_PREPARED;
            livedAbroad = !hasLostHistory && owner != jurisdiction && owner != TrackedMove.NOWHERE && !isPrepared;
            hasLostHistory = true;
            unrecoveredMask |= mask;
            lossMask |= mask;
            allowedMask = participantMask;
            movesByAttempt.clear();
            latestHeaders[jurisdiction] = null;
        }
    }

    /** Adds to a disaster's loss the headers that only this shard had applied, and that its reopened store lacks. */
    void observeRestart(int jurisdiction, String shardName, Supplier<CustomerHeader> headerReader) {
        SurvivorHeaders survivorHeaders = survivorHeadersByJurisdiction.get(jurisdiction);
        List<Long> sequences = survivorHeaders == null ? List.of() : survivorHeaders.observeRestart(shardName);
        if (sequences.isEmpty()) {
            return;
        }
        CustomerHeader savedHeader = headerReader.get();
        long savedSequence = savedHeader == null ? 0 : savedHeader.getSequence();
        Map<Long, CustomerHeader> headers = headersBySequence.get(jurisdiction);
        if (headers.keySet().removeIf(sequence -> sequence > savedSequence && sequences.contains(sequence))) {
            storedHeaders[jurisdiction] = null;
            latestHeaders[jurisdiction] = null;
            for (CustomerHeader header : new TreeMap<>(headers).values()) {
                storedHeaders[jurisdiction] = header;
                if (!isOnlyWitness(header.getPlacement())) {
                    latestHeaders[jurisdiction] = header;
                }
            }
        }
    }

    void observeDiskLoss(int jurisdiction) {
        headersAtDiskLoss[jurisdiction] = latestHeaders[jurisdiction];
    }

    /**
     * Returns whether a recovery keeps the customer frozen in place of a committed cutover that has lost a copy. The
     * move still counts as committed, so the recovery must decide it the same way before it serves anything.
     */
    private boolean defersCutover(int jurisdiction, CustomerHeader header) {
        CustomerHeader cutover = headersAtDiskLoss[jurisdiction];
        Move move = cutover == null ? null : Moves.find(header.getPlacement(), cutover.getGeneration());
        return move != null
                && cutover.equals(latestHeaders[jurisdiction])
                && header.getSequence() == cutover.getSequence()
                && header.getPlacement().getResidence() == Residence.RESIDENCE_FROZEN
                && move.getState() == MoveState.MOVE_STATE_CUTTING_OVER
                && move.getDecisionSequence() == cutover.getSequence();
    }

    void endLoss(int jurisdiction) {
        survivorHeadersByJurisdiction.remove(jurisdiction);
        unrecoveredMask &= ~TrackedMove.getJurisdictionMask(jurisdiction);
        if (hasLostHistory) {
            checkRecoveredHome();
        }
    }

    /** Applies every check again, to a customer who is resident and has no unfinished move after the recoveries. */
    void resumeTracking() {
        hasLostHistory = false;
        latestResidentTime = latestHeaders[owner].getCommitTime();
        allowedMask = TrackedMove.getJurisdictionMask(owner);
        lastUntrackedAttempt = latestHeaders[owner].getPlacement().getAttempt();
    }

    boolean tracksAttempt(int attempt) {
        return !hasLostHistory && attempt > lastUntrackedAttempt;
    }

    /** Describes how the settled headers of a customer with a lost history contradict each other, or returns null. */
    String findInconsistency() {
        if (unrecoveredMask != 0) {
            return "the recovery of " + customer + " has not finished";
        }
        // A creation can be lost without a trace.
        int home = latestHeaders[customer.issuer()] == null ? customer.issuer() : followHints(customer.issuer());
        for (int start = 0; start < latestHeaders.length; start++) {
            CustomerHeader header = latestHeaders[start];
            Residence residence = header == null
                    ? Residence.RESIDENCE_ABSENT
                    : header.getPlacement().getResidence();
            if (residence != Residence.RESIDENCE_ABSENT && residence != Residence.RESIDENCE_RESIDENT) {
                return describeHeader(header) + " is still moving";
            }
            // A repeated erasure leaves no hint to an earlier home that was restored too.
            boolean isRepeatedErasure = header != null && header.getPlacement().getErased() && isRestoredOutside(start);
            if (header != null
                    && !isRepeatedErasure
                    && (home == TrackedMove.NOWHERE || (owner != TrackedMove.NOWHERE && followHints(start) != owner))) {
                return "the hints from " + describeHeader(header) + " do not lead to its home";
            }
            if (livedAbroad && header != null && header.getPlacement().getLost()) {
                return describeHeader(header) + " lived in an intact jurisdiction";
            }
        }
        return owner == TrackedMove.NOWHERE || owner == home ? null : "the issuer does not lead to " + customer;
    }

    /** Returns the jurisdiction at which the hints from {@code start} end, or {@code NOWHERE} if they form a loop. */
    int followHints(int start) {
        int jurisdiction = start;
        for (int hopCount = 0; hopCount < latestHeaders.length; hopCount++) {
            CustomerHeader header = latestHeaders[jurisdiction];
            if (header == null || header.getPlacement().getHintJurisdiction().isEmpty()) {
                return jurisdiction;
            }
            jurisdiction = Scenario.JURISDICTIONS.indexOf(header.getPlacement().getHintJurisdiction());
        }
        return TrackedMove.NOWHERE;
    }

    /** Once every recovery has ended, the customer has at most one home, and no version is issued again. */
    private void checkRecoveredHome() {
        List<Integer> homes = IntStream.range(0, latestHeaders.length)
                .filter(index -> latestHeaders[index] != null && Customers.isResident(latestHeaders[index]))
                .boxed()
                .toList();
        homes.forEach(home -> restoredHomeMask |= lossMask & TrackedMove.getJurisdictionMask(home));
        boolean isKnown = Arrays.stream(latestHeaders).anyMatch(Objects::nonNull);
        owner = homes.isEmpty() ? (isKnown ? TrackedMove.NOWHERE : customer.issuer()) : homes.getFirst();
        if (unrecoveredMask != 0) {
            return;
        }
        require(homes.size() <= 1, Invariant.ONE_HOME, () -> customer + " lives in jurisdictions " + homes);

        for (int home : homes) {
            CustomerHeader header = latestHeaders[home];
            require(
                    header.getVersion() >= latestVersion,
                    Invariant.RECOVERY,
                    () -> describeHeader(header) + " follows version " + latestVersion);
            latestVersion = header.getVersion();
        }
    }

    void observeHeader(Machine machine, String shardName, CustomerHeader header) {
        int jurisdiction = machine.jurisdiction;
        environment.trace(
                TraceLevel.REQUESTS, () -> machine + " applies sequence " + header.getSequence() + " of " + customer);
        if (defersCutover(jurisdiction, header)) {
            environment.addCount("committed_cutovers_deferred", 1);
            return;
        }
        CustomerHeader other = headersBySequence.get(jurisdiction).putIfAbsent(header.getSequence(), header);
        require(
                other == null || other.equals(header),
                Invariant.ONE_HOME,
                () -> machine + " applies " + describeHeader(header) + ", and another replica "
                        + describeHeader(other));
        SurvivorHeaders survivorHeaders = survivorHeadersByJurisdiction.get(jurisdiction);
        if (survivorHeaders != null) {
            survivorHeaders.observeHeader(shardName, header);
        }
        if (header.getPlacement().getErasingJurisdictionsCount() > 0) {
            witnessMask |= TrackedMove.getJurisdictionMask(jurisdiction);
        }
        if (storedHeaders[jurisdiction] == null || header.getSequence() > storedHeaders[jurisdiction].getSequence()) {
            storedHeaders[jurisdiction] = header;
        }
        if (isOnlyWitness(header.getPlacement())) {
            return;
        }
        CustomerHeader previous = latestHeaders[jurisdiction];
        if (previous != null && header.getSequence() <= previous.getSequence()) {
            return;
        }
        require(
                previous == null
                        || header.getPlacement().getStream() == 0
                        || header.getPlacement().getStream()
                                != previous.getPlacement().getStream()
                        || header.getGeneration() != previous.getGeneration()
                        || header.getWatermarkMillis() >= previous.getWatermarkMillis(),
                Invariant.REPLICAS_AGREE,
                () -> describeHeader(header) + " lowers the watermark of staged records");
        latestHeaders[jurisdiction] = header;
        boolean changesPlacement = previous == null || !previous.getPlacement().equals(header.getPlacement());
        if (changesPlacement) {
            environment.trace(TraceLevel.EVENTS, () -> machine + " commits " + describeHeader(header));
        }
        for (Move record : header.getPlacement().getMovesList()) {
            participantMask |= TrackedMove.getJurisdictionMask(
                    Scenario.JURISDICTIONS.indexOf(record.getDestinationJurisdiction()));
        }
        if (hasLostHistory) {
            // A rollback can reopen any earlier move. Contents at rest are checked against the home alone.
            allowedMask = participantMask;
            checkRecoveredHome();
            return;
        }
        if (changesPlacement) {
            for (Move record : header.getPlacement().getMovesList()) {
                if (!record.getInbound() && tracksAttempt(record.getAttempt())) {
                    observeMove(machine, record);
                }
            }
        }
        Residence residence = header.getPlacement().getResidence();
        if (residence == Residence.RESIDENCE_RESIDENT && jurisdiction == owner) {
            require(
                    header.getCommitTime() > latestResidentTime,
                    Invariant.COMMIT_TIME,
                    () -> machine + " applies " + describeHeader(header) + " after commit time " + latestResidentTime);
            latestResidentTime = header.getCommitTime();
        }
        if (residence == Residence.RESIDENCE_RESIDENT || residence == Residence.RESIDENCE_FROZEN) {
            require(
                    jurisdiction == owner && header.getVersion() >= latestVersion,
                    Invariant.ONE_HOME,
                    () -> machine + " applies " + describeHeader(header) + " after version " + latestVersion + " and "
                            + getMoves());
            latestVersion = header.getVersion();
        }
    }

    private void observeMove(Machine machine, Move record) {
        int destination = Scenario.JURISDICTIONS.indexOf(record.getDestinationJurisdiction());
        boolean isNew = !movesByAttempt.containsKey(record.getAttempt());
        if (isNew) {
            require(
                    machine.jurisdiction == owner
                            && movesByAttempt.ceilingKey(record.getAttempt()) == null
                            && getMoves().stream().allMatch(move -> isDecided(move.state)),
                    Invariant.ONE_HOME,
                    () -> machine + " begins attempt " + record.getAttempt() + " after " + getMoves());
            movesByAttempt.put(record.getAttempt(), new TrackedMove(customer, record.getAttempt(), owner, destination));
        }
        TrackedMove move = movesByAttempt.get(record.getAttempt());
        MoveState state = record.getState();
        require(
                move.source == machine.jurisdiction && move.destination == destination && isLegal(move.state, state),
                Invariant.ONE_HOME,
                () -> machine + " applies " + state + " to " + move);
        if (!isNew && state == move.state) {
            return;
        }
        if (TrackedMove.isCommitted(state) && !TrackedMove.isCommitted(move.state)) {
            owner = destination;
        }
        move.state = state;
        allowedMask = TrackedMove.getJurisdictionMask(owner);
        for (TrackedMove each : getMoves()) {
            allowedMask |= TrackedMove.isFinished(each.state) ? 0 : each.getParticipantMask();
        }
        listeners.forEach(listener -> listener.observeMove(move, record, machine));
    }

    /** Returns whether the placement has only the notice of an erasure, and so says nothing about the location. */
    private static boolean isOnlyWitness(Placement placement) {
        return placement.getErasingJurisdictionsCount() > 0
                && placement.toBuilder()
                        .clearErasingJurisdictions()
                        .clearErasedIncarnations()
                        .clearHome()
                        .build()
                        .equals(Placement.getDefaultInstance());
    }

    private static boolean isDecided(MoveState state) {
        return TrackedMove.isCommitted(state) || TrackedMove.isAborted(state);
    }

    private static boolean isLegal(MoveState from, MoveState to) {
        return switch (from) {
            case MOVE_STATE_ERASING -> TrackedMove.isCommitted(to);
            case MOVE_STATE_ABORTING -> TrackedMove.isAborted(to);
            case MOVE_STATE_DONE, MOVE_STATE_ABORTED -> to == from;
            default -> true;
        };
    }

    private String describeHeader(CustomerHeader header) {
        CustomerHeader.Builder summary = header.toBuilder()
                .clearWatermarkMillis()
                .clearLatestRequestMillis()
                .clearRequestOffsetMillis();
        summary.getPlacementBuilder()
                .getMovesBuilderList()
                .forEach(move -> move.clearReceipt().clearStartedAtMillis().clearFinishedAtMillis());
        return customer + " {" + TraceText.describeMessage(summary) + "}";
    }
}
