package io.domicile.client.internal;

import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.FailureCode;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Holds back contents until this jurisdiction has recently confirmed that the customer resides in it. */
final class ResidenceChecker {
    /** Covers clock drift, and the time from the last check to the socket write. */
    private static final long MARGIN_MILLIS = 100;

    static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(Limits.RESIDENCE_WINDOW_MILLIS - MARGIN_MILLIS);

    private final CustomerCache cache;
    private final CallTable calls;
    private final LinkTable links;
    private final ResidenceFilters filters;
    private final Consumer<Call> router;
    private final Map<Digest, Probe> probes = new HashMap<>();
    private final BiConsumer<Probe, ResponseView> probeListener = this::releaseWaiters;

    ResidenceChecker(
            CustomerCache cache, CallTable calls, LinkTable links, ResidenceFilters filters, Consumer<Call> router) {
        this.filters = filters;
        this.links = links;
        this.cache = cache;
        this.calls = calls;
        this.router = router;
    }

    /** Copies what the cache and the filters know into {@code call}, whose own knowledge survives an eviction. */
    void loadCachedPlacement(Call call, long nowNanos) {
        int index = cache.findEntry(call.digestHigh, call.digestLow);
        if (index != CustomerCache.ABSENT) {
            if (call.home == Call.NONE) {
                call.home = cache.getHome(index);
            }
            call.extendResidence(cache.getExpiryNanos(index));
            long tag = cache.getLeaseTag(index);
            for (Link link : links.getReplicaLinks(call.partition)) {
                if (tag != CustomerCache.NO_LEASE && tag == link.lease.getTag()) {
                    call.extendResidence(link.lease.getExpiryNanos());
                }
            }
        }
        // A probe finds the home of a large request for less than a redirect would cost.
        boolean mayUseFilter = call.needsResidence
                && !(call instanceof ResidenceCheck)
                && (call.home != Call.NONE || call.getRequestBytes() < Link.LARGE_REQUEST_BYTES);
        call.isConfirmedByFilter = mayUseFilter && filters.tryConfirm(call, nowNanos);
        if (call.isConfirmedByFilter && call.home == Call.NONE) {
            call.home = links.getClientRegion();
        }
    }

    /** Updates the cache from the response to the last attempt of {@code call}. */
    void recordResponse(Call call, Link link, ResponseView response) {
        if (response.getResident()) {
            recordConfirmation(call, link, response);
        } else if (response.hasRedirect()) {
            cache.putEntry(call.digestHigh, call.digestLow, call.home, call.sentNanos);
        } else if (isDenial(response)) {
            int index = cache.findEntry(call.digestHigh, call.digestLow);
            if (index != CustomerCache.ABSENT) {
                cache.revokeConfirmation(index, call.sentNanos);
            }
        }
    }

    /** Makes {@code call} wait for the customer's probe. Returns the probe if it is new and must be routed. */
    @Nullable
    Probe awaitProbe(Call call, long nowNanos) {
        filters.requestFilter(call, nowNanos);
        Digest digest = call.getDigest();
        Probe probe = probes.get(digest);
        boolean isNew = probe == null;
        if (probe == null) {
            probe = new Probe(call, nowNanos, probeListener);
            probes.put(digest, probe);
        }
        call.awaitedProbe = probe;
        call.probeAttemptsAtJoin = probe.attemptCount;
        call.probeCount++;
        probe.addWaiter(call);
        return isNew ? probe : null;
    }

    void discardProbe(Probe probe) {
        probes.remove(probe.getDigest());
    }

    private void recordConfirmation(Call call, Link link, ResponseView response) {
        if (call.isConfirmedByFilter) {
            recordHome(call, response.getHome());
            return;
        }
        // Counted from the send time: the node may have confirmed at any moment after it.
        int index = cache.putEntry(call.digestHigh, call.digestLow, response.getHome(), call.sentNanos + WINDOW_NANOS);
        // A relay may never have applied the arrival, and would then list no departure.
        // The catalog is one customer, whose probes are fewer than the renewals of a lease.
        if (call.isRelayed || Digest.isCatalog(call.digestHigh, call.digestLow)) {
            return;
        }
        ResidenceLease localLease = links.findLocalLease(call.partition, call.sentNanos);
        if (localLease != null && cache.getLeaseTag(index) == localLease.getTag()) {
            // Unlike the lease of a remote home, it survives the loss of that region.
            localLease.markUsed(call.sentNanos);
            return;
        }
        long tag = link.lease.tagConfirmation(call.sentNanos);
        if (tag != CustomerCache.NO_LEASE) {
            cache.setLeaseTag(index, tag);
        }
    }

    /** The cache needs no entry for a customer whom a filter confirms, and whose home is the client's region. */
    private void recordHome(Call call, int home) {
        if (home != call.home) {
            cache.putEntry(call.digestHigh, call.digestLow, home, call.sentNanos);
        }
    }

    private void releaseWaiters(Probe probe, ResponseView response) {
        discardProbe(probe);
        for (Call waiter : probe.waiters) {
            if (waiter.isDone) {
                continue;
            }
            waiter.awaitedProbe = null;
            probe.getRedirectRegions().forEach(waiter::recordRedirect);
            if (!response.hasFailure()) {
                waiter.home = response.getHome();
                waiter.extendResidence(probe.sentNanos + WINDOW_NANOS);
                router.accept(waiter);
            } else if (needsNewProbe(waiter, probe, response)) {
                router.accept(waiter);
            } else {
                waiter.servedRegion = probe.servedRegion;
                calls.failCall(waiter, response.getFailure());
            }
        }
    }

    private static boolean needsNewProbe(Call waiter, Probe probe, ResponseView failedResponse) {
        if (!isDenial(failedResponse)) {
            return waiter.hasUnknownOutcome
                    && failedResponse.getFailure().getCode() == FailureCode.FAILURE_CODE_UNAVAILABLE;
        }
        // A denial is a read. It may predate a call that began after the probe was sent, such as one after a create.
        return waiter.probeAttemptsAtJoin == probe.attemptCount
                || (probe.acceptsLeaseDenial && !Probe.isLeaseRead(waiter));
    }

    private static boolean isDenial(ResponseView response) {
        FailureCode code = response.getFailure().getCode();
        return code == FailureCode.FAILURE_CODE_WRONG_JURISDICTION
                || code == FailureCode.FAILURE_CODE_CUSTOMER_NOT_FOUND;
    }
}
