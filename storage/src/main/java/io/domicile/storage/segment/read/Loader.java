package io.domicile.storage.segment.read;

import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.RecordStore;
import io.domicile.storage.RecordStore.LoadStatus;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.WorkQueue;
import io.domicile.storage.segment.file.SegmentFiles;
import io.domicile.storage.segment.format.Address;
import io.domicile.storage.segment.index.Customer;
import io.domicile.storage.segment.run.ExtentSource;
import io.domicile.storage.segment.run.ExtentSource.MissException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;

/** Tries reads on the shard's thread, and brings the ranges that they miss into the page cache on other threads. */
public final class Loader implements AutoCloseable {
    /** The batches of reads that one shard has at the device. Each needs a thread, which starts on first use. */
    private static final int QUEUE_COUNT = 8;

    private static final int MAX_PENDING_RANGES = 2048;

    /** Waking a thread costs about as much CPU time as a read, so one thread starts the reads of several ranges. */
    private static final int RANGES_PER_BATCH = 16;

    /** A device reads this much in about twice the time of one page. */
    private static final int SMALL_BYTES = 64 << 10;

    /** A miss loads from all extents of a customer that has at most this many. */
    private static final int MAX_LOADED_EXTENTS = 8;

    /** Covers the metadata of a full extent. */
    private static final int METADATA_BYTES = 12 << 10;

    private record Range(long address, int offset, int lengthBytes) {}

    private final SegmentFiles files;
    private final ExtentSource source;
    private final List<WorkQueue> queues = new ArrayList<>();
    private final int[] pendingCounts = new int[QUEUE_COUNT];

    /** Those of the running trial, and of the non-blocking read that preceded it. */
    private final Set<Range> missedRanges = new LinkedHashSet<>();

    private int pendingBatchCount;
    private boolean hasFinishedBatch;

    public Loader(Disk disk, SegmentFiles files, ExtentSource source) {
        this.files = files;
        this.source = source;
        for (int index = 0; index < QUEUE_COUNT; index++) {
            queues.add(disk.openQueue("load"));
        }
    }

    public LoadStatus loadRecords(Runnable reads, boolean forcesTrial, Runnable onLoaded) {
        if (!forcesTrial && !source.isCold()) {
            return LoadStatus.READY;
        }
        try {
            runTrial(reads);
            return missedRanges.isEmpty() ? LoadStatus.READY : startLoad(onLoaded);
        } finally {
            missedRanges.clear();
        }
    }

    private void runTrial(Runnable reads) {
        source.setInTrial(true);
        try {
            reads.run();
        } catch (DamagedCustomerException _) {
            // The real reads throw it again.
        } finally {
            source.setInTrial(false);
        }
    }

    private LoadStatus startLoad(Runnable onLoaded) {
        if (Arrays.stream(pendingCounts).sum() >= MAX_PENDING_RANGES) {
            return LoadStatus.OVERLOADED;
        }
        submitRanges(onLoaded);
        return LoadStatus.LOADING;
    }

    /** Implements {@link RecordStore#pollLoadProgress}. */
    public boolean pollLoadProgress() {
        boolean hasProgress = hasFinishedBatch || pendingBatchCount == 0;
        hasFinishedBatch = false;
        return hasProgress;
    }

    /** Adds what a trial missed, and what it would probably miss next, so that few reads need a second round. */
    void addMiss(Customer customer, MissException miss, boolean scans) {
        boolean missesMetadata = miss.offset == 0;
        if ((missesMetadata || scans) && customer.extents.length <= MAX_LOADED_EXTENTS) {
            for (long address : customer.extents) {
                int lengthBytes = Address.getLength(address);
                missedRanges.add(new Range(address, 0, lengthBytes <= SMALL_BYTES ? lengthBytes : METADATA_BYTES));
            }
        }
        if (scans || (missesMetadata && Address.getLength(miss.address) <= SMALL_BYTES)) {
            addExtent(miss.address);
        } else {
            missedRanges.add(new Range(miss.address, miss.offset, miss.lengthBytes));
        }
    }

    @Override
    public void close() {
        queues.forEach(WorkQueue::close);
    }

    private void addExtent(long address) {
        missedRanges.add(new Range(address, 0, Address.getLength(address)));
    }

    private void submitRanges(Runnable onLoaded) {
        List<List<Range>> batches = missedRanges.stream()
                .gather(Gatherers.windowFixed(RANGES_PER_BATCH))
                .toList();
        int[] remainingCount = {batches.size()};
        for (List<Range> batch : batches) {
            int queueIndex = findShortestQueue();
            pendingCounts[queueIndex] += batch.size();
            pendingBatchCount++;
            queues.get(queueIndex).execute(() -> loadRanges(batch), () -> {
                pendingCounts[queueIndex] -= batch.size();
                pendingBatchCount--;
                hasFinishedBatch = true;
                if (--remainingCount[0] == 0) {
                    onLoaded.run();
                }
            });
        }
    }

    /** Starting a load also keeps the kernel from reading ahead, into the data of other customers. */
    private void loadRanges(List<Range> ranges) {
        ranges.forEach(range -> files.startLoad(range.address, range.offset, range.lengthBytes));
        ranges.forEach(range -> files.loadRange(range.address, range.offset, range.lengthBytes));
    }

    private int findShortestQueue() {
        int shortestIndex = 0;
        for (int index = 1; index < QUEUE_COUNT; index++) {
            shortestIndex = pendingCounts[index] < pendingCounts[shortestIndex] ? index : shortestIndex;
        }
        return shortestIndex;
    }
}
