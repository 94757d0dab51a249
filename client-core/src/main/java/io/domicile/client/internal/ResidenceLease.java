package io.domicile.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.domicile.protocol.wire.LeaseQuery;
import io.domicile.protocol.wire.LeaseRenewal;
import io.domicile.protocol.wire.PlacementChange;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import java.util.function.Consumer;

/**
 * Keeps one shard's confirmations of residence and its {@link ResidenceFilters} valid. Each renewal lists the departures
 * that the shard has applied since the last one, so it is equivalent to a probe for every other customer that the shard
 * has confirmed. The lease asks its shard only at the start, and when the {@link LeaseRenewer} has not renewed it.
 */
final class ResidenceLease {
    /** A lease with less time left asks its shard. */
    private static final long MIN_REMAINING_NANOS = MILLISECONDS.toNanos(800);

    private static final long RETRY_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
    private static final long IDLE_TIMEOUT_NANOS = MILLISECONDS.toNanos(4_000);

    private final CustomerCache cache;
    private final Consumer<PlacementChange> departureListener;

    /** Marks the cache entries and the filters that this lease covers. A new tag drops them all. */
    private long tag = CustomerCache.NO_LEASE;

    private LeaseQuery position = LeaseQuery.getDefaultInstance();
    private long expiryNanos;

    /** When the last renewal that started the lease or listed a change arrived. */
    private long lastChangeNanos;

    private long lastConfirmationNanos;
    private long nextRenewalNanos;
    private boolean isUsed;
    private boolean isRenewing;

    ResidenceLease(CustomerCache cache, Consumer<PlacementChange> departureListener) {
        this.cache = cache;
        this.departureListener = departureListener;
    }

    /**
     * Returns the tag for a confirmation that answers an attempt of {@code sentNanos}. It gets none if it can be older
     * than a departure that was already listed.
     */
    long tagConfirmation(long sentNanos) {
        markUsed(sentNanos);
        return sentNanos - lastChangeNanos > 0 ? tag : CustomerCache.NO_LEASE;
    }

    /** Keeps the lease from ending for lack of use. */
    void markUsed(long sentNanos) {
        if (!isUsed) {
            isUsed = true;
            nextRenewalNanos = sentNanos;
        }
        lastConfirmationNanos = sentNanos;
    }

    boolean isUsed() {
        return isUsed;
    }

    long getTag() {
        return tag;
    }

    LeaseQuery getPosition() {
        return position;
    }

    boolean isValid(long nowNanos) {
        return tag != CustomerCache.NO_LEASE && nowNanos - expiryNanos < 0;
    }

    long getExpiryNanos() {
        return expiryNanos;
    }

    void dropConfirmations() {
        tag = CustomerCache.NO_LEASE;
    }

    void renewIfDue(Link link, long nowNanos) {
        isUsed &= nowNanos - lastConfirmationNanos < IDLE_TIMEOUT_NANOS;
        if (isUsed
                && !isRenewing
                && !isValid(nowNanos + MIN_REMAINING_NANOS)
                && nowNanos - nextRenewalNanos >= 0
                && link.isConnected()) {
            isRenewing = true;
            nextRenewalNanos = nowNanos + RETRY_INTERVAL_NANOS;
            link.enqueueCall(new Renewal(link), nowNanos);
        }
    }

    /**
     * Applies the answer to {@code query}, unless another answer has overtaken it.
     *
     * @param confirmedNanos a time before the shard gave {@code renewal}
     */
    void applyRenewal(LeaseQuery query, LeaseRenewal renewal, long confirmedNanos, long receivedNanos) {
        if (!query.equals(position)) {
            return;
        }
        long newExpiryNanos = confirmedNanos + ResidenceChecker.WINDOW_NANOS;
        if (!renewal.getContinuous() || !isValid(receivedNanos)) {
            tag = cache.createLeaseTag();
            lastChangeNanos = receivedNanos;
            expiryNanos = newExpiryNanos;
        } else if (newExpiryNanos - expiryNanos > 0) {
            expiryNanos = newExpiryNanos;
        }
        for (PlacementChange change : renewal.getChangesList()) {
            lastChangeNanos = receivedNanos;
            applyChange(change, confirmedNanos);
        }
        position = LeaseQuery.newBuilder()
                .setFeedId(renewal.getFeedId())
                .setChangeCount(renewal.getChangeCount())
                .build();
    }

    private void applyChange(PlacementChange change, long pastNanos) {
        if (!change.hasHome()) {
            departureListener.accept(change);
        }
        int index = cache.findEntry(change.getDigestHigh(), change.getDigestLow());
        if (index == CustomerCache.ABSENT) {
            return;
        }
        if (change.hasHome()) {
            cache.setHome(index, change.getHome());
        } else {
            cache.revokeConfirmation(index, pastNanos);
        }
    }

    private final class Renewal extends LinkCall {
        private final Link link;
        private final LeaseQuery query = position;

        Renewal(Link link) {
            super(Request.newBuilder().setRenewLease(position).build(), link.address);
            this.link = link;
        }

        @Override
        protected void complete(ResponseView view) {
            Response response = view.toMessage();
            isRenewing = false;
            if (response.hasLeaseRenewal() && response.getIncarnation() == incarnation) {
                applyRenewal(query, response.getLeaseRenewal(), sentNanos, link.getLastFrameNanos());
            }
        }
    }
}
