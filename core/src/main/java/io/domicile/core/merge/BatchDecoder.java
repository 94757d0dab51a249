package io.domicile.core.merge;

import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.core.stream.Batches;
import io.domicile.core.stream.StreamReceiver;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.CopyReply;
import io.domicile.protocol.wire.CopyRequest;
import io.domicile.protocol.wire.CustomerChunk;
import io.domicile.protocol.wire.CustomerChunks;
import io.domicile.protocol.wire.Placement;
import io.domicile.storage.RecordStore;
import io.domicile.storage.disk.WorkQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks and sorts the records of one catch-up stream on another thread, so that the loop's work is per customer. */
final class BatchDecoder {
    /** Bounds the chunks that are decoded ahead of the import. */
    private static final int MAX_DECODED_CHUNKS = 16;

    private static final int MAX_SHARED_PLACEMENTS = 256;

    /**
     * The result for one chunk of the stream. A fragment that completes no batch has no customers.
     *
     * @param parts null if the batch is malformed
     */
    record DecodedChunk(@Nullable List<Part> parts) {}

    /** One customer's part of a batch. */
    record Part(CustomerChunk chunk, RecordStore.SortedMutations mutations) {}

    private final RecordStore store;
    private final WorkQueue workQueue;
    private final ProtoWriter buffer;
    private final CopyRequest request;
    private final Runnable onDecoded;
    private final StreamReceiver<CopyReply> stream = new StreamReceiver<>();
    private final ArrayDeque<DecodedChunk> decodedChunks = new ArrayDeque<>();

    /** Only tasks of {@link #workQueue} use it. */
    private final Map<Placement, Placement> placements = new HashMap<>();

    private boolean isDecoding;
    private long takenCount;

    /** The index in {@link #request} of the customer that is decoded next. Only tasks of {@link #workQueue} use it. */
    private int customerIndex;

    /** Only tasks of {@code workQueue} use {@code buffer}. */
    BatchDecoder(RecordStore store, WorkQueue workQueue, ProtoWriter buffer, CopyRequest request, Runnable onDecoded) {
        this.request = request;
        this.store = store;
        this.workQueue = workQueue;
        this.buffer = buffer;
        this.onDecoded = onDecoded;
    }

    void addChunk(CopyReply reply) {
        stream.addChunk(reply.getData(), reply);
    }

    long getTakenCount() {
        return takenCount;
    }

    boolean hasDecodedChunk() {
        return !decodedChunks.isEmpty();
    }

    /** Returns the size of the records in the next result of {@link #takeDecodedChunk}. */
    long countNextRecordBytes() {
        List<Part> parts = decodedChunks.element().parts();
        long byteCount = 0;
        for (int index = 0; parts != null && index < parts.size(); index++) {
            byteCount += parts.get(index).mutations().getSizeBytes();
        }
        return byteCount;
    }

    DecodedChunk takeDecodedChunk() {
        takenCount++;
        return decodedChunks.remove();
    }

    /** Passes the next chunks to the other thread, unless it is busy with this stream or far enough ahead. */
    void continueDecoding() {
        if (isDecoding || decodedChunks.size() > MAX_DECODED_CHUNKS / 2 || !stream.hasNextChunk()) {
            return;
        }
        List<StreamReceiver.Batch<CopyReply>> batches = new ArrayList<>();
        while (stream.hasNextChunk() && decodedChunks.size() + batches.size() < MAX_DECODED_CHUNKS) {
            batches.add(stream.takeNextChunk());
        }
        isDecoding = true;
        workQueue.submit(() -> batches.stream().map(this::decodeBatch).toList(), decoded -> {
            isDecoding = false;
            decodedChunks.addAll(decoded);
            onDecoded.run();
        });
    }

    private DecodedChunk decodeBatch(StreamReceiver.Batch<CopyReply> batch) {
        buffer.writeRawBytes(batch.mutations());
        try {
            return decodeParts(
                    CustomerChunks.parseFrom(batch.message().getEncodedChunks()).getChunksList(), buffer.getSlice());
        } catch (InvalidProtocolBufferException _) {
            return new DecodedChunk(null);
        } finally {
            buffer.clear();
        }
    }

    private DecodedChunk decodeParts(List<CustomerChunk> customers, Slice batch) {
        List<Part> parts = new ArrayList<>(customers.size());
        Slice part = new Slice();
        for (CustomerChunk customer : customers) {
            int offset = part.getEndOffset();
            RecordStore.SortedMutations decoded =
                    Integer.compareUnsigned(customer.getMutationBytes(), batch.getLength() - offset) > 0
                            ? null
                            : decodePart(customer, part.wrap(batch.getArray(), offset, customer.getMutationBytes()));
            if (decoded == null) {
                return new DecodedChunk(null);
            }
            parts.add(new Part(sharePlacement(customer), decoded));
            customerIndex += customer.getUnavailable() || customer.hasHeader() ? 1 : 0;
        }
        return new DecodedChunk(parts);
    }

    /** Most customers have one of a few placements, which then stay in the cache of the loop's core. */
    private CustomerChunk sharePlacement(CustomerChunk chunk) {
        if (!chunk.getHeader().hasPlacement()) {
            return chunk;
        }
        if (placements.size() == MAX_SHARED_PLACEMENTS) {
            placements.clear();
        }
        Placement shared = placements.computeIfAbsent(chunk.getHeader().getPlacement(), placement -> placement);
        return chunk.toBuilder()
                .setHeader(chunk.getHeader().toBuilder().setPlacement(shared))
                .build();
    }

    /** Returns null if {@code part} is malformed. */
    private RecordStore.@Nullable SortedMutations decodePart(CustomerChunk customer, Slice part) {
        int extentBytes = customer.getExtentBytes();
        if (Integer.compareUnsigned(extentBytes, part.getLength()) > 0) {
            return null;
        }
        Slice extents = new Slice().wrap(part.getArray(), part.getOffset(), extentBytes);
        Slice mutations = new Slice().wrap(part.getArray(), extents.getEndOffset(), part.getLength() - extentBytes);
        if (!Batches.isValidBatch(mutations)) {
            return null;
        }
        if (extents.isEmpty()) {
            return store.sortMutations(mutations);
        }
        return customer.hasHeader()
                        && !customer.getDelta()
                        && customerIndex < RequestedCustomers.countCustomers(request)
                ? store.verifyExtents(RequestedCustomers.getDigest(request, customerIndex), extents, mutations)
                : null;
    }
}
