package io.domicile.server.net;

import io.domicile.protocol.codec.Slice;
import io.domicile.transport.Connection;
import io.domicile.transport.ConnectionListener;
import io.domicile.transport.Identity;
import io.domicile.transport.Sections;
import org.jspecify.annotations.Nullable;

/** A connection of the I/O thread that carries small frames of all shards. Only that thread calls it, except where noted. */
abstract sealed class SharedConnection implements ConnectionListener
        permits SharedClientConnection, SharedPeerConnection {
    final NodeIo io;
    final Connection connection;

    private final Slice body = new Slice();
    private boolean hasOutput;
    private long outputSinceNanos;
    private volatile boolean isWritable = true;
    private volatile boolean isClosed;

    SharedConnection(NodeIo io, Connection connection) {
        this.io = io;
        this.connection = connection;
    }

    /** Passes a section to the shard that {@code header} names. */
    abstract void receiveSection(long header, Slice section);

    /** Returns whether the sections that have waited for {@code waitedNanos} must be flushed now. */
    abstract boolean isFlushDue(long waitedNanos);

    /** Any thread may call it. */
    final Identity getPeer() {
        return connection.getPeer();
    }

    /** Any thread may call it. */
    final boolean isWritable() {
        return isWritable;
    }

    /** Any thread may call it. */
    final boolean isClosed() {
        return isClosed;
    }

    /** Any thread may call it. */
    final void requestReset() {
        io.executeTask(connection::close);
    }

    @Override
    public final boolean admitFrame(int byteCount) {
        Sections.checkFrameLength(byteCount);
        return true;
    }

    @Override
    public final void receiveFrame(Slice frame) {
        if (!frame.isEmpty()) {
            receiveSection(Sections.splitSection(frame, io.getShardCount(), body), body);
            io.requestCycle();
        } else if (connection.isWritable()) {
            connection.send(frame);
            flush();
        }
    }

    @Override
    public void resumeWriting() {
        isWritable = connection.isWritable();
    }

    @Override
    public void handleClose(@Nullable Throwable cause) {
        isWritable = false;
        isClosed = true;
    }

    /** Returns whether the caller must now call {@link #flushIfDue} until it returns true. */
    final boolean sendSection(long header, Slice section, long nowNanos) {
        connection.sendSection(header, section);
        boolean isFirst = !hasOutput;
        if (isFirst) {
            hasOutput = true;
            outputSinceNanos = nowNanos;
        }
        return isFirst;
    }

    final boolean flushIfDue(long nowNanos) {
        hasOutput = !isFlushDue(nowNanos - outputSinceNanos);
        if (!hasOutput) {
            flush();
        }
        return !hasOutput;
    }

    void flush() {
        connection.flush();
        isWritable = connection.isWritable();
    }
}
