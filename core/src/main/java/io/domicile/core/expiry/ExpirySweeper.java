package io.domicile.core.expiry;

import com.google.protobuf.ByteString;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.replica.Partition;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.routing.RoutedTask;
import io.domicile.core.routing.Router;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.runtime.WorkClass;
import io.domicile.core.state.Completion;
import io.domicile.core.state.Customers;
import io.domicile.core.time.LocalClock;
import io.domicile.core.time.MedianClock;
import io.domicile.core.transaction.ErasedLinks;
import io.domicile.protocol.Deadlines;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.storage.LogPriority;
import io.domicile.storage.RecordStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the customers of a shard whose records or journal have expired, although no request reads them. It scans the index, because a
 * queue of times would grow with the number of customers. A <em>pass</em> starts only once the earliest time in any header has passed.
 */
public final class ExpirySweeper {
    private static final int STEP_HEADER_COUNT = 256;
    private static final int STEP_CUSTOMER_COUNT = 16;

    /** Bounds the customers that wait for a load or for their next batch. */
    private static final int MAX_RUNNING_COUNT = 32;

    /** Leaves a group's further proposals to the requests. */
    private static final int MAX_GROUP_PROPOSAL_COUNT = 128;

    private static final long MIN_PAUSE_MILLIS = 500;

    /** The pause after a pass is about 100 times as long as its scan. */
    private static final int CUSTOMERS_PER_PAUSE_MILLI = 200;

    private final LocalClock clock;
    private final MedianClock medianClock;
    private final ShardHealth health;
    private final Customers customers;
    private final Router router;
    private final RecordExpirer expirer;
    private final LoopScheduler.Task task;
    private final LoopScheduler.Task repairTask;

    /** The earliest time that the running or last pass has seen, or that was stored since its start; or 0. The first pass finds it. */
    private long firstCleanupMillis = 1;

    /** Null between two passes. */
    private @Nullable Digest cursor;

    private @Nullable TimerRepair repair;
    private long nextPassMillis;
    private int runningCount;

    public ExpirySweeper(
            LocalClock clock,
            MedianClock medianClock,
            Counters counters,
            ShardHealth health,
            LoopScheduler scheduler,
            Customers customers,
            Router router) {
        this.clock = clock;
        this.medianClock = medianClock;
        this.health = health;
        this.customers = customers;
        this.router = router;
        expirer = new RecordExpirer(customers.getStore(), counters);
        task = scheduler.createTask(WorkClass.EXPIRY, this::runStep);
        repairTask = scheduler.createTask(WorkClass.EXPIRY, this::runRepairStep);
        // The first pass over a large index would compete with the rest of the start.
        nextPassMillis = clock.getNowMillis() + computePauseMillis();
    }

    public void tick() {
        firstCleanupMillis = Deadlines.selectEarlier(firstCleanupMillis, customers.pollFirstCleanupMillis());
        if (cursor == null
                && clock.getRecentMillis() >= nextPassMillis
                && Deadlines.hasPassed(firstCleanupMillis, medianClock.getLowerWallMillis())) {
            cursor = Digest.MIN;
            firstCleanupMillis = 0;
        }
        if (cursor != null) {
            task.wakeTask();
        }
        if (startNextRepair()) {
            repairTask.wakeTask();
        }
    }

    /** Returns whether a repair is running. */
    private boolean startNextRepair() {
        Digest digest = repair == null ? customers.pollTimerRepairRequest() : null;
        if (digest != null) {
            repair = new TimerRepair(customers, expirer, clock, digest, repairTask::wakeTask);
        }
        return repair != null;
    }

    /** Only the customer's leader repairs it. */
    private boolean runRepairStep() {
        if (repair == null) {
            return false;
        }
        OwnedCustomer customer = router.tryAcquire(repair.getDigest());
        TimerRepair.Status status = customer == null ? TimerRepair.Status.COMPLETE : repair.runStep(customer);
        if (status == TimerRepair.Status.COMPLETE) {
            repair = null;
            return startNextRepair();
        }
        return status == TimerRepair.Status.READY;
    }

    private boolean runStep() {
        if (cursor == null || runningCount >= MAX_RUNNING_COUNT || health.isBacklogged()) {
            return false;
        }
        long wallMillis = medianClock.getLowerWallMillis();
        List<Digest> dueDigests = new ArrayList<>();
        int[] headerCount = {0};
        Digest first = cursor;
        cursor = null;
        customers.getStore().visitHeaders(first, (digest, header) -> {
            if (headerCount[0]++ == STEP_HEADER_COUNT || dueDigests.size() == STEP_CUSTOMER_COUNT) {
                cursor = digest;
                return false;
            }
            if (Deadlines.decodeFirstDeadline(header.getFirstDeadlineMillis()) != header.getFirstDeadlineMillis()) {
                customers.requestTimerRepair(digest);
            }
            long cleanupMillis = Customers.computeCleanupMillis(header);
            firstCleanupMillis = Deadlines.selectEarlier(firstCleanupMillis, cleanupMillis);
            return !Deadlines.hasPassed(cleanupMillis, wallMillis) || dueDigests.add(digest);
        });
        dueDigests.forEach(digest -> router.dispatch(new Cleanup(digest)));
        nextPassMillis = clock.getRecentMillis() + Math.max(MIN_PAUSE_MILLIS, computePauseMillis());
        return cursor != null;
    }

    private long computePauseMillis() {
        return customers.getStore().getCustomerCount() / CUSTOMERS_PER_PAUSE_MILLI;
    }

    /** The visit of one customer, at its leader. The next pass repeats an unfinished one. */
    private final class Cleanup extends RoutedTask {
        private final Digest digest;

        /** It holds a record's key, for less time than an erasure waits. */
        private ByteString afterKey = ByteString.EMPTY;

        Cleanup(Digest digest) {
            this.digest = digest;
            resetTask(digest.high(), digest.low(), 0, false);
            runningCount++;
        }

        @Override
        protected void tryReads(RecordStore store) {
            long wallMillis = medianClock.getLowerWallMillis();
            if (Deadlines.hasPassed(
                    Deadlines.decodeFirstDeadline(customers.getHeader(digest).getFirstDeadlineMillis()), wallMillis)) {
                expirer.tryReads(digest, afterKey, wallMillis);
            }
        }

        @Override
        protected boolean execute(OwnedCustomer customer) {
            if (customer.isLockedForWrites()) {
                // It runs after the release and before the next prepare, so a series of transactions cannot starve it.
                return false;
            } else if (customer.getPlacement().getErased()) {
                removeErasedLinks(customer);
                return finishTask();
            } else if (!RecordExpirer.acceptsChange(customer)
                    || !customer.admitsChange(LogPriority.EXPIRY)
                    || health.isBacklogged()) {
                return finishTask();
            } else if ((customer.countGroupProposals() >= MAX_GROUP_PROPOSAL_COUNT && customer.hasProposals())
                    || !expirer.acceptsBatch(customer)) {
                return false;
            }
            long wallMillis = medianClock.getLowerWallMillis();
            if (Deadlines.hasPassed(customer.getNextHeader().getFirstDeadlineMillis(), wallMillis)) {
                ByteString nextKey = expirer.deleteNextBatch(customer, afterKey);
                if (nextKey != null) {
                    afterKey = nextKey;
                    customer.requestNextStep();
                    return false;
                }
            } else if (!customer.hasProposals()
                    && Deadlines.hasPassed(Customers.computeCleanupMillis(customer.getHeader()), wallMillis)) {
                // Any change advances the watermark, by which the journal expires.
                customer.propose(customer.createChange(), Completion.IGNORE);
            }
            return finishTask();
        }

        /** The search of a recovery needs the links, however long its disks have been offline. */
        private void removeErasedLinks(OwnedCustomer customer) {
            if (Deadlines.hasPassed(customer.getNextHeader().getFirstDeadlineMillis(), medianClock.getLowerWallMillis())
                    && !customers.areWatermarksPaused()
                    && customer.getLeader().isServing()
                    && !customer.getLeader().isBlockedByStall()
                    && customer.admitsChange(LogPriority.EXPIRY)) {
                Change.Builder change = customer.createChange();
                change.getHeaderBuilder()
                        .clearFirstDeadlineMillis()
                        .setPlacement(ErasedLinks.removeLinks(customer.getPlacement()));
                customer.propose(change, Completion.IGNORE);
            }
        }

        @Override
        protected boolean redirect(Partition partition, CustomerHeader header, @Nullable RemoteReplica leader) {
            return finishTask();
        }

        @Override
        protected void refuse(CustomerHeader header, boolean overloaded) {
            finishTask();
        }

        @Override
        protected void reportNotHosted() {
            finishTask();
        }

        private boolean finishTask() {
            if (runningCount-- == MAX_RUNNING_COUNT) {
                task.wakeTask();
            }
            return true;
        }
    }
}
