package io.domicile.core.replica;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.runtime.WorkClass;
import io.domicile.core.state.Customers;
import io.domicile.core.state.PendingRewrite;
import io.domicile.core.state.RecordLoad;
import io.domicile.core.state.RecordRewrite;
import io.domicile.core.state.RewriteEstimate;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.storage.DamagedCustomerException;
import org.jspecify.annotations.Nullable;

/** Runs the {@link RecordRewrite}s of a shard in steps, and releases the held changes of each customer whose rewrite is complete. */
public final class Rewriter {
    private static final int MAX_BATCH_BYTES = 48 << 10;
    private static final long POLL_MILLIS = 10;

    private final LocalClock clock;
    private final ShardHealth health;
    private final LoopScheduler scheduler;
    private final Partitions partitions;
    private final Customers customers;
    private final int batchBytes;
    private final ProtoWriter batch = new ProtoWriter();

    public Rewriter(
            ShardSettings settings,
            LocalClock clock,
            ShardHealth health,
            LoopScheduler scheduler,
            Partitions partitions,
            Customers customers) {
        this.clock = clock;
        this.health = health;
        this.scheduler = scheduler;
        this.partitions = partitions;
        this.customers = customers;
        batchBytes = Math.min(settings.chunkBytes(), MAX_BATCH_BYTES);
    }

    /**
     * Returns whether the commit of a purge, which is the customer's next change, can be applied. Otherwise it starts the rewrite.
     * A damaged replica first waits for its repair: the commit scrubs its log, which the last intact replica may still need.
     */
    public boolean prepareRewrite(Digest digest, int generation) {
        PendingRewrite rewrite = customers.findRewrite(digest);
        if (customers.isDamaged(digest)) {
            return customers.isUnrepairable(digest);
        } else if (rewrite == null) {
            new Job(digest, RecordRewrite.openRewrite(customers, digest, generation)).task.wakeTask();
        }
        return rewrite != null && rewrite.isComplete();
    }

    private final class Job {
        private final LoopScheduler.Task task = scheduler.createTask(WorkClass.REQUEST_BLOCKING, this::runStep);
        private final RecordLoad load = new RecordLoad();
        private final Digest digest;
        private final RecordRewrite rewrite;
        private final RewriteEstimate estimate;
        private boolean hasReservation;
        private long reservedBytes;

        /** The partition that counts this job as blocked by disk space. */
        private @Nullable Partition blockedPartition;

        Job(Digest digest, RecordRewrite rewrite) {
            this.digest = digest;
            this.rewrite = rewrite;
            estimate = new RewriteEstimate(customers, clock, digest, task::wakeTask);
        }

        private boolean runStep() {
            if (!rewrite.isOpen()) {
                releaseSpace();
                return false;
            }
            try {
                if (!customers.isDamaged(digest) && !copyBatch()) {
                    task.wakeTaskAt(clock.getNowMillis() + POLL_MILLIS);
                    return false;
                }
            } catch (DamagedCustomerException _) {
                // The store has marked the customer.
            } finally {
                batch.clear();
            }
            if (!rewrite.isComplete() && !customers.isDamaged(digest)) {
                return true;
            }
            releaseSpace();
            Partition partition = partitions.find(digest);
            if (partition != null) {
                partition.wake();
                partition.getApplier().applyHeldChanges(digest);
            }
            // The commit is no longer held if a marker has replaced it.
            rewrite.close();
            return false;
        }

        /** Returns false if it must wait. */
        private boolean copyBatch() {
            if (!tryReserveSpace()) {
                return estimate.measureSlice();
            }
            if (!hasRoomForBatch()
                    || (!rewrite.hasStarted() && customers.hasImport(digest))
                    || !load.isReady(customers.getStore(), clock, () -> rewrite.tryScan(batchBytes), task::wakeTask)) {
                return false;
            }
            rewrite.copyBatch(batch, batchBytes);
            return true;
        }

        /** A rewrite that filled the disk would stop all writes, and could neither end nor free its space. */
        private boolean tryReserveSpace() {
            if (!hasReservation) {
                long byteCount = estimate.computeSpaceBytes();
                hasReservation = health.tryReserveRewriteSpace(byteCount);
                reservedBytes = hasReservation ? byteCount : 0;
                setBlocked(!hasReservation && estimate.isMeasured());
            }
            return hasReservation;
        }

        private void setBlocked(boolean isBlocked) {
            if (blockedPartition != null && !isBlocked) {
                blockedPartition.addBlockedRewrites(-1);
                blockedPartition = null;
            } else if (blockedPartition == null && isBlocked) {
                blockedPartition = partitions.find(digest);
                if (blockedPartition != null) {
                    blockedPartition.addBlockedRewrites(1);
                }
            }
        }

        private void releaseSpace() {
            health.releaseRewriteSpace(reservedBytes);
            reservedBytes = 0;
            setBlocked(false);
        }

        /** A batch ends with a whole record, of any size. The first one needs only memory, so a full disk holds no small customer. */
        private boolean hasRoomForBatch() {
            return health.hasCapacity()
                    ? !health.isCheckpointLagging()
                    : !rewrite.hasStarted() && !health.isBacklogged();
        }
    }
}
