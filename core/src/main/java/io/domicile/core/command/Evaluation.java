package io.domicile.core.command;

import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Response;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The effects of one command: at most one change, a response, and when to send it. {@link ChangeProposer} performs them.
 * A shard reuses one object, and zeroes its buffers after each command.
 */
public final class Evaluation {
    /** What happens to the request once its change, if any, is proposed. */
    public enum Outcome {
        /** It runs again after the customer's next change, or after the quorum or the step that it has requested. */
        RETRY,
        REPLY,
        /** Like {@link #REPLY}, for a request that the shard cannot serve now. */
        REFUSAL,
        /** The response waits for the commit of all proposals of the customer. */
        REPLY_AFTER_COMMIT,
        /** Another jurisdiction provides the response. */
        REMOTE_REPLY
    }

    /** Obtains a response, and passes it to {@code responder} exactly once. */
    @FunctionalInterface
    public interface RemoteCall {
        void start(Consumer<Response.Builder> responder);
    }

    private final ResponseWriter responses;
    private final ProtoWriter response;
    private final ProtoWriter change = new ProtoWriter();
    private @Nullable Outcome outcome;
    private boolean isRepeatable;
    private boolean isCommitTimed;
    private long readDeadlineMillis;
    private long largePartBytes;
    private @Nullable RemoteCall remoteCall;

    Evaluation(ResponseWriter responses) {
        this.responses = responses;
        response = responses.beginResponse();
    }

    /** Returns the buffer for the fields of the {@link Response}. */
    public ProtoWriter getResponse() {
        return response;
    }

    /** Returns the buffer for the fields of the {@link Change}. Whatever it contains is proposed, with every outcome. */
    public ProtoWriter getChange() {
        return change;
    }

    public Outcome getOutcome() {
        return Objects.requireNonNull(outcome, "the evaluator has set no outcome");
    }

    public Evaluation addResponse(Response fields) {
        response.writeFields(fields);
        return this;
    }

    public Evaluation addResponse(Response.Builder fields) {
        return addResponse(fields.build());
    }

    /** Adds the confirmation of residence to the response. */
    public Evaluation addResidence(Placement placement) {
        responses.markResidence(placement);
        return this;
    }

    public Evaluation discardResponse() {
        response.clear();
        return this;
    }

    public Evaluation setChange(Change.Builder newChange) {
        change.clear();
        change.writeFields(newChange.build());
        return this;
    }

    /** States that a repeat of the request is harmless. If the leader changes before the commit, it is then unavailable, not unknown. */
    public Evaluation markRepeatable() {
        isRepeatable = true;
        return this;
    }

    /** Adds the duration of the change's commit to the response. */
    public Evaluation markCommitTimed() {
        isCommitTimed = true;
        return this;
    }

    /** States that the change depends on a record that expires at {@code deadlineMillis}, unless that is 0. */
    public Evaluation setReadDeadline(long deadlineMillis) {
        readDeadlineMillis = deadlineMillis;
        return this;
    }

    /** Charges {@code byteCount} to the shard's limit on large transaction parts until the change is committed. */
    public Evaluation setLargePartBytes(long byteCount) {
        largePartBytes = byteCount;
        return this;
    }

    public Evaluation retry() {
        return setOutcome(Outcome.RETRY);
    }

    public Evaluation reply() {
        return setOutcome(Outcome.REPLY);
    }

    public Evaluation reply(Response.Builder fields) {
        return addResponse(fields).reply();
    }

    public Evaluation refuse(Response failure) {
        return addResponse(failure).setOutcome(Outcome.REFUSAL);
    }

    public Evaluation replyAfterCommit() {
        return setOutcome(Outcome.REPLY_AFTER_COMMIT);
    }

    public Evaluation replyRemotely(RemoteCall call) {
        remoteCall = call;
        return setOutcome(Outcome.REMOTE_REPLY);
    }

    /** Zeroes the buffers, and restores the empty state. */
    public void clear() {
        response.clear();
        change.clear();
        outcome = null;
        isRepeatable = false;
        isCommitTimed = false;
        readDeadlineMillis = 0;
        largePartBytes = 0;
        remoteCall = null;
    }

    boolean isCommitTimed() {
        return isCommitTimed;
    }

    boolean isRepeatable() {
        return isRepeatable;
    }

    long getReadDeadlineMillis() {
        return readDeadlineMillis;
    }

    long getLargePartBytes() {
        return largePartBytes;
    }

    RemoteCall getRemoteCall() {
        return Objects.requireNonNull(remoteCall);
    }

    private Evaluation setOutcome(Outcome newOutcome) {
        outcome = newOutcome;
        return this;
    }
}
