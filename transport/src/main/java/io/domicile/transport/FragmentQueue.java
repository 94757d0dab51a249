package io.domicile.transport;

import io.domicile.protocol.codec.Slice;
import io.netty.channel.Channel;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Writes a connection's large frames in fragments. The queues of one event loop take turns, and the loop polls its sockets
 * after each turn, so encrypting megabytes never holds it for long.
 */
final class FragmentQueue {
    /** About as long as a turn. The receiver then also has time for the small frames between two fragments. */
    private static final long PAUSE_MICROS = 150;

    /** The queues of this thread that wait for a turn. A timer runs while there is one. */
    private static final FastThreadLocal<ArrayDeque<FragmentQueue>> READY_QUEUES = new FastThreadLocal<>() {
        @Override
        protected ArrayDeque<FragmentQueue> initialValue() {
            return new ArrayDeque<>();
        }
    };

    private final Channel channel;
    private final FrameWriter writer;
    private final Runnable turnListener;
    private final ArrayDeque<Slice> frames = new ArrayDeque<>(0);
    private final Slice fragment = new Slice();

    /** The bytes of the first frame that have been written. */
    private int writtenBytes;

    private long queuedBytes;
    private boolean isReady;

    /** {@code turnListener} must flush what a turn has passed to {@code writer}. */
    FragmentQueue(Channel channel, FrameWriter writer, Runnable turnListener) {
        this.channel = channel;
        this.writer = writer;
        this.turnListener = turnListener;
    }

    boolean isEmpty() {
        return frames.isEmpty();
    }

    long getQueuedBytes() {
        return queuedBytes;
    }

    /** Queues a frame of any size, whose bytes must not change. */
    void addFrame(Slice frame) {
        Frames.checkLength(frame.getLength());
        frames.add(frame);
        queuedBytes += frame.getLength();
        requestTurn();
    }

    /** Must also be called when the channel becomes writable. */
    void requestTurn() {
        if (!isReady && !frames.isEmpty() && channel.isWritable()) {
            isReady = true;
            ArrayDeque<FragmentQueue> readyQueues = READY_QUEUES.get();
            readyQueues.add(this);
            if (readyQueues.size() == 1) {
                scheduleTurn(channel.eventLoop(), 0);
            }
        }
    }

    void discardFrames() {
        frames.clear();
        writtenBytes = 0;
        queuedBytes = 0;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failed write goes to its channel's handlers.
    private static void scheduleTurn(EventExecutor loop, long delayMicros) {
        loop.schedule(() -> runNextTurn(loop), delayMicros, TimeUnit.MICROSECONDS);
    }

    private static void runNextTurn(EventExecutor loop) {
        ArrayDeque<FragmentQueue> readyQueues = READY_QUEUES.get();
        FragmentQueue queue = readyQueues.element();
        try {
            queue.writeFragment();
            queue.turnListener.run();
        } finally {
            queue.isReady = false;
            queue.requestTurn();
            readyQueues.remove();
            if (!readyQueues.isEmpty()) {
                scheduleTurn(loop, PAUSE_MICROS);
            }
        }
    }

    /** Writes about a fragment's worth of bytes. A failed write discards the frames, so the state changes before it. */
    private void writeFragment() {
        for (int turnBytes = 0; turnBytes < Frames.FRAGMENT_BYTES && !frames.isEmpty(); ) {
            Slice frame = frames.element();
            boolean isFragmented = frame.getLength() > Frames.FRAGMENT_BYTES;
            int byteCount = Math.min(Frames.FRAGMENT_BYTES, frame.getLength() - writtenBytes);
            fragment.wrap(frame.getArray(), frame.getOffset() + writtenBytes, byteCount);
            turnBytes += byteCount;
            queuedBytes -= byteCount;
            writtenBytes += byteCount;
            if (writtenBytes == frame.getLength()) {
                frames.remove();
                writtenBytes = 0;
            }
            if (isFragmented) {
                writer.addFragment(frame.getLength(), fragment);
            } else {
                writer.addFrame(fragment);
            }
        }
        fragment.clear();
    }
}
