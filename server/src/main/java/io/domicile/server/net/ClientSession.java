package io.domicile.server.net;

import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.core.host.Responder;
import io.domicile.protocol.Requests;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RequestFrame;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.ResponseFrame;
import io.domicile.transport.Connection;
import io.domicile.transport.ConnectionListener;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import java.io.IOException;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client connection. Its requests wait until {@link ClientSessions} runs them, and the responses of one batch of
 * events share a frame. While requests wait or responses are unsent, it reads no more.
 */
final class ClientSession implements ConnectionListener {
    /** A frame ends with the response that reaches this size, which keeps it below the frame limit. */
    static final int FRAME_TARGET_BYTES = 1 << 20;

    /** Requests that are already running can add this much to the output of a client that does not read. */
    static final int MAX_UNSENT_BYTES = 32 << 20;

    /** Five seconds, by when the client has given up on every request in the connection. */
    static final int MAX_UNWRITABLE_TICKS = 500;

    /** Five minutes. A client reconnects when it needs the shard again. */
    static final int MAX_IDLE_TICKS = 30_000;

    private static final int SMALL_RESPONSE_BYTES = 1 << 10;
    private static final int MAX_READS_PER_POLL = 4;
    private static final Logger LOG = LoggerFactory.getLogger(ClientSession.class);

    private final Connection connection;
    private final ClientSessions sessions;
    private final ArrayDeque<Request> waitingRequests = new ArrayDeque<>();
    private final Responder readResponder = response -> addResponse(response, FailureCode.FAILURE_CODE_OVERLOADED);
    private final Responder writeResponder =
            response -> addResponse(response, FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN);
    private ResponseFrame.Builder frame = ResponseFrame.newBuilder();
    private int frameBytes;
    private long bytesSinceWritable;
    private int unwritableTicks;
    private int idleTicks;
    private boolean isQueuedToRun;
    private boolean isQueuedToFlush;
    private boolean hasPing;
    private boolean closed;

    ClientSession(Connection connection, ClientSessions sessions) {
        this.connection = connection;
        this.sessions = sessions;
        connection
                .getChannel()
                .config()
                .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator().maxMessagesPerRead(MAX_READS_PER_POLL));
    }

    @Override
    public void receiveFrame(ByteBuf bytes) throws IOException {
        idleTicks = 0;
        RequestFrame requests;
        try {
            requests = RequestFrames.parseFrame(bytes);
        } catch (InvalidProtocolBufferException e) {
            LOG.warn("Closing a connection of {}: {}", connection.getPeer().name(), e.getMessage());
            throw e;
        }
        if (requests.getRequestsCount() == 0) {
            hasPing = true;
            queueToFlush();
        } else {
            waitingRequests.addAll(requests.getRequestsList());
            queueToRun();
        }
    }

    @Override
    public void resumeWriting() {
        unwritableTicks = 0;
        if (!waitingRequests.isEmpty()) {
            queueToRun();
        }
    }

    @Override
    public void handleClose(@Nullable Throwable cause) {
        closed = true;
        waitingRequests.clear();
    }

    /** Passes at most {@code maxCount} waiting requests to the shard, and queues itself again if more can run. */
    void runRequests(int maxCount) {
        isQueuedToRun = false;
        sessions.prefetchCustomers(waitingRequests, maxCount);
        for (int count = 0; count < maxCount && !waitingRequests.isEmpty() && connection.isWritable(); count++) {
            Request request = waitingRequests.remove();
            boolean isWrite = Requests.isWrite(request);
            sessions.submitRequest(request, connection.getPeer(), isWrite, isWrite ? writeResponder : readResponder);
        }
        if (!waitingRequests.isEmpty() && connection.isWritable()) {
            queueToRun();
        }
        queueToFlush();
    }

    void flush() {
        isQueuedToFlush = false;
        if (frame.getResponsesCount() > 0) {
            sendFrame();
        }
        if (hasPing && connection.isWritable()) {
            sendFrame();
        }
        hasPing = false;
        connection.flush();
        updateAutoRead();
    }

    /** Reads only while no request waits, so that the socket's buffers push back on the client. */
    void updateAutoRead() {
        connection.getChannel().config().setAutoRead(waitingRequests.isEmpty());
    }

    /** Closes in an orderly way, which a client does not report as a failure. */
    @SuppressWarnings("FutureReturnValueIgnored") // handleClose follows.
    void close() {
        connection.getChannel().close();
    }

    void tick() {
        if (++idleTicks == MAX_IDLE_TICKS) {
            close();
        }
        if (!closed && !connection.isWritable() && ++unwritableTicks == MAX_UNWRITABLE_TICKS) {
            LOG.warn(
                    "Closing a connection of {}, which does not read its responses",
                    connection.getPeer().name());
            connection.close();
        }
    }

    boolean isClosed() {
        return closed;
    }

    private void addResponse(Response response, FailureCode overflowCode) {
        if (closed) {
            return;
        }
        if (connection.isWritable()) {
            bytesSinceWritable = 0;
        }
        Response admitted = response;
        if (bytesSinceWritable > MAX_UNSENT_BYTES && response.getSerializedSize() > SMALL_RESPONSE_BYTES) {
            admitted = response.toBuilder()
                    .setFailure(Requests.createFailure(overflowCode, "the connection has too many unread responses"))
                    .build();
        }
        frame.addResponses(admitted);
        frameBytes += admitted.getSerializedSize();
        bytesSinceWritable += admitted.getSerializedSize();
        if (frameBytes >= FRAME_TARGET_BYTES) {
            sendFrame();
        }
        queueToFlush();
    }

    private void sendFrame() {
        ResponseFrame complete = frame.build();
        frame = ResponseFrame.newBuilder();
        frameBytes = 0;
        connection.send(complete);
    }

    private void queueToRun() {
        if (!isQueuedToRun) {
            isQueuedToRun = true;
            sessions.queueToRun(this);
        }
    }

    private void queueToFlush() {
        if (!isQueuedToFlush) {
            isQueuedToFlush = true;
            sessions.queueToFlush(this);
        }
    }
}
