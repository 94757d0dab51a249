package io.domicile.core.runtime;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.SharedTime;

/**
 * Spreads the highest hybrid time of a jurisdiction to the shards whose feed is read. A cut has the lowest time of all partitions, so
 * it would otherwise lack the changes of a partition whose clocks are ahead. Partitions can have no node in common, so each shard
 * exchanges its time with the leader of the catalog, through its node's client. So does a shard that is ahead of the clocks, or runs
 * clients' transactions across customers: see {@link HybridClock#acceptsTime}. Nothing is logged, and only progress depends on it.
 */
public final class TimeExchange {
    public static final long INTERVAL_MILLIS = 500;

    private TimeExchange() {}

    public static Request createRequest(HybridClock clock, String jurisdiction) {
        return Request.newBuilder()
                .setDigestHigh(Digest.MAX.high())
                .setDigestLow(Digest.MAX.low())
                .setIssuer(jurisdiction)
                .setShareTime(describeTime(clock))
                .build();
    }

    public static Response.Builder answerRequest(HybridClock clock, Request request) {
        adoptTime(clock, request.getShareTime());
        return Response.newBuilder().setSharedTime(describeTime(clock));
    }

    /** A conflict tells its client a time that follows the median, and that no entry may have. */
    private static SharedTime.Builder describeTime(HybridClock clock) {
        return SharedTime.newBuilder().setTime(Math.max(clock.getHighestTime(), clock.getMedianTime()));
    }

    public static void adoptTime(HybridClock clock, SharedTime shared) {
        clock.observeSharedTime(Math.min(shared.getTime(), HybridClock.MAX_ADOPTED_TIME));
    }
}
