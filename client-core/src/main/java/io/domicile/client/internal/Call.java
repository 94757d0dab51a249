package io.domicile.client.internal;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RequestValidator;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.Request;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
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

    /** The client and the shard each truncate their clock to milliseconds. */
    private static final long DEADLINE_ROUNDING_MILLIS = 2;

    /** No round of attempts starts in this fraction of the timeout, or in this time if it is shorter. */
    private static final int FINAL_ROUND_DIVISOR = 20;

    private static final long MAX_FINAL_ROUND_MILLIS = 200;

    private static final int MAX_RECORDED_REDIRECTS = 16;

    /** The longest timeout. The result of an older call may have expired before another attempt arrives. */
    private static final long MAX_AGE_MILLIS = Limits.REQUEST_ID_RETENTION_MILLIS / 2;

    private static final FastThreadLocal<RequestView> REQUEST_VIEW = new FastThreadLocal<>() {
        @Override
        protected RequestView initialValue() {
            return new RequestView();
        }
    };

    private static final Slice NO_REQUEST = new Slice();

    // The request is validated and encoded on the caller's thread, so the core reads one array, not an object graph.
    long digestHigh;
    long digestLow;
    Request.CommandCase command = Request.CommandCase.COMMAND_NOT_SET;
    boolean isQuorumRead;
    boolean isWrite;
    private boolean canChangeState;
    boolean needsResidence;

    /** Customers stay locked until it has run, so it overtakes the calls that wait for a window. */
    boolean releasesLocks;

    @Nullable
    Failure validationFailure;

    private Slice encodedRequest = NO_REQUEST;
    private int requestBytes;
    private ByteString issuer = ByteString.EMPTY;

    /** The fields of a placement command that only an attempt with a placement version carries; otherwise null. */
    private Request.@Nullable Builder placementFields;

    /** The shard that an operator request addresses; null for a customer request. */
    @Nullable
    ShardAddress target;

    // Set on admission.
    long startNanos;

    /** It is 0 for the client's own calls, which have no timeout. */
    int timeoutMillis;

    int partition;

    RequestIds.@Nullable Id requestId;

    // The list of unfinished calls, in order of their deadlines.
    @Nullable
    Call older;

    @Nullable
    Call newer;

    boolean isDone;

    // Routing state.
    int home = NONE;
    long minSequence;

    /** The incarnation of the jurisdiction in which {@link #minSequence} counts. */
    int incarnation;

    boolean isRelayed;

    /** A reading of a shard's clock that was taken while this call was open and young enough, or 0. */
    private long clockReading;

    /** The client's region, for the requests that a home follows. */
    int clientRegion = NONE;

    /** The links that could not serve this call since its last backoff; null if there is none. */
    private @Nullable List<Link> triedLinks;

    /** The call tests whether its blocked group has a leader again. */
    boolean isTrial;

    int backoffCount;
    long retryNanos;

    /** The budget from which the next attempt needs a token, because the last one was refused as overloaded. */
    @Nullable
    RetryBudget refusingBudget;

    /** The budget whose token the call holds until its next response. */
    @Nullable
    RetryBudget tokenSource;

    // Residence state.
    private boolean hasResidence;
    private long residenceExpiryNanos;
    boolean isConfirmedByFilter;

    @Nullable
    Call awaitedProbe;

    /** The attempt count of {@link #awaitedProbe} when this call began to wait. */
    int probeAttemptsAtJoin;

    // Outcome state.
    boolean isInFlight;
    long callId;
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
        this(new Slice().wrap(request.toByteArray()), target);
    }

    /** The same for an encoded {@link Request}. The call keeps {@code encoded}, whose bytes must not change. */
    protected Call(Slice encoded, @Nullable ShardAddress target) {
        setRequest(encoded, target);
    }

    /** Creates a call that needs {@link #setRequest} before it is submitted. */
    protected Call() {}

    /** Like {@link #setRequest} for a valid transaction, which need not be decoded again. */
    protected final void setTransaction(
            Slice encoded, Digest digest, ByteString issuer, boolean isQuorumRead, boolean isWrite) {
        digestHigh = digest.high();
        digestLow = digest.low();
        command = Request.CommandCase.TRANSACTION;
        this.isQuorumRead = isQuorumRead;
        this.isWrite = isWrite;
        canChangeState = isWrite;
        needsResidence = true;
        encodedRequest = encoded;
        requestBytes = encoded.getLength();
        this.issuer = issuer;
    }

    /** Validates the request of a new or a reset call. */
    protected final void setRequest(Slice encoded, @Nullable ShardAddress target) {
        RequestView request = REQUEST_VIEW.get().wrap(encoded);
        digestHigh = request.getDigestHigh();
        digestLow = request.getDigestLow();
        command = request.getCommandCase();
        isQuorumRead = request.getQuorumRead();
        isWrite = request.isWrite();
        canChangeState = request.canChangeState();
        validationFailure = RequestValidator.validate(request);
        boolean isPlacementCommand = command == Request.CommandCase.REHOME
                || command == Request.CommandCase.START_MOVE
                || command == Request.CommandCase.CREATE_CUSTOMER;
        placementFields = isPlacementCommand ? Request.newBuilder() : null;
        if (placementFields != null
                && !request.toMessage().getIdempotencyKeyDigest().isEmpty()) {
            // The former jurisdiction of a customer finds the result by the digest, and must not receive the key.
            placementFields.setIdempotencyKey(request.toMessage().getIdempotencyKey());
            request.wrap(encoded.wrap(request.toMessage().toBuilder()
                    .clearIdempotencyKey()
                    .build()
                    .toByteArray()));
        }
        needsResidence = request.needsResidence();
        encodedRequest = encoded;
        requestBytes = encoded.getLength();
        issuer = request.getIssuer().toByteString();
        this.target = target;
        request.clear();
    }

    /**
     * Restores the state that {@link #setRequest} does not set. Only a call that has completed with records may be
     * reset, because the core holds no reference to it then.
     */
    protected final void resetCall() {
        encodedRequest = NO_REQUEST;
        releasesLocks = false;
        startNanos = 0;
        timeoutMillis = 0;
        refusingBudget = null;
        tokenSource = null;
        partition = 0;
        requestId = null;
        isDone = false;
        home = NONE;
        minSequence = 0;
        incarnation = 0;
        clockReading = 0;
        clientRegion = NONE;
        resetRouting();
        backoffCount = 0;
        retryNanos = 0;
        hasResidence = false;
        isConfirmedByFilter = false;
        residenceExpiryNanos = 0;
        probeAttemptsAtJoin = 0;
        isInFlight = false;
        callId = 0;
        sentNanos = 0;
        hasUnknownOutcome = false;
        lastFailure = null;
        servedRegion = NONE;
        attemptCount = 0;
        probeCount = 0;
        redirectRegions = List.of();
    }

    /**
     * Called exactly once, with a result or a failure but never a redirect. {@code response} is valid only during the
     * call. It may submit calls, but not throw.
     */
    protected abstract void complete(ResponseView response);

    /** Reads the objects that {@link #complete} needs, so that they are in the CPU cache. The result has no meaning. */
    protected int prefetchReceiver() {
        return 0;
    }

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
        complete(ResponseView.of(failure));
    }

    /** Returns whether nobody waits for the result any longer. */
    boolean isAbandoned() {
        return isDone;
    }

    final ByteString getIssuer() {
        return issuer;
    }

    final Digest getDigest() {
        return new Digest(digestHigh, digestLow);
    }

    public final int getPartition(Topology topology) {
        return topology.getPartition(digestHigh, digestLow);
    }

    final int getRequestBytes() {
        return requestBytes;
    }

    /** Loads the call into the CPU cache. The result has no meaning. */
    final long prefetchFields() {
        return sentNanos + requestBytes + probeCount + (newer == null ? 0 : 1);
    }

    /** The same for the objects that the next step of the call needs. */
    final long prefetchReferences() {
        return isInFlight ? prefetchReceiver() : encodedRequest.getArray().length;
    }

    final boolean accessesRecords() {
        return command == Request.CommandCase.TRANSACTION || command == Request.CommandCase.SCAN;
    }

    /**
     * Returns whether two thirds of the timeout have passed. A throttled queue whose oldest call is overdue sends its newest
     * first, or every call would wait until just before its deadline.
     */
    final boolean isOverdue(long nowNanos) {
        return getAgeMillis(nowNanos) * 3 >= 2 * getNominalTimeoutMillis();
    }

    /** Returns whether this is one of the client's own calls, and so old that an application's would have timed out. */
    final boolean hasOutlivedTimeout(long nowNanos) {
        return timeoutMillis == 0 && getAgeMillis(nowNanos) >= getNominalTimeoutMillis();
    }

    /** Returns the timeout by which queues order this call, even if it has none. */
    long getNominalTimeoutMillis() {
        return timeoutMillis > 0 ? timeoutMillis : ClientSettings.DEFAULT.requestTimeoutMillis();
    }

    /** Returns whether a shard may consider the deadline passed. The call itself expires only at a later tick. */
    final boolean isPastDeadline(long nowNanos) {
        return timeoutMillis > 0 && getAgeMillis(nowNanos) >= timeoutMillis - DEADLINE_ROUNDING_MILLIS;
    }

    /** Returns whether a further round of attempts could be in flight at the deadline, and make a definite failure unknown. */
    final boolean isTooLateForRetry(long nowNanos) {
        return canChangeState
                && !hasUnknownOutcome
                && !isDone
                && timeoutMillis > 0
                && timeoutMillis - getAgeMillis(nowNanos)
                        < Math.min(timeoutMillis / FINAL_ROUND_DIVISOR, MAX_FINAL_ROUND_MILLIS);
    }

    final boolean canChangeState() {
        return canChangeState;
    }

    final void extendResidence(long expiryNanos) {
        if (!hasResidence || expiryNanos - residenceExpiryNanos > 0) {
            hasResidence = true;
            residenceExpiryNanos = expiryNanos;
        }
    }

    final long getResidenceExpiryNanos() {
        return residenceExpiryNanos;
    }

    final boolean maySendAt(long nowNanos) {
        return !needsResidence || isResidenceConfirmed(nowNanos);
    }

    private boolean isResidenceConfirmed(long nowNanos) {
        return hasResidence && nowNanos - residenceExpiryNanos < 0;
    }

    /** Adopts the version in a refusal of the last attempt, which also confirms residence. */
    final void adoptPlacementVersion(long version) {
        if (placementFields != null) {
            placementFields.setExpectedPlacementVersion(version);
            extendResidence(sentNanos + ResidenceChecker.WINDOW_NANOS);
        }
    }

    /** Adopts a link's last clock reading, unless an earlier attempt may have taken effect. */
    final void offerClockReading(long reading, long nowNanos) {
        if (isWrite && reading != 0 && !isRelayed && !hasUnknownOutcome && getAgeMillis(nowNanos) <= MAX_AGE_MILLIS) {
            clockReading = reading;
        }
    }

    /**
     * Adopts the reading in a refusal, or returns false if the result of an earlier attempt may have expired. The wall
     * clock reveals a suspension of this machine, during which the monotonic clock stands still.
     */
    final boolean renewClockReading(long reading, long nowNanos, long wallMillis) {
        if (requestId == null
                || getAgeMillis(nowNanos) > MAX_AGE_MILLIS
                || (hasUnknownOutcome && wallMillis - requestId.createdAtMillis() > MAX_AGE_MILLIS)) {
            return false;
        }
        clockReading = reading;
        return true;
    }

    private long getAgeMillis(long nowNanos) {
        return TimeUnit.NANOSECONDS.toMillis(nowNanos - startNanos);
    }

    /** Records that the attempt in flight will get no usable response. */
    final void abandonAttempt() {
        isInFlight = false;
        hasUnknownOutcome |= canChangeState();
    }

    final void startAttempt(long newCallId, long nowNanos) {
        callId = newCallId;
        isInFlight = true;
        sentNanos = nowNanos;
        attemptCount++;
        endThrottling();
    }

    /** From now on, a timeout no longer reports that the call was held back. */
    final void endThrottling() {
        if (lastFailure != null && lastFailure.equals(OverloadControl.THROTTLED)) {
            lastFailure = null;
        }
    }

    /** Returns the fields of the {@link Request} that all attempts share. */
    public final Slice getEncodedRequest() {
        return encodedRequest;
    }

    /** Writes the other fields of the attempt that has just started. Its deadline counts from {@code originNanos}. */
    void writeAttemptFields(ProtoWriter writer, long originNanos) {
        if (timeoutMillis > 0) {
            writer.writeVarint(
                    Request.DEADLINE_MILLIS_FIELD_NUMBER,
                    TimeUnit.NANOSECONDS.toMillis(startNanos - originNanos) + timeoutMillis);
        }
        writer.writeVarint(Request.CALL_ID_FIELD_NUMBER, callId);
        writer.writeVarint(Request.MIN_SEQUENCE_FIELD_NUMBER, minSequence);
        writer.writeBool(Request.RELAY_FIELD_NUMBER, isRelayed);
        writer.writeBool(Request.AFTER_UNKNOWN_OUTCOME_FIELD_NUMBER, hasUnknownOutcome);
        // Without a version the attempt is refused, which gets the confirmation that a held key needs.
        if (placementFields != null
                && placementFields.getExpectedPlacementVersion() != 0
                && (placementFields.getIdempotencyKey().isEmpty() || isResidenceConfirmed(sentNanos))) {
            writer.writeFields(placementFields.build());
        }
        writer.writeFixed64(Request.CLOCK_READING_FIELD_NUMBER, clockReading);
        if (requestId != null) {
            requestId.writeTo(writer, Request.REQUEST_ID_FIELD_NUMBER);
        }
        if (clientRegion != NONE) {
            writer.writeOptionalVarint(Request.CLIENT_REGION_FIELD_NUMBER, clientRegion);
        }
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
