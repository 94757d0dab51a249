package io.domicile.core.request;

import io.domicile.core.command.CommandEvaluator;
import io.domicile.core.command.Evaluation;
import io.domicile.core.move.Locator;
import io.domicile.core.result.ResultStore;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.LocalShard;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import java.util.Objects;
import java.util.function.Consumer;

/** Answers a command whose customer does not reside here: with a result that the tombstone keeps, a hint, or a denial. */
final class AbsenceEvaluator implements CommandEvaluator {
    private final LocalShard localShard;
    private final ResultStore results;
    private final PlacementCommands placements;
    private final Locator locator;

    AbsenceEvaluator(LocalShard localShard, ResultStore results, PlacementCommands placements, Locator locator) {
        this.localShard = localShard;
        this.results = results;
        this.placements = placements;
        this.locator = locator;
    }

    @Override
    public Evaluation evaluate(OwnedCustomer customer, RequestView view, Evaluation evaluation) {
        Request request = view.toMessage();
        // The denial of a probe also ends the writes and quorum reads that wait for it.
        boolean needsQuorum = request.hasProbe() ? !request.getAcceptsLeaseDenial() : view.isWrite();
        if (needsQuorum && !customer.tryConfirmByQuorum()) {
            return evaluation.retry();
        }
        Response.Builder stored = request.hasCreateCustomer() || request.hasStartMove()
                ? results.findTombstoneAnswer(customer, view)
                : null;
        if (stored != null) {
            return evaluation.reply(stored);
        } else if (request.hasCreateCustomer()) {
            return evaluation.reply(placements.create(customer, request.getCreateCustomer(), customer.createChange()));
        }
        Response.Builder departure = request.hasStartMove() ? placements.findDeparture(customer, request) : null;
        if (departure == null) {
            return denyResidence(customer, request, evaluation);
        }
        return PlacementCommands.mayFollowDeparture(request)
                ? evaluation.replyRemotely(responder -> answerIfAtDestination(customer, request, departure, responder))
                : evaluation.reply(departure);
    }

    private Evaluation denyResidence(OwnedCustomer customer, Request request, Evaluation evaluation) {
        Response.Builder absence = describeAbsence(customer, request);
        Failure failure = absence.getFailure();
        if (!customer.hasHeader()
                && (Requests.isErase(request) || request.getStartMove().getPurge() || request.hasPrepareRestore())
                && failure.getCode() == FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND) {
            return evaluation.reply(
                    Objects.requireNonNullElse(placements.markIfForgotten(customer, evaluation), absence));
        } else if (request.hasLocate() && failure.getCode() == FailureCode.FAILURE_CODE_WRONG_JURISDICTION) {
            return evaluation.replyRemotely(responder -> locator.locate(customer.getDigest(), failure, responder));
        }
        return evaluation.reply(absence);
    }

    /** Once the customer has moved on, {@code departure} would report a new request as done. */
    private void answerIfAtDestination(
            OwnedCustomer customer, Request request, Response.Builder departure, Consumer<Response.Builder> responder) {
        Response.Builder absence = describeAbsence(customer, request);
        String destination = request.getStartMove().getDestinationJurisdiction();
        int attempt = customer.getPlacement().getAttempt();
        locator.locateArrival(customer.getDigest(), absence.getFailure(), attempt, location -> {
            if (location.hasFailure()
                    && location.getFailure().getCode() != FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND) {
                responder.accept(location);
            } else {
                responder.accept(location.getPlacement().getJurisdiction().equals(destination) ? departure : absence);
            }
        });
    }

    private Response.Builder describeAbsence(OwnedCustomer customer, Request request) {
        return results.describeDepartedResults(
                customer,
                Refusals.describeAbsence(
                        customer.getAppliedHeader(),
                        request.getIssuer(),
                        localShard.getJurisdiction().name()));
    }
}
