package io.domicile.core.request;

import io.domicile.core.customer.Failures;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.HybridClock;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.TransactionControl;
import io.domicile.protocol.wire.TransactionPart;
import org.jspecify.annotations.Nullable;

/**
 * Checks the hybrid times that the steps of a transaction across customers carry between shards. A shard adopts each for good, and
 * restore points and the feed depend on it. The nodes resolve an intent whose client's resolve is refused.
 */
final class ClientTimes {
    private ClientTimes() {}

    /** Returns the refusal of {@code request}, or null. It is transient, because the shard may yet learn of the time from another. */
    static Response.@Nullable Builder checkTime(OwnedCustomer customer, RequestView request) {
        if (!request.hasPart() && !request.hasTransactionControl()) {
            return null;
        }
        HybridClock clock = customer.getPartition().getHybridClock();
        // Shards on different nodes can have different median clocks, so none can tell whether the others will accept
        // its times.
        clock.requestExchange();
        long time = findTime(request);
        if (time <= customer.getHeader().getCommitTime() || clock.acceptsTime(time)) {
            return null;
        }
        return Failures.createUnavailable(
                "the transaction's time " + time + " is ahead of every clock and commit time that the shard knows");
    }

    /** Returns the time to which {@code request} would raise the customer's commit time, or 0. */
    private static long findTime(RequestView request) {
        if (request.hasTransactionControl()) {
            TransactionControl control = request.toMessage().getTransactionControl();
            return Math.max(
                    control.getResolve().getDecisionTime(),
                    Math.max(
                            control.getInquire().getPrepareTime(),
                            control.getInquire().getBallot()));
        }
        TransactionPart part = request.getPart();
        return Math.max(part.getPrepare().getMinTime(), part.getDecide().getMaxPrepareTime());
    }
}
