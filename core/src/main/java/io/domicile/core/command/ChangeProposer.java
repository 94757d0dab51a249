package io.domicile.core.command;

import io.domicile.core.customer.Failures;
import io.domicile.core.host.Responder;
import io.domicile.core.routing.LargePartLimiter;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.state.Completion;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Response;

/** Performs an {@link Evaluation}. No other class proposes the change of a command, or sends its response. */
public final class ChangeProposer {
    private static final Response LOST_PROPOSAL = Failures.create(
                    FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN, "the leader changed before the write was committed")
            .build();
    private static final Response LOST_STATE =
            Failures.createUnavailable("the leader changed during the request").build();

    private final LocalClock clock;
    private final ResponseWriter responses;
    private final LargePartLimiter largeParts;
    private final Evaluation reusableEvaluation;

    public ChangeProposer(LocalClock clock, ResponseWriter responses, LargePartLimiter largeParts) {
        this.clock = clock;
        this.responses = responses;
        this.largeParts = largeParts;
        reusableEvaluation = new Evaluation(responses);
    }

    /** Returns the shard's empty evaluation. The caller ends its use with {@link Evaluation#clear}, also after an exception. */
    public Evaluation beginEvaluation() {
        responses.beginResponse();
        return reusableEvaluation;
    }

    /** Proposes the change of {@code evaluation}, and answers the call now or later. Returns false if the request must run again. */
    public boolean performEvaluation(OwnedCustomer customer, Evaluation evaluation, Responder responder, long callId) {
        Evaluation.Outcome outcome = evaluation.getOutcome();
        boolean awaitsCommit = outcome == Evaluation.Outcome.REPLY_AFTER_COMMIT;
        if (evaluation.getChange().getLength() > 0) {
            Response failure = evaluation.isRepeatable() ? LOST_STATE : LOST_PROPOSAL;
            proposeChange(
                    customer,
                    evaluation,
                    awaitsCommit
                            ? responses.deferResponse(
                                    responder, callId, failure, evaluation.isCommitTimed() ? clock : null)
                            : Completion.IGNORE);
        } else if (awaitsCommit) {
            customer.awaitPending(responses.deferResponse(responder, callId, LOST_STATE, null));
        }
        if (outcome == Evaluation.Outcome.REPLY || outcome == Evaluation.Outcome.REFUSAL) {
            responses.sendResponse(responder, callId);
        } else if (outcome == Evaluation.Outcome.REMOTE_REPLY) {
            evaluation.getRemoteCall().start(responses.bindCall(responder, callId));
        }
        return outcome != Evaluation.Outcome.RETRY;
    }

    private void proposeChange(OwnedCustomer customer, Evaluation evaluation, Completion completion) {
        customer.propose(evaluation.getChange().getSlice(), completion);
        customer.setReadDeadline(evaluation.getReadDeadlineMillis());
        if (evaluation.getLargePartBytes() > 0) {
            largeParts.trackProposal(customer, evaluation.getLargePartBytes());
        }
    }
}
