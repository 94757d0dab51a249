package io.domicile.testing.simulation;

import io.domicile.core.host.DiskListener;
import io.domicile.core.host.ShardIdentity;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.host.SpaceReservations;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Request;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.SimulatedDisk;
import io.domicile.storage.wal.CommitCycle;
import io.domicile.storage.wal.LogSettings;
import io.domicile.storage.wal.SharedLog;
import io.domicile.testing.simulation.Environment.TraceLevel;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/** One node: its disk, its process, and the supervisor that restarts the process unless a fault holds it down. */
final class SimulatedNode implements DiskListener {
    static final String LOG_DIRECTORY = "log";

    private static final int MAX_SUPERVISOR_DELAY_MILLIS = 1_000;

    final Machine machine;
    final int nodeId;

    /** The operator may have removed the node, so it gets no restore that nothing would erase. */
    boolean isLeaving;

    /** The operator has tried to remove the node as dead, and then had to start it with an empty disk. */
    boolean wasDestroyed;

    /** The disk was rolled back without a flag, and no node has noticed. A witness that is cut off still can. */
    boolean hasUndetectedRollback;

    /** How often the node has lost or distrusted its durable state. */
    int lossCount;

    /** Why the node stopped for its disk, or null. On a retired disk it stays down until {@link #release}. */
    String rejectionReason;

    /** Takes effect at the next start. */
    ShardSettings shardSettings;

    /** The agent does not reach the catalog. */
    boolean skipsCatalogRounds;

    /** The agent neither stores nor applies a map, as if it had not received it yet. */
    boolean ignoresMaps;

    /** The feature level of the installed release. It may change only while the node is down. */
    int supportedLevel = FeatureSet.HIGHEST.level();

    /** The work agent starts no work. */
    boolean skipsWorkRounds;

    /** The requests of the work agent that fail without effect. */
    Predicate<Request> failedWorkRequests = _ -> false;

    /** They apply from the next start on, and must have the format of {@link LogSettings#SIMULATION}. */
    LogSettings logSettings = LogSettings.SIMULATION;

    /** A start replays the log as if an earlier release had written it. */
    boolean hasLegacyLog;

    /** The {@code SegmentStoreSettings.nativeBytes} from the next start on. */
    long storeNativeBytes = Long.MAX_VALUE;

    /** The operator confirms a refused founding, which is correct unless a test repeats the bootstrap. */
    boolean confirmsFounding = true;

    /** A shard has asked for that confirmation. */
    boolean hasRefusedFounding;

    /** Those of the running process. */
    SpaceReservations spaceReservations;

    private final Cluster cluster;
    private final Environment environment;
    private final SplittableRandom random;
    private final List<SimulatedShard> shards = new ArrayList<>();
    private final List<Runnable> connectionResets = new ArrayList<>();
    private final List<Long> retiredDiskIds = new ArrayList<>();
    private final List<Device> devices = new ArrayList<>();
    private Topology configuredTopology;
    private SimulatedAgent agent;
    private SimulatedWorkAgent workAgent;
    private SimulatedCollector collector;
    private Device device;
    private boolean untrusted;
    private boolean unverified;
    private int holdCount;
    private int startCount;
    private int startingShardCount;

    /** The disk mutations after which the next start crashes, or -1. */
    private int startMutationLimit = -1;

    /** Creates a node that {@code topology} lists. Unless {@code isInitial}, it starts on an empty disk. */
    SimulatedNode(Cluster cluster, Machine machine, int nodeId, Topology topology, boolean isInitial) {
        this.nodeId = nodeId;
        configuredTopology = topology;
        this.cluster = cluster;
        this.machine = machine;
        shardSettings = cluster.scenario.shardSettings();
        environment = cluster.environment;
        random = environment.createRandom("node " + machine.name);
        device = formatDevice(random.nextLong(2, Long.MAX_VALUE));
        untrusted = !isInitial;
    }

    Device getDevice() {
        return device;
    }

    /** Lists every disk that the node has had. */
    List<Device> listDevices() {
        return devices;
    }

    /** Returns the agent of the running process, or null. */
    SimulatedAgent getAgent() {
        return agent;
    }

    /** Returns the lease collector of the running process. */
    SimulatedCollector getCollector() {
        if (collector == null) {
            collector = new SimulatedCollector(cluster, this);
        }
        return collector;
    }

    int getStartCount() {
        return startCount;
    }

    boolean isUntrusted() {
        return untrusted;
    }

    /** Returns whether the node runs, and has applied an entry of each of its groups. */
    boolean hasJoinedCluster() {
        return isRunning()
                && shards.stream()
                        .flatMap(shard -> shard.getStatus().getGroupsList().stream())
                        .allMatch(group -> group.getAppliedIndex() > 0);
    }

    boolean isRunning() {
        return !shards.isEmpty();
    }

    /** Returns the shards of the running process, or none. */
    List<SimulatedShard> getShards() {
        return shards;
    }

    SimulatedShard findShard(int index) {
        return isRunning() ? shards.get(index) : null;
    }

    /** Registers what the operating system does to a client connection if the process ends. */
    void addConnectionReset(Runnable reset) {
        connectionResets.add(reset);
    }

    void start() {
        machine.runTask(() -> {
            if (holdCount == 0 && !isRunning() && supportsFeatures(device.topology)) {
                startProcess();
            }
        });
    }

    /** The server refuses to start with, or to adopt, a topology for which this is false. */
    boolean supportsFeatures(Topology topology) {
        return new FeatureSet(supportedLevel, topology.addedJurisdictions())
                .includes(topology.locateNode(nodeId).jurisdiction().features().required());
    }

    /** Ends the process, and keeps it down until a matching {@link #release}. */
    void holdDown(boolean losesPower) {
        holdCount++;
        environment.trace(TraceLevel.EVENTS, () -> machine + (losesPower ? " loses power" : " stops"));
        collectCounters();
        shards.forEach(SimulatedShard::stop);
        shards.clear();
        if (workAgent != null) {
            workAgent.stop();
        }
        if (agent != null) {
            agent.stop();
            agent = null;
        }
        if (collector != null) {
            collector.stop();
            collector = null;
        }
        if (losesPower) {
            device.disk.crash();
        } else {
            device.disk.killProcess();
            connectionResets.forEach(Runnable::run);
        }
        connectionResets.clear();
    }

    void release() {
        holdCount--;
        rejectionReason = null;
        start();
    }

    /** Ends the process and restarts it soon. */
    void crash(boolean losesPower) {
        holdDown(losesPower);
        environment.events.scheduleMillis(Draws.drawLogUniform(random, 5, MAX_SUPERVISOR_DELAY_MILLIS), this::release);
    }

    /** Stops the process if an injected fault explains {@code error}, and otherwise fails the run. */
    void handleFatalError(Throwable error) {
        boolean isReadError =
                error instanceof UncheckedIOException && error.getMessage().startsWith("Cannot read");
        if (isReadError && device.hasTransientReadErrors) {
            environment.addCount("stops_after_read_errors", 1);
        } else if (isReadError && device.corrupted && error.getMessage().contains("/manifest-")) {
            // The node keeps data whose manifest it cannot read, so the operator replaces the disk.
            holdDown(false);
            replaceDevice(true);
            environment.events.scheduleMillis(random.nextInt(MAX_SUPERVISOR_DELAY_MILLIS), this::release);
            return;
        } else if (error instanceof UncheckedIOException && device.syncFailurePending) {
            device.syncFailurePending = device.disk.hasPendingSyncFailure();
            device.hasFailedSync = true;
            environment.addCount("stops_after_sync_failure", 1);
        } else {
            throw new AssertionError(machine + " fails with " + error, error);
        }
        crash(random.nextBoolean());
    }

    /** Cuts the power during the next start, if that makes more than {@code mutationCount} disk mutations. */
    void interruptNextStart(int mutationCount) {
        startMutationLimit = mutationCount;
    }

    /** Makes the next start treat the disk as possibly old. The node must be down. */
    void markUntrusted() {
        lossCount++;
        untrusted = true;
    }

    /** Gives the first disk id 1, as release 0.1.0 did on every node of a new cluster. It precedes the first start. */
    void assignLegacyDiskId() {
        device.diskId = 1;
    }

    /** Makes the next start an upgrade that cannot tell whether the disk was restored. All nodes must be down. */
    void markUnverified() {
        unverified = true;
    }

    /** Installs an empty disk. The node must be down. */
    void replaceDevice(boolean retiresOldDevice) {
        if (retiresOldDevice) {
            device.retired = true;
            retiredDiskIds.add(device.diskId);
        }
        if (cluster.scenario.membership().runsAgents() && random.nextBoolean()) {
            configuredTopology = cluster.maps.getTopology();
        }
        device = formatDevice(random.nextLong(2, Long.MAX_VALUE));
        untrusted = true;
    }

    /** Installs an empty disk that is formatted for a new cluster, as {@code --bootstrap} does. The node must be down. */
    void bootstrapDevice(boolean retiresOldDevice) {
        replaceDevice(retiresOldDevice);
        untrusted = false;
        confirmsFounding = false;
    }

    /** Installs one of the node's earlier disks again. The node must be down. */
    void reinstallDevice(Device earlierDevice) {
        device = earlierDevice;
        retiredDiskIds.remove(device.diskId);
    }

    @Override
    public void handleDurableStart() {
        hasUndetectedRollback &= !untrusted;
        untrusted &= --startingShardCount > 0;
        unverified &= startingShardCount > 0;
    }

    @Override
    public void handleOldDisk() {
        device.wasEverDistrusted = true;
        lossCount++;
        hasUndetectedRollback = false;
        shards.forEach(SimulatedShard::distrustDisk);
    }

    @Override
    public boolean requestFoundingConfirmation() {
        // The default confirmation must not hide a refusal that has no cause.
        Environment.require(
                !confirmsFounding
                        || hasRefusedFounding
                        || cluster.nodes.stream()
                                .filter(node -> node.machine.jurisdiction != machine.jurisdiction)
                                .flatMap(node -> node.listDevices().stream())
                                .anyMatch(disk -> disk.wasEverDistrusted),
                Invariant.LIVENESS,
                () -> machine + " needs a founding confirmation, although no foreign disk was ever distrusted");
        boolean isConfirmed = hasRefusedFounding && confirmsFounding;
        hasRefusedFounding = true;
        return isConfirmed;
    }

    @Override
    public void handleRejectedDisk(String reason) {
        boolean isConflictingSeed = reason.contains("backup seed");
        boolean isOutdated = reason.contains("region recover") && !isConflictingSeed;
        Environment.require(
                device.retired || isOutdated || (isConflictingSeed && device.isSeeded),
                Invariant.PROTOCOL,
                () -> device + " is not retired, but " + reason);
        if (rejectionReason == null) {
            rejectionReason = reason;
            environment.events.scheduleNanos(0, () -> {
                holdDown(false);
                if (isOutdated) {
                    environment.addCount("outdated_disks_replaced", 1);
                    replaceDevice(true);
                    environment.events.scheduleMillis(random.nextInt(MAX_SUPERVISOR_DELAY_MILLIS), this::release);
                }
            });
        }
    }

    /** Adds the counters of the running process to those of the run. It is called once per process. */
    void collectCounters() {
        for (SimulatedShard shard : shards) {
            shard.getStatus().getCountersMap().forEach((name, count) -> environment.addCount("shard." + name, count));
        }
    }

    Disk openDirectory(String name, Executor completionExecutor) {
        Device openedDevice = device;
        return new ObservedDisk(
                device.disk.openDirectory(name, completionExecutor, this::handleFatalError),
                text -> cluster.monitor.residency.checkDiskWrite(openedDevice, text),
                machine::chargeRead);
    }

    private void startProcess() {
        environment.trace(TraceLevel.EVENTS, () -> machine + " starts" + (untrusted ? " untrusted" : ""));
        startCount++;
        Topology topology = device.topology;
        if (startMutationLimit >= 0) {
            device.disk.armCrashPointIncludingForeground(startMutationLimit, () -> crash(true));
            startMutationLimit = -1;
        }
        try {
            SharedLog log = SharedLog.open(
                    openDirectory(LOG_DIRECTORY, Runnable::run),
                    logSettings,
                    topology.shardCount(),
                    CommitCycle.SINGLE_COMMITS);
            spaceReservations = new SpaceReservations();
            for (int index = 0; index < topology.shardCount(); index++) {
                ShardIdentity identity = new ShardIdentity(
                        topology, nodeId, index, device.diskId, untrusted, List.copyOf(retiredDiskIds));
                shards.add(new SimulatedShard(cluster, this, identity, log, random.split()));
            }
        } catch (SimulatedDisk.CrashPoint e) {
            environment.addCount("starts_interrupted", 1);
            crash(true);
            return;
        } catch (RuntimeException e) {
            handleFatalError(e);
            return;
        }
        device.disk.disarmCrashPoint();
        if (cluster.scenario.membership().runsAgents()) {
            agent = new SimulatedAgent(cluster, this, random.split());
        }
        workAgent = new SimulatedWorkAgent(cluster, this);
        startingShardCount = shards.size();
        shards.forEach(each -> each.shard.setLocation(device.locationId, -device.locationId));
        if (unverified) {
            shards.forEach(each -> each.shard.markUnverified());
        }
        List.copyOf(shards).forEach(shard -> shard.start(this));
    }

    private Device formatDevice(long diskId) {
        SimulatedDisk disk = new SimulatedDisk(
                random.nextLong(), environment.events::scheduleNanos, cluster.scenario.diskSettings());
        SharedLog.format(
                disk.openDirectory(LOG_DIRECTORY, Runnable::run, this::handleFatalError),
                LogSettings.SIMULATION,
                cluster.scenario.topology().shardCount());
        Device newDevice = new Device(machine, diskId, disk, configuredTopology);
        devices.add(newDevice);
        cluster.monitor.addDevice(newDevice);
        return newDevice;
    }
}
