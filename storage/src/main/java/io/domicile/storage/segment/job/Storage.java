package io.domicile.storage.segment.job;

import io.domicile.storage.segment.file.DiskSpace;
import io.domicile.storage.segment.file.SalvageReader;
import io.domicile.storage.segment.file.SegmentFiles;
import io.domicile.storage.segment.file.SegmentLog;
import io.domicile.storage.segment.format.Address;
import io.domicile.storage.segment.format.Descriptor;
import io.domicile.storage.segment.format.ExtentBuilder;
import io.domicile.storage.segment.format.Runs;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import io.domicile.storage.segment.index.Customer;
import io.domicile.storage.segment.index.CustomerIndex;
import io.domicile.storage.segment.index.PendingErasures;
import io.domicile.storage.segment.run.ExtentReader;
import io.domicile.storage.segment.run.RunWriter;

/**
 * What all jobs work on.
 *
 * @param index only the shard's thread uses it
 * @param erasures only the shard's thread uses it
 * @param shardReader the reader of the shard's thread
 * @param stepReader the reader of steps; it is cleared after each, so its cache needs no invalidation
 */
public record Storage(
        SegmentStoreSettings settings,
        CustomerIndex index,
        PendingErasures erasures,
        SegmentFiles files,
        SalvageReader salvageReader,
        SegmentLog log,
        DiskSpace space,
        ExtentReader shardReader,
        ExtentReader stepReader,
        ExtentBuilder extentBuilder,
        DeletionRetention deletionRetention) {
    /** Metadata and padding add about this fraction to the size of records. */
    private static final int OVERHEAD_DIVISOR = 8;

    /** Returns, between steps, whether about {@code byteCount} can be appended without a stall of the pipeline. */
    boolean canAppend(long byteCount) {
        return space.checkSegmentSpace(addOverhead(byteCount) - log.getFreeHeadBytes());
    }

    /** Like {@link #canAppend}, but leaves the reserve of purges. */
    boolean canAppendBesidePurges(long byteCount) {
        return space.checkSegmentSpace(addOverhead(byteCount) + space.getPurgeReserveBytes() - log.getFreeHeadBytes());
    }

    /**
     * Returns whether a spare must be allocated before {@code byteCount} is appended. Otherwise another writer could take the free space
     * during the step, which would stall purges too. Only a store that reclaims space when full allocates ahead.
     */
    boolean needsSpareFor(long byteCount) {
        return space.hasCleaningSpare()
                && addOverhead(byteCount) + space.getPurgeReserveBytes() - log.getFreeHeadBytes()
                        > (long) files.getSpareCount() * settings.segmentBytes();
    }

    public static long addOverhead(long byteCount) {
        return byteCount + byteCount / OVERHEAD_DIVISOR;
    }

    /** Starts a run, in a step. The previous one must be finished or abandoned. */
    RunWriter startRun(RunWriter.Target target) {
        return new RunWriter(log, settings, extentBuilder, target, deletionRetention.isEnabled());
    }

    /** Returns whether a step should start its reads ahead, since they may miss the page cache. */
    boolean needsReadAhead() {
        return shardReader.getSource().hasMissed() || stepReader.getSource().hasMissed();
    }

    MergePolicy getMergePolicy() {
        return needsReadAhead() ? MergePolicy.FEW_RUNS : MergePolicy.FEW_WRITES;
    }

    /** Starts to load the extents from {@code fromIndex} on. */
    void startLoads(long[] addresses, int fromIndex) {
        for (int index = fromIndex; index < addresses.length; index++) {
            startLoad(addresses[index]);
        }
    }

    void startLoad(long address) {
        files.startLoad(address, 0, Address.getLength(address));
    }

    /** Moves extents from the live data to the customer's dead extents. */
    void retireExtents(Customer customer, long[] extents) {
        customer.checkPinned();
        for (long extent : extents) {
            log.getSegment(extent).countExtent(extent, -1);
        }
        customer.deadExtents = Runs.concatenate(customer.deadExtents, extents);
    }

    /**
     * Appends the customer's next descriptor, in a step.
     *
     * @param replacedExtents the extents that only the previous descriptor lists
     * @return the action that makes reads use the new descriptor
     */
    Runnable writeDescriptor(Customer customer, Descriptor descriptor, long[] replacedExtents) {
        customer.checkPinned();
        long address = log.appendDescriptor(descriptor, customer.descriptor);
        long[] extents = descriptor.extents();
        long previousShadowedBytes = customer.getShadowedBytes();
        customer.setShadowedBytes(descriptor.shadowedBytes());
        log.addShadowedBytes(customer.getShadowedBytes() - previousShadowedBytes);
        long deltaFloorSequence = descriptor.deltaFloorSequence();
        shardReader.queueEvictions(replacedExtents);
        return () -> {
            customer.setDeltaFloorSequence(deltaFloorSequence);
            customer.descriptor = address;
            customer.extents = extents;
        };
    }
}
