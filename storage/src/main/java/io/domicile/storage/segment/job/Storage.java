package io.domicile.storage.segment.job;

import io.domicile.storage.segment.file.AppendEstimate;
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

    /** With small blocks, the metadata of one extent can reach this fraction of {@link SegmentStoreSettings#extentBytes}. */
    private static final int MAX_METADATA_DIVISOR = 4;

    /** Returns, between steps, whether {@code appends} cause no stall of the pipeline. */
    boolean canAppend(AppendEstimate appends) {
        return space.checkSegmentSpace(appends, log.getFreeHeadBytes());
    }

    /** Like {@link #canAppend}, but leaves the reserve of purges. */
    boolean canAppendBesidePurges(AppendEstimate appends) {
        return canAppend(appends.addEstimate(space.getPurgeReserve()));
    }

    /**
     * Returns how many spares must be allocated before {@code appends}. Otherwise another writer could take the free space
     * during the step, which would stall purges too. Only a store that reclaims space when full allocates ahead.
     */
    long countMissingSpares(AppendEstimate appends) {
        return space.hasCleaningSpare()
                ? Math.max(
                        0,
                        space.countMissingSpares(appends.addEstimate(space.getPurgeReserve()), log.getFreeHeadBytes()))
                : 0;
    }

    /** Estimates a run of {@code recordBytes}, none of whose records exceeds {@code maxRecordBytes}, and its descriptor. */
    AppendEstimate estimateRun(long recordBytes, long maxRecordBytes, long descriptorBytes) {
        long extentBytes =
                Math.max(maxRecordBytes, settings.extentBytes()) + settings.extentBytes() / MAX_METADATA_DIVISOR;
        return new AppendEstimate(addOverhead(recordBytes), extentBytes)
                .addEstimate(new AppendEstimate(descriptorBytes, descriptorBytes));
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
