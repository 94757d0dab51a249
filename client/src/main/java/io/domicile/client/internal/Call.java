package io.domicile.client.internal;

import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RequestId;
import io.domicile.protocol.wire.Response;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One request across all its attempts. A subclass receives the result. Only the core's thread may use it.
 *
 * <p>An unfinished call is in exactly one of: a link's queue, a link's attempts in flight, a probe's waiters, a group's
 * blocked calls, or the backoff queue. A call that times out stays there, marked as done, until it is next looked at.
 */
public abstract class Call {
    /** The value of a region index that is not known. */
    public static final int NONE = -1;

    private static final int MAX_RECORDED_REDIRECTS = 16;

    final Request request;

    /** The shard that an operator request addresses; null for a customer request. */
    final @Nullable ShardAddress target;

    // Set on admission.
    long startNanos;
    int partition;
    boolean needsResidence;

    @Nullable
    RequestId requestId;

    // The list of unfinished calls, in order of their deadlines.
    @Nullable
    Call older;

    @Nullable
    Call newer;

    boolean isDone;

    // Routing state.
    int home = NONE;
    long minSequence;
    boolean isRelayed;

    /** The client's region, for the requests that a home follows. */
    int clientRegion = NONE;

    /** The links that could not serve this call since its last backoff; null if there is none. */
    private @Nullable List<Link> triedLinks;

    /** The call tests whether its blocked group has a leader again. */
    boolean isTrial;

    int backoffCount;
    long retryNanos;

    // Residence state.
    private boolean hasResidence;
    private long residenceExpiryNanos;

    @Nullable
    Call awaitedProbe;

    /** The attempt count of {@link #awaitedProbe} when this call began to wait. */
    int probeAttemptsAtJoin;

    // Outcome state.
    boolean isInFlight;
    long sentNanos;
    boolean hasUnknownOutcome;

    @Nullable
    Failure lastFailure;

    int servedRegion = NONE;
    int attemptCount;
    int probeCount;
    private List<Integer> redirectRegions = List.of();

    /** Creates a call for a customer. The core sets the call id, the request id and the routing fields. */
    protected Call(Request request) {
        this(request, null);
    }

    /** Creates a call for one shard, or for a customer if {@code target} is null. */
    protected Call(Request request, @Nullable ShardAddress target) {
        this.request = request;
        this.target = target;
    }

    /** Called exactly once, with a result or a failure but never a redirect. It may submit calls, but not throw. */
    protected abstract void complete(Response response);

    /** Returns the index of the region that gave the final response, or {@link #NONE}. */
    public final int getServedRegion() {
        return servedRegion;
    }

    public final int getAttemptCount() {
        return attemptCount;
    }

    public final int getProbeCount() {
        return probeCount;
    }

    /** Returns the indexes of the regions that redirected this call or its probes. */
    public final List<Integer> getRedirectRegions() {
        return redirectRegions;
    }

    /** Completes a call that never reached a core. */
    public final void reject(Failure failure) {
        isDone = true;
        complete(Response.newBuilder().setFailure(failure).build());
    }

    /** Returns whether nobody waits for the result any longer. */
    boolean isAbandoned() {
        return isDone;
    }

    final boolean canChangeState() {
        return requestId != null || request.hasAbortMove() || request.hasRetireDisk() || request.hasForceRebuild();
    }

    final void extendResidence(long expiryNanos) {
        if (!hasResidence || expiryNanos - residenceExpiryNanos > 0) {
            hasResidence = true;
            residenceExpiryNanos = expiryNanos;
        }
    }

    final boolean maySendAt(long nowNanos) {
        return !needsResidence || (hasResidence && nowNanos - residenceExpiryNanos < 0);
    }

    /** Records that the attempt in flight will get no usable response. */
    final void abandonAttempt() {
        isInFlight = false;
        hasUnknownOutcome |= canChangeState();
    }

    final Request startAttempt(long callId, long nowNanos) {
        isInFlight = true;
        sentNanos = nowNanos;
        attemptCount++;
        Request.Builder attempt = request.toBuilder()
                .setCallId(callId)
                .setMinSequence(minSequence)
                .setRelay(isRelayed)
                .setAfterUnknownOutcome(hasUnknownOutcome);
        if (requestId != null) {
            attempt.setRequestId(requestId);
        }
        if (clientRegion != NONE) {
            attempt.setClientRegion(clientRegion);
        }
        return attempt.build();
    }

    final boolean hasTried(Link link) {
        return triedLinks != null && triedLinks.contains(link);
    }

    final void markTried(Link link) {
        if (triedLinks == null) {
            triedLinks = new ArrayList<>(3);
        }
        if (!triedLinks.contains(link)) {
            triedLinks.add(link);
        }
    }

    /** Makes every replica eligible again, before the call waits. */
    final void resetRouting() {
        triedLinks = null;
        isTrial = false;
        isRelayed = false;
    }

    final void recordRedirect(int region) {
        if (redirectRegions.isEmpty()) {
            redirectRegions = new ArrayList<>(2);
        }
        if (redirectRegions.size() < MAX_RECORDED_REDIRECTS) {
            redirectRegions.add(region);
        }
    }
}
