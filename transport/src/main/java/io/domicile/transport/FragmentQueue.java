package io.domicile.transport;

import io.domicile.protocol.codec.Slice;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Holds a connection's large frames, and writes them in fragments when its {@link FragmentScheduler} says so. */
final class FragmentQueue {
    private static final long GUARD_POLL_MICROS = 500;

    /** The two slices hold what has not been written yet. */
    private record QueuedFrame(int byteCount, Slice prefix, Slice body) {}

    private final Channel channel;
    private final boolean isClient;
    private final FrameWriter writer;
    private final Runnable fragmentListener;
    private final ArrayDeque<QueuedFrame> frames = new ArrayDeque<>(0);
    private final Slice fragment = new Slice();
    private long queuedBytes;
    private int fragmentBytes = Frames.FRAGMENT_BYTES;
    private boolean isReady;
    private @Nullable BooleanSupplier guard;

    /** {@code fragmentListener} must flush what the queue has passed to {@code writer}. */
    FragmentQueue(Channel channel, boolean isClient, FrameWriter writer, Runnable fragmentListener) {
        this.channel = channel;
        this.isClient = isClient;
        this.writer = writer;
        this.fragmentListener = fragmentListener;
    }

    void setGuard(BooleanSupplier guard) {
        this.guard = guard;
    }

    /** A fragment cannot be withdrawn once it has begun, so its size bounds what is sent after the guard has turned false. */
    void enableShortFragments() {
        fragmentBytes = Frames.SHORT_FRAGMENT_BYTES;
    }

    boolean hasGuard() {
        return guard != null;
    }

    int getFragmentBytes() {
        return fragmentBytes;
    }

    boolean isEmpty() {
        return frames.isEmpty();
    }

    long getQueuedBytes() {
        return queuedBytes;
    }

    /** Queues a frame of any size, and keeps both slices. Only a frame of several fragments may have a prefix. */
    void addFrame(Slice prefix, Slice body) {
        int byteCount = prefix.getLength() + body.getLength();
        Frames.checkLength(byteCount);
        frames.add(new QueuedFrame(byteCount, prefix, body));
        queuedBytes += body.getLength();
        requestTurn();
    }

    /** Must also be called when the channel becomes writable. */
    void requestTurn() {
        if (!isReady && !frames.isEmpty() && channel.isWritable()) {
            isReady = true;
            FragmentScheduler.getForThread(isClient).addQueue(this, channel.eventLoop());
        }
    }

    void discardFrames() {
        frames.clear();
        queuedBytes = 0;
    }

    /** Writes and flushes one fragment, or as many short ones, and returns whether another can follow. Otherwise the queue's turns end. */
    @SuppressWarnings("FutureReturnValueIgnored") // The task has no result.
    boolean sendFragment() {
        if (!frames.isEmpty() && mustWaitForGuard()) {
            channel.eventLoop().schedule(this::resumeTurns, GUARD_POLL_MICROS, TimeUnit.MICROSECONDS);
            return false;
        }
        int remainingCount = Frames.FRAGMENT_BYTES / fragmentBytes;
        do {
            writeFragment();
            fragmentListener.run();
        } while (--remainingCount > 0 && !frames.isEmpty() && !mustWaitForGuard());
        isReady = !frames.isEmpty() && channel.isWritable();
        return isReady;
    }

    private boolean mustWaitForGuard() {
        return guard != null && (hasUnwrittenBytes() || !guard.getAsBoolean());
    }

    private void resumeTurns() {
        isReady = false;
        requestTurn();
    }

    private boolean hasUnwrittenBytes() {
        return channel.bytesBeforeUnwritable() < channel.config().getWriteBufferHighWaterMark();
    }

    /** Writes about a fragment's worth of bytes. A failed write discards the frames, so the state changes before it. */
    private void writeFragment() {
        for (int turnBytes = 0; turnBytes < fragmentBytes && !frames.isEmpty(); ) {
            QueuedFrame frame = frames.element();
            Slice body = frame.body();
            int bodyBytes = Math.min(fragmentBytes - frame.prefix().getLength(), body.getLength());
            fragment.wrap(body.getArray(), body.getOffset(), bodyBytes);
            body.wrap(body.getArray(), body.getOffset() + bodyBytes, body.getLength() - bodyBytes);
            turnBytes += frame.prefix().getLength() + bodyBytes;
            queuedBytes -= bodyBytes;
            if (body.isEmpty()) {
                frames.remove();
            }
            if (frame.byteCount() > fragmentBytes) {
                writer.addFragment(
                        frame.byteCount(), fragmentBytes == Frames.SHORT_FRAGMENT_BYTES, frame.prefix(), fragment);
                frame.prefix().clear();
            } else {
                writer.addFrame(fragment);
            }
        }
        fragment.clear();
    }
}
