package io.domicile.transport;

import com.google.protobuf.MessageLite;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.ConnectionKind;
import io.domicile.protocol.wire.Hello;
import io.domicile.protocol.wire.Welcome;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** An authenticated connection whose handshake is complete. Only its event loop may use it. */
public final class Connection {
    /** The version of a client's handshake and of every frame that follows it. */
    public static final int FORMAT_VERSION = 3;

    /** The same between nodes. */
    // Never raise it: two releases must connect during an upgrade. A new message needs a level of FeatureSet.
    private static final int NODE_FORMAT_VERSION = 5;

    /**
     * A larger frame or message is sent in fragments and is not copied, so its bytes must never change. On a client's
     * connection, later small frames overtake it.
     */
    public static final int MAX_UNFRAGMENTED_BYTES = ProtoWriter.MAX_RETAINED_BYTES;

    private static final int MAX_QUEUED_FRAGMENT_BYTES = 12 << 20;
    private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(512 << 10, 1 << 20);
    private static final WriteBufferWaterMark GUARDED_WATER_MARK = new WriteBufferWaterMark(1, 32 << 10);

    /** Bytes that wait in the kernel are beyond the guard, and delay the small frames that follow them. */
    private static final long MAX_GUARDED_SOCKET_BYTES = 16 << 10;

    private final Channel channel;
    private final Identity peer;
    private final Hello hello;
    private final TlsRecordWriter records;
    private final FrameWriter writer;
    private final FrameDecoder decoder;
    private final FragmentQueue fragments;
    private final boolean keepsOrder;
    private Runnable writabilityListener = () -> {};
    private boolean hasQueuedFragments;
    private boolean isFragmentQueueFull;
    private @Nullable DelayHandler delayHandler;
    private long number;
    private boolean needsFlush;
    private boolean closed;

    Connection(Channel channel, Identity peer, Hello hello) {
        this.channel = channel;
        this.peer = peer;
        this.hello = hello;
        records = new TlsRecordWriter(channel.pipeline().context(SslHandler.class));
        writer = new FrameWriter(records::writeRecord);
        decoder = channel.pipeline().get(FrameDecoder.class);
        keepsOrder = hello.getKind() != ConnectionKind.CONNECTION_KIND_CLIENT;
        fragments = new FragmentQueue(channel, !keepsOrder, writer, this::finishFragment);
    }

    public static int getFormatVersion(ConnectionKind kind) {
        return kind == ConnectionKind.CONNECTION_KIND_CLIENT ? FORMAT_VERSION : NODE_FORMAT_VERSION;
    }

    public Channel getChannel() {
        return channel;
    }

    public Identity getPeer() {
        return peer;
    }

    public Hello getHello() {
        return hello;
    }

    /**
     * Writes each later fragment only while {@code guard} is true, and after the socket has taken all earlier bytes. Until then, the
     * connection is also not {@linkplain #isWritable writable}, so that other frames wait with the caller, who can still withdraw them.
     */
    public void setFragmentGuard(BooleanSupplier guard) {
        fragments.setGuard(guard);
        channel.config()
                .setWriteBufferWaterMark(GUARDED_WATER_MARK)
                .setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_GUARDED_SOCKET_BYTES);
    }

    /**
     * Passes the plaintext size of each later TLS record to {@code admission}. A record that it refuses, and all that
     * follow, wait for {@link #releaseRecords}. They do not affect {@link #isWritable}, so the caller must bound them.
     */
    public void setRecordAdmission(IntPredicate admission) {
        records.setAdmission(admission);
    }

    /** Sends the waiting records that are admitted now. */
    public void releaseRecords() {
        records.releaseRecords();
    }

    /** Returns the size of the plaintext that has arrived since the handshake, including incomplete frames. */
    public long getReceivedBytes() {
        return decoder.getReceivedBytes();
    }

    /** Queues one frame until {@link #flush}. The caller bounds the queue by checking {@link #isWritable}. */
    public void send(MessageLite message) {
        send(new Slice().wrap(message.toByteArray()));
    }

    /** Queues one frame of opaque bytes. */
    public void send(Slice bytes) {
        if (bytes.getLength() > MAX_UNFRAGMENTED_BYTES) {
            queueFragments(new Slice(), new Slice().wrap(bytes));
        } else if ((hasQueuedFragments && keepsOrder)
                || (fragments.hasGuard() && bytes.getLength() > Frames.FRAGMENT_BYTES)) {
            queueFragments(new Slice(), new Slice().wrap(bytes.toByteArray()));
        } else {
            writer.addFrame(bytes);
        }
        finishSend();
    }

    /** Like {@link #send(Slice)}, but the guard also covers a frame that exceeds only a short fragment. */
    public void sendGuarded(Slice bytes) {
        if (bytes.getLength() > fragments.getFragmentBytes() && bytes.getLength() <= MAX_UNFRAGMENTED_BYTES) {
            queueFragments(new Slice(), new Slice().wrap(bytes.toByteArray()));
            finishSend();
        } else {
            send(bytes);
        }
    }

    /** Queues an element of a {@code RequestFrame} or {@code ResponseFrame}. Successive small ones share a frame. */
    public void sendBatched(MessageLite message) {
        sendBatched(new Slice().wrap(message.toByteArray()));
    }

    /** Like {@link #sendBatched(MessageLite)}, for an encoded message. */
    public void sendBatched(Slice message) {
        if (message.getLength() > MAX_UNFRAGMENTED_BYTES) {
            ProtoWriter prefix = new ProtoWriter();
            prefix.writeLengthPrefix(1, message.getLength());
            queueFragments(prefix.getSlice(), new Slice().wrap(message));
        } else {
            writer.addBatchedMessage(message);
        }
        finishSend();
    }

    /** Queues one frame of a shared connection; see {@link Sections}. */
    public void sendSection(long header, Slice body) {
        writer.addSection(header, body);
        finishSend();
    }

    /** Returns a number that is unique in the accepting process, or 0 if that accepts no shared connection. */
    public long getNumber() {
        return number;
    }

    public void flush() {
        if (needsFlush) {
            needsFlush = false;
            writer.finishRecord();
            records.flush();
        }
    }

    /** Returns false once the connection is closed, or while about 1 MiB waits for the socket, or 12 MiB for fragmentation. */
    public boolean isWritable() {
        return !isFragmentQueueFull && channel.isWritable();
    }

    /** Returns whether a large frame has not been written completely. */
    public boolean hasQueuedFragments() {
        return hasQueuedFragments;
    }

    /** Returns the size of the frames that were sent and have not reached the socket yet. */
    public long getUnsentBytes() {
        ChannelOutboundBuffer buffer = channel.unsafe().outboundBuffer();
        return (buffer == null ? 0 : buffer.totalPendingWriteBytes())
                + writer.getBufferedBytes()
                + fragments.getQueuedBytes()
                + (delayHandler == null ? 0 : delayHandler.getHeldBytes());
    }

    /** Calls {@link ConnectionListener#admitFrame} again for the frame that it refused. Not from within a frame. */
    public void retryAdmission() {
        ChannelHandlerContext context = channel.pipeline().context(FrameDecoder.class);
        if (context != null) {
            ((FrameDecoder) context.handler()).retryAdmission(context);
        }
    }

    /** Resets the connection. Unsent bytes are discarded, also in the kernel, so that they cannot arrive late. */
    public void close() {
        discardOutput();
        resetChannel(channel);
    }

    /** Like {@link #close}, for any channel. It must be called on the channel's event loop. */
    @SuppressWarnings("FutureReturnValueIgnored") // The channel's handlers learn of the close.
    public static void resetChannel(Channel channel) {
        ChannelHandlerContext tlsContext = channel.pipeline().context(SslHandler.class);
        if (channel.isActive()) {
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
            // Starts below the TLS handler, which would first try to flush.
            (tlsContext != null ? tlsContext : channel).close();
        }
    }

    /** Sets up a new channel for TLS and framing, with {@code handshake} as the receiver of its first frame. */
    static void initChannel(Channel channel, SslContext tlsContext, SimpleChannelInboundHandler<ByteBuf> handshake) {
        channel.config().setWriteBufferWaterMark(WATER_MARK).setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        channel.pipeline()
                .addLast(new KeyUsageLimit(), tlsContext.newHandler(channel.alloc()), new FrameDecoder(), handshake);
    }

    void applyWelcome(Welcome welcome) {
        if (welcome.getAcceptsShortFragments()) {
            fragments.enableShortFragments();
        }
        setNumber(welcome.getConnectionNumber());
    }

    void setNumber(long newNumber) {
        number = newNumber;
    }

    /** Ends the handshake phase: from now on, frames are delayed and delivered to a listener. */
    void activate(
            SimpleChannelInboundHandler<ByteBuf> handshake,
            int roundTripMillis,
            Function<Connection, ConnectionListener> listenerFactory) {
        if (roundTripMillis > 0) {
            delayHandler = new DelayHandler(roundTripMillis * 500_000L);
            channel.pipeline().addFirst(delayHandler);
        }
        ConnectionListener listener = listenerFactory.apply(this);
        ListenerHandler handler = new ListenerHandler(listener);
        writabilityListener = listener::resumeWriting;
        decoder.setAdmission(listener::admitFrame);
        decoder.setReceiver(handler::receiveFrame);
        channel.pipeline().addLast(handler);
        channel.pipeline().remove(handshake);
    }

    private void queueFragments(Slice prefix, Slice body) {
        fragments.addFrame(prefix, body);
        updateFragmentState();
    }

    private void finishFragment() {
        boolean wasFull = isFragmentQueueFull;
        updateFragmentState();
        finishSend();
        flush();
        if ((wasFull || !hasQueuedFragments) && isWritable()) {
            writabilityListener.run();
        }
    }

    private void updateFragmentState() {
        hasQueuedFragments = !fragments.isEmpty();
        isFragmentQueueFull = fragments.getQueuedBytes() >= MAX_QUEUED_FRAGMENT_BYTES;
    }

    private void discardOutput() {
        writer.discardBuffer();
        fragments.discardFrames();
        records.discardRecords();
    }

    private void finishSend() {
        if (closed) {
            discardOutput();
        } else {
            needsFlush = true;
        }
    }

    private final class ListenerHandler extends ChannelInboundHandlerAdapter {
        private final ConnectionListener listener;
        private @Nullable Throwable failure;

        ListenerHandler(ConnectionListener listener) {
            this.listener = listener;
        }

        void receiveFrame(Slice frame) {
            try {
                if (failure == null) {
                    listener.receiveFrame(frame);
                }
            } catch (Throwable cause) {
                closeAfterFailure(cause);
            }
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            listener.finishRead();
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            fragments.requestTurn();
            if (isWritable()) {
                listener.resumeWriting();
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            closed = true;
            discardOutput();
            listener.handleClose(failure);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            closeAfterFailure(cause);
        }

        private void closeAfterFailure(Throwable cause) {
            if (failure == null) {
                failure = cause;
                close();
            }
        }
    }
}
