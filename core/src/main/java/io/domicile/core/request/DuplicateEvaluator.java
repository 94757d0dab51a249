package io.domicile.core.request;

import io.domicile.core.command.CommandEvaluator;
import io.domicile.core.command.Evaluation;
import io.domicile.core.customer.Failures;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.LocalShard;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Response;

/** Evaluates the export and the erasure of the records that a recovery has quarantined as a duplicate of a customer abroad. */
final class DuplicateEvaluator implements CommandEvaluator {
    private final LocalShard localShard;
    private final PlacementCommands placements;
    private final ReadEvaluator reads;

    DuplicateEvaluator(LocalShard localShard, PlacementCommands placements, ReadEvaluator reads) {
        this.localShard = localShard;
        this.placements = placements;
        this.reads = reads;
    }

    @Override
    public Evaluation evaluate(OwnedCustomer customer, RequestView request, Evaluation evaluation) {
        Placement placement = customer.getPlacement();
        if (!Quarantine.isDuplicate(placement)) {
            return customer.tryConfirmByQuorum()
                    ? evaluation.reply(describeMissingDuplicate(placement, request))
                    : evaluation.retry();
        } else if (request.hasScan()) {
            return reads.evaluate(customer, request, evaluation);
        }
        Change.Builder change = QuarantineCommands.eraseDuplicate(placement, customer.createChange());
        return evaluation
                .setChange(change)
                .addResponse(placements.describe(placement))
                .addResidence(change.getHeader().getPlacement())
                .replyAfterCommit();
    }

    @Override
    public void tryReads(RequestView request) {
        reads.tryReads(request);
    }

    private Response.Builder describeMissingDuplicate(Placement placement, RequestView request) {
        // An erased customer stores no result, and the goal of the earlier attempt is reached.
        boolean isRepeatedErasure = !request.hasScan() && request.getAfterUnknownOutcome();
        return isRepeatedErasure
                ? placements.describe(placement)
                : Failures.create(
                        FailureCode.FAILURE_CODE_CONDITION_FAILED,
                        localShard.getJurisdiction().name() + " has no duplicate of the customer");
    }
}
