package io.domicile.testing.harness;

import io.domicile.transport.Identity;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Queue;

/** One direction of a proxied connection, in plaintext. Confined to the proxy's event loop. */
final class ProxyStream {
    private static final long MAX_QUEUED_BYTES = 64 << 20;

    private record Chunk(byte[] bytes, long sentNanos) {}

    private final Identity sender;
    private final Identity receiver;
    private final Channel output;
    private final Collection<NetworkFault> faults;
    private final FaultProxy.MarkerListener listener;
    private final MarkerScanner scanner = new MarkerScanner();
    private final Queue<Chunk> chunks = new ArrayDeque<>();
    private long queuedBytes;
    private boolean hasGap;
    private boolean isInputClosed;

    /** Creates a stream that consults the live collection {@code faults} whenever it forwards. */
    ProxyStream(
            Identity sender,
            Identity receiver,
            Channel output,
            Collection<NetworkFault> faults,
            FaultProxy.MarkerListener listener) {
        this.sender = sender;
        this.receiver = receiver;
        this.output = output;
        this.faults = faults;
        this.listener = listener;
    }

    void receiveBytes(ByteBuf bytes) {
        if (!hasGap) {
            chunks.add(new Chunk(ByteBufUtil.getBytes(bytes), System.nanoTime()));
            queuedBytes += bytes.readableBytes();
            forwardBytes();
        }
    }

    /** Bytes that a fault still delays stand for the sender's socket buffer, which the close discards. */
    void closeInput() {
        isInputClosed = true;
        discardChunks();
        forwardBytes();
    }

    /** Forwards the queued bytes and the end of the stream, as far as the faults and the receiver allow. */
    void forwardBytes() {
        boolean isDropping = hasFault(NetworkFault.Effect.DROP);
        if (queuedBytes > (isDropping ? 0 : MAX_QUEUED_BYTES)) {
            discardChunks();
        }
        if (isDropping || hasFault(NetworkFault.Effect.DELAY)) {
            return;
        }
        while (!chunks.isEmpty() && output.isActive() && output.isWritable()) {
            Chunk chunk = chunks.remove();
            queuedBytes -= chunk.bytes().length;
            scanner.scanChunk(
                    chunk.bytes(),
                    chunk.bytes().length,
                    marker -> listener.receiveMarker(sender, receiver, marker, chunk.sentNanos()));
            output.writeAndFlush(Unpooled.wrappedBuffer(chunk.bytes()));
        }
        if (isInputClosed) {
            output.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        }
    }

    private void discardChunks() {
        hasGap = true;
        chunks.clear();
        queuedBytes = 0;
    }

    private boolean hasFault(NetworkFault.Effect effect) {
        return faults.stream()
                .anyMatch(fault -> fault.effect() == effect && fault.links().test(sender, receiver));
    }
}
