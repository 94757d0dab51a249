package io.domicile.core.stream;

import com.google.protobuf.ByteString;
import io.domicile.protocol.wire.StreamAcknowledgement;
import io.domicile.protocol.wire.StreamChunk;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The receiving end of one stream, in memory. It puts chunks in order and joins fragments. A chunk is acknowledged only when
 * its owner has taken it, so a slow owner slows the sender.
 *
 * @param <M> the envelope of a chunk
 */
public final class StreamReceiver<M> {
    private record Entry<M>(StreamChunk chunk, M message) {}

    /** The joined fragments of a batch, with the envelope of the last. */
    public record Batch<M>(ByteString mutations, M message) {}

    private final long streamId;
    private final Map<Long, Entry<M>> entriesByIndex = new HashMap<>();
    private ByteString fragments = ByteString.EMPTY;
    private long nextIndex;

    public StreamReceiver(long streamId) {
        this.streamId = streamId;
    }

    /** Queues a chunk of this stream. Returns false if it was taken before, so that its acknowledgement may be lost. */
    public boolean addChunk(StreamChunk chunk, M message) {
        long distance = chunk.getIndex() - nextIndex;
        if (distance >= 0 && distance < StreamSender.MAX_WINDOW_CHUNKS) {
            entriesByIndex.putIfAbsent(chunk.getIndex(), new Entry<>(chunk, message));
        }
        return distance >= 0;
    }

    public boolean hasNextChunk() {
        return entriesByIndex.containsKey(nextIndex);
    }

    /** Takes the next chunk, which must exist. Returns the batch that it completes, or null. */
    public @Nullable Batch<M> takeNextChunk() {
        Entry<M> entry = Objects.requireNonNull(entriesByIndex.remove(nextIndex++));
        ByteString mutations = fragments.concat(entry.chunk().getMutations());
        fragments = entry.chunk().getIncomplete() ? mutations : ByteString.EMPTY;
        return entry.chunk().getIncomplete() ? null : new Batch<>(mutations, entry.message());
    }

    public StreamAcknowledgement.Builder createAcknowledgement() {
        return StreamAcknowledgement.newBuilder().setStream(streamId).setNextIndex(nextIndex);
    }
}
