package io.domicile.server.net;

import io.domicile.protocol.codec.Slice;
import io.domicile.server.limits.ConnectionLimit;
import io.domicile.server.limits.MemoryBudget;
import io.domicile.server.limits.PortLimits;
import io.domicile.transport.Connection;
import io.domicile.transport.Sections;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The shared connection of one client thread. Each section names the {@link ClientSession} to which it belongs. */
final class SharedClientConnection extends SharedConnection {
    /** A response to an earlier frame, such as that of a write, waits this long for those of the next one. */
    private static final long MAX_RESPONSE_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(1_500);

    private static final long UNWRITABLE_TIMEOUT_SECONDS = 5;

    /** Beyond it, the shards answer on their own connections, which push back on the client. */
    private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(1, 64 << 10);

    private final ConnectionLimit.Entry limitEntry;
    private final MemoryBudget.Account output;

    /** By shard, the {@link NodeIo#getAnsweredCount} at which it has run the requests that arrived since the last flush. */
    private final long[] awaitedCounts;

    /** The shards whose ring had no room for the last section. */
    private final BitSet overflowedShards = new BitSet();

    private boolean hasRequests;
    private @Nullable Future<?> unwritableTimeout;

    SharedClientConnection(NodeIo io, Connection connection, PortLimits limits) {
        super(io, connection);
        awaitedCounts = new long[io.getShardCount()];
        limitEntry = limits.addClient(connection.getChannel(), connection.getPeer());
        output = limits.openAccount(connection.getChannel(), connection.getPeer());
        connection.getChannel().config().setOption(ChannelOption.WRITE_BUFFER_WATER_MARK, WATER_MARK);
    }

    @Override
    void receiveSection(long header, Slice section) {
        int shardIndex = Sections.getShardIndex(header);
        ShardRings rings = io.getRings(shardIndex);
        boolean isAdded = rings.inbound.tryAddSection(this, header, section);
        if (!isAdded && !overflowedShards.get(shardIndex)) {
            rings.reportLostSection(this, header);
        }
        overflowedShards.set(shardIndex, !isAdded);
        awaitedCounts[shardIndex] = rings.inbound.getProducedCount();
        hasRequests = true;
    }

    @Override
    boolean isFlushDue(long waitedNanos) {
        return waitedNanos >= MAX_RESPONSE_DELAY_NANOS || (hasRequests && haveShardsFinished());
    }

    @Override
    void flush() {
        Arrays.fill(awaitedCounts, 0);
        hasRequests = false;
        limitEntry.markUsed();
        super.flush();
        measureOutput();
    }

    @Override
    public void resumeWriting() {
        super.resumeWriting();
        measureOutput();
    }

    @Override
    public void handleClose(@Nullable Throwable cause) {
        super.handleClose(cause);
        output.close();
    }

    private void measureOutput() {
        if (!output.forceResize(connection.getUnsentBytes())) {
            connection.close();
        } else if (!isWritable() && unwritableTimeout == null) {
            unwritableTimeout = io.getLoop().schedule(connection::close, UNWRITABLE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } else if (isWritable() && unwritableTimeout != null) {
            unwritableTimeout.cancel(false);
            unwritableTimeout = null;
        }
    }

    private boolean haveShardsFinished() {
        for (int index = 0; index < awaitedCounts.length; index++) {
            if (io.getAnsweredCount(index) < awaitedCounts[index]) {
                return false;
            }
        }
        return true;
    }
}
