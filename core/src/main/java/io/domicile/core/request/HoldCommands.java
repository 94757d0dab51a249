package io.domicile.core.request;

import io.domicile.core.customer.Failures;
import io.domicile.core.customer.Moves;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.state.Customers;
import io.domicile.protocol.Limits;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.HoldList;
import io.domicile.protocol.wire.LegalHold;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StartMove;
import io.domicile.protocol.wire.StoredRecord;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Evaluates the commands on legal holds. Their names are a record, and the placement has what they forbid. */
public final class HoldCommands {
    /** Stands for the holds that the placement has, if a restore or a recovery has lost their names. */
    public static final String RECOVERED_NAME = Requests.RECOVERED_HOLD_NAME;

    private HoldCommands() {}

    /** Returns the refusal of a move, an erasure or a purge, or null. A lost customer's records can be in a backup. */
    static Response.@Nullable Builder checkHolds(Placement placement, StartMove command) {
        boolean isMove =
                !command.getPurge() && !command.getDestinationJurisdiction().isEmpty();
        if (!(Customers.isResident(placement) || placement.getLost())
                || !(isMove ? placement.getBlocksMove() : placement.getHasHolds())) {
            return null;
        }
        String action = isMove ? "a move" : command.getPurge() ? "a purge" : "an erasure";
        return Failures.create(
                FailureCode.FAILURE_CODE_HOLD_ACTIVE,
                "a legal hold forbids " + action + " of the customer; 'customer hold list' shows the holds");
    }

    static HoldList readHolds(OwnedCustomer customer) {
        Placement placement = customer.getPlacement();
        StoredRecord record =
                placement.getHasHolds() && !placement.getLost() ? customer.getAppliedRecord(SystemKeys.HOLDS) : null;
        HoldList list = record == null
                ? HoldList.getDefaultInstance()
                : Slice.copyOf(record.getValue()).parseMessage(HoldList.parser());
        boolean isComplete = placement.getBlocksMove()
                ? blocksMove(list.getHoldsList())
                : !placement.getHasHolds() || list.getHoldsCount() > 0;
        return isComplete
                ? list
                : list.toBuilder()
                        .addHolds(
                                LegalHold.newBuilder().setName(RECOVERED_NAME).setBlocksMove(placement.getBlocksMove()))
                        .build();
    }

    /** Makes {@code change} put or remove a hold, unless the answer is a failure. Each edit changes the placement, so none is pending. */
    static Response.Builder editHolds(
            PlacementCommands placements, OwnedCustomer customer, Request request, Change.Builder change) {
        LegalHold hold = request.hasPutHold() ? request.getPutHold() : request.getRemoveHold();
        List<LegalHold> holds = new ArrayList<>(readHolds(customer).getHoldsList());
        boolean wasPresent = holds.removeIf(other -> other.getName().equals(hold.getName()));
        Move undecided = Moves.findUndecided(customer.getPlacement());
        if (request.hasRemoveHold() && !wasPresent) {
            return Failures.create(FailureCode.FAILURE_CODE_RECORD_NOT_FOUND, "the customer has no hold of this name");
        } else if (request.hasPutHold() && holds.size() >= Limits.MAX_HOLDS) {
            return Failures.create(
                    FailureCode.FAILURE_CODE_TOO_LARGE, "the customer already has " + Limits.MAX_HOLDS + " holds");
        } else if (request.hasPutHold() && hold.getBlocksMove() && undecided != null && !undecided.getPurge()) {
            // A recovery assumes that an audited move has finished, unless an audited order has aborted it.
            return Failures.create(
                    FailureCode.FAILURE_CODE_MOVE_IN_PROGRESS,
                    "a hold with blocks_move cannot be added during move "
                            + new MoveId(customer.getDigest(), undecided.getAttempt())
                            + "; abort the move with 'move abort' first");
        } else if (request.hasPutHold()) {
            holds.add(hold);
        }
        Placement.Builder placement = customer.getPlacement().toBuilder()
                .setHasHolds(!holds.isEmpty())
                .setBlocksMove(blocksMove(holds));
        if (!placement.getLost()) {
            change.addMutations(encodeHolds(holds, change));
        }
        change.getHeaderBuilder().setPlacement(placement);
        if (undecided != null && undecided.getPurge() && placement.getHasHolds()) {
            Moves.abort(change, placement.setEpoch(placement.getEpoch() + 1).build(), undecided);
        }
        Response.Builder response = placements.describe(placement);
        response.getPlacementBuilder()
                .getHoldsBuilder()
                .setCommitTime(change.getHeader().getCommitTime())
                .setHasHolds(placement.getHasHolds())
                .setBlocksMove(placement.getBlocksMove());
        return response;
    }

    /** Returns the mutation with which {@code change} stores {@code holds}. */
    public static StoredRecord encodeHolds(List<LegalHold> holds, Change.Builder change) {
        return StoredRecord.newBuilder()
                .setKey(SystemKeys.HOLDS)
                .setVersion(change.getHeader().getVersion() + 1)
                .setValue(HoldList.newBuilder().addAllHolds(holds).build().toByteString())
                .build();
    }

    /** Returns the holds of two states of the record whose order is unknown. A hold that either has is kept, in its stricter form. */
    static StoredRecord mergeHolds(StoredRecord first, StoredRecord second) {
        Map<String, LegalHold> holdsByName = new LinkedHashMap<>();
        for (StoredRecord record : List.of(first, second)) {
            for (LegalHold hold : Slice.copyOf(record.getValue())
                    .parseMessage(HoldList.parser())
                    .getHoldsList()) {
                holdsByName.merge(hold.getName(), hold, (known, other) -> known.getBlocksMove() ? known : other);
            }
        }
        return first.toBuilder()
                .setValue(HoldList.newBuilder()
                        .addAllHolds(holdsByName.values())
                        .build()
                        .toByteString())
                .build();
    }

    private static boolean blocksMove(List<LegalHold> holds) {
        return holds.stream().anyMatch(LegalHold::getBlocksMove);
    }
}
