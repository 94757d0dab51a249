package io.domicile.server.net;

import io.domicile.server.limits.MemoryBudget;
import io.domicile.server.limits.PortLimits;
import io.domicile.transport.Connection;
import java.util.concurrent.TimeUnit;

/** Charges the requests and responses of one {@link ClientSession} to the node's budget. Only its event loop calls it. */
final class ClientMemory {
    /** A frame is buffered in direct memory, and then copied to the heap. */
    private static final int CHARGE_PER_FRAME_BYTE = 2;

    /** Longer than a shard keeps any request. */
    private static final long MAX_RUNNING_SECONDS = 10;

    private final Connection connection;

    /** The frames that are arriving, and the requests that wait for their turn. */
    private final MemoryBudget.Account input;

    /** The requests that the shard has not answered. Closing the connection does not free them. */
    private final MemoryBudget.Account running;

    private final MemoryBudget.Account output;
    private long waitingBytes;
    private long frameBytes;
    private long runningBytes;
    private long unsentBytes;

    ClientMemory(Connection connection, PortLimits limits) {
        this.connection = connection;
        input = limits.openAccount(connection.getChannel(), connection.getPeer());
        running = limits.openAccount(connection.getChannel(), connection.getPeer());
        running.setEvictable(false);
        output = limits.openAccount(connection.getChannel(), connection.getPeer());
    }

    boolean tryReserveFrame(int byteCount) {
        long charge = (long) CHARGE_PER_FRAME_BYTE * byteCount;
        boolean fits = input.tryResize(waitingBytes + frameBytes + charge);
        frameBytes += fits ? charge : 0;
        return fits;
    }

    /** Replaces a reserved frame of {@code byteCount} bytes by the new size of the waiting requests. */
    boolean tryQueueFrame(int byteCount, int newWaitingBytes) {
        waitingBytes = newWaitingBytes;
        input.recordTransfer(byteCount);
        frameBytes -= (long) CHARGE_PER_FRAME_BYTE * byteCount;
        return input.tryResize(waitingBytes + frameBytes);
    }

    void setWaitingBytes(int newWaitingBytes) {
        waitingBytes = newWaitingBytes;
        input.tryResize(waitingBytes + frameBytes);
    }

    /** Adds the size of a request that starts to run, or subtracts that of one that was answered. */
    void addRunningBytes(int byteCount) {
        runningBytes += byteCount;
        running.forceResize(runningBytes);
    }

    /** Returns false, and counts nothing, if the budget has no room for a response of {@code byteCount} bytes. */
    boolean tryReserveResponse(int byteCount) {
        boolean fits = output.tryResize(unsentBytes + byteCount);
        unsentBytes += fits ? byteCount : 0;
        return fits;
    }

    /** Counts the output that the socket has not taken, and returns whether it is within the budget. */
    boolean measureOutput() {
        long previousBytes = unsentBytes;
        unsentBytes = connection.getUnsentBytes();
        output.recordTransfer(Math.max(0, previousBytes - unsentBytes));
        return output.forceResize(unsentBytes) && (!connection.hasQueuedFragments() || output.ensureFairShare());
    }

    boolean hasUnsentBytes() {
        return unsentBytes > 0;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The task cannot fail.
    void close() {
        input.close();
        output.close();
        if (runningBytes > 0) {
            connection.getChannel().eventLoop().schedule(running::close, MAX_RUNNING_SECONDS, TimeUnit.SECONDS);
        }
    }
}
