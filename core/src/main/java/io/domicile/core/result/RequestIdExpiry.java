package io.domicile.core.result;

import io.domicile.core.customer.Failures;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.SteadyClock;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.RequestIdView;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Response;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the attempts whose stored results may have expired. No wall clock can expire a result: the watermark advances only by
 * time that monotonic clocks have measured, and an attempt whose result may have expired must prove that its call is still open.
 */
final class RequestIdExpiry {
    private final LocalClock clock;
    private final SteadyClock steadyClock;
    private final Counters counters;

    RequestIdExpiry(LocalClock clock, SteadyClock steadyClock, Counters counters) {
        this.clock = clock;
        this.steadyClock = steadyClock;
        this.counters = counters;
    }

    /** Updates the {@code header} of the change that stores the result of {@code id}. */
    static void recordRequestId(RequestIdView id, HeaderView header) {
        header.setRequestOffsetMillis(computeRequestOffset(header, id.getCreatedAtMillis()));
        header.setLatestRequestMillis(Math.max(header.getLatestRequestMillis(), id.getCreatedAtMillis()));
    }

    /**
     * Refuses an attempt that has no stored result and may be older than the retention of one, or returns null. An id
     * that is newer than every id ever stored was never applied. Any other id, and one that the wall clock contradicts,
     * needs a recent reading of this shard's clock, which a client adds only while the call is open.
     */
    Response.@Nullable Builder checkDelay(OwnedCustomer customer, RequestView request, boolean usesKey) {
        long createdAtMillis = request.getRequestId().getCreatedAtMillis();
        if (mayHaveExpiredResult(customer.getNextHeader(), request, usesKey)) {
            counters.count(Counter.REQUEST_IDS_EXPIRED);
            return Failures.create(
                    FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN, "the result of an earlier attempt may have expired");
        }
        if (steadyClock.isRecent(request.getClockReading(), customer.getClockReading())
                || (createdAtMillis > customer.getNextHeader().getLatestRequestMillis()
                        && Math.abs(clock.getWallMillis() - createdAtMillis) <= SteadyClock.MAX_ATTEMPT_DELAY_MILLIS)) {
            return null;
        }
        counters.count(Counter.REQUEST_IDS_EXPIRED);
        Response.Builder refusal = Failures.createUnavailable(
                "the attempt may have been delayed for more than " + SteadyClock.MAX_ATTEMPT_DELAY_MILLIS + " ms");
        refusal.getFailureBuilder().setNeedsClockReading(true);
        return refusal;
    }

    /** The sender cannot decide this, because both of its clocks may have stood still since its earlier attempt. */
    private static boolean mayHaveExpiredResult(HeaderView header, RequestView request, boolean usesKey) {
        long idMillis = request.getRequestId().getCreatedAtMillis();
        return request.getAfterUnknownOutcome()
                && !usesKey
                && idMillis <= header.getLatestRequestMillis()
                && idMillis - header.getRequestOffsetMillis() + Limits.REQUEST_ID_RETENTION_MILLIS
                        <= header.getWatermarkMillis();
    }

    /**
     * Returns the offset that also covers a request id that is stored now. An offset at which all earlier ids count as
     * expired covers those too, so a high value from a wrong clock ends after an idle period.
     */
    private static long computeRequestOffset(HeaderView header, long createdAtMillis) {
        long allExpiredOffsetMillis =
                header.getLatestRequestMillis() + Limits.REQUEST_ID_RETENTION_MILLIS - header.getWatermarkMillis();
        long newIdOffsetMillis = Math.max(0, createdAtMillis - header.getWatermarkMillis());
        return Math.max(newIdOffsetMillis, Math.min(header.getRequestOffsetMillis(), allExpiredOffsetMillis));
    }
}
