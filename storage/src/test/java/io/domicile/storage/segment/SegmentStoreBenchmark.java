package io.domicile.storage.segment;

import static io.domicile.storage.segment.BenchmarkHost.measureBackgroundCpuNanos;
import static io.domicile.storage.segment.BenchmarkHost.measureHeapBytes;
import static io.domicile.storage.segment.BenchmarkHost.readIoCounter;
import static io.domicile.storage.segment.TestRecords.createDigest;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.RecordStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;

/**
 * Measures one shard's store on real files. Arguments: a new directory, a scenario ({@code bank}, {@code merchant} or
 * {@code restart}), the customer or record count, and the seconds of load.
 */
final class SegmentStoreBenchmark {
    private static final int OPERATIONS_PER_SECOND = 100_000;
    private static final int ERASURES_PER_PURGE = 55;
    private static final int CHECKPOINT_BYTES = 64 << 20;
    private static final int REQUEST_RETENTION_MILLIS = 120_000;
    private static final int BANK_RECORD_COUNT = 33;
    private static final int DOCUMENT_COUNT = 4;
    private static final int LEDGER = 'l';
    private static final int RECORD = 'r';
    private static final int SYSTEM = 0xFF;

    private final SplittableRandom random = new SplittableRandom(1);
    private final byte[] randomBytes = new byte[1 << 20];
    private final long startNanos = System.nanoTime();
    private final BenchmarkHost host;
    private final int[] generations;
    private final int recordCount;
    private RecordStore store;
    private long sequence = 1L << 32;
    private boolean checkpointInProgress;
    private boolean purgeInProgress;

    private SegmentStoreBenchmark(Path directory, int customerCount, int recordCount) {
        this.host = new BenchmarkHost(directory);
        this.generations = new int[customerCount];
        this.recordCount = recordCount;
        this.store = host.openStore();
        random.nextBytes(randomBytes);
    }

    public static void main(String[] arguments) throws IOException {
        Path directory = Files.createDirectory(Path.of(arguments[0]));
        int count = Integer.parseInt(arguments[2]);
        SegmentStoreBenchmark benchmark = switch (arguments[1]) {
            case "bank" -> new SegmentStoreBenchmark(directory, count, BANK_RECORD_COUNT);
            case "merchant" -> new SegmentStoreBenchmark(directory, 1, count);
            case "restart" -> new SegmentStoreBenchmark(directory, count, 1);
            default -> throw new IllegalArgumentException("Unknown scenario " + arguments[1]);
        };
        benchmark.importCustomers();
        benchmark.runLoad(Integer.parseInt(arguments[3]));
        benchmark.measureRestart();
        benchmark.measureSpace();
        benchmark.measureErasure();
        benchmark.store.close();
    }

    private void importCustomers() {
        long importStartNanos = System.nanoTime();
        long importedBytes = 0;
        for (int customer = 0; customer < generations.length; customer++) {
            importedBytes += importCustomer(customer);
        }
        awaitCheckpoint();
        System.out.printf(
                "import: %d MB at %.0f MB/s%n",
                importedBytes / 1_000_000, importedBytes * 1e3 / (System.nanoTime() - importStartNanos));
        host.printSamples();
    }

    private long importCustomer(int customer) {
        RecordStore.Import customerImport = store.beginImport(createDigest(customer), generations[customer]);
        long importedBytes = 0;
        for (int firstIndex = 0; firstIndex < recordCount; firstIndex += 256) {
            List<StoredRecord> records = new ArrayList<>();
            for (int index = firstIndex; index < Math.min(recordCount, firstIndex + 256); index++) {
                records.add(createRecord(RECORD, index, getValueBytes(index), 0));
                importedBytes += getSizeBytes(records.getLast());
            }
            customerImport.add(records);
            host.runUntil(() -> {
                startCheckpointIfDue();
                return store.getDirtyBytes() < 2 * CHECKPOINT_BYTES;
            });
        }
        customerImport.install(createHeader(customer));
        return importedBytes;
    }

    private void runLoad(int seconds) {
        long writtenBytes = readIoCounter("wchar");
        long cpuNanos = measureBackgroundCpuNanos();
        long loadStartNanos = System.nanoTime();
        long operationCount = (long) seconds * OPERATIONS_PER_SECOND;
        for (long operation = 1; operation <= operationCount; operation++) {
            long dueNanos = loadStartNanos + operation * 1_000_000_000L / OPERATIONS_PER_SECOND;
            host.runUntil(() -> System.nanoTime() >= dueNanos);
            runOperation();
            startCheckpointIfDue();
            if (operation % OPERATIONS_PER_SECOND == 0 && !purgeInProgress) {
                startPurge();
            }
        }
        double elapsedNanos = System.nanoTime() - loadStartNanos;
        awaitCheckpoint();
        System.out.printf(
                "load: %.0f operations/s, background CPU %.0f%%, written %.0f MB/s%n",
                operationCount * 1e9 / elapsedNanos,
                (measureBackgroundCpuNanos() - cpuNanos) * 100 / elapsedNanos,
                (readIoCounter("wchar") - writtenBytes) * 1e3 / elapsedNanos);
        host.printSamples();
    }

    private void runOperation() {
        // The inverse of the distribution function of a continuous Zipf distribution with exponent 0.7.
        int customer = (int) (generations.length * Math.pow(random.nextDouble(), 1 / 0.3));
        Digest digest = createDigest(customer);
        int choice = random.nextInt(12);
        int index = random.nextInt(recordCount);
        ByteString key = createKey(RECORD, index);
        long operationStartNanos = System.nanoTime();
        if (choice < 9) {
            StoredRecord record = Objects.requireNonNull(store.getRecord(digest, key));
            host.recordDuration("get", operationStartNanos);
            checkCondition(record.getValue().size() == getValueBytes(index), "a value has the wrong size");
        } else if (choice == 9) {
            List<StoredRecord> records = new ArrayList<>();
            store.scanRecords(
                    digest, ByteString.EMPTY, key, true, record -> records.add(record) && records.size() < 10);
            host.recordDuration("scan of ten", operationStartNanos);
            checkCondition(records.size() >= Math.min(10, index), "a scan is too short");
        } else {
            writeCustomer(customer, choice == 10, index);
        }
    }

    private void writeCustomer(int customer, boolean payment, int index) {
        Digest digest = createDigest(customer);
        long requestId = random.nextLong();
        long operationStartNanos = System.nanoTime();
        checkCondition(store.getRecord(digest, createKey(SYSTEM, requestId)) == null, "a new request id exists");
        host.recordDuration("get missing", operationStartNanos);
        CustomerHeader header = createHeader(customer);
        StoredRecord request =
                createRecord(SYSTEM, requestId, 24, header.getWatermarkMillis() + REQUEST_RETENTION_MILLIS);
        List<StoredRecord> mutations = payment
                ? List.of(createRecord(RECORD, 0, getValueBytes(0), 0), createRecord(LEDGER, sequence, 128, 0), request)
                : List.of(createRecord(RECORD, index, getValueBytes(index), 0), request);
        operationStartNanos = System.nanoTime();
        store.apply(digest, header, false, mutations);
        host.recordDuration("apply", operationStartNanos);
    }

    /** Erases customers and imports their next generation, so that the amount of data stays the same. */
    private void startPurge() {
        for (int count = 0; generations.length > 1 && count < ERASURES_PER_PURGE; count++) {
            int customer = random.nextInt(generations.length);
            generations[customer]++;
            importCustomer(customer);
        }
        long purgeStartNanos = System.nanoTime();
        purgeInProgress = true;
        store.purge(() -> {
            host.recordDuration("purge", purgeStartNanos);
            purgeInProgress = false;
        });
    }

    private void measureRestart() {
        store.close();
        store = null;
        host.runCompletions();
        long heapBytes = measureHeapBytes();
        long openStartNanos = System.nanoTime();
        store = host.openStore();
        double openSeconds = (System.nanoTime() - openStartNanos) / 1e9;
        System.out.printf(
                "restart: %.2f s, index %d B per customer%n",
                openSeconds, (measureHeapBytes() - heapBytes) / generations.length);
    }

    private void measureSpace() {
        long[] liveBytes = {0};
        for (int customer = 0; customer < generations.length; customer++) {
            store.scanRecords(createDigest(customer), ByteString.EMPTY, null, false, record -> {
                liveBytes[0] += getSizeBytes(record);
                return true;
            });
        }
        System.out.printf(
                "space: %d MB on disk for %d MB of keys and values%n",
                host.measureDiskBytes() / 1_000_000, liveBytes[0] / 1_000_000);
    }

    private void measureErasure() {
        host.awaitCallback(store::checkpoint);
        host.awaitCallback(store::purge);
        host.runForSeconds(2);
        int erasureCount = Math.min(ERASURES_PER_PURGE, generations.length);
        for (int round = 0; round < Math.min(5, generations.length); round++) {
            for (int count = 0; count < erasureCount; count++) {
                int customer = random.nextInt(generations.length);
                generations[customer]++;
                store.apply(createDigest(customer), createHeader(customer), true, List.of());
            }
            long writtenBytes = readIoCounter("wchar");
            long dirtiedBytes = readIoCounter("write_bytes");
            long purgeStartNanos = System.nanoTime();
            host.awaitCallback(store::purge);
            System.out.printf(
                    "idle purge of %d: %.1f ms; per customer %d B written, %d B of pages dirtied%n",
                    erasureCount,
                    (System.nanoTime() - purgeStartNanos) / 1e6,
                    (readIoCounter("wchar") - writtenBytes) / erasureCount,
                    (readIoCounter("write_bytes") - dirtiedBytes) / erasureCount);
        }
    }

    private void startCheckpointIfDue() {
        if (!checkpointInProgress && store.getDirtyBytes() > CHECKPOINT_BYTES) {
            checkpointInProgress = true;
            store.checkpoint(() -> checkpointInProgress = false);
        }
    }

    private void awaitCheckpoint() {
        host.runUntil(() -> !checkpointInProgress && !purgeInProgress);
        host.awaitCallback(store::checkpoint);
    }

    private int getValueBytes(int index) {
        if (index == 0) {
            return Long.BYTES;
        }
        return index >= BANK_RECORD_COUNT - DOCUMENT_COUNT ? 1024 : 200;
    }

    private CustomerHeader createHeader(int customer) {
        return CustomerHeader.newBuilder()
                .setSequence(++sequence)
                .setVersion(sequence)
                .setWatermarkMillis((System.nanoTime() - startNanos) / 1_000_000)
                .setGeneration(generations[customer])
                .build();
    }

    private StoredRecord createRecord(int prefix, long number, int valueBytes, long expiresAtMillis) {
        return StoredRecord.newBuilder()
                .setKey(createKey(prefix, number))
                .setValue(ByteString.copyFrom(randomBytes, random.nextInt(randomBytes.length - valueBytes), valueBytes))
                .setVersion(sequence)
                .setExpiresAtMillis(expiresAtMillis)
                .build();
    }

    private static ByteString createKey(int prefix, long number) {
        return ByteString.copyFrom(
                ByteBuffer.allocate(16).put((byte) prefix).putLong(8, number).array());
    }

    private static int getSizeBytes(StoredRecord record) {
        return record.getKey().size() + record.getValue().size();
    }

    private static void checkCondition(boolean condition, String message) {
        if (!condition) {
            throw new AssertionError(message);
        }
    }
}
