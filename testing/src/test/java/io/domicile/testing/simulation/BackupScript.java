package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BackupCustomer;
import io.domicile.protocol.wire.BackupMatch;
import io.domicile.protocol.wire.ChangePage;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.RestoreRecords;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.testing.KnownBugException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A {@link TransferScript} with one backup agent per jurisdiction, and the steps of a restore from a backup. */
final class BackupScript {
    static final int DEFAULT_FEED_RETENTION_SECONDS = 900;

    private static final long RETENTION_SECONDS = 3_600;
    private static final int SEED_TIMEOUT_MILLIS = 20_000;

    final TransferScript transfers;
    final FaultScript script;
    private final List<SimulatedBackupAgent> agents;

    private BackupScript(TransferScript transfers) {
        this.transfers = transfers;
        script = transfers.script;
        agents = IntStream.range(0, Scenario.JURISDICTIONS.size())
                .mapToObj(index -> new SimulatedBackupAgent(
                        script.cluster,
                        index,
                        script.cluster.maps.getMap(index).backups().getFirst()))
                .toList();
    }

    static void run(Consumer<BackupScript> steps) {
        run(1, DEFAULT_FEED_RETENTION_SECONDS, steps);
    }

    static void run(int nodesPerRegion, int feedRetentionSeconds, Consumer<BackupScript> steps) {
        run(nodesPerRegion, feedRetentionSeconds, 2, steps);
    }

    /** Runs {@code steps} once the agent of {@code eu} has the payee and the neighbors, of whom the last is the payer. */
    static void run(int nodesPerRegion, int feedRetentionSeconds, int neighborCount, Consumer<BackupScript> steps) {
        run(
                ScaleSimulation.createTopology(nodesPerRegion, FaultScript.PARTITION_COUNT),
                feedRetentionSeconds,
                neighborCount,
                steps);
    }

    static void runAtLevel(int featureLevel, Consumer<BackupScript> steps) {
        run(
                ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT, featureLevel),
                DEFAULT_FEED_RETENTION_SECONDS,
                2,
                steps);
    }

    static void runWithSettings(ShardSettings settings, Consumer<BackupScript> steps) {
        runWithoutPayee(
                ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT),
                DEFAULT_FEED_RETENTION_SECONDS,
                2,
                settings,
                prependCreation(steps));
    }

    /** Leaves the payee's creation to {@code steps}. */
    static void runWithoutPayee(Consumer<BackupScript> steps) {
        runWithoutPayee(
                ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT),
                DEFAULT_FEED_RETENTION_SECONDS,
                2,
                ShardSettings.DEFAULT,
                steps);
    }

    private static void run(
            Topology original, int feedRetentionSeconds, int neighborCount, Consumer<BackupScript> steps) {
        runWithoutPayee(original, feedRetentionSeconds, neighborCount, ShardSettings.DEFAULT, prependCreation(steps));
    }

    private static Consumer<BackupScript> prependCreation(Consumer<BackupScript> steps) {
        return backups -> {
            backups.script.initializeCustomer();
            backups.waitForRestorePoint(EU);
            steps.accept(backups);
        };
    }

    private static void runWithoutPayee(
            Topology original,
            int feedRetentionSeconds,
            int neighborCount,
            ShardSettings settings,
            Consumer<BackupScript> steps) {
        Topology topology = SimulatedBackupAgent.addBackups(
                FeedConsumer.enableFeeds(original, feedRetentionSeconds), RETENTION_SECONDS);
        TransferScript.runWithNeighbors(topology, neighborCount, settings, transfers -> {
            BackupScript backups = new BackupScript(transfers);
            backups.agents.forEach(SimulatedBackupAgent::start);
            steps.accept(backups);
        });
    }

    SimulatedBackupAgent getAgent(int jurisdiction) {
        return agents.get(jurisdiction);
    }

    /** Returns a time that lies after every earlier change and before every later one, whatever the clocks' offsets. */
    long takeTime(int jurisdiction) {
        script.runForMillis(1_000);
        long time = script.getNode(jurisdiction, 0).machine.clock.getWallMillis() * 1_000;
        script.runForMillis(1_000);
        return time;
    }

    /** Returns a time like {@link #takeTime} that the agent's restore point covers. */
    long waitForRestorePoint(int jurisdiction) {
        long time = takeTime(jurisdiction);
        script.waitUntil(() -> getAgent(jurisdiction).createReport().getRestorePoint() >= time);
        return time;
    }

    /** Returns the values that the payee had at {@code time}, or none if the agent has no state of that time. */
    List<String> readExactValues(int jurisdiction, long time) {
        BackupCustomer copy = getAgent(jurisdiction).readCustomer(script.customer.digest(), time);
        return BackupChecker.listUserRecords(copy).stream()
                .filter(_ -> copy.getMatch() == BackupMatch.BACKUP_MATCH_EXACT)
                .map(record -> record.getValue().toStringUtf8())
                .toList();
    }

    /** Throws a {@link KnownBugException} if {@code time} is in a gap. Any other mismatch is an ordinary failure. */
    void checkState(int jurisdiction, long time, String... expectedValues) {
        BackupCustomer copy = getAgent(jurisdiction).readCustomer(script.customer.digest(), time);
        KnownBugException.throwIf(
                copy.getMatch() == BackupMatch.BACKUP_MATCH_EARLIER
                        || copy.getMatch() == BackupMatch.BACKUP_MATCH_LATER,
                "the backup has no state of time " + time + ": " + copy.getMatch());
        assertThat(readExactValues(jurisdiction, time)).containsExactly(expectedValues);
    }

    /** Makes the agent of {@code eu} store events without links, as release 0.4.0 did. */
    void omitLinks() {
        getAgent(EU).pageEditor = page -> {
            ChangePage.Builder edited = page.toBuilder();
            edited.getEventsBuilderList().forEach(event -> event.clearLinks().clearLinksAfterTime());
            return edited.build();
        };
    }

    /** Returns the balance of {@code customer}, a resident of {@code eu}, to its value at {@code time}. */
    void restoreCustomer(Customer customer, long time) {
        sendRestore(customer, createRestore(customer, time));
    }

    /** Like {@link #restoreCustomer} for a member of a group. Returns the last part, which the command sends once all members are restored. */
    RestoreRecords.Builder startRestore(Customer customer, long time, long commandNonce) {
        RestoreRecords.Builder part =
                createRestore(customer, time).setCommandNonce(commandNonce).setHasMore(true);
        long epoch = sendRestore(customer, part);
        return part.clearOperations().clearExpectedVersion().clearHasMore().setPreviousEpoch(epoch);
    }

    RestoreRecords.Builder createRestore(Customer customer, long time) {
        BackupCustomer copy = getAgent(EU).readCustomer(customer.digest(), time);
        Operation read = TransferScript.createRead(customer).getTransaction().getOperations(0);
        List<StoredRecord> records = BackupChecker.listUserRecords(copy).stream()
                .filter(record -> record.getKey().equals(read.getKey()))
                .toList();
        Operation.Builder operation = read.toBuilder()
                .setType(records.isEmpty() ? OperationType.OPERATION_TYPE_DELETE : OperationType.OPERATION_TYPE_PUT);
        records.forEach(record -> operation.setValue(record.getValue()));
        return RestoreRecords.newBuilder()
                .setCustomerId(customer.id())
                .setExpectedVersion(transfers.getHeader(customer).getVersion())
                .setRestoredVersion(copy.getVersion())
                .addOperations(operation);
    }

    /** Returns the customer's epoch after {@code part}. */
    long sendRestore(Customer customer, RestoreRecords.Builder part) {
        Response response = script.await(script.startUnrecordedCall(
                customer.createRequest().setRestoreRecords(part).build()));
        assertThat(response).matches(Response::hasPlacement);
        return response.getPlacement().getEpoch();
    }

    /** Damages the payee on every replica, and replaces all its records with {@code value} under "key". */
    void replaceAllRecords(String value) {
        DamageRepairTest.markDamagedEverywhere(script);
        sendRestore(
                script.customer,
                RestoreRecords.newBuilder()
                        .setCustomerId(script.customer.id())
                        .setAcceptsLostKeys(true)
                        .addOperations(
                                script.createPut("key", value).getTransaction().getOperations(0)));
    }

    /** Stops all nodes and gives them empty disks. Returns the action to run once the jurisdiction has recovered. */
    Runnable wipeDisks(int jurisdiction) {
        List<SimulatedNode> nodes = script.cluster.listNodes(jurisdiction);
        for (SimulatedNode node : nodes) {
            node.holdDown(true);
            node.replaceDevice(true);
        }
        return script.cluster.monitor.acceptDataLoss(jurisdiction);
    }

    void seedNode(SimulatedNode node, long time) {
        SimulatedBackupAgent agent = getAgent(node.machine.jurisdiction);
        assertThat(SimulatedSeeder.seedNode(script, node, agent, time, SEED_TIMEOUT_MILLIS))
                .as("the seed of %s is complete", node.machine)
                .isTrue();
    }

    /** Loses all disks, and runs {@code backup seed} and {@code region recover} with its search for partial transactions. */
    void restoreJurisdiction(int jurisdiction, long time) {
        Runnable endLoss = wipeDisks(jurisdiction);
        getAgent(jurisdiction).start();
        for (SimulatedNode node : script.cluster.listNodes(jurisdiction)) {
            seedNode(node, time);
        }
        script.cluster.listNodes(jurisdiction).forEach(SimulatedNode::release);
        script.recoverJurisdiction(jurisdiction, endLoss);
        SimulatedAudit.auditJurisdiction(script.cluster, jurisdiction);
    }
}
