package io.domicile.storage.segment.job;

import io.domicile.storage.schedule.BackgroundWork;
import io.domicile.storage.segment.format.Runs;
import io.domicile.storage.segment.index.ChangeBuffer;
import io.domicile.storage.segment.index.Changes;
import io.domicile.storage.segment.memtable.Memtable;
import io.domicile.storage.segment.run.MergingCursor;
import io.domicile.storage.segment.run.RunWriter;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Writes large imports out before they are installed, and retires what abandoned imports have written. */
public final class Spiller implements Job {
    private final Storage storage;
    private final ChangeBuffer buffer;
    private final Queue<Changes> queue = new ArrayDeque<>();
    private long queuedCount;

    public Spiller(Storage storage, ChangeBuffer buffer) {
        this.storage = storage;
        this.buffer = buffer;
    }

    public void queueSpill(Changes changes) {
        if (!changes.spillQueued) {
            changes.spillQueued = true;
            changes.customer.addPin();
            queue.add(changes);
            queuedCount++;
        }
    }

    /** Drops changes that will never be flushed. */
    public void abandonChanges(Changes changes) {
        changes.abandoned = true;
        buffer.releaseBytes(changes.memtable.getMemoryBytes() + changes.getImageBytes());
        changes.dropImage();
        changes.memtable = buffer.createMemtable();
        if (changes.hasSpilled()) {
            queueSpill(changes);
        }
    }

    /** Returns how many requests have ever been queued. */
    public long getQueuedCount() {
        return queuedCount;
    }

    /** Returns how many requests have been served, provided that no step is in progress. */
    long getServedCount() {
        return queuedCount - queue.size();
    }

    @Override
    public BackgroundWork getKind() {
        return BackgroundWork.IMPORT;
    }

    @Override
    public @Nullable Step planStep(int stepBytes) {
        Changes changes = queue.poll();
        if (changes == null) {
            return null;
        }
        changes.spillQueued = false;
        Step step = planSpill(changes);
        return () -> {
            Runnable publication = step.execute();
            return () -> {
                publication.run();
                storage.index().removePin(changes.customer);
            };
        };
    }

    private Step planSpill(Changes changes) {
        if (changes.abandoned) {
            return () -> retireSpilledExtents(changes);
        }
        Memtable memtable = changes.memtable;
        if (changes.installed || memtable.isEmpty()) {
            // An installed import is written by its checkpoint.
            return Step.EMPTY;
        }
        changes.spillingMemtable = memtable;
        changes.memtable = buffer.createMemtable();
        return () -> spillMemtable(changes, memtable);
    }

    private Runnable spillMemtable(Changes changes, Memtable memtable) {
        // An import in key order becomes a single run that needs no merge.
        boolean continued = changes.lastSpilledKey != null
                && Arrays.compareUnsigned(changes.lastSpilledKey, memtable.getFirstKey()) < 0;
        RunWriter.Target target = new RunWriter.Target(
                changes.customer.getDigest(),
                changes.generation,
                0,
                changes.cleared && changes.spilledExtents.length == 0,
                continued,
                false);
        long[] written = storage.startRun(target).writeRecords(memtable.openCursor(MergingCursor.MIN_KEY, false));
        storage.log().changePins(written, 1);
        if (written.length > 0) {
            changes.lastSpilledKey = memtable.getLastKey();
        }
        long[] extents = Runs.concatenate(changes.spilledExtents, written);
        return () -> {
            changes.spilledExtents = extents;
            changes.spillingMemtable = null;
            buffer.releaseBytes(memtable.getMemoryBytes());
        };
    }

    private Runnable retireSpilledExtents(Changes changes) {
        storage.log().changePins(changes.spilledExtents, -1);
        storage.retireExtents(changes.customer, changes.spilledExtents);
        storage.shardReader().queueEvictions(changes.spilledExtents);
        return () -> {};
    }
}
