package io.domicile.server.net;

import io.domicile.core.host.Responder;
import io.domicile.core.request.ClientClock;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Requests;
import io.domicile.protocol.Role;
import io.domicile.protocol.codec.MalformedMessageException;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.ResponseFrame;
import io.domicile.server.limits.ConnectionLimit;
import io.domicile.server.limits.PortLimits;
import io.domicile.transport.Connection;
import io.domicile.transport.ConnectionListener;
import io.domicile.transport.Identity;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client connection. Its requests wait until {@link ClientSessions} runs them, and the responses of one batch of
 * events share a frame. While requests wait, responses are unsent or the node's memory budget has no room for its next
 * frame, it reads no more.
 */
final class ClientSession implements ConnectionListener {
    /** Requests that are already running can add this much to the output of a client that does not read. */
    static final int MAX_UNSENT_BYTES = 32 << 20;

    /** Five seconds, by when the client has given up on every request in the connection. */
    static final int MAX_UNWRITABLE_TICKS = 500;

    /** Two seconds, by when the client has given up on the connection. */
    static final int MAX_FRAME_WAIT_TICKS = 200;

    /** Five minutes. A client reconnects when it needs the shard again. */
    static final int MAX_IDLE_TICKS = 30_000;

    /** While a large frame arrives, the client's ping waits behind it. It gets an answer at this interval instead. */
    private static final int UPLOAD_PONG_TICKS = 10;

    /** The shard's limit on the number of pending requests bounds the memory of messages up to this size. */
    private static final int SMALL_MESSAGE_BYTES = 1 << 10;

    /** After this many ticks without a backlog, a whole interval between two ticks had none. */
    private static final int DRAINED_TICKS = 2;

    private static final int MAX_READS_PER_POLL = 4;
    private static final Logger LOG = LoggerFactory.getLogger(ClientSession.class);

    private final Connection connection;
    private final ClientSessions sessions;
    private final ClientMemory memory;
    private final SectionWriter sections;

    /** Null for another node, whose connections the topology bounds. */
    private final ConnectionLimit.@Nullable Entry limitEntry;

    private final RequestQueue waitingRequests = new RequestQueue();
    private final ClientClock clientClock = new ClientClock();
    private final ReceiveWindow window = new ReceiveWindow();
    private final Responder readResponder = response -> addResponse(response, FailureCode.FAILURE_CODE_OVERLOADED);
    private final Responder writeResponder =
            response -> addResponse(response, FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN);

    private long startedCallId;
    private long previousTickMillis;

    /** The ticks since requests last had to wait for a later cycle, up to {@link #DRAINED_TICKS}. */
    private int ticksWithoutBacklog;

    /** The frame interval that the client has been told. */
    private int frameIntervalMicros;

    private int sharedIntervalMicros;

    private boolean hasBacklog;
    private long bytesSinceWritable;
    private int unwritableTicks;
    private int idleTicks;
    private int frameWaitTicks;
    private boolean isFrameWaiting;
    private boolean isOutputWithinBudget = true;
    private boolean isQueuedToRun;
    private boolean isTurnOver;
    private boolean isQueuedToFlush;
    private boolean hasPing;
    private boolean hasPartialFrame;
    private boolean closed;

    ClientSession(Connection connection, ClientSessions sessions, PortLimits limits, SectionWriter sections) {
        this.sections = sections;
        this.connection = connection;
        this.sessions = sessions;
        memory = new ClientMemory(connection, limits);
        limitEntry = connection.getPeer().role() == Role.NODE
                ? null
                : limits.addClient(connection.getChannel(), connection.getPeer());
        connection
                .getChannel()
                .config()
                .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator().maxMessagesPerRead(MAX_READS_PER_POLL));
    }

    @Override
    public boolean admitFrame(int byteCount) {
        isFrameWaiting = !memory.tryReserveFrame(byteCount);
        if (!isFrameWaiting) {
            frameWaitTicks = 0;
        }
        return !isFrameWaiting;
    }

    @Override
    public void receiveFrame(Slice bytes) throws IOException {
        if (!bytes.isEmpty()) {
            sections.setTarget(null);
        }
        queueFrame(bytes);
    }

    /** Like {@link #receiveFrame}. The session cannot stop reading {@code source}, so only its window slows the client. */
    void receiveSection(SharedClientConnection source, Slice bytes) {
        if (closed) {
            return;
        }
        sections.setTarget(source);
        try {
            if (!memory.tryReserveFrame(bytes.getLength())) {
                throw new IOException("a section of " + bytes.getLength() + " bytes exceeds the memory budget");
            }
            queueFrame(bytes);
        } catch (IOException | MalformedMessageException _) {
            resetConnection();
        }
    }

    Identity getUser() {
        return connection.getPeer();
    }

    void resetConnection() {
        connection.close();
    }

    private void queueFrame(Slice bytes) throws IOException {
        idleTicks = 0;
        hasPartialFrame = false;
        try {
            waitingRequests.addFrame(bytes);
        } catch (MalformedMessageException e) {
            reportMalformedInput(e);
            throw e;
        }
        if (!memory.tryQueueFrame(bytes.getLength(), waitingRequests.getChargedBytes())) {
            throw new IOException("a frame of " + bytes.getLength() + " bytes exceeds the memory budget");
        }
        if (bytes.isEmpty()) {
            hasPing = true;
            queueToFlush();
        } else {
            sessions.countFrame();
            clientClock.observeFrame(waitingRequests.getSentMillis(), TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
            queueToRun();
        }
    }

    @Override
    public void finishRead() {
        hasPartialFrame |= idleTicks > 0;
    }

    @Override
    public void resumeWriting() {
        isOutputWithinBudget = isOutputWithinBudget || memory.measureOutput();
        unwritableTicks = 0;
        if (!waitingRequests.isEmpty()) {
            queueToRun();
        }
    }

    @Override
    public void handleClose(@Nullable Throwable cause) {
        closed = true;
        memory.close();
        waitingRequests.clear();
    }

    /** Decodes the next request for a batch, or returns false. If it is malformed, the connection is closed. */
    boolean tryDecodeRequest(RequestView target) {
        if (!waitingRequests.hasUndecodedRequests()) {
            return false;
        }
        try {
            waitingRequests.decodeNextRequest(target);
            return true;
        } catch (MalformedMessageException e) {
            reportMalformedInput(e);
            target.clear();
            waitingRequests.clear();
            isTurnOver = true;
            connection.close();
            return false;
        }
    }

    /** Passes the next decoded request to the shard, unless its response would have to wait. */
    void submitRequest(RequestView request, long nowMillis) {
        isTurnOver |= closed || !canWrite();
        if (isTurnOver) {
            return;
        }
        waitingRequests.markSubmitted(request);
        clientClock.applyDeadline(request, nowMillis);
        startedCallId = Math.max(startedCallId, request.getCallId());
        Responder responder = request.canChangeState() ? writeResponder : readResponder;
        int byteCount = request.getEncoded().getLength();
        if (byteCount <= SMALL_MESSAGE_BYTES) {
            sessions.submitRequest(request, connection.getPeer(), responder);
            return;
        }
        memory.addRunningBytes(byteCount);
        sessions.submitRequest(request, connection.getPeer(), response -> {
            memory.addRunningBytes(-byteCount);
            responder.respond(response);
        });
    }

    /** Ends the session's turn, and queues it again if more requests can run. */
    void finishBatch() {
        isQueuedToRun = false;
        isTurnOver = false;
        waitingRequests.finishBatch();
        memory.setWaitingBytes(waitingRequests.getChargedBytes());
        if (!waitingRequests.isEmpty() && canWrite()) {
            queueToRun();
        }
        queueToFlush();
    }

    void flush() {
        isQueuedToFlush = false;
        sections.flush();
        if (hasPing && canWrite()) {
            connection.send(ResponseFrame.getDefaultInstance());
        }
        hasPing = false;
        connection.flush();
        measureOutput();
        updateAutoRead();
    }

    /** Reads only while no request waits, so that the socket's buffers push back on the client. */
    void updateAutoRead() {
        hasBacklog = !waitingRequests.isEmpty();
        ticksWithoutBacklog = hasBacklog ? 0 : ticksWithoutBacklog;
        connection.getChannel().config().setAutoRead(!hasBacklog && !isFrameWaiting);
    }

    /** Closes in an orderly way, which a client does not report as a failure. */
    @SuppressWarnings("FutureReturnValueIgnored") // handleClose follows.
    void close() {
        connection.getChannel().close();
    }

    void tick(long nowMillis, int intervalMicros, int newSharedIntervalMicros) {
        updateWindow(nowMillis);
        updateFrameInterval(intervalMicros);
        updateSharedInterval(newSharedIntervalMicros);
        if (idleTicks == 0 && limitEntry != null) {
            limitEntry.markUsed();
        }
        if (memory.hasUnsentBytes()) {
            measureOutput();
        }
        if (isFrameWaiting) {
            retryFrame();
        }
        if (++idleTicks == MAX_IDLE_TICKS) {
            close();
        }
        if (hasPartialFrame && idleTicks % UPLOAD_PONG_TICKS == 0) {
            hasPartialFrame = false;
            hasPing = true;
            queueToFlush();
        }
        if (!closed && !canWrite() && ++unwritableTicks == MAX_UNWRITABLE_TICKS) {
            LOG.warn(
                    "Closing a connection of {}, which does not read its responses",
                    connection.getPeer().name());
            connection.close();
        }
    }

    boolean isClosed() {
        return closed;
    }

    /** Returns how long the waiting requests have waited for the loop, or 0 if they wait for the client to read. */
    long getQueueDelayMillis(long nowMillis) {
        return hasBacklog && !closed && canWrite() ? clientClock.getDelayMillis(nowMillis) : 0;
    }

    private void updateWindow(long nowMillis) {
        ticksWithoutBacklog = hasBacklog ? 0 : Math.min(ticksWithoutBacklog + 1, DRAINED_TICKS);
        boolean isDrained = ticksWithoutBacklog == DRAINED_TICKS;
        if (isDrained) {
            clientClock.markDrained(previousTickMillis);
        }
        previousTickMillis = nowMillis;
        if (canWrite() && window.updateWindow(nowMillis, startedCallId, getQueueDelayMillis(nowMillis), isDrained)) {
            connection.send(ResponseFrame.newBuilder()
                    .setMaxCallId(window.getMaxCallId())
                    .build());
            queueToFlush();
        }
    }

    private void updateSharedInterval(int intervalMicros) {
        if (intervalMicros != sharedIntervalMicros
                && idleTicks == 0
                && connection.getHello().getFeatures().getSupported().getLevel() >= FeatureSet.RELEASE_0_6_LEVEL
                && canWrite()) {
            sharedIntervalMicros = intervalMicros;
            connection.send(ResponseFrame.newBuilder()
                    .setSharedIntervalMicros(intervalMicros)
                    .build());
            queueToFlush();
        }
    }

    /** An idle client learns the interval after its next frame. */
    private void updateFrameInterval(int intervalMicros) {
        if (intervalMicros != frameIntervalMicros && idleTicks == 0 && canWrite()) {
            frameIntervalMicros = intervalMicros;
            connection.send(ResponseFrame.newBuilder()
                    .setFrameIntervalMicros(intervalMicros)
                    .build());
            queueToFlush();
        }
    }

    private boolean canWrite() {
        return isOutputWithinBudget && connection.isWritable();
    }

    private void measureOutput() {
        boolean couldWrite = canWrite();
        isOutputWithinBudget = memory.measureOutput();
        if (!couldWrite && canWrite()) {
            resumeWriting();
        }
    }

    private void retryFrame() {
        if (++frameWaitTicks == MAX_FRAME_WAIT_TICKS) {
            connection.close();
        } else {
            connection.retryAdmission();
            updateAutoRead();
        }
    }

    private void addResponse(Slice response, FailureCode overflowCode) {
        if (closed) {
            return;
        }
        if (sections.tryAddResponse(response)) {
            queueToFlush();
            return;
        }
        if (connection.isWritable()) {
            bytesSinceWritable = 0;
        }
        int byteCount = response.getLength();
        if (byteCount > SMALL_MESSAGE_BYTES
                && (bytesSinceWritable > MAX_UNSENT_BYTES || !memory.tryReserveResponse(byteCount))) {
            connection.sendBatched(response.parseMessage(Response.parser()).toBuilder()
                    .setFailure(Requests.createFailure(overflowCode, "the node is buffering too many unread responses"))
                    .build());
        } else {
            bytesSinceWritable += byteCount;
            connection.sendBatched(response);
        }
        if (byteCount > Connection.MAX_UNFRAGMENTED_BYTES) {
            // The next request waits for a check of the time slice and of the memory budget.
            isTurnOver = true;
            isOutputWithinBudget &= memory.measureOutput();
        }
        queueToFlush();
    }

    private void reportMalformedInput(MalformedMessageException cause) {
        LOG.warn("Closing a connection of {}: {}", connection.getPeer().name(), cause.getMessage());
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
