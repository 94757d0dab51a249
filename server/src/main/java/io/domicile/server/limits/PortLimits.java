package io.domicile.server.limits;

import io.domicile.storage.disk.FileDescriptors;
import io.domicile.storage.disk.ReservedDescriptors;
import io.domicile.transport.Identity;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.util.internal.PlatformDependent;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * What all clients of one port may use together. Each port has its own limits, so the clients of one cannot displace
 * those of another. The ports of a node take at most 3/4 of its file descriptors.
 *
 * @param handshakes the connections whose peer is not admitted yet
 * @param connections the connections of applications and operators
 */
public record PortLimits(
        ConnectionLimit handshakes, ConnectionLimit connections, MemoryBudget memory, TransferQueue transfers) {
    /** Three quarters of it hold the largest frame or request body twice. */
    private static final long MIN_BUDGET_BYTES = 64 << 20;

    private static final int MEMORY_BYTES_PER_CONNECTION = 512 << 10;
    private static final int MAX_HANDSHAKES = 1024;
    private static final long SHEDDING_INTERVAL_MILLIS = 250;

    /** Without this bound, each client that does not read would hold megabytes of the kernel's TCP memory. */
    private static final long MAX_UNSENT_SOCKET_BYTES = 256 << 10;

    /** Derives the limits of port {@code name} from the memory and file descriptors of this process. */
    public static PortLimits createForProcess(String name) {
        long memoryBytes = Math.min(Runtime.getRuntime().maxMemory(), PlatformDependent.maxDirectMemory());
        long descriptorCount = FileDescriptors.getLimit();
        return new PortLimits(
                new ConnectionLimit("handshakes on " + name, Math.clamp(descriptorCount / 16, 1, MAX_HANDSHAKES)),
                new ConnectionLimit("client connections on " + name, (int)
                        Math.min(descriptorCount / 4, memoryBytes / MEMORY_BYTES_PER_CONNECTION)),
                new MemoryBudget(Math.max(MIN_BUDGET_BYTES, memoryBytes / 8), System::nanoTime),
                new TransferQueue());
    }

    /** Like {@link #createForProcess}, for a port without authentication. Its connections count as handshakes. */
    public static PortLimits createAnonymous(String name) {
        PortLimits limits = createForProcess(name);
        return new PortLimits(limits.handshakes, limits.handshakes, limits.memory, limits.transfers);
    }

    /** Until {@code executor} stops, frees this port's half of the file descriptors that the node's files need. */
    @SuppressWarnings("FutureReturnValueIgnored") // The task ends with the executor.
    public void startShedding(ScheduledExecutorService executor) {
        ReservedDescriptors.fillReserve();
        executor.scheduleWithFixedDelay(
                () -> {
                    connections.shedConnections(Math.ceilDiv(FileDescriptors.getShortageCount(), 2));
                    ReservedDescriptors.fillReserve();
                },
                SHEDDING_INTERVAL_MILLIS,
                SHEDDING_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    /** Counts the connection of an authenticated client. */
    public ConnectionLimit.Entry addClient(Channel channel, Identity client) {
        channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_SOCKET_BYTES);
        connections.shedConnections(Math.min(1, FileDescriptors.getShortageCount()));
        return connections.addChannel(channel, client.name());
    }

    /** Opens an account whose eviction resets {@code channel}. */
    public MemoryBudget.Account openAccount(Channel channel, Identity client) {
        return memory.openAccount(client.name(), () -> ConnectionLimit.evictChannel(channel));
    }
}
