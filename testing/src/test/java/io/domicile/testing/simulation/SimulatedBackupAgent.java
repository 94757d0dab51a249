package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Draws.drawChance;
import static io.domicile.testing.simulation.Draws.drawElement;
import static io.domicile.testing.simulation.Draws.drawLogUniform;

import com.google.protobuf.ByteString;
import io.domicile.client.internal.ShardAddress;
import io.domicile.core.backup.AgentSettings;
import io.domicile.core.backup.BackupShard;
import io.domicile.core.backup.ClusterAccess;
import io.domicile.core.backup.RestorePoints;
import io.domicile.core.backup.ShardSeeder;
import io.domicile.core.runtime.BackgroundSigner;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Requests;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BackupCustomer;
import io.domicile.protocol.wire.BackupPage;
import io.domicile.protocol.wire.BackupQuery;
import io.domicile.protocol.wire.BackupReport;
import io.domicile.protocol.wire.ChangePage;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.server.admin.BackupHealth;
import io.domicile.storage.RecordStore;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.SimulatedDisk;
import io.domicile.storage.segment.SegmentStore;
import io.domicile.testing.simulation.Environment.TraceLevel;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** The disk and the process of one production backup agent, on the machine of one of its jurisdiction's clients. */
final class SimulatedBackupAgent {
    private static final int TICK_MILLIS = 10;
    private static final int MAX_CRASH_GAP_MILLIS = 8_000;
    private static final int MAX_DOWNTIME_MILLIS = 6_000;

    final int jurisdiction;
    final Topology.Backup backup;
    final Device device;
    final SimulatedSigner signer;

    final List<Runnable> heldPages = new ArrayList<>();
    boolean holdsPagesWithEvents;
    boolean runsBackgroundSteps = true;

    /** A real agent has no limit. With one step, faults strike between any two. */
    int maxBackgroundStepsPerTick = 1;

    /** The feed of this partition answers no request, as without a quorum. */
    int stalledPartition = -1;

    /** Sees each page of the feed, and may alter it. */
    UnaryOperator<ChangePage> pageEditor = UnaryOperator.identity();

    /** Sees each poll for erasures, and may alter it. */
    UnaryOperator<Request> pollEditor = UnaryOperator.identity();

    /** Sees each store at a start, before the shard does. */
    Consumer<RecordStore> storeEditor = _ -> {};

    private final Cluster cluster;
    private final Environment environment;
    final Machine machine;
    private final SplittableRandom random;
    private final List<BackupShard> shards = new ArrayList<>();
    private final List<RecordStore> stores = new ArrayList<>();
    private SimulatedClient client;
    private boolean injectsFaults;

    SimulatedBackupAgent(Cluster cluster, int jurisdiction, Topology.Backup backup) {
        this.cluster = cluster;
        this.jurisdiction = jurisdiction;
        this.backup = backup;
        environment = cluster.environment;
        machine = cluster.listClients(jurisdiction).getLast().machine;
        random = environment.createRandom("backup " + backup.name());
        signer = new SimulatedSigner(backup.name());
        device = new Device(
                machine,
                backup.parseDiskId(),
                new SimulatedDisk(
                        random.nextLong(), environment.events::scheduleNanos, cluster.scenario.diskSettings()),
                cluster.scenario.topology());
        cluster.monitor.residency.addBackupDevice(device);
        cluster.monitor.quarantine.observeBackupAgent(jurisdiction);
    }

    static Topology.Backup createBackup(Topology.Jurisdiction map, long retentionSeconds) {
        String name = map.name() + "-backup-" + map.backups().size();
        return new Topology.Backup(
                name,
                map.regions().getLast().name(),
                name,
                1,
                HexFormat.of().toHexDigits((long) name.hashCode()),
                retentionSeconds,
                false);
    }

    /** Returns the same version of each map, with one agent. The feeds are enabled. */
    static Topology addBackups(Topology topology, long retentionSeconds) {
        List<Topology.Jurisdiction> maps = topology.jurisdictions().stream()
                .map(map -> map.withBackups(List.of(createBackup(map, retentionSeconds))))
                .toList();
        return new Topology(topology.clusterId(), topology.partitionCount(), topology.shardCount(), maps, List.of());
    }

    boolean isRunning() {
        return !shards.isEmpty();
    }

    /** Returns the shard of the running process that has {@code digest}. */
    BackupShard getShard(Digest digest) {
        Topology topology = cluster.scenario.topology();
        return shards.get(topology.getShard(topology.getPartition(digest)));
    }

    ShardSeeder.PageSource createPageSource() {
        return query -> () -> getShard(new Digest(query.getDigestHigh(), query.getDigestLow()))
                .readPage(query);
    }

    /** Returns the report of the running process. */
    BackupReport createReport() {
        return BackupHealth.mergeReports(
                shards.stream().map(BackupShard::createReport).toList());
    }

    /** Returns all parts of one customer merged into one, or the default instance if the repository has no header. */
    BackupCustomer readCustomer(Digest digest, long time) {
        return readCustomer(digest, BackupQuery.newBuilder().setTime(time));
    }

    BackupCustomer readCustomer(Digest digest, BackupQuery.Builder query) {
        BackupCustomer.Builder customer = BackupCustomer.newBuilder();
        BackupPage page = BackupPage.newBuilder()
                .setNext(query.setDigestHigh(digest.high())
                        .setDigestLow(digest.low())
                        .setLastDigestHigh(digest.high())
                        .setLastDigestLow(digest.low())
                        .setIncludesSystemRecords(true)
                        .setCountsLaterWrites(true))
                .build();
        while (page.hasNext()) {
            page = getShard(digest).readPage(page.getNext());
            page.getCustomersList().forEach(customer::mergeFrom);
        }
        return customer.build();
    }

    /** Returns {@code original} with feeds, and with an agent in {@code jurisdiction} that retains one hour. */
    static Topology addBackup(Topology original, int jurisdiction) {
        Topology topology = FeedConsumer.enableFeeds(original, 900);
        Topology.Jurisdiction map = topology.jurisdictions().get(jurisdiction);
        List<Topology.Jurisdiction> maps = topology.jurisdictions().stream()
                .map(each -> each.equals(map) ? map.withBackups(List.of(createBackup(map, 3_600))) : each)
                .toList();
        return new Topology(topology.clusterId(), topology.partitionCount(), topology.shardCount(), maps, List.of());
    }

    /** Returns a restore point that follows every earlier change. */
    long awaitRestorePoint(FaultScript script) {
        long minTime = (script.getNode(jurisdiction, 0).machine.clock.getWallMillis() + 500) * 1_000;
        script.waitUntil(() -> createReport().getRestorePoint() >= minTime);
        return createReport().getRestorePoint();
    }

    long countStoredRecords(Digest digest) {
        List<StoredRecord> records = new ArrayList<>();
        stores.forEach(store -> store.scanRecords(digest, ByteString.EMPTY, null, false, records::add));
        return records.size();
    }

    void start() {
        if (isRunning()) {
            return;
        }
        environment.trace(TraceLevel.EVENTS, () -> backup.name() + " starts");
        client = new SimulatedClient(cluster, machine, device.topology, random.split());
        RestorePoints restorePoints =
                new RestorePoints(cluster.scenario.topology().shardCount());
        for (int index = 0; index < cluster.scenario.topology().shardCount(); index++) {
            ShardHost host = new ShardHost(client, index);
            Disk disk = new ObservedDisk(
                    device.disk.openDirectory(SimulatedShard.getStoreDirectory(index), host::execute, error -> {
                        throw new AssertionError(backup.name() + " fails with " + error, error);
                    }),
                    text -> cluster.monitor.residency.checkDiskWrite(device, text),
                    () -> {});
            AgentSettings settings = new AgentSettings(
                    Scenario.JURISDICTIONS.get(jurisdiction),
                    backup,
                    index,
                    drawLogUniform(random, 50, 500),
                    drawLogUniform(random, 100, 1_500),
                    drawLogUniform(random, 2_000, 100_000),
                    drawLogUniform(random, 100, 20_000));
            stores.add(SegmentStore.open(disk, cluster.storeSettings));
            storeEditor.accept(stores.getLast());
            shards.add(new BackupShard(
                    settings,
                    new LocalClock(machine.clock, random.split()),
                    stores.getLast(),
                    restorePoints,
                    host,
                    new BackgroundSigner(signer, disk.openQueue("signing")),
                    SimulatedSigner.IN_PLACE_VOLUME));
            host.scheduleTick(shards.getLast());
        }
    }

    void stop(boolean losesPower) {
        if (isRunning()) {
            environment.trace(TraceLevel.EVENTS, () -> backup.name() + (losesPower ? " loses power" : " stops"));
            client.stop();
            shards.clear();
            stores.clear();
            if (losesPower) {
                device.disk.crash();
            } else {
                device.disk.killProcess();
            }
        }
    }

    /** Until {@link #healFaults}, the process crashes and restarts, and its records are sometimes damaged. */
    void startFaults() {
        injectsFaults = true;
        scheduleFault();
    }

    void healFaults() {
        injectsFaults = false;
        start();
    }

    private void scheduleFault() {
        int delayMillis = drawLogUniform(random, 100, isRunning() ? MAX_CRASH_GAP_MILLIS : MAX_DOWNTIME_MILLIS);
        environment.events.scheduleMillis(delayMillis, () -> {
            if (!injectsFaults) {
                return;
            } else if (!isRunning()) {
                start();
            } else {
                environment.addCount("backup_crashes", 1);
                stop(random.nextBoolean());
                if (drawChance(random, 0.05)) {
                    device.corrupted = true;
                    device.corruptRecords(drawElement(random, cluster.monitor.customers));
                }
            }
            scheduleFault();
        });
    }

    private final class ShardHost implements ClusterAccess {
        private final SimulatedClient processClient;
        private final int index;

        ShardHost(SimulatedClient processClient, int index) {
            this.processClient = processClient;
            this.index = index;
        }

        @Override
        public Topology getTopology() {
            return device.topology;
        }

        @Override
        public void refreshTopology(int nodeId) {
            for (Topology.Jurisdiction map :
                    cluster.getNode(nodeId).getDevice().topology.jurisdictions()) {
                device.topology = device.topology.withJurisdiction(map);
            }
            processClient.updateTopology(device.topology);
        }

        @Override
        public void sendToPartition(Request request, Consumer<Response> receiver) {
            if (device.topology.getPartition(Requests.getDigest(request)) == stalledPartition) {
                return;
            }
            processClient.submit(request, null, response -> {
                Response edited = response.hasChangePage()
                        ? response.toBuilder()
                                .setChangePage(pageEditor.apply(response.getChangePage()))
                                .build()
                        : response;
                Runnable delivery = () -> execute(() -> receiver.accept(edited));
                if (holdsPagesWithEvents && response.getChangePage().getEventsCount() > 0) {
                    heldPages.add(delivery);
                } else {
                    delivery.run();
                }
            });
        }

        @Override
        public void sendToShard(int nodeId, Request request, Consumer<Response> receiver) {
            processClient.submit(
                    pollEditor.apply(request),
                    new ShardAddress(nodeId, index),
                    response -> execute(() -> receiver.accept(response)));
        }

        void execute(Runnable task) {
            machine.runTask(() -> {
                if (!processClient.isStopped()) {
                    task.run();
                }
            });
        }

        void scheduleTick(BackupShard shard) {
            environment.events.scheduleMillis(
                    TICK_MILLIS,
                    () -> execute(() -> {
                        scheduleTick(shard);
                        shard.tick();
                        boolean hasStep = runsBackgroundSteps;
                        for (int count = 0; hasStep && count < maxBackgroundStepsPerTick; count++) {
                            hasStep = shard.runBackgroundStep();
                        }
                    }));
        }
    }
}
