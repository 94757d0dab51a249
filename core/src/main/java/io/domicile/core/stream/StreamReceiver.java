package io.domicile.core.stream;

import com.google.protobuf.ByteString;
import io.domicile.protocol.wire.StreamChunk;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * The receiving end of one stream, in memory. It puts chunks in order and joins fragments. Its owner acknowledges a chunk
 * only after processing it, so a slow owner slows the sender.
 *
 * @param <M> the envelope of a chunk
 */
public final class StreamReceiver<M> {
    private record Entry<M>(StreamChunk chunk, M message) {}

    /** The joined fragments of a batch, with the envelope of the last. */
    public record Batch<M>(ByteString mutations, M message) {}

    private final Map<Long, Entry<M>> entriesByIndex = new HashMap<>();
    private ByteString fragments = ByteString.EMPTY;
    private long nextIndex;

    /** Queues a chunk of this stream, unless it was taken before. */
    public void addChunk(StreamChunk chunk, M message) {
        long distance = chunk.getIndex() - nextIndex;
        if (distance >= 0 && distance < StreamSender.MAX_WINDOW_CHUNKS) {
            entriesByIndex.putIfAbsent(chunk.getIndex(), new Entry<>(chunk, message));
        }
    }

    public boolean hasNextChunk() {
        return entriesByIndex.containsKey(nextIndex);
    }

    /** Takes the next chunk, which must exist. Returns the batch that it completes, or else an empty one. */
    public Batch<M> takeNextChunk() {
        Entry<M> entry = Objects.requireNonNull(entriesByIndex.remove(nextIndex++));
        ByteString mutations = fragments.concat(entry.chunk().getMutations());
        fragments = entry.chunk().getIncomplete() ? mutations : ByteString.EMPTY;
        return new Batch<>(entry.chunk().getIncomplete() ? ByteString.EMPTY : mutations, entry.message());
    }
}
