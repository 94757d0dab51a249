package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Environment.require;

import io.domicile.protocol.Digest;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.MoveStatus;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Residence;
import io.domicile.protocol.wire.Response;
import io.domicile.testing.history.Call;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The checks that run as events happen. It sees all machines at once, which no part of the product does. */
final class Monitor {
    interface ResponseListener {
        void observeResponse(Machine machine, Request request, long arrivalMillis, Response response);
    }

    /** The bits of one jurisdiction in a mask of all nine regions. */
    private static final int REGION_BITS = 0b111;

    /** The digests that a test has generated as evidence for a recovery. */
    final Set<Digest> digestsWithoutCustomer = new HashSet<>();

    final ResidencyChecker residency;
    final CommitTimeChecker commitTimes = new CommitTimeChecker();
    final MergeChecker merges = new MergeChecker(this);
    final LeaderChecker leaders = new LeaderChecker();
    final RecoveredHistory recoveredHistory = new RecoveredHistory();
    final GapChecker gaps = new GapChecker();
    final QuarantineChecker quarantine;
    final EvidenceChecker evidence;
    /** The customers that a scripted test creates in bulk. They have no markers and no trackers. */
    final Set<Digest> unmarkedDigests = new HashSet<>();

    private final Environment environment;
    final List<Customer> customers;
    private final ReceiptChecker receipts;
    private final List<Device> devices = new ArrayList<>();
    private final List<PlacementTracker> trackers = new ArrayList<>();
    private final Map<Digest, PlacementTracker> trackersByDigest = new HashMap<>();
    private final List<PlacementTracker.MoveListener> moveListeners = new ArrayList<>();
    private final Map<Integer, Integer> durableRegionsByWrite = new HashMap<>();
    private final List<ResponseListener> responseListeners = new ArrayList<>();
    private final Map<Integer, AppliedHistory> historiesByJurisdiction = new HashMap<>();
    private final Set<Integer> jurisdictionsWithGaps = new HashSet<>();
    private Optional<PurgeChecker> purges = Optional.empty();

    Monitor(Environment environment, List<Customer> customers) {
        this.environment = environment;
        this.customers = customers;
        for (Customer customer : customers) {
            trackers.add(new PlacementTracker(environment, customer, moveListeners));
            trackersByDigest.put(customer.digest(), trackers.getLast());
        }
        residency = new ResidencyChecker(environment, customers, trackers, devices);
        quarantine = new QuarantineChecker(environment);
        responseListeners.add(quarantine::checkResponse);
        evidence = new EvidenceChecker(environment);
        responseListeners.add(evidence::checkResponse);
        receipts = new ReceiptChecker(devices);
        moveListeners.addAll(List.of(residency, receipts));
    }

    PlacementTracker getTracker(Customer customer) {
        return trackers.get(customer.index());
    }

    void addMoveListener(PlacementTracker.MoveListener listener) {
        moveListeners.add(listener);
    }

    /** The call precedes the first change. */
    void checkPurges() {
        purges = Optional.of(new PurgeChecker(environment, this, devices));
        addMoveListener(purges.get());
    }

    MembershipChecker createMembershipChecker(Cluster cluster) {
        return new MembershipChecker(cluster, customers, devices, receipts);
    }

    /**
     * Committed changes of a jurisdiction are destroyed, so its sequence numbers may be skipped or used again. Returns
     * the action to run once it has recovered.
     */
    Runnable acceptDataLoss(int jurisdiction) {
        jurisdictionsWithGaps.add(jurisdiction);
        leaders.forgetTerms(jurisdiction);
        trackers.forEach(tracker -> tracker.beginLoss(jurisdiction));
        quarantine.beginLoss(jurisdiction);
        evidence.beginLoss(jurisdiction);
        return () -> {
            quarantine.endLoss(jurisdiction);
            evidence.endLoss(jurisdiction);
            trackers.forEach(tracker -> tracker.endLoss(jurisdiction));
        };
    }

    /** One disk of {@code jurisdiction} has lost state, so a committed entry may be left in only one log. */
    void observeDiskLoss(int jurisdiction) {
        trackers.forEach(tracker -> tracker.observeDiskLoss(jurisdiction));
    }

    /** Returns the calls of the customers whose histories no loss has touched. */
    List<Call> selectIntactHistory(List<Call> history) {
        Set<String> lostIds = customers.stream()
                .filter(customer -> getTracker(customer).hasLostHistory())
                .map(Customer::id)
                .collect(Collectors.toSet());
        return history.stream()
                .filter(call -> !lostIds.contains(call.customerId()))
                .toList();
    }

    void addResponseListener(ResponseListener listener) {
        responseListeners.add(listener);
    }

    boolean allowsSequenceGaps(int jurisdiction) {
        return jurisdictionsWithGaps.contains(jurisdiction);
    }

    void addDevice(Device device) {
        devices.add(device);
    }

    void observeRestart(Machine machine, String shardName, Function<Digest, CustomerHeader> headerReader) {
        for (Customer customer : customers) {
            getTracker(customer)
                    .observeRestart(machine.jurisdiction, shardName, () -> headerReader.apply(customer.digest()));
        }
    }

    /** Returns the history of the changes that {@code jurisdiction} has applied since the first such call. */
    AppliedHistory recordHistory(int jurisdiction) {
        return historiesByJurisdiction.computeIfAbsent(
                jurisdiction, _ -> new AppliedHistory(() -> allowsSequenceGaps(jurisdiction)));
    }

    void observeAppliedChange(Machine machine, ChangeView change) {
        AppliedHistory history = historiesByJurisdiction.get(machine.jurisdiction);
        if (history != null) {
            history.observeChange(change);
        }
    }

    void observeLoggedChange(Machine machine, LoggedChange change) {
        if (change.change().getHeader().hasWork() || change.change().hasCommittedPart()) {
            checkOwnContents(machine, change);
        }
        recoveredHistory.observeLoggedChange(machine, change);
        purges.ifPresent(checker -> checker.observeLoggedChange(change));
        quarantine.observeLoggedChange(machine.jurisdiction, change);
        gaps.observeLoggedChange(machine.jurisdiction, change);
    }

    void observeHeader(Machine machine, String shardName, Digest digest, CustomerHeader header) {
        require(
                !header.getPlacement().hasIntactSequence() || allowsSequenceGaps(machine.jurisdiction),
                Invariant.RECOVERY,
                () -> machine + " marks changes of " + digest + " as lost without a disaster");
        if (digestsWithoutCustomer.contains(digest)) {
            Residence residence = header.getPlacement().getResidence();
            require(
                    residence == Residence.RESIDENCE_ABSENT,
                    Invariant.ONE_HOME,
                    () -> shardName + " has " + residence + " for digest " + digest + ", which has no customer");
        } else if (!digest.isCatalog() && !unmarkedDigests.contains(digest)) {
            Optional.ofNullable(historiesByJurisdiction.get(machine.jurisdiction))
                    .ifPresent(history -> history.observeHeader(digest, header));
            recoveredHistory.observeHeader(machine, digest, header);
            quarantine.observeHeader(machine, digest, header);
            gaps.observeHeader(machine.jurisdiction, digest, header);
            trackersByDigest.get(digest).observeHeader(machine, shardName, header);
        }
    }

    void observeDurableWrite(Machine machine, int writeNumber) {
        durableRegionsByWrite.merge(writeNumber, 1 << (3 * machine.jurisdiction + machine.region), (a, b) -> a | b);
    }

    /** Checks a response at the moment at which a shard gives it. */
    void checkResponse(Machine machine, Request request, long arrivalMillis, Response response) {
        responseListeners.forEach(listener -> listener.observeResponse(machine, request, arrivalMillis, response));
        if (response.hasTransaction()) {
            for (Operation operation : request.getTransaction().getOperationsList()) {
                Markers.visitWriteNumbers(
                        operation.getValue().toString(StandardCharsets.ISO_8859_1),
                        writeNumber -> checkDurability(machine, writeNumber));
            }
        } else if (response.hasMove()
                && !unmarkedDigests.contains(Requests.getDigest(request))
                && trackersByDigest
                        .get(Requests.getDigest(request))
                        .tracksAttempt(
                                MoveId.parse(response.getMove().getMoveId()).attempt())) {
            checkMoveStatus(machine, trackersByDigest.get(Requests.getDigest(request)), response.getMove());
        }
    }

    private void checkOwnContents(Machine machine, LoggedChange change) {
        int customerMask =
                Markers.findCustomers(change.change().toByteString().toString(StandardCharsets.ISO_8859_1), true);
        for (Customer other : customers) {
            require(
                    (customerMask & other.getMask()) == 0 || other.digest().equals(change.digest()),
                    Invariant.RESIDENCY,
                    () -> machine + " stores contents of " + other + " with " + change.digest());
        }
    }

    private void checkDurability(Machine machine, int writeNumber) {
        int regionMask = durableRegionsByWrite.getOrDefault(writeNumber, 0);
        // A result that is replayed after a move was made durable in the source.
        while (regionMask != 0 && Integer.bitCount(regionMask & REGION_BITS) < 2) {
            regionMask >>= 3;
        }
        require(
                regionMask != 0,
                Invariant.DURABILITY,
                () -> machine + " acknowledges write " + writeNumber + " before it is durable in two regions");
        environment.addCount("acknowledgements_verified", 1);
    }

    /** A reported decision or end must be committed, since the erasure checks run when it commits. */
    private void checkMoveStatus(Machine machine, PlacementTracker tracker, MoveStatus status) {
        TrackedMove move = tracker.findMove(MoveId.parse(status.getMoveId()).attempt());
        MoveState state = status.getState();
        require(
                move != null
                        && (!TrackedMove.isFinished(state) || state == move.state)
                        && (!TrackedMove.isCommitted(state) || TrackedMove.isCommitted(move.state))
                        && (!TrackedMove.isAborted(state) || TrackedMove.isAborted(move.state)),
                Invariant.ERASURE,
                () -> machine + " reports " + state + " for " + move);
        if (state == MoveState.MOVE_STATE_DONE) {
            receipts.checkReceipt(move, status.getReceipt());
        }
    }
}
