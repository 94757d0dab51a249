package io.domicile.core.request;

import io.domicile.core.command.Evaluation;
import io.domicile.core.customer.Failures;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.result.ResultStore;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LocalShard;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.ImportKeys;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.storage.RecordStore;
import org.jspecify.annotations.Nullable;

/** Evaluates the writes other than transactions. Each fills a {@link Change} message, which is discarded if it fails. */
final class PlacementEvaluator extends WriteEvaluator {
    private final LocalShard localShard;
    private final RecordStore store;
    private final PlacementCommands placements;
    private final RestoreCommand restores;

    PlacementEvaluator(
            LocalShard localShard,
            Counters counters,
            RecordStore store,
            WriteLimits limits,
            ResultStore results,
            PlacementCommands placements,
            RestoreCommand restores) {
        super(counters, limits, results);
        this.localShard = localShard;
        this.store = store;
        this.placements = placements;
        this.restores = restores;
    }

    @Override
    Response.@Nullable Builder checkPreconditions(OwnedCustomer customer, RequestView request) {
        return placements.checkAdmission(customer, request.toMessage());
    }

    @Override
    Evaluation evaluateNewWrite(OwnedCustomer customer, RequestView request, Evaluation evaluation) {
        Change.Builder change = customer.createChange();
        Response.Builder answer = evaluateCommand(customer, request.toMessage(), change);
        if (answer.getFailure().equals(PeerSalvage.AWAITING_PEERS) || answer.hasResultPage()) {
            // Neither answer may be stored as the request's result.
            return replyAfterCommit(customer, evaluation.addResponse(answer));
        } else if (answer.hasFailure()) {
            return reportFailure(customer, request, answer.getFailure(), evaluation);
        }
        results.addCommandResult(
                customer, request, evaluation.addResponse(answer).getResponse().getSlice(), header, change);
        Placement placement =
                change.getHeader().hasPlacement() ? change.getHeader().getPlacement() : customer.getPlacement();
        return addLeaderState(customer, placement, evaluation.setChange(change)).replyAfterCommit();
    }

    @Override
    void tryRecordReads(RequestView request) {
        if (request.getCommandCase() == Request.CommandCase.START_MOVE) {
            store.getRecord(Requests.getDigest(request.toMessage()), SystemKeys.CREATION);
        }
    }

    private Response.Builder evaluateCommand(OwnedCustomer customer, Request command, Change.Builder change) {
        return switch (command.getCommandCase()) {
            case CREATE_CUSTOMER -> placements.create(customer, command.getCreateCustomer(), change);
            case RELEASE_CUSTOMER -> QuarantineCommands.releaseCustomer(placements, customer.getPlacement(), change);
            case PREPARE_RESTORE ->
                QuarantineCommands.prepareRestore(
                        placements, customer.getPlacement(), command.getPrepareRestore(), change);
            case PUT_HOLD, REMOVE_HOLD -> HoldCommands.editHolds(placements, customer, command, change);
            case REHOME -> placements.rehome(customer, command, change);
            case RESTORE_RECORDS -> restores.restorePart(customer, command.getRestoreRecords(), change);
            case IMPORT_KEYS -> importKeys(customer, command.getImportKeys(), change);
            case START_MOVE -> placements.startMove(customer, command, change);
            default -> throw new IllegalArgumentException("command " + command.getCommandCase() + " has no evaluator");
        };
    }

    private Response.Builder importKeys(OwnedCustomer customer, ImportKeys command, Change.Builder change) {
        if (!localShard.isLevelActive(FeatureSet.RELEASE_0_5_LEVEL)) {
            return Failures.create(
                    FailureCode.FAILURE_CODE_CONDITION_FAILED,
                    "idempotency_keys can be imported only after 'upgrade finalize'");
        }
        results.importKeys(customer, command, change);
        return placements.describe(customer.getPlacement());
    }
}
