package io.domicile.storage.segment.job;

import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.storage.schedule.BackgroundWork;
import io.domicile.storage.segment.file.AppendEstimate;
import io.domicile.storage.segment.file.CorruptDataException;
import io.domicile.storage.segment.format.Address;
import io.domicile.storage.segment.format.Descriptor;
import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.format.Runs;
import io.domicile.storage.segment.index.Customer;
import io.domicile.storage.segment.index.DamageTracker;
import io.domicile.storage.segment.run.MergingCursor;
import io.domicile.storage.segment.run.RunWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Merges runs that are too large to merge within a checkpoint, one customer at a time and in resumable steps. */
public final class Merger implements Job {
    /** Bounds the blocks that a merge holds in memory. */
    private static final int MAX_INPUT_RUNS = 16;

    /**
     * A merge in progress. It holds indexes and a key, not addresses, because between two steps the cleaner may move
     * its input and checkpoints may add newer runs.
     */
    private static final class Merge {
        final Customer customer;
        final int fromIndex;
        final int toIndex;
        final long initialShadowedBytes;
        final long inputBytes;
        final int maxExtentBytes;

        /** Null once the output is complete. */
        byte @Nullable [] resumeKey = MergingCursor.MIN_KEY;

        long[] output = Runs.EMPTY;

        /** The customer's sequence number in the first step that dropped a deletion, or 0. */
        long deltaFloorSequence;

        Merge(Customer customer, int fromIndex, int toIndex) {
            this.customer = customer;
            this.fromIndex = fromIndex;
            this.toIndex = toIndex;
            this.initialShadowedBytes = customer.getShadowedBytes();
            inputBytes = Runs.sumBytes(customer.extents, fromIndex, toIndex);
            maxExtentBytes = Runs.findMaxBytes(customer.extents, fromIndex, toIndex);
        }
    }

    private final Storage storage;
    private final CleaningPolicy cleaningPolicy;
    private final DamageTracker damage;
    private final MergeCandidates candidates;
    private @Nullable Merge current;

    /** The customer of the last planned merge. A step may end that merge, but only the shard's thread can unpin it. */
    private @Nullable Customer pinnedCustomer;

    public Merger(Storage storage, MergeCandidates candidates, CleaningPolicy cleaningPolicy, DamageTracker damage) {
        this.candidates = candidates;
        this.damage = damage;
        this.cleaningPolicy = cleaningPolicy;
        this.storage = storage;
    }

    MergeCandidates getCandidates() {
        return candidates;
    }

    /**
     * Merges, in a step, the customer's oldest run in the segment at {@code slot} with all newer runs, if they are small.
     * That saves a later merge, which would make a copy of the run dead. Returns the publication, or null if nothing has changed.
     */
    @Nullable
    Runnable tryMergeOutOfSlot(Customer customer, Descriptor descriptor, int slot) {
        long[] extents = customer.extents;
        int extentIndex = Runs.findFirstInSlot(extents, slot);
        if (extentIndex >= extents.length - 1
                || !Address.startsRun(extents[extentIndex])
                || getLockedExtentCount(customer) > 0
                || descriptor.damaged()
                || Runs.sumBytes(extents, extentIndex, extents.length)
                        > storage.settings().extentBytes()) {
            return null;
        }
        Merge merge = new Merge(customer, extentIndex, extents.length);
        return tryMergeRecords(merge, descriptor, Integer.MAX_VALUE) ? finishMerge(merge, descriptor) : null;
    }

    /** Returns how many of the customer's extents must keep their indexes. */
    int getLockedExtentCount(Customer customer) {
        return current != null && current.customer.equals(customer) ? current.toIndex : 0;
    }

    /** Abandons the customer's merge, if any, in a step that replaces all its runs. */
    void cancelMerge(Customer customer) {
        if (current != null && current.customer.equals(customer)) {
            storage.log().changePins(current.output, -1);
            storage.retireExtents(customer, current.output);
            current = null;
        }
    }

    @Override
    public BackgroundWork getKind() {
        return BackgroundWork.RUN_MERGE;
    }

    @Override
    public @Nullable Step planStep(int stepBytes) {
        if (current == null) {
            startNextMerge();
        }
        Merge merge = current;
        if (merge == null) {
            return candidates.hasNext() ? Step.EMPTY : null;
        }
        // A step ends after the record that exceeds stepBytes.
        long outputBytes = Math.min(merge.inputBytes, (long) stepBytes + merge.maxExtentBytes);
        return storage.canAppendBesidePurges(estimateOutput(merge, outputBytes))
                ? () -> continueMerge(merge, stepBytes)
                : null;
    }

    private AppendEstimate estimateOutput(Merge merge, long outputBytes) {
        return storage.estimateRun(outputBytes, merge.maxExtentBytes, Address.getLength(merge.customer.descriptor));
    }

    private void startNextMerge() {
        if (pinnedCustomer != null) {
            storage.index().removePin(pinnedCustomer);
            pinnedCustomer = null;
        }
        for (long count = 0;
                current == null && count < storage.settings().getStepVisitCount() && candidates.hasNext();
                count++) {
            Customer customer = candidates.loadNext();
            current = customer == null ? null : planMerge(customer);
        }
        if (current != null) {
            pinnedCustomer = current.customer;
            pinnedCustomer.addPin();
        }
    }

    private int selectFirstExtent(Customer customer) {
        return customer.isDamaged()
                ? customer.extents.length
                : MergePolicy.FEW_WRITES.selectFirstExtent(
                        storage.settings(), customer.extents, customer.getShadowedBytes(), 0, 0, Long.MAX_VALUE);
    }

    /** Selects the smallest window of consecutive runs among those that the policy names. */
    private @Nullable Merge planMerge(Customer customer) {
        long[] extents = customer.extents;
        IntArrayList boundaries = new IntArrayList();
        for (int index = selectFirstExtent(customer); index <= extents.length; index++) {
            if (index == extents.length || Address.startsRun(extents[index])) {
                boundaries.add(index);
            }
        }
        int runCount = Math.min(MAX_INPUT_RUNS, boundaries.size() - 1);
        Merge smallest = null;
        long smallestBytes = Long.MAX_VALUE;
        for (int first = 0; runCount > 0 && first + runCount < boundaries.size(); first++) {
            long inputBytes = Runs.sumBytes(extents, boundaries.getInt(first), boundaries.getInt(first + runCount));
            if (inputBytes < smallestBytes) {
                smallest = new Merge(customer, boundaries.getInt(first), boundaries.getInt(first + runCount));
                smallestBytes = inputBytes;
            }
        }
        // Without room for the output, the customer's next checkpoint queues it again.
        return smallest != null && hasRoomFor(smallest, smallestBytes) ? smallest : null;
    }

    /** A merge of all runs that drops more than it writes may use the reserve of the cleaner. */
    private boolean hasRoomFor(Merge merge, long inputBytes) {
        long outputBytes = Math.max(0, inputBytes - merge.initialShadowedBytes);
        return storage.space().hadRoomFor(inputBytes)
                || (storage.space().hasCleaningSpare()
                        && merge.fromIndex == 0
                        && merge.toIndex == merge.customer.extents.length
                        && outputBytes < merge.initialShadowedBytes
                        && storage.canAppendBesidePurges(estimateOutput(merge, outputBytes)));
    }

    private Runnable continueMerge(Merge merge, int stepBytes) {
        Customer customer = merge.customer;
        Descriptor descriptor;
        try {
            descriptor = storage.salvageReader().readDescriptor(customer.descriptor);
        } catch (CorruptDataException e) {
            cancelMerge(customer);
            return () -> damage.markSegment(storage.log().getSegment(e.address));
        }
        if (!tryMergeRecords(merge, descriptor, stepBytes)) {
            cancelMerge(customer);
            return () -> damage.markExtents(customer);
        }
        if (merge.resumeKey != null) {
            return () -> {};
        }
        current = null;
        Runnable publication = finishMerge(merge, descriptor);
        return () -> {
            publication.run();
            candidates.considerCustomer(customer);
            cleaningPolicy.advanceHorizon();
        };
    }

    /** Adds about {@code stepBytes} to the output, or returns false if the input is damaged. */
    private boolean tryMergeRecords(Merge merge, Descriptor descriptor, int stepBytes) {
        Customer customer = merge.customer;
        CustomerHeader header = Objects.requireNonNull(descriptor.header());
        RunWriter writer = storage.startRun(new RunWriter.Target(
                customer.getDigest(),
                header.getGeneration(),
                header.getWatermarkMillis(),
                merge.fromIndex == 0,
                merge.output.length > 0,
                header.getHasUnfinishedMoves()));
        MergingCursor cursor = new MergingCursor(storage.stepReader(), merge.resumeKey, false);
        EncodedRecord record;
        try {
            cursor.addRuns(customer.extents, merge.fromIndex, merge.toIndex);
            record = copyRecords(cursor, writer, stepBytes);
        } catch (CorruptDataException _) {
            storage.retireExtents(customer, writer.abandonRun());
            return false;
        }
        long[] written = writer.finishRun();
        storage.log().changePins(written, 1);
        merge.output = Runs.concatenate(merge.output, written);
        if (writer.hasDroppedDeletion() && merge.deltaFloorSequence == 0) {
            merge.deltaFloorSequence = header.getSequence();
        }
        merge.resumeKey = record == null ? null : record.copyKey();
        return true;
    }

    /** Copies one step's share, and returns the first record that remains. */
    private @Nullable EncodedRecord copyRecords(MergingCursor cursor, RunWriter writer, int stepBytes) {
        EncodedRecord record = cursor.readNext();
        while (record != null) {
            writer.addRecord(record);
            record = cursor.readNext();
            if (cursor.getConsumedBytes() >= stepBytes) {
                break;
            }
        }
        return record;
    }

    private Runnable finishMerge(Merge merge, Descriptor previous) {
        Customer customer = merge.customer;
        long[] input = Arrays.copyOfRange(customer.extents, merge.fromIndex, merge.toIndex);
        long[] extents = Runs.replaceRange(customer.extents, merge.fromIndex, merge.toIndex, merge.output);
        long shadowedBytes = merge.fromIndex == 0
                ? Math.max(0, customer.getShadowedBytes() - merge.initialShadowedBytes)
                : ShadowedBytes.estimateAfterMerge(customer.getShadowedBytes(), Runs.sumBytes(input), merge.output);
        storage.log().changePins(merge.output, -1);
        storage.retireExtents(customer, input);
        return storage.writeDescriptor(
                customer,
                new Descriptor(
                        customer.getDigest(),
                        previous.generation(),
                        previous.encodedHeader(),
                        extents,
                        shadowedBytes,
                        Math.max(previous.deltaFloorSequence(), merge.deltaFloorSequence),
                        customer.wasEverRemoved(),
                        previous.damaged(),
                        previous.mayLackChanges()),
                input);
    }
}
