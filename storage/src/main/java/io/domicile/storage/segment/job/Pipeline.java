package io.domicile.storage.segment.job;

import io.domicile.storage.disk.DiskFile;
import io.domicile.storage.disk.WorkQueue;
import io.domicile.storage.schedule.BackgroundWork;
import io.domicile.storage.schedule.Scheduler;
import io.domicile.storage.segment.file.DiskSpace;
import io.domicile.storage.segment.file.SegmentFiles;
import io.domicile.storage.segment.file.SegmentLog;
import io.domicile.storage.segment.run.ExtentReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps of the jobs one at a time, round-robin, so that a long job delays the others by one step only.
 *
 * <p>A step is published only after its appends have been written. While the disk is too full for that, the pipeline
 * is stalled. It has no clock, so it retries when {@link #resumeIfStalled} finds free space. A stall would stop purges
 * too, so checkpoints, merges and the cleaner plan only steps that they expect to fit.
 */
public final class Pipeline implements AutoCloseable {
    /** A paced step is this fraction of a full one. It counts as at least that fraction of itself, for its reads. */
    private static final int STEP_DIVISOR = 4;

    /** Up to this rate, the pause after a step is longer than the time for which a polling thread delays the next. */
    private static final int MAX_POLLED_BYTES_PER_SECOND = 128 << 20;

    /** At its limit, a checkpoint's step is this many full ones, since the two threads wait for each other after every step. */
    private static final int URGENT_STEP_FACTOR = 4;

    /** One transfer at a time would limit a checkpoint or an import at its limit to 256 KiB per latency of the device. */
    private static final int URGENT_WRITEBACK_BYTES = 8 * DiskFile.WRITEBACK_BYTES;

    private record Outcome(Runnable publication, boolean written) {}

    private final WorkQueue queue;
    private final SegmentFiles files;
    private final SegmentLog log;
    private final ExtentReader stepReader;
    private final ExtentReader shardReader;
    private final DiskSpace space;
    private final Scheduler scheduler;
    private final List<Job> jobs;
    private final int stepBytes;
    private final int pacedStepBytes;
    private int lastJobIndex;
    private long submittedStepCount;
    private boolean isStepExecuting;
    private boolean busy;
    private boolean closed;
    private @Nullable Runnable stalledPublication;

    public Pipeline(WorkQueue queue, Storage storage, Scheduler scheduler, List<Job> jobs) {
        this.scheduler = scheduler;
        this.queue = queue;
        this.files = storage.files();
        this.log = storage.log();
        this.stepReader = storage.stepReader();
        this.shardReader = storage.shardReader();
        this.space = storage.space();
        this.stepBytes = storage.settings().stepBytes();
        this.pacedStepBytes = Math.ceilDiv(stepBytes, STEP_DIVISOR);
        this.jobs = jobs;
        if (log.lacksManifestCopy()) {
            busy = true;
            stalledPublication = () -> {};
        }
    }

    /** Starts a step if none is in progress and some job has one that the scheduler allows. */
    public void startNextStep() {
        if (busy || closed) {
            return;
        }
        space.clearAwaitedSpace();
        int firstIndex = jobs.get(lastJobIndex).isExclusive() ? lastJobIndex : lastJobIndex + 1;
        for (int attempt = 0; attempt < jobs.size(); attempt++) {
            int jobIndex = (firstIndex + attempt) % jobs.size();
            Job job = jobs.get(jobIndex);
            if (!job.isExclusive() && !scheduler.mayStartStep(job.getKind())) {
                scheduler.runWhenDue(job.getKind(), this::startNextStep);
                continue;
            }
            Job.Step step = job.planStep(selectStepBytes(job.getKind()));
            if (step != null) {
                lastJobIndex = jobIndex;
                submitStep(step);
                if (scheduler.isPacedBelow(job.getKind(), MAX_POLLED_BYTES_PER_SECOND)) {
                    queue.expectNextTask();
                }
                return;
            }
        }
    }

    /** Returns the number of the step whose I/O is in progress, or 0. */
    public long getExecutingStepNumber() {
        return isStepExecuting ? submittedStepCount : 0;
    }

    /** Returns whether the pipeline is still stalled. */
    public boolean resumeIfStalled() {
        Runnable publication = stalledPublication;
        if (publication == null) {
            if (!busy && space.hasAwaitedSpace()) {
                startNextStep();
            }
            return false;
        }
        if (closed || space.queryUsableBytes() < log.getRequiredSpaceBytes()) {
            return true;
        }
        stalledPublication = null;
        submitStep(() -> publication);
        return false;
    }

    @Override
    public void close() {
        closed = true;
        queue.close();
    }

    private int selectStepBytes(BackgroundWork kind) {
        if (scheduler.isPaced(kind)) {
            return pacedStepBytes;
        }
        return kind == BackgroundWork.CHECKPOINT && isUrgent(kind)
                ? Math.clamp((long) URGENT_STEP_FACTOR * stepBytes, 0, Integer.MAX_VALUE)
                : stepBytes;
    }

    private boolean isUrgent(BackgroundWork kind) {
        return (kind == BackgroundWork.CHECKPOINT || kind == BackgroundWork.IMPORT) && scheduler.getDebt(kind) == 1;
    }

    private void submitStep(Job.Step step) {
        busy = true;
        BackgroundWork kind = jobs.get(lastJobIndex).getKind();
        files.setWritebackBytes(isUrgent(kind) ? URGENT_WRITEBACK_BYTES : DiskFile.WRITEBACK_BYTES);
        long startByteCount = files.getWrittenBytes();
        submittedStepCount++;
        isStepExecuting = true;
        queue.submit(() -> executeStep(step), outcome -> {
            isStepExecuting = false;
            scheduler.recordStep(
                    kind, Math.max(pacedStepBytes / STEP_DIVISOR, files.getWrittenBytes() - startByteCount));
            scheduler.deferAction(() -> completeStep(outcome));
        });
    }

    private Outcome executeStep(Job.Step step) {
        Runnable publication = step.execute();
        stepReader.clear();
        boolean written = log.writeBatches();
        space.measureSpace();
        return new Outcome(publication, written);
    }

    private void completeStep(Outcome outcome) {
        if (outcome.written) {
            shardReader.evictQueuedExtents();
            outcome.publication.run();
            busy = false;
            scheduler.deferAction(this::startNextStep);
        } else {
            stalledPublication = outcome.publication;
        }
    }
}
