package io.domicile.core.runtime;

import io.domicile.core.host.Host;
import io.domicile.core.host.ShardIdentity;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.Topology;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** A shard's identity, devices, clock and counters, and the condition of its disk. */
public final class ShardContext {
    /** Unsaved changes, as a multiple of the checkpoint size, at which the shard accepts no more. */
    private static final int BACKLOG_CHECKPOINTS = 8;

    /** A message reaches the network at the end of its batch, which is at most this much later. */
    private static final long MAX_BATCH_MILLIS = 700;

    private final ShardIdentity identity;
    private final ShardSettings settings;
    private final Host host;

    private final String nodeName;
    private final long startNanos;
    private final long[] counts = new long[Counter.values().length];
    private final Durability durability;
    private final Incarnations incarnations;
    private Topology topology;
    private Topology.Location location;
    private boolean shuttingDown;

    public ShardContext(ShardIdentity identity, ShardSettings settings, Host host) {
        this.identity = identity;
        this.settings = settings;
        this.host = host;
        topology = identity.topology();
        location = topology.locateNode(identity.nodeId());
        nodeName = identity.topology().getNode(identity.nodeId()).name();
        startNanos = host.clock().getMonotonicNanos();
        durability = new Durability(host.log(), () -> count(Counter.LOG_SYNCS));
        incarnations = new Incarnations(durability);
    }

    public ShardIdentity getIdentity() {
        return identity;
    }

    public ShardSettings getSettings() {
        return settings;
    }

    public Host getHost() {
        return host;
    }

    public Topology getTopology() {
        return topology;
    }

    /** Adopts each jurisdiction's map that is newer than the known one. */
    public void mergeTopology(Topology update) {
        for (Topology.Jurisdiction jurisdiction : update.jurisdictions()) {
            topology = topology.withJurisdiction(jurisdiction);
        }
        location = topology.locateNode(identity.nodeId());
    }

    public Topology.Jurisdiction getJurisdiction() {
        return location.jurisdiction();
    }

    public int getRegion() {
        return location.regionIndex();
    }

    public String getNodeName() {
        return nodeName;
    }

    public Durability getDurability() {
        return durability;
    }

    public Incarnations getIncarnations() {
        return incarnations;
    }

    /** Returns the monotonic time since this shard was created. */
    public long getNowMillis() {
        return (host.clock().getMonotonicNanos() - startNanos) / 1_000_000;
    }

    public long getWallMillis() {
        return host.clock().getWallMillis();
    }

    /** Returns a time from {@code delayMillis} to twice that in the future. */
    public long drawDeadline(long delayMillis) {
        return getNowMillis() + delayMillis + host.random().nextLong(delayMillis + 1);
    }

    /** Returns whether a slow link may still deliver a message that this shard sent up to {@code sentMillis}. */
    public boolean hasPendingMessages(long sentMillis) {
        long pendingMillis = host.network().getPendingMillis();
        return pendingMillis > 0 && getNowMillis() - pendingMillis < sentMillis + MAX_BATCH_MILLIS;
    }

    public boolean hasCapacity() {
        return host.log().hasCapacity() && host.store().hasCapacity();
    }

    /** Returns whether changes arrive faster than checkpoints save them. */
    public boolean isBacklogged() {
        return host.store().getDirtyBytes() > BACKLOG_CHECKPOINTS * settings.checkpointBytes();
    }

    /** Returns whether this shard is a good choice as a leader. */
    public boolean isHealthy() {
        return !shuttingDown && !durability.isStalled() && hasCapacity();
    }

    public boolean isShuttingDown() {
        return shuttingDown;
    }

    public void beginShutdown() {
        shuttingDown = true;
    }

    public void count(Counter counter) {
        counts[counter.ordinal()]++;
    }

    public void count(Counter counter, long amount) {
        counts[counter.ordinal()] += amount;
    }

    public long getCount(Counter counter) {
        return counts[counter.ordinal()];
    }

    public Map<String, Long> getCounts() {
        Map<String, Long> countsByName = new TreeMap<>();
        for (Counter counter : Counter.values()) {
            countsByName.put(counter.name().toLowerCase(Locale.ROOT), counts[counter.ordinal()]);
        }
        return countsByName;
    }

    @Override
    public String toString() {
        return nodeName + "/" + identity.shardIndex();
    }
}
