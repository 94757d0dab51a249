package io.domicile.storage.segment.read;

import io.domicile.protocol.codec.ScanView;
import io.domicile.storage.RecordStore.ReadAheadStatus;
import io.domicile.storage.disk.WorkQueue;
import io.domicile.storage.segment.cache.CachePrefetch;
import io.domicile.storage.segment.cache.RecordCache;
import io.domicile.storage.segment.file.SegmentFiles;
import io.domicile.storage.segment.format.Runs;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import io.domicile.storage.segment.index.ChangeBuffer;
import io.domicile.storage.segment.index.Customer;
import io.domicile.storage.segment.index.CustomerIndex;
import io.domicile.storage.segment.run.ExtentReader;
import io.domicile.storage.segment.run.ExtentSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * After the first cache miss of a small customer, reads on another thread what it would miss next. A takeover, a failback or a
 * re-home then costs the shard's thread about two misses per customer, not one per record.
 */
public final class ReadAhead implements AutoCloseable {
    private static final int MAX_CUSTOMER_BYTES = 64 << 10;
    private static final int MAX_EXTENT_COUNT = 8;

    /** Caching this many customers takes the shard's thread about 100 µs. */
    private static final int MAX_BATCH_SIZE = 16;

    private static final int MAX_RUNNING_BATCHES = 8;
    private static final int MAX_SAMPLE_SIZE = 1_024;
    private static final int MIN_SAMPLE_SIZE = 4;

    /** A small cache gets small batches and samples. */
    private static final int CACHE_BYTES_PER_BATCHED_CUSTOMER = 1 << 20;

    private static final int CACHE_BYTES_PER_SAMPLED_READ = 16 << 10;

    /** Lets the first misses of a takeover wait until the shard's thread has spare time. */
    private static final int WAITING_CUSTOMERS_PER_SAMPLED_READ = 64;

    /** A sample is replaced after this many first misses. */
    private static final int MISSES_PER_SAMPLE = 16_384;

    private final WorkQueue queue;
    private final SegmentFiles files;
    private final ExtentReader reader;
    private final RecordCache cache;
    private final CachePrefetch lookups;
    private final ChangeBuffer buffer;
    private final int batchSize;
    private final int sampleSize;
    private final CustomerIndex index;

    /** They are pinned until their batch has finished. */
    private final ArrayDeque<Customer> waitingCustomers = new ArrayDeque<>();

    private final List<ReadAheadBatch> idleBatches = new ArrayList<>();

    /** It does not change once it is complete, so batches share it. */
    private AccessSample sample = new AccessSample();

    private Consumer<Runnable> fillExecutor = Runnable::run;
    private int missingReadCount;
    private int firstMissCount;
    private int runningBatchCount;
    private long cachedCustomerCount;

    /** Takes ownership of {@code queue}. */
    public ReadAhead(
            SegmentStoreSettings settings,
            WorkQueue queue,
            SegmentFiles files,
            RecordCache cache,
            ChangeBuffer buffer,
            CustomerIndex index) {
        this.index = index;
        this.queue = queue;
        this.files = files;
        this.cache = cache;
        this.buffer = buffer;
        lookups = cache.createPrefetch();
        reader =
                new ExtentReader(new ExtentSource(files), settings, Math.min(settings.stepBytes(), MAX_CUSTOMER_BYTES));
        reader.getSource().setInTrial(true);
        batchSize = Math.clamp(settings.recordCacheBytes() / CACHE_BYTES_PER_BATCHED_CUSTOMER, 1, MAX_BATCH_SIZE);
        sampleSize = Math.clamp(
                settings.recordCacheBytes() / CACHE_BYTES_PER_SAMPLED_READ, MIN_SAMPLE_SIZE, MAX_SAMPLE_SIZE);
        missingReadCount = sampleSize;
    }

    /** Makes finished batches wait for {@code executor}, which runs actions in order on the shard's thread. */
    public void setFillExecutor(Consumer<Runnable> executor) {
        fillExecutor = executor;
    }

    public ReadAheadStatus getStatus() {
        if (!cache.hasUnusedCapacity() || !(isSampling() || sample.predictsSeveralMisses())) {
            return ReadAheadStatus.UNAVAILABLE;
        }
        return isSampling() || waitingCustomers.size() >= sampleSize ? ReadAheadStatus.BUSY : ReadAheadStatus.READY;
    }

    /** Reads a customer that no request has missed yet. */
    public void addCustomer(Customer customer) {
        if (!cache.mayHaveEntries(customer) && isSmall(customer)) {
            customer.addPin();
            waitingCustomers.add(customer);
            submitBatches();
        }
    }

    /** Runs {@code action} once no batch holds anything that it has read before this call. */
    public void runAfterBatches(Runnable action) {
        if (runningBatchCount == 0) {
            action.run();
        } else {
            queue.execute(() -> {}, () -> fillExecutor.accept(action));
        }
    }

    @Override
    public void close() {
        queue.close();
    }

    long getCachedCustomerCount() {
        return cachedCustomerCount;
    }

    /** Drops the sample, which has keys of any customer. */
    void restartSample() {
        sample = new AccessSample();
        missingReadCount = sampleSize;
    }

    boolean isSampling() {
        return missingReadCount > 0;
    }

    void sampleKey(int keyHash) {
        missingReadCount--;
        sample.addKey(keyHash);
        submitBatches();
    }

    void sampleScan(ScanView scan) {
        missingReadCount--;
        sample.addScan(scan);
        submitBatches();
    }

    /** Precedes each read of a customer's layers, which is the store's read number {@code readCount}. */
    void recordMiss(Customer customer, long readCount) {
        if (cache.mayHaveEntries(customer)
                || customer.equals(waitingCustomers.peekLast())
                || cache.isThrashing(readCount)) {
            return;
        }
        if (++firstMissCount % MISSES_PER_SAMPLE == 0) {
            restartSample();
        }
        if ((isSampling() || sample.predictsSeveralMisses())
                && waitingCustomers.size() < sampleSize * WAITING_CUSTOMERS_PER_SAMPLED_READ
                && isSmall(customer)) {
            customer.addPin();
            waitingCustomers.add(customer);
        }
        submitBatches();
    }

    private void submitBatches() {
        while (!isSampling() && waitingCustomers.size() >= batchSize && runningBatchCount < MAX_RUNNING_BATCHES) {
            ReadAheadBatch batch = idleBatches.isEmpty() ? new ReadAheadBatch(batchSize) : idleBatches.removeLast();
            for (int count = 0; count < batchSize; count++) {
                Customer customer = waitingCustomers.remove();
                if (isSmall(customer)) {
                    batch.addCustomer(customer);
                } else {
                    index.removePin(customer);
                }
            }
            AccessSample batchSample = sample;
            runningBatchCount++;
            queue.execute(
                    () -> batch.readRuns(files, reader, batchSample),
                    () -> fillExecutor.accept(() -> finishBatch(batch, batchSample)));
        }
    }

    private void finishBatch(ReadAheadBatch batch, AccessSample batchSample) {
        runningBatchCount--;
        cachedCustomerCount += batch.cacheRecords(cache, lookups, buffer, batchSample);
        batch.releaseCustomers(index);
        idleBatches.add(batch);
        submitBatches();
    }

    private static boolean isSmall(Customer customer) {
        return customer.extents.length > 0
                && customer.extents.length <= MAX_EXTENT_COUNT
                && Runs.sumBytes(customer.extents) <= MAX_CUSTOMER_BYTES;
    }
}
