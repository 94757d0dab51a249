package io.domicile.core.runtime;

import io.domicile.core.host.Host;
import io.domicile.core.host.ShardIdentity;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Topology;
import java.util.Map;

/** A shard's identity, devices, clock and counters, and the condition of its disk. */
public final class ShardContext {
    /** A message reaches the network at the end of its batch, which is at most this much later. */
    private static final long MAX_BATCH_MILLIS = 700;

    private final ShardIdentity identity;
    private final ShardSettings settings;
    private final Host host;

    private final String nodeName;
    private final LocalClock clock;
    private final Counters counters = new Counters();
    private final ShardHealth health;
    private final Durability durability;
    private final Incarnations incarnations;
    private Topology topology;
    private Topology.Location location;

    public ShardContext(ShardIdentity identity, ShardSettings settings, Host host) {
        this.identity = identity;
        this.settings = settings;
        this.host = host;
        topology = identity.topology();
        location = topology.locateNode(identity.nodeId());
        nodeName = identity.topology().getNode(identity.nodeId()).name();
        clock = new LocalClock(host.clock(), host.random());
        durability = new Durability(host.log(), () -> count(Counter.LOG_SYNCS));
        incarnations = new Incarnations(durability);
        health = new ShardHealth(host.log(), host.store(), durability, settings.checkpointBytes());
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

    public LocalClock getClock() {
        return clock;
    }

    public ShardHealth getHealth() {
        return health;
    }

    /** Returns the monotonic time since this shard was created. */
    public long getNowMillis() {
        return clock.getNowMillis();
    }

    public long getWallMillis() {
        return clock.getWallMillis();
    }

    /** Returns a time from {@code delayMillis} to twice that in the future. */
    public long drawDeadline(long delayMillis) {
        return clock.drawDeadline(delayMillis);
    }

    /** Returns whether a slow link may still deliver a message that this shard sent up to {@code sentMillis}. */
    public boolean hasPendingMessages(long sentMillis) {
        long pendingMillis = host.network().getPendingMillis();
        return pendingMillis > 0 && getNowMillis() - pendingMillis < sentMillis + MAX_BATCH_MILLIS;
    }

    public boolean hasCapacity() {
        return health.hasCapacity();
    }

    /** Returns whether changes arrive faster than checkpoints save them. */
    public boolean isBacklogged() {
        return health.isBacklogged();
    }

    /** Returns whether this shard is a good choice as a leader. */
    public boolean isHealthy() {
        return health.isHealthy();
    }

    public boolean isShuttingDown() {
        return health.isShuttingDown();
    }

    public void beginShutdown() {
        health.beginShutdown();
    }

    public void count(Counter counter) {
        counters.count(counter);
    }

    public void count(Counter counter, long amount) {
        counters.count(counter, amount);
    }

    public long getCount(Counter counter) {
        return counters.getCount(counter);
    }

    public Map<String, Long> getCounts() {
        return counters.getCounts();
    }

    @Override
    public String toString() {
        return nodeName + "/" + identity.shardIndex();
    }
}
