package io.domicile.core.request;

import io.domicile.core.command.CommandEvaluator;
import io.domicile.core.command.Evaluation;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;

/** Evaluates the commands that name a move by its id. They store no result, and the customer need not be resident. */
final class MoveReferenceEvaluator implements CommandEvaluator {
    private final PlacementCommands placements;

    MoveReferenceEvaluator(PlacementCommands placements) {
        this.placements = placements;
    }

    @Override
    public Evaluation evaluate(OwnedCustomer customer, RequestView view, Evaluation evaluation) {
        Request request = view.toMessage();
        if (request.hasGetMove()) {
            return evaluation.reply(
                    placements.getMove(customer, request.getGetMove().getAttempt()));
        }
        Change.Builder change = customer.createChange();
        Response.Builder response =
                placements.abortMove(customer, request.getAbortMove().getAttempt(), change);
        if (change.getHeader().hasPlacement()) {
            return evaluation
                    .setChange(change)
                    .addResponse(response)
                    .addResidence(change.getHeader().getPlacement())
                    .replyAfterCommit();
        }
        return customer.tryConfirmByQuorum() ? evaluation.reply(response) : evaluation.retry();
    }
}
