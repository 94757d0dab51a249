package io.domicile.core.move;

import io.domicile.core.customer.Moves;
import io.domicile.core.expiry.RecordExpirer;
import io.domicile.core.expiry.TimerRepair;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.state.Completion;
import io.domicile.core.state.Customers;
import io.domicile.core.state.RecordLoad;
import io.domicile.core.state.RewriteEstimate;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Move;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.RecordStore;
import org.jspecify.annotations.Nullable;

/** Proposes the commit of one purge, once no value that the purge must erase would be copied as a live one. */
final class PurgeCommitter {
    private final RecordStore store;
    private final LocalClock clock;
    private final Counters counters;
    private final Runnable onLoaded;
    private final RecordExpirer expirer;
    private final TimerRepair timerRepair;
    private final RewriteEstimate estimate;
    private final RecordLoad recordLoad = new RecordLoad().forceTrials();
    private final int attempt;
    /** Of the latest request, on the monotonic clock. The start in the move is a reading of one wall clock, which can be wrong. */
    private long startMillis;

    PurgeCommitter(
            Customers customers, LocalClock clock, Counters counters, Digest digest, int attempt, Runnable onLoaded) {
        store = customers.getStore();
        this.clock = clock;
        this.counters = counters;
        this.attempt = attempt;
        this.onLoaded = onLoaded;
        expirer = new RecordExpirer(store, counters);
        timerRepair = new TimerRepair(customers, expirer, clock, digest, onLoaded);
        estimate = new RewriteEstimate(customers, clock, digest, onLoaded);
        startMillis = clock.getRecentMillis();
    }

    boolean isFor(@Nullable Move move) {
        return move != null && move.getAttempt() == attempt;
    }

    /** The purge must also erase the records that have expired by now. */
    void observeRequest() {
        startMillis = clock.getRecentMillis();
    }

    /** Precedes {@link #tryCommit} until it is complete, since that finds expired records by their timers. */
    TimerRepair.Status repairTimers(OwnedCustomer customer) {
        return timerRepair.runStep(customer);
    }

    boolean hasDiskSpace(OwnedCustomer customer) {
        return customer.admitsPurge(estimate.computeSpaceBytes());
    }

    /** Measures the live records if the space is short. Returns whether the next step can follow at once. */
    boolean measureRecords(OwnedCustomer customer) {
        return Customers.isServed(customer.getPlacement())
                && customer.admitsPurge(0)
                && !hasDiskSpace(customer)
                && estimate.measureSlice();
    }

    /** Returns whether it has proposed the commit. An intent can hold values that it has read, so the commit waits for it. */
    boolean tryCommit(OwnedCustomer customer, Move purge) {
        if (hasExpiredRecords(customer) || !hasDiskSpace(customer) || !customer.tryDrainTransactions()) {
            return false;
        }
        counters.count(Counter.CUSTOMERS_PURGED);
        customer.propose(Moves.commitPurge(customer.createChange(), customer.getPlacement(), purge), Completion.IGNORE);
        return true;
    }

    /** Returns whether the sweeper may still have to delete a record that had expired at the start. Later deadlines do not count. */
    private boolean hasExpiredRecords(OwnedCustomer customer) {
        long startWallMillis = customer.getMedianClock().getUpperWallMillis() - (clock.getRecentMillis() - startMillis);
        if (!Customers.isServed(customer.getPlacement())
                || !RecordExpirer.mayHaveDueTimer(customer.getHeader(), startWallMillis)) {
            return false;
        }
        Digest digest = customer.getDigest();
        try {
            return !recordLoad.isReady(store, clock, () -> expirer.hasDueTimer(digest, startWallMillis), onLoaded)
                    || expirer.hasDueTimer(digest, startWallMillis);
        } catch (DamagedCustomerException _) {
            return true;
        }
    }
}
