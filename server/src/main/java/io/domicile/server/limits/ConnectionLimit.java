package io.domicile.server.limits;

import io.domicile.transport.Connection;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Bounds the number of connections of one kind. Past the limit, the owner with the most connections loses its least
 * recently used one, so idle connections never keep a new client out. Thread-safe.
 */
public final class ConnectionLimit {
    private final String description;
    private final int maxCount;
    private final Map<Channel, Entry> entriesByChannel = new HashMap<>();
    private final Map<String, Set<Entry>> entriesByOwner = new HashMap<>();
    private final ThrottledWarning warning = new ThrottledWarning();

    /** One counted connection. */
    public static final class Entry {
        private final Channel channel;
        private final String owner;
        private volatile long lastUseNanos = System.nanoTime();

        private Entry(Channel channel, String owner) {
            this.channel = channel;
            this.owner = owner;
        }

        public void markUsed() {
            lastUseNanos = System.nanoTime();
        }
    }

    /** Creates a limit. {@code description} names the connections in the log. */
    public ConnectionLimit(String description, int maxCount) {
        this.description = description;
        this.maxCount = maxCount;
    }

    /** Counts a connection whose peer is not authenticated yet. Its owner is its remote address. */
    public void addAnonymousChannel(Channel channel) {
        addChannel(channel, channel.remoteAddress() instanceof InetSocketAddress remote ? remote.getHostString() : "");
    }

    /** Counts {@code channel} until it closes or is removed. */
    @SuppressWarnings("FutureReturnValueIgnored") // addListener returns the same future.
    public synchronized Entry addChannel(Channel channel, String owner) {
        Entry entry = new Entry(channel, owner);
        entriesByChannel.put(channel, entry);
        entriesByOwner.computeIfAbsent(owner, _ -> new HashSet<>()).add(entry);
        evictConnections(maxCount);
        channel.closeFuture().addListener(closed -> removeChannel(channel));
        return entry;
    }

    /** Closes {@code count} connections, but keeps a quarter of the limit. */
    public synchronized void shedConnections(long count) {
        evictConnections(Math.max(Math.ceilDiv(maxCount, 4), entriesByChannel.size() - count));
    }

    public synchronized void removeChannel(Channel channel) {
        Entry entry = entriesByChannel.remove(channel);
        if (entry != null) {
            entriesByOwner.computeIfPresent(entry.owner, (_, entries) -> {
                entries.remove(entry);
                return entries.isEmpty() ? null : entries;
            });
        }
    }

    /** Resets {@code channel} in a later task of its event loop, which frees its buffers. Any thread may call it. */
    public static void evictChannel(Channel channel) {
        channel.eventLoop().execute(() -> Connection.resetChannel(channel));
    }

    private void evictConnections(long keptCount) {
        while (entriesByChannel.size() > keptCount) {
            Entry victim = Collections.min(
                    Collections.max(entriesByOwner.values(), Comparator.comparingInt(Set::size)),
                    (first, second) -> Long.signum(first.lastUseNanos - second.lastUseNanos));
            warning.logWarning("Closing a connection of {}: the limit is {} {}", victim.owner, keptCount, description);
            removeChannel(victim.channel);
            evictChannel(victim.channel);
        }
    }
}
