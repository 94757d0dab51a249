package io.domicile.core.request;

import com.google.protobuf.ByteString;
import io.domicile.core.command.Evaluation;
import io.domicile.core.customer.Failures;
import io.domicile.core.customer.Moves;
import io.domicile.core.customer.PlacementTransition;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.move.MoveDriver;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Floors;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.time.LocalClock;
import io.domicile.core.transaction.ErasedLinks;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Limits;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Requests;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CreateCustomer;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.KeyedResult;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.PlacementOrBuilder;
import io.domicile.protocol.wire.PlacementResult;
import io.domicile.protocol.wire.Rehome;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StartMove;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.RecordStore;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Evaluates the commands that create a customer or change its placement. Each edits {@code change} only on success. */
final class PlacementCommands {
    private static final Pattern OUTER_WHITESPACE = Pattern.compile("\\A\\s|\\s\\z", Pattern.UNICODE_CHARACTER_CLASS);

    private final LocalShard localShard;
    private final LocalClock clock;
    private final Counters counters;
    private final Incarnations incarnations;
    private final MoveDriver driver;
    private final RecordStore store;

    PlacementCommands(
            LocalShard localShard,
            LocalClock clock,
            Counters counters,
            Incarnations incarnations,
            MoveDriver driver,
            RecordStore store) {
        this.store = store;
        this.localShard = localShard;
        this.clock = clock;
        this.counters = counters;
        this.incarnations = incarnations;
        this.driver = driver;
    }

    Response.Builder describe(PlacementOrBuilder placement) {
        return Response.newBuilder()
                .setPlacement(PlacementResult.newBuilder()
                        .setJurisdiction(localShard.getJurisdiction().name())
                        .setHome(placement.getHome())
                        .setEpoch(placement.getEpoch())
                        .setPinned(placement.getPinned()));
    }

    /** Returns why a re-home or a move cannot be evaluated now, or null. The refusal is retryable. */
    Response.@Nullable Builder checkAdmission(OwnedCustomer customer, Request request) {
        if (!request.hasRehome() && !request.hasStartMove()) {
            return null;
        }
        String destination = request.getStartMove().getDestinationJurisdiction();
        if (driver.isQueueFull(destination) && Moves.findUndecided(customer.getPlacement()) == null) {
            counters.count(Counter.MOVES_SHED);
            return Failures.create(
                    FailureCode.FAILURE_CODE_OVERLOADED, "too many moves to " + destination + " are waiting");
        }
        boolean addsCustomer = request.hasStartMove() && !Moves.hasUnfinishedMoves(customer.getPlacement());
        if (addsCustomer && driver.isAtBackupWaitLimit(destination)) {
            counters.count(Counter.MOVES_SHED);
            return Failures.create(
                    FailureCode.FAILURE_CODE_OVERLOADED,
                    request.getStartMove().getPurge()
                            ? "too many purges are unfinished; 'move list' shows what they wait for"
                            : "too many moves wait for the backup in " + destination + "; see 'backup list'");
        }
        if (addsCustomer && driver.isAtUnfinishedMoveLimit()) {
            counters.count(Counter.MOVES_SHED);
            return Failures.create(
                    FailureCode.FAILURE_CODE_OVERLOADED,
                    "too many moves and erasures are unfinished; 'move list' shows what they wait for");
        }
        return checkVersion(customer.getPlacement(), request.getExpectedPlacementVersion());
    }

    /**
     * Refuses an attempt that was sent for an earlier placement, or returns null. Only a call that is still open retries
     * with the version in the refusal, so an abandoned attempt cannot undo a later command.
     */
    private Response.@Nullable Builder checkVersion(Placement placement, long expectedVersion) {
        long version = placement.getEpoch() + placement.getAttempt();
        if (expectedVersion == version) {
            return null;
        }
        counters.count(Counter.PLACEMENT_REQUESTS_SUPERSEDED, expectedVersion == 0 ? 0 : 1);
        Response.Builder refusal = Failures.create(
                FailureCode.FAILURE_CODE_MOVING, "the request does not name the customer's current placement version");
        refusal.getFailureBuilder().setPlacementVersion(version);
        return refusal;
    }

    /** Returns the refusal that confirms that the customer of a creation is new or resident. */
    static Response.Builder requestKey() {
        Response.Builder refusal =
                Failures.create(FailureCode.FAILURE_CODE_MOVING, "the creation lacks its idempotency key");
        refusal.getFailureBuilder().setPlacementVersion(1);
        return refusal;
    }

    Response.Builder create(OwnedCustomer customer, CreateCustomer command, Change.Builder change) {
        if (customer.getAppliedHeader().getSequence() != 0) {
            return Failures.create(FailureCode.FAILURE_CODE_CUSTOMER_EXISTS, "the customer id is already in use");
        }
        String name = command.getCustomerId().substring(command.getCustomerId().indexOf(':') + 1);
        if (OUTER_WHITESPACE.matcher(name).find()) {
            return Failures.createInvalid("the name in a new customer id must not start or end with whitespace");
        }
        Placement.Builder placement = PlacementTransition.CREATE
                .applyTo(Placement.newBuilder())
                .setHome(command.getHome())
                .setEpoch(1);
        // A recovery can have lost an earlier creation of this id, and with it the counters that it issued.
        Floors.forIncarnation(incarnations.getCurrent())
                .raiseCounters(change.getHeaderBuilder(), placement, clock.getWallMillis());
        change.getHeaderBuilder().setPlacement(placement);
        change.addMutations(StoredRecord.newBuilder()
                .setKey(SystemKeys.CUSTOMER_ID)
                .setVersion(change.getHeader().getVersion() + 1)
                .setValue(ByteString.copyFromUtf8(command.getCustomerId())));
        return describe(placement);
    }

    /**
     * Before an erasure, a purge or a restore of an unknown id, asks the backup agents for its history. If they have one, it makes {@code evaluation} mark the
     * customer as lost, and the repeated request takes effect. Returns the retryable refusal, or null if the customer has never existed.
     */
    Response.@Nullable Builder markIfForgotten(OwnedCustomer customer, Evaluation evaluation) {
        Placement last = driver.getBackupInbox().pollForgottenPlacement(customer.getDigest());
        if (last != null && last.equals(Placement.getDefaultInstance())) {
            return null;
        } else if (last != null && customer.getLeader().isServing() && customer.admitsErasure()) {
            Change.Builder change = customer.createChange();
            Placement.Builder lost = Placement.newBuilder()
                    .setLost(true)
                    .setHome(last.getHome())
                    .setEpoch(1)
                    .setHasHolds(last.getHasHolds())
                    .setBlocksMove(last.getBlocksMove());
            Floors.forIncarnation(incarnations.getCurrent())
                    .raiseCounters(change.getHeaderBuilder(), lost, clock.getWallMillis());
            change.getHeaderBuilder().setPlacement(lost);
            evaluation.setChange(change);
        }
        return Failures.create(
                FailureCode.FAILURE_CODE_MOVING,
                "the nodes do not know the customer, and wait until every backup agent has said whether it has one whom a"
                        + " recovery has lost; see 'backup list'");
    }

    Response.Builder rehome(OwnedCustomer customer, Request request, Change.Builder change) {
        String jurisdiction = localShard.getJurisdiction().name();
        if (!request.getHomeJurisdiction().isEmpty()
                && !request.getHomeJurisdiction().equals(jurisdiction)) {
            return Failures.createInvalid(
                    "the home is not in jurisdiction " + jurisdiction + "; only a move changes the jurisdiction");
        }
        if (request.getRehome().getHome() >= Topology.REGION_COUNT) {
            return Failures.createInvalid(
                    "a home in jurisdiction " + jurisdiction + " must be below " + Topology.REGION_COUNT);
        }
        Rehome command = request.getRehome();
        Placement placement = customer.getPlacement();
        if (command.hasExpectedEpoch() && command.getExpectedEpoch() != placement.getEpoch()) {
            return refuseEpoch(placement, command.getExpectedEpoch());
        }
        if (Moves.findUndecided(placement) != null) {
            return refuseDuringMove();
        }
        boolean pinned = command.hasPinned() ? command.getPinned() : placement.getPinned();
        // A re-home that changes nothing raises the epoch too, which outdates every earlier command.
        release(customer, command.getHome(), pinned, change);
        return describe(change.getHeader().getPlacement());
    }

    /** Starts the next epoch, in which the group of {@code home} owns the customer. No record is copied. */
    void release(OwnedCustomer customer, int home, boolean pinned, Change.Builder change) {
        Placement placement = customer.getPlacement();
        counters.count(Counter.REHOMES, home == placement.getHome() ? 0 : 1);
        change.getHeaderBuilder()
                .setPlacement(
                        placement.toBuilder().setHome(home).setPinned(pinned).setEpoch(placement.getEpoch() + 1));
    }

    Response.Builder startMove(OwnedCustomer customer, Request request, Change.Builder change) {
        StartMove command = request.getStartMove();
        String destination = command.getDestinationJurisdiction();
        boolean staysHere = destination.equals(localShard.getJurisdiction().name());
        if (command.getPurge() && !staysHere) {
            return Failures.createInvalid("the destination of a purge must be the jurisdiction of the request");
        } else if (staysHere && !command.getPurge()) {
            return Failures.createInvalid("the customer already resides in " + destination + "; use rehome");
        }
        if (!destination.isEmpty()
                && localShard.getTopology().findJurisdiction(destination).isEmpty()) {
            return Failures.createInvalid("the destination jurisdiction does not exist");
        }
        for (String name : List.of(destination, localShard.getJurisdiction().name())) {
            if (!destination.isEmpty() && isAwaitingEnable(name)) {
                return Failures.createInvalid("moves to and from " + name + " need 'jurisdiction enable " + name + "'");
            }
        }
        Placement placement = customer.getPlacement();
        Response.Builder refusal = HoldCommands.checkHolds(placement, command);
        if (refusal != null) {
            return refusal;
        }
        if (command.hasExpectedEpoch() && command.getExpectedEpoch() != placement.getEpoch()) {
            return refuseEpoch(placement, command.getExpectedEpoch());
        }
        Move undecided = Moves.findUndecided(placement);
        if (undecided != null) {
            return isSameMove(undecided, command) ? joinMove(customer, request, undecided, change) : refuseDuringMove();
        }
        if (!destination.isEmpty()
                && placement.getMovesList().stream()
                                .filter(other -> !Moves.isFinished(other))
                                .count()
                        >= Limits.MAX_RETAINED_MOVES) {
            return Failures.create(
                    FailureCode.FAILURE_CODE_MOVE_IN_PROGRESS,
                    "the customer already has " + Limits.MAX_RETAINED_MOVES + " unfinished moves");
        }
        counters.count(Counter.MOVES_STARTED);
        Move.Builder move = Move.newBuilder()
                .setAttempt(placement.getAttempt() + 1)
                .setDestinationJurisdiction(destination)
                .setDestinationHome(command.getPurge() ? placement.getHome() : command.getDestinationHome())
                .setPurge(command.getPurge())
                .setErasesReadNumbers(command.getPurge() && localShard.isLevelActive(FeatureSet.RELEASE_0_5_LEVEL))
                .setArrivalAttempt(
                        Moves.getArrivalAttempt(customer.getAppliedHeader().getGeneration(), placement))
                .setEpoch(placement.getEpoch())
                .setStartEpoch(placement.getEpoch())
                .setStartedAtMillis(clock.getWallMillis());
        if (destination.isEmpty()) {
            move.addAllUnreadLinks(driver.getBackupInbox().listUnreadLinks(customer));
            Moves.commit(change, placement, move.build());
            if (localShard.isLevelActive(FeatureSet.RELEASE_0_5_LEVEL)) {
                ErasedLinks links = new ErasedLinks(change.getHeader().getCommitTime());
                customer.visitPendingMutations(links::addPendingRecord);
                links.keepLinks(
                        store,
                        customer.getDigest(),
                        customer.readLastCommitTime(),
                        localShard.isLevelActive(FeatureSet.RELEASE_0_6_LEVEL),
                        change);
            }
        } else {
            Moves.putMove(change, placement.toBuilder().setAttempt(move.getAttempt()), move);
        }
        return describeMove(
                customer, change.getHeader().getPlacement().getMovesList().getLast());
    }

    /** Answers a request for the undecided {@code move}, and frees the fields in which the caller stores its keyed result. */
    private Response.Builder joinMove(OwnedCustomer customer, Request request, Move move, Change.Builder change) {
        driver.observeJoin(customer.getDigest());
        if (request.getIdempotencyKey().isEmpty()) {
            return describeMove(customer, move);
        }
        Move.Builder joined = move.toBuilder().clearIdempotencyKeyDigest().clearStoredResult();
        if (!move.getIdempotencyKeyDigest().isEmpty()) {
            joined.addEarlierResults(KeyedResult.newBuilder()
                    .setIdempotencyKeyDigest(move.getIdempotencyKeyDigest())
                    .setStoredResult(move.getStoredResult()));
        }
        if (joined.getEarlierResultsCount() >= Limits.MAX_KEYS_PER_MOVE) {
            return Failures.create(
                    FailureCode.FAILURE_CODE_MOVE_IN_PROGRESS,
                    "this move is in progress and already has " + Limits.MAX_KEYS_PER_MOVE
                            + " idempotency keys; use one of them, or read the status of move "
                            + new MoveId(customer.getDigest(), move.getAttempt()));
        }
        Moves.putMove(change, customer.getPlacement().toBuilder(), joined);
        return describeMove(customer, move);
    }

    /**
     * Returns the move that took an absent customer away, if {@code request} asks for the same one. A request with another
     * idempotency key gets none if a repeat could end differently, since the key cannot be stored here.
     */
    Response.@Nullable Builder findDeparture(OwnedCustomer customer, Request request) {
        StartMove command = request.getStartMove();
        // An erasure is final, and its key has another digest if the request names the customer by digest.
        boolean isPlainErasure = command.getDestinationJurisdiction().isEmpty()
                && (!command.hasExpectedEpoch()
                        || command.getExpectedEpoch() + 1
                                == customer.getPlacement().getEpoch());
        if (!request.getIdempotencyKeyDigest().isEmpty() && !isPlainErasure && !Requests.isEpochQuery(request)) {
            return null;
        }
        Move move = Moves.find(customer.getPlacement(), customer.getPlacement().getAttempt());
        if (move == null || !Moves.isCommitted(move) || move.getGrantsClaim() || !isSameMove(move, command)) {
            return null;
        }
        boolean isNew = !Requests.isErase(request)
                && namesEpoch(request)
                && !Moves.hasStartEpoch(move, command.getExpectedEpoch());
        return isNew ? null : describeMove(customer, move);
    }

    /** Returns whether nothing in a request that {@link #findDeparture} has answered shows that it precedes that move. */
    static boolean mayFollowDeparture(Request request) {
        return !Requests.isErase(request) && !namesEpoch(request) && request.getExpectedPlacementVersion() == 0;
    }

    private static boolean namesEpoch(Request request) {
        return request.getStartMove().hasExpectedEpoch() && !Requests.isEpochQuery(request);
    }

    Response.Builder getMove(OwnedCustomer customer, int attempt) {
        Move move = Moves.find(customer.getPlacement(), attempt);
        return move == null || move.getInbound()
                ? Failures.create(
                        FailureCode.FAILURE_CODE_RECORD_NOT_FOUND,
                        "no move with this id started in "
                                + localShard.getJurisdiction().name())
                : describeMove(customer, move);
    }

    Response.Builder abortMove(OwnedCustomer customer, int attempt, Change.Builder change) {
        Move move = Moves.find(customer.getPlacement(), attempt);
        if (move != null && Moves.isCommitted(move)) {
            Response.Builder refusal = Failures.create(
                    FailureCode.FAILURE_CODE_CONDITION_FAILED, "the move has cut over and can no longer be aborted");
            refusal.getFailureBuilder().setFenced(true);
            return refusal;
        }
        if (move == null || !Moves.isUndecided(move)) {
            return getMove(customer, attempt);
        }
        Placement placement = customer.getPlacement();
        Moves.abort(
                change, placement.toBuilder().setEpoch(placement.getEpoch() + 1).build(), move);
        return describeMove(
                customer, change.getHeader().getPlacement().getMovesList().getLast());
    }

    private static boolean isSameMove(Move move, StartMove command) {
        return move.getDestinationJurisdiction().equals(command.getDestinationJurisdiction())
                && (move.getPurge() || move.getDestinationHome() == command.getDestinationHome());
    }

    private Response.Builder describeMove(OwnedCustomer customer, Move move) {
        return Response.newBuilder().setMove(driver.describe(customer, move));
    }

    private static Response.Builder refuseEpoch(Placement placement, long expectedEpoch) {
        Response.Builder refusal = Failures.create(
                FailureCode.FAILURE_CODE_CONDITION_FAILED,
                "the customer has epoch " + placement.getEpoch() + ", not " + Long.toUnsignedString(expectedEpoch));
        refusal.getFailureBuilder().setHintEpoch(placement.getEpoch());
        return refusal;
    }

    private static Response.Builder refuseDuringMove() {
        return Failures.create(
                FailureCode.FAILURE_CODE_MOVE_IN_PROGRESS, "another move of the customer is in progress");
    }

    /** Some node may still lack such a jurisdiction, and would recover without asking it. */
    private boolean isAwaitingEnable(String jurisdiction) {
        return localShard.getTopology().addedJurisdictions().contains(jurisdiction)
                && !localShard
                        .getJurisdiction()
                        .features()
                        .active()
                        .jurisdictions()
                        .contains(jurisdiction);
    }
}
