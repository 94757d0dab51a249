package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.core.customer.Timers;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BackupCustomer;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Residence;
import io.domicile.protocol.wire.Response;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A jurisdiction loses all its disks, and returns from its backup through {@code backup seed} and {@code region recover}. */
class BackupSeedTest {
    private static final int TIMEOUT_MILLIS = 20_000;

    /** A test, and an edit of the product that it must notice. */
    enum Bug {
        PREPARED_WITHOUT_RECORDS(
                BackupSeedTest::activatesNoEmptyCustomerFromPreparedHeader,
                "core.backup.SeedHeaders",
                " || residence == Residence.RESIDENCE_PREPARED",
                ""),
        SEED_JOINS_LIVE_NODES(
                BackupSeedTest::stopsSeedAmongNodesWithData,
                "core.lease.Heartbeats",
                "reply.getSeedTime() != seedTime &&",
                "false &&");

        @SuppressWarnings("ImmutableEnumChecker") // A method reference.
        final Consumer<BackupSeedTest> test;

        final String className;
        final String originalText;
        final String replacementText;

        Bug(Consumer<BackupSeedTest> test, String className, String originalText, String replacementText) {
            this.test = test;
            this.className = className;
            this.originalText = originalText;
            this.replacementText = replacementText;
        }
    }

    /** Runs the test of the bug with this ordinal, and returns its failure or the empty string. */
    static final class TestRunner implements LongFunction<String> {
        @Override
        public String apply(long ordinal) {
            try {
                Bug.values()[(int) ordinal].test.accept(new BackupSeedTest());
                return "";
            } catch (AssertionError failure) {
                return failure.toString();
            }
        }
    }

    private int nodesPerRegion = 1;
    private FaultScript script;
    private SimulatedBackupAgent agent;

    @ParameterizedTest
    @EnumSource(Bug.class)
    void findsPlantedBug(Bug bug, @TempDir Path workDirectory) throws IOException, ReflectiveOperationException {
        PlantedBug.Edit edit = new PlantedBug.Edit(bug.className, bug.originalText, bug.replacementText);

        assertThat(MutatedProduct.createRunner(TestRunner.class, List.of(edit), workDirectory)
                        .apply(bug.ordinal()))
                .isNotEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "1, 2", "1, 3", "2, 1", "3, 3"})
    void restoresEarlierTimeOnEveryReplica(int regionSize, int seededRegionCount) {
        nodesPerRegion = regionSize;
        runWithAgent(EU, () -> {
            long time = awaitRestorePoint();
            script.write(EU, "key", "undone");
            awaitRestorePoint();

            Runnable endLoss = wipeDisks(EU);
            script.cluster.listNodes(EU).stream()
                    .filter(node -> node.machine.region < seededRegionCount)
                    .forEach(node -> seedNode(node, time));
            recoverJurisdiction(EU, endLoss);

            requireValueOnEveryReplica(EU, "old");
        });
    }

    @Test
    void finishesSeedAfterPowerLossAtEveryMillisecond() {
        runWithAgent(EU, () -> {
            long time = awaitRestorePoint();
            Runnable endLoss = wipeDisks(EU);
            int maxMillis = 0;
            while (!SimulatedSeeder.seedNode(script, script.getNode(EU, 1), agent, time, maxMillis)) {
                assertThat(++maxMillis).isLessThan(1_000);
            }
            assertThat(maxMillis).isGreaterThan(3);

            recoverJurisdiction(EU, endLoss);

            requireValueOnEveryReplica(EU, "old");
        });
    }

    /** The documents fill several pages, and precede the damaged record. */
    @ParameterizedTest
    @ValueSource(ints = {0, 30})
    void seedsCustomerWithDamagedHistoryAsLost(int documentCount) {
        runWithAgent(EU, () -> {
            IntStream.range(0, documentCount).forEach(index -> script.write(EU, "document" + index, "v".repeat(1_000)));
            script.write(EU, "passport", "damaged value");
            long time = awaitRestorePoint();
            Runnable endLoss = wipeDisks(EU);
            agent.stop(false);
            agent.device.corruptText("damaged value");
            agent.start();

            script.cluster.listNodes(EU).forEach(node -> seedNode(node, time));
            recoverJurisdiction(EU, endLoss);

            assertThat(script.cluster.getRecoveryOperator(EU).listQuarantined(QuarantineReason.QUARANTINE_REASON_LOST))
                    .hasSize(1);
            assertThat(script.getNode(EU, 0)
                            .findShard(0)
                            .store
                            .getHeader(script.customer.digest())
                            .getPlacement()
                            .getLost())
                    .isTrue();
        });
    }

    @Test
    void seedsEarlierTimeAfterDamageToFeedPositions() {
        runWithAgent(EU, () -> {
            long time = awaitRestorePoint();
            script.write(EU, "key", "undone");
            awaitRestorePoint();
            Runnable endLoss = wipeDisks(EU);
            agent.stop(false);
            agent.device.corruptText("state");
            agent.start();

            script.cluster.listNodes(EU).forEach(node -> seedNode(node, time));
            recoverJurisdiction(EU, endLoss);

            requireValueOnEveryReplica(EU, "old");
        });
    }

    @Test
    void keepsOutCustomerWhoHasLeftAfterTheTime() {
        runWithAgent(EU, () -> {
            long time = awaitRestorePoint();
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);

            restoreJurisdiction(EU, time);

            assertThat(script.cluster.listNodes(EU))
                    .noneMatch(node -> node.getDevice().containsMarker(script.customer));
            assertThat(script.read(US, "key")).isEqualTo("old");
        });
    }

    /** The agent is away, so its newest header is that of a resident. */
    @Test
    void erasesCustomerWhoHasLeftWithinTheLag() {
        runWithAgent(EU, () -> {
            long time = awaitRestorePoint();
            agent.stop(false);
            int attempt = script.startMove(EU, US);
            script.waitForMove(attempt, MoveState.MOVE_STATE_ERASING);
            script.write(US, "key", "abroad");

            restoreJurisdiction(EU, time);

            script.waitForMoveReport(EU, attempt, MoveState.MOVE_STATE_DONE);
            assertThat(agent.device.containsMarker(script.customer)).isFalse();
            assertThat(script.read(US, "key")).isEqualTo("abroad");
        });
    }

    @Test
    void activatesNoEmptyCustomerFromPreparedHeader() {
        runWithAgent(US, () -> {
            int attempt = script.startMove(EU, US);
            script.waitUntil(() -> {
                CustomerHeader header =
                        script.cluster.monitor.getTracker(script.customer).getLatestHeader(US);
                return header != null && header.getPlacement().getResidence() == Residence.RESIDENCE_PREPARED;
            });
            script.cutLinks((from, to) -> from.jurisdiction == EU && to.jurisdiction == US);
            script.waitForMove(attempt, MoveState.MOVE_STATE_ERASING);
            long time = awaitRestorePoint();
            assertThat(readBackup(time).getHeader().getPlacement().getResidence())
                    .isEqualTo(Residence.RESIDENCE_PREPARED);

            Runnable endLoss = wipeDisks(US);
            script.healLinks();
            script.cluster.listNodes(US).forEach(node -> seedNode(node, time));
            recoverJurisdiction(US, endLoss);

            assertThat(script.getNode(US, 0).getShards().stream()
                            .map(shard -> shard.store.getHeader(script.customer.digest()))
                            .filter(header -> header != null))
                    .singleElement()
                    .matches(header -> header.getPlacement().getLost(), "is lost");
        });
    }

    @Test
    void stopsSeedAmongNodesWithData() {
        runWithAgent(EU, () -> {
            long time = awaitRestorePoint();
            script.write(EU, "key", "new");
            awaitRestorePoint();
            SimulatedNode node = script.getNode(EU, 1);
            node.holdDown(true);
            node.replaceDevice(true);
            seedNode(node, time);

            node.release();
            script.runForMillis(3_000);

            assertThat(node.rejectionReason).contains("backup seed");
            assertThat(script.read(EU, "key")).isEqualTo("new");
        });
    }

    @Test
    void stopsEarlierOfTwoSeeds() {
        runWithAgent(EU, () -> {
            long time = awaitRestorePoint();
            script.write(EU, "key", "new");
            long laterTime = awaitRestorePoint();
            wipeDisks(EU);
            seedNode(script.getNode(EU, 0), time);
            seedNode(script.getNode(EU, 1), laterTime);

            script.cluster.listNodes(EU).forEach(SimulatedNode::release);
            script.runForMillis(3_000);

            assertThat(script.cluster.listNodes(EU))
                    .extracting(SimulatedNode::isRunning)
                    .containsExactly(false, true, true);
        });
    }

    @Test
    void deletesRestoredRecordAtItsDeadline() {
        runWithAgent(EU, () -> {
            Request.Builder put = script.createPut("token", "value").toBuilder();
            put.getTransactionBuilder().getOperationsBuilder(0).setTtlSeconds(30);
            script.await(script.startUnrecordedCall(put.build()));

            restoreJurisdiction(EU, awaitRestorePoint());

            assertThat(countTimers()).isOne();
            script.runForMillis(35_000);
            assertThat(countTimers()).isZero();
        });
    }

    private int countTimers() {
        int[] count = {0};
        script.getNode(EU, 0)
                .getShards()
                .forEach(shard ->
                        shard.store.scanRecords(script.customer.digest(), Timers.PREFIX, null, false, record -> {
                            count[0] += record.getKey().startsWith(Timers.PREFIX) ? 1 : 0;
                            return true;
                        }));
        return count[0];
    }

    private void runWithAgent(int jurisdiction, Runnable steps) {
        Topology topology = SimulatedBackupAgent.addBackup(
                ScaleSimulation.createTopology(nodesPerRegion, 2 * nodesPerRegion), jurisdiction);
        Topology.Backup backup =
                topology.jurisdictions().get(jurisdiction).backups().getFirst();
        FaultScript.runWithoutCustomer(topology, ShardSettings.DEFAULT, started -> {
            script = started;
            agent = new SimulatedBackupAgent(script.cluster, jurisdiction, backup);
            agent.start();
            script.initializeCustomer();
            steps.run();
        });
    }

    private long awaitRestorePoint() {
        return agent.awaitRestorePoint(script);
    }

    private BackupCustomer readBackup(long time) {
        return agent.readCustomer(script.customer.digest(), time);
    }

    private void restoreJurisdiction(int jurisdiction, long time) {
        Runnable endLoss = wipeDisks(jurisdiction);
        agent.start();
        script.cluster.listNodes(jurisdiction).forEach(node -> seedNode(node, time));
        recoverJurisdiction(jurisdiction, endLoss);
    }

    private Runnable wipeDisks(int jurisdiction) {
        script.cluster.listNodes(jurisdiction).forEach(node -> node.holdDown(true));
        Runnable endLoss = script.cluster.monitor.acceptDataLoss(jurisdiction);
        script.cluster.listNodes(jurisdiction).forEach(node -> node.replaceDevice(true));
        return endLoss;
    }

    private void seedNode(SimulatedNode node, long time) {
        assertThat(SimulatedSeeder.seedNode(script, node, agent, time, TIMEOUT_MILLIS))
                .isTrue();
    }

    private void recoverJurisdiction(int jurisdiction, Runnable endLoss) {
        script.cluster.listNodes(jurisdiction).forEach(SimulatedNode::release);
        script.recoverJurisdiction(jurisdiction, endLoss);
    }

    private void requireValueOnEveryReplica(int jurisdiction, String expected) {
        for (int home = 0; home < Topology.REGION_COUNT; home++) {
            Response rehome = script.call(jurisdiction, script.createRehome(home));
            assertThat(rehome.hasPlacement()).as("%s", rehome).isTrue();
            assertThat(script.read(jurisdiction, "key")).isEqualTo(expected);
        }
    }
}
