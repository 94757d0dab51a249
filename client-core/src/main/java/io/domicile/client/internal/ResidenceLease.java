package io.domicile.client.internal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.domicile.protocol.wire.LeaseQuery;
import io.domicile.protocol.wire.LeaseRenewal;
import io.domicile.protocol.wire.PlacementChange;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;

/**
 * Keeps one shard's confirmations of residence valid. Each renewal lists the departures that the shard has applied since
 * the last one, so it is equivalent to a probe for every other customer that the shard has confirmed.
 */
final class ResidenceLease {
    /** A client learns of a re-home within this time, and is redirected until then. */
    private static final long RENEWAL_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

    private static final long IDLE_TIMEOUT_NANOS = MILLISECONDS.toNanos(4_000);

    private final CustomerCache cache;

    /** Marks the cache entries that this lease covers. A new tag drops them all. */
    private long tag = CustomerCache.NO_LEASE;

    private long feedId;
    private long changeCount;
    private long expiryNanos;

    /** When the last renewal that started the lease or listed a change arrived. */
    private long lastChangeNanos;

    private long lastConfirmationNanos;
    private long nextRenewalNanos;
    private boolean isUsed;
    private boolean isRenewing;

    ResidenceLease(CustomerCache cache) {
        this.cache = cache;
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

    long getTag() {
        return tag;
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
        if (isUsed && !isRenewing && nowNanos - nextRenewalNanos >= 0 && link.isConnected()) {
            isRenewing = true;
            nextRenewalNanos = nowNanos + RENEWAL_INTERVAL_NANOS;
            link.enqueueCall(new Renewal(link), nowNanos);
        }
    }

    private void applyRenewal(LeaseRenewal renewal, long sentNanos, long receivedNanos) {
        if (!renewal.getContinuous() || !isValid(receivedNanos)) {
            tag = cache.createLeaseTag();
            lastChangeNanos = receivedNanos;
        }
        for (PlacementChange change : renewal.getChangesList()) {
            lastChangeNanos = receivedNanos;
            int index = cache.findEntry(change.getDigestHigh(), change.getDigestLow());
            if (index == CustomerCache.ABSENT || cache.getLeaseTag(index) != tag) {
                continue;
            }
            if (change.hasHome()) {
                cache.setHome(index, change.getHome());
            } else {
                cache.revokeConfirmation(index, sentNanos);
            }
        }
        feedId = renewal.getFeedId();
        changeCount = renewal.getChangeCount();
        expiryNanos = sentNanos + ResidenceChecker.WINDOW_NANOS;
    }

    private final class Renewal extends LinkCall {
        private final Link link;

        Renewal(Link link) {
            super(
                    Request.newBuilder()
                            .setRenewLease(
                                    LeaseQuery.newBuilder().setFeedId(feedId).setChangeCount(changeCount))
                            .build(),
                    link.address);
            this.link = link;
        }

        @Override
        protected void complete(ResponseView view) {
            Response response = view.toMessage();
            isRenewing = false;
            if (response.hasLeaseRenewal() && response.getIncarnation() == incarnation) {
                applyRenewal(response.getLeaseRenewal(), sentNanos, link.getLastFrameNanos());
            }
        }
    }
}
