package io.domicile.storage.segment.job;

import io.domicile.storage.schedule.BackgroundWork;
import io.domicile.storage.segment.file.AppendEstimate;
import io.domicile.storage.segment.index.Changes;
import io.domicile.storage.segment.index.Customer;
import io.domicile.storage.segment.index.CustomerCursor;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Flushes customers and commits, and for a purge erases. Only a checkpoint leaves the space that is reserved for purges. */
public final class CheckpointJob implements Job {
    /**
     * One call.
     *
     * @param customerCount the approximate number of {@code customers}, for {@link #getProgress}
     * @param dirtyBytes the size of the unsaved changes at the time of the call
     * @param customers those whose pending changes must become durable
     * @param eraser for a purge the same as {@code customers}, otherwise null
     * @param afterCommit runs in the background once the changes are durable
     */
    public record Request(
            int customerCount,
            long dirtyBytes,
            CustomerCursor customers,
            @Nullable CustomerEraser eraser,
            Runnable afterCommit,
            Runnable onCompleted) {}

    private final BackgroundWork kind;
    private final Storage storage;
    private final Flusher flusher;
    private final Spiller spiller;
    private final Cleaner cleaner;
    private @Nullable Request current;

    /** The checkpoint's next customer, whose changes did not fit. It is unloaded only after a purge has written those. */
    private @Nullable Customer waitingCustomer;

    /** The spill requests up to the last flush, or -1 before that. Loading a removed customer can add one. */
    private long awaitedSpillCount = -1;

    /** The spares that {@link #waitingCustomer} lacks, although the disk has space for them. */
    private long missingSpareCount;

    /** An allocation that fails despite free space is not repeated, since it would fail again at once. */
    private boolean hasFailedAllocation;

    private int flushedCount;
    private long flushedBytes;
    private boolean committed;

    public CheckpointJob(BackgroundWork kind, Storage storage, Flusher flusher, Spiller spiller, Cleaner cleaner) {
        this.kind = kind;
        this.storage = storage;
        this.flusher = flusher;
        this.spiller = spiller;
        this.cleaner = cleaner;
    }

    public boolean isInProgress() {
        return current != null;
    }

    public void startRequest(Request request) {
        current = request;
        flushedCount = 0;
        flushedBytes = 0;
    }

    /** Returns the fraction of the current request that is written, or 1. Its first customers have the most changes. */
    public double getProgress() {
        if (current == null) {
            return 1;
        }
        // Both totals are estimates, so either fraction can exceed 1.
        double customerFraction = (double) flushedCount / Math.max(1, current.customerCount);
        return Math.min(1, Math.max((double) flushedBytes / Math.max(1, current.dirtyBytes), customerFraction));
    }

    /** Another job could retire extents that the last commit still needs, and the eraser would overwrite them. */
    @Override
    public boolean isExclusive() {
        return committed;
    }

    @Override
    public BackgroundWork getKind() {
        return kind;
    }

    @Override
    public @Nullable Step planStep(int stepBytes) {
        Request request = current;
        if (request == null) {
            return null;
        }
        if (committed) {
            return planCommit(request);
        }
        if (kind != BackgroundWork.CHECKPOINT && cleaner.usesPurgeReserve()) {
            // A stall of this purge would keep the cleaner from returning that space.
            cleaner.expediteSegment();
            return null;
        }
        missingSpareCount = 0;
        CustomerCursor customers =
                kind == BackgroundWork.CHECKPOINT ? limitToFreeSpace(request.customers) : request.customers;
        int batchBytes = storage.settings().stepBytes();
        List<Changes> batch =
                flusher.freezeBatches(customers, Math.min(stepBytes, batchBytes), Math.ceilDiv(stepBytes, batchBytes));
        if (!batch.isEmpty()) {
            hasFailedAllocation = false;
            flushedCount += batch.size();
            batch.forEach(changes -> flushedBytes += changes.getDirtyBytes());
            cleaner.advanceHorizon();
            return () -> flusher.writeChanges(batch);
        }
        if (waitingCustomer != null) {
            return missingSpareCount > 0 ? this::allocateSpares : null;
        }
        if (request.customers.hasNext()) {
            return Step.EMPTY;
        }
        if (awaitedSpillCount < 0) {
            awaitedSpillCount = spiller.getQueuedCount();
        }
        boolean awaitsCleaner = cleaner.hasDamagedSegments();
        if (awaitsCleaner) {
            cleaner.expediteSegment();
        }
        if (awaitsCleaner || spiller.getServedCount() < awaitedSpillCount) {
            return null;
        }
        awaitedSpillCount = -1;
        return planCommit(request);
    }

    /** Between two steps, the cleaner would delete some of them as surplus. */
    private Runnable allocateSpares() {
        boolean isAllocated = LongStream.range(0, missingSpareCount)
                .allMatch(_ -> storage.log().allocateSpare());
        return () -> hasFailedAllocation = !isAllocated;
    }

    private Step planCommit(Request request) {
        if (request.eraser != null) {
            request.eraser.collectNextSlice();
        }
        return () -> commitAndErase(request);
    }

    /** Returns the customers up to the first one with whom the step would take the space of purges or of the cleaner. */
    private CustomerCursor limitToFreeSpace(CustomerCursor customers) {
        return new CustomerCursor() {
            private AppendEstimate plannedAppends = cleaner.estimateRemainingAppends();
            private AppendEstimate nextAppends = AppendEstimate.NONE;

            @Override
            public boolean hasNext() {
                if (waitingCustomer == null) {
                    if (!customers.hasNext()) {
                        return false;
                    }
                    waitingCustomer = customers.loadNext();
                }
                nextAppends = waitingCustomer == null ? AppendEstimate.NONE : flusher.estimateOutput(waitingCustomer);
                AppendEstimate appends = plannedAppends.addEstimate(nextAppends);
                if (nextAppends.byteCount() == 0) {
                    return true;
                } else if (!storage.canAppendBesidePurges(appends)) {
                    return false;
                }
                missingSpareCount = hasFailedAllocation ? 0 : storage.countMissingSpares(appends);
                return missingSpareCount == 0;
            }

            @Override
            public @Nullable Customer loadNext() {
                Customer customer = waitingCustomer;
                waitingCustomer = null;
                plannedAppends = plannedAppends.addEstimate(nextAppends);
                return customer;
            }
        };
    }

    private Runnable commitAndErase(Request request) {
        if (!committed) {
            storage.log().commit();
            request.afterCommit.run();
            committed = true;
        }
        if (request.eraser != null && !request.eraser.eraseNextExtents()) {
            return () -> {};
        }
        return () -> {
            committed = false;
            if (!request.customers.hasNext()) {
                current = null;
                request.onCompleted.run();
            }
        };
    }
}
