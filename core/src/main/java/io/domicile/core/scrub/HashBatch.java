package io.domicile.core.scrub;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.merge.Positions;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.WorkClass;
import io.domicile.core.state.ContentHash;
import io.domicile.core.state.Customers;
import io.domicile.core.state.RecordLoad;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.wire.CustomerHash;
import io.domicile.protocol.wire.HashReply;
import io.domicile.protocol.wire.HashRequest;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.RecordStore;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;

/**
 * One replica's content hashes of the customers of a request. The key travels with them, so they are contents: they stay
 * in memory, go only to holders, and are never logged.
 */
final class HashBatch {
    /** A slice is this fraction of a chunk, or 8 KiB by default, because it runs on the shard's thread. */
    private static final int SLICES_PER_CHUNK = 64;
    /** What a customer counts for besides its records: about its metadata in the store. */
    private static final int CUSTOMER_BYTES = 256;

    private final ShardSettings settings;
    private final LocalClock clock;
    private final RecordStore store;
    private final HashRequest request;
    private final List<ContentHash> hashes;
    private final RecordLoad recordLoad = new RecordLoad().forceTrials();
    private final MessageDigest sha256;
    private final LoopScheduler.Task scanTask;
    private final Runnable onScanned;
    private long scannedBytes;

    /** The hashes before this index have ended their scan. */
    private int scanIndex;

    /** Starts to scan the customers in the background. */
    HashBatch(
            ShardSettings settings,
            LocalClock clock,
            LoopScheduler scheduler,
            Customers customers,
            HashRequest request,
            Runnable onScanned) {
        this.onScanned = onScanned;
        this.settings = settings;
        this.clock = clock;
        this.store = customers.getStore();
        this.request = request;
        try {
            sha256 = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks SHA-256", e);
        }
        hashes = IntStream.range(0, request.getCustomersCount())
                .mapToObj(index -> ContentHash.openContentHash(
                        customers,
                        Positions.getDigest(request.getCustomers(index)),
                        this::hashRecord,
                        request.getHorizonsMillis(index)))
                .toList();
        scanTask = scheduler.createTask(WorkClass.SCRUB, this::scanSlice);
        scanTask.wakeTask();
    }

    HashRequest getRequest() {
        return request;
    }

    /** Returns the hashes in the order of the request. */
    List<ContentHash> getHashes() {
        return hashes;
    }

    long getScannedBytes() {
        return scannedBytes;
    }

    boolean isScanning() {
        while (scanIndex < hashes.size() && !hashes.get(scanIndex).isScanning()) {
            scanIndex++;
        }
        return scanIndex < hashes.size();
    }

    HashReply createReply() {
        HashReply.Builder reply = HashReply.newBuilder().setKey(request.getKey());
        for (ContentHash hash : isScanning() ? List.<ContentHash>of() : hashes) {
            Map.Entry<Long, Long> latest = hash.findLatestValue();
            CustomerHash.Builder result = reply.addHashesBuilder();
            if (latest != null) {
                result.setSequence(latest.getKey()).setHash(latest.getValue());
            }
        }
        return reply.build();
    }

    void close() {
        scanTask.cancelTask();
        hashes.forEach(ContentHash::close);
    }

    /** Scans one slice if it is in memory, and otherwise starts to load it. Returns whether the next can follow at once. */
    private boolean scanSlice() {
        if (!recordLoad.isReady(store, clock, () -> readSlice(ContentHash::trySlice), scanTask::wakeTask)) {
            scanTask.wakeTaskAt(clock.getNowMillis());
            return false;
        }
        scannedBytes += readSlice(ContentHash::scanSlice);
        if (!isScanning()) {
            onScanned.run();
        }
        return isScanning();
    }

    private long readSlice(ToLongBiFunction<ContentHash, Long> reader) {
        long maxBytes = Math.ceilDiv(settings.chunkBytes(), SLICES_PER_CHUNK);
        long byteCount = 0;
        for (int index = scanIndex; index < hashes.size() && byteCount < maxBytes; index++) {
            if (hashes.get(index).isScanning()) {
                byteCount += reader.applyAsLong(hashes.get(index), maxBytes - byteCount) + CUSTOMER_BYTES;
            }
        }
        return byteCount;
    }

    private long hashRecord(StoredRecord record) {
        sha256.update(ByteBuffer.allocate(4 * Long.BYTES)
                .putLong(request.getKey())
                .putLong(record.getVersion())
                .putLong(record.getExpiresAtMillis())
                .putLong(record.getKey().size())
                .flip());
        sha256.update(record.getKey().toByteArray());
        long hash =
                ByteBuffer.wrap(sha256.digest(record.getValue().toByteArray())).getLong();
        // Until it is reset, the JDK's implementation keeps the last block of its input, which an erasure would miss.
        sha256.reset();
        return hash;
    }
}
