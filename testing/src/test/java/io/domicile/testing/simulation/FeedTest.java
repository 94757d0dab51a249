package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.domicile.client.internal.FeedCollector;
import io.domicile.core.catalog.MapEdits;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ChangeEvent;
import io.domicile.protocol.wire.ChangeEventType;
import io.domicile.protocol.wire.CustomerChangePage;
import io.domicile.protocol.wire.FeedCursor;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.ReadCustomerChanges;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.StoredRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Paths of the change feed that seeds do not reach. A {@link FeedConsumer} checks every event and cut. */
class FeedTest {
    private static final int PAUSE_MILLIS = 20;
    private static final ShardSettings SMALL_PAGES = FaultScript.createSettings(1_000);

    @Test
    void replacesOnlyUnrecordedChangesBySnapshot() {
        runWithConsumer(900, (script, consumer) -> {
            setRetention(script, 0);
            script.write(EU, "key", "unrecorded");
            script.waitUntil(() -> consumer.findLastFailure() != null);
            assertThat(consumer.findLastFailure().getDetail()).contains("run 'feed enable'");
            setRetention(script, 900);
            awaitConsumer(script, consumer);

            assertThat(getCount(script, "feed_breaks")).isEqualTo(1);
            assertThat(readChanges(script, 0).getHasMore()).isTrue();
            CustomerChangePage page = readChanges(script, readChanges(script, 0).getVersion());
            assertThat(page.getHasGap()).isTrue();
            assertThat(page.getHasMore()).isFalse();
        });
    }

    /** The reader has stored a snapshot, and has crashed before it stored the cursor of that page. */
    @Test
    void reportsDepartureToReaderThatRepeatsItsFirstPage() {
        runWithConsumer(900, (script, consumer) -> {
            consumer.setPaused(true);
            Topology topology = script.cluster.scenario.topology();
            CompletableFuture<List<FeedCursor>> opening = FeedCollector.openFeed(topology, consumer, true, 1);
            script.waitUntil(opening::isDone);
            Supplier<List<ChangeEventType>> readFirstPage = () -> {
                FeedCollector collector =
                        new FeedCollector(topology, consumer, opening.join().getFirst(), false);
                CompletableFuture<FeedCollector.Page> page = collector.collectPage();
                script.runForMillis(2_000);
                collector.expirePage();
                return page.join().events().stream().map(ChangeEvent::getType).toList();
            };
            assertThat(readFirstPage.get()).contains(ChangeEventType.CHANGE_EVENT_TYPE_SNAPSHOT);

            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);

            assertThat(readFirstPage.get()).contains(ChangeEventType.CHANGE_EVENT_TYPE_DEPARTED);
        });
    }

    @ParameterizedTest
    @CsvSource({"900, 0", "2, 1"})
    void resumesAfterTheRecentChangesAreForgotten(int retentionSeconds, int expectedBreakCount) {
        runWithConsumer(retentionSeconds, (script, consumer) -> {
            consumer.setPaused(true);
            script.write(EU, "key", "first");
            script.runForMillis(40_000);
            script.write(EU, "key", "second");
            // The watermark of this write expires the first one, once a replica has applied it.
            script.runForMillis(500);
            long scannedCount = script.sumCounters(EU, "feed_customers_scanned");
            consumer.setPaused(false);
            awaitConsumer(script, consumer);

            assertThat(script.sumCounters(EU, "feed_customers_scanned")).isGreaterThan(scannedCount);
            assertThat(getCount(script, "feed_breaks")).isEqualTo(expectedBreakCount);
        });
    }

    /** The residency checks fail if the consumer sends its key, and the move ends without the consumer. */
    @Test
    void reportsDepartureInTheMiddleOfSnapshot() {
        runWithConsumer(900, (script, _) -> {
            IntStream.range(0, 60).forEach(index -> script.write(EU, "key" + index, "v".repeat(400)));
            FeedConsumer consumer = startConsumer(script);
            consumer.endPagesInSnapshots();
            script.waitUntil(() -> consumer.findCursor() != null
                    && consumer.findCursor().getWindow().hasSnapshot());
            consumer.setPaused(true);

            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
            consumer.setPaused(false);

            script.waitUntil(() -> consumer.findDifference(script.customer, null) == null);
        });
    }

    /** Returns the name of the invariant that the test of a departure violates. */
    static final class DepartureRunner implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            try {
                new FeedTest().reportsDepartureInTheMiddleOfSnapshot();
                return "";
            } catch (InvariantViolation violation) {
                return violation.getInvariant().name();
            }
        }
    }

    @Test
    void findsKeyThatIsSentWithoutResidenceCheck(@TempDir Path workDirectory)
            throws IOException, ReflectiveOperationException {
        PlantedBug.Edit bug = new PlantedBug.Edit(
                "client.internal.Call",
                "= request.needsResidence()",
                "= request.needsResidence() && !request.toMessage().hasReadChanges()");

        assertThat(MutatedProduct.createRunner(DepartureRunner.class, List.of(bug), workDirectory)
                        .apply(0))
                .isEqualTo("RESIDENCY");
    }

    /** It has several rounds, because the consumer discards some pages. */
    @Test
    void sendsChangesThatPrecedeDamagedJournalRecord() {
        runWithConsumer(900, ShardSettings.DEFAULT, (script, consumer) -> {
            AppliedHistory history = script.cluster.monitor.recordHistory(EU);
            for (int round = 0; round < 4; round++) {
                consumer.setPaused(true);
                script.runForMillis(2_000);
                IntStream.range(0, 3).forEach(index -> script.write(EU, "early" + index, "value"));
                long damagedTime = history.getStates(script.customer.digest()).lastKey();
                // A reader looks up the last few journal records by their keys, and scans only for more.
                IntStream.range(0, 7).forEach(index -> script.write(EU, "late" + index, "value"));
                script.runForMillis(2_000);
                BooleanSupplier hasFailedRead = damageFirstRead(script, SystemKeys.forJournal(damagedTime)::equals);

                consumer.setPaused(false);

                awaitConsumer(script, consumer);
                assertThat(hasFailedRead.getAsBoolean()).isTrue();
            }
        });
    }

    /** Damages the first replica of {@code eu} that reads a selected key. The result tells whether one has. */
    static BooleanSupplier damageFirstRead(FaultScript script, Predicate<ByteString> keySelector) {
        List<DamageOnRead> faults = script.cluster.listNodes(EU).stream()
                .map(node -> node.findShard(0).damageOnRead)
                .toList();
        BooleanSupplier hasFailedRead = () -> faults.stream().anyMatch(DamageOnRead::hasFailed);
        faults.forEach(fault -> fault.scheduleDamage(key -> !hasFailedRead.getAsBoolean() && keySelector.test(key)));
        return hasFailedRead;
    }

    /** The repair commits nothing, so no journal record leads the feed to the customer. */
    @Test
    void sendsPostponedSnapshotAfterRepair() {
        runWithConsumer(900, (script, consumer) -> {
            consumer.setPaused(true);
            script.runForMillis(2_000);
            script.write(EU, "key", "new");
            Runnable repair = damageAllReplicas(script);
            consumer.setPaused(false);
            script.runForMillis(3_000);
            assertThat(getCount(script, "feed_snapshots_postponed")).isOne();

            repair.run();

            script.waitUntil(() -> script.call(EU, script.createGet("key")).hasTransaction());
            awaitConsumer(script, consumer);
            assertThat(consumer.findCursor().getPostponedDigestsList()).isEmpty();
            script.write(EU, "key", "later");
            awaitConsumer(script, consumer);
        });
    }

    /** The damaged customers exceed the limit of a window if they share a partition, and otherwise that of the cursor. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sendsMorePostponedSnapshotsThanCursorLists(boolean sharePartition) {
        int damagedCount = Limits.MAX_POSTPONED_SNAPSHOTS + 2;
        int stride = sharePartition ? FaultScript.PARTITION_COUNT : 1;
        FaultScript.runWithOnlyNeighbors(damagedCount * stride, ShardSettings.DEFAULT, script -> {
            setRetention(script, 900);
            List<Customer> damaged = IntStream.range(0, damagedCount)
                    .mapToObj(index -> script.neighbors.get(index * stride))
                    .toList();
            Runnable repair = damageAllReplicas(script, damaged);
            Topology topology = script.cluster.maps.getTopology();
            FeedConsumer sender = new FeedConsumer(script.cluster, EU, true, PAUSE_MILLIS, new SplittableRandom(1));
            FeedCursor[] cursor = {
                awaitResult(script, FeedCollector.openFeed(topology, sender, true, 1))
                        .getFirst()
            };
            List<String> completeIds = new ArrayList<>();
            Runnable readPages = () -> IntStream.range(0, 4).forEach(_ -> {
                FeedCollector collector = new FeedCollector(topology, sender, cursor[0], false);
                script.cluster.environment.events.scheduleMillis(FeedCollector.POLL_MILLIS, collector::expirePage);
                FeedCollector.Page page = awaitResult(script, collector.collectPage());
                cursor[0] = page.cursor();
                page.events().stream()
                        .filter(ChangeEvent::getLast)
                        .forEach(event -> completeIds.add(event.getCustomerId().toStringUtf8()));
            });
            readPages.run();
            assertThat(completeIds).hasSize(script.neighbors.size() - damagedCount);

            repair.run();
            script.waitUntil(() -> script.getHealth().listProblems().isEmpty());
            readPages.run();

            assertThat(completeIds)
                    .containsAll(damaged.stream().map(Customer::id).toList());
            assertThat(cursor[0].getOverflowedPartitionsList()).isEmpty();
        });
    }

    static <T> T awaitResult(FaultScript script, CompletableFuture<T> result) {
        script.waitUntil(result::isDone);
        return result.join();
    }

    @Test
    void reportsErasureOfCustomerWithPostponedSnapshot() {
        runWithConsumer(900, (script, _) -> {
            Runnable repair = damageAllReplicas(script);
            FeedConsumer consumer = startConsumer(script);
            script.waitUntil(
                    () -> consumer.findCursor() != null && consumer.findCursor().getPostponedDigestsCount() > 0);

            int attempt = RegionRecoveryTest.startErasure(script, EU);

            script.waitUntil(() -> consumer.findDifference(script.customer, null) == null);
            assertThat(consumer.findCursor().getPostponedDigestsList()).isEmpty();
            repair.run();
            script.waitForMove(attempt, MoveState.MOVE_STATE_DONE);
        });
    }

    /**
     * Makes every replica of {@code eu} consider the customer unrepairable. The result restarts one of them, which has not saved
     * its mark, and then reads its records as after a transient fault.
     */
    static Runnable damageAllReplicas(FaultScript script) {
        return damageAllReplicas(script, List.of(script.customer));
    }

    private static Runnable damageAllReplicas(FaultScript script, List<Customer> customers) {
        SimulatedNode node = script.getNode(EU, 2);
        script.runForMillis(200);
        node.getDevice().disk.delayQueues("store", Duration.ofHours(1));
        for (SimulatedNode each : script.cluster.listNodes(EU)) {
            SimulatedShard shard = each.findShard(0);
            shard.execute(() -> customers.forEach(customer -> shard.store.markCustomerDamaged(customer.digest())));
        }
        script.waitUntil(() -> script.cluster.listNodes(EU).stream()
                .allMatch(each -> each.findShard(0).getStatus().getUnrepairableCustomerCount() == customers.size()));
        return () -> {
            node.holdDown(/* losesPower= */ true);
            node.getDevice().disk.delayQueues("store", Duration.ZERO);
            node.release();
        };
    }

    /** In a trial, two lookups in one journal can disagree, because each finds only what is in memory. */
    @Test
    void endsTrialWhoseLookupsDisagree() {
        runWithConsumer(900, (script, consumer) -> {
            script.cluster.listNodes(EU).forEach(node -> node.findShard(0).extraTrials.trialsPerLoad = 16);

            IntStream.range(0, 100).forEach(index -> script.write(EU, "key", "value" + index));

            awaitConsumer(script, consumer);
        });
    }

    @Test
    void findsSnapshotThatRepeatsInOneStep(@TempDir Path workDirectory) throws IOException, ClassNotFoundException {
        String middleText =
                "); } else { window.setSnapshot(snapshot.toBuilder().setNextKey(nextKey).setCompleteTime(completeTime)); }";
        PlantedBug.Edit bug = new PlantedBug.Edit(
                "core.feed.PageWriter",
                "snapshot.getEndsWindow() ? endTime : snapshot.getTime()" + middleText + "addEvent(event);",
                "snapshot.getTime()" + middleText + "page.addEvents(event);");

        assertThatThrownBy(
                        MutatedProduct.loadTestMethod(getClass(), "endsTrialWhoseLookupsDisagree", workDirectory, bug))
                .hasMessageContaining("reads of one trial");
    }

    @Test
    void findsPostponedSnapshotThatIsNeverSent(@TempDir Path workDirectory) throws IOException, ClassNotFoundException {
        PlantedBug.Edit bug = new PlantedBug.Edit("core.feed.PageWriter", "postponedDigests.add(digest);", "");

        assertThatThrownBy(MutatedProduct.loadTestMethod(
                        getClass(), "sendsPostponedSnapshotAfterRepair", workDirectory, bug))
                .hasMessageContaining("simulated time");
    }

    @Test
    void readsChangesOfOneCustomerAfterEachVersion() {
        runWithConsumer(900, (script, _) -> {
            List<Long> versions = new ArrayList<>();
            for (int index = 0; index < 20; index++) {
                versions.add(script.call(EU, script.createPut("key", "value" + index))
                        .getTransaction()
                        .getVersion());
                if (index % 7 == 0) {
                    assertThat(script.call(EU, script.createRehome((index / 7 + 1) % 3))
                                    .hasPlacement())
                            .isTrue();
                }
            }

            for (int index = 0; index < versions.size(); index++) {
                List<ChangeEvent> events = new ArrayList<>();
                CustomerChangePage page = CustomerChangePage.newBuilder()
                        .setVersion(versions.get(index))
                        .setHasMore(true)
                        .build();
                while (page.getHasMore()) {
                    page = readChanges(script, page.getVersion());
                    assertThat(page.getHasGap()).isFalse();
                    events.addAll(page.getEventsList());
                }
                assertThat(events).map(ChangeEvent::getVersion).isEqualTo(versions.subList(index + 1, versions.size()));
            }
        });
    }

    private static void runWithConsumer(int retentionSeconds, BiConsumer<FaultScript, FeedConsumer> steps) {
        runWithConsumer(retentionSeconds, SMALL_PAGES, steps);
    }

    private static void runWithConsumer(
            int retentionSeconds, ShardSettings settings, BiConsumer<FaultScript, FeedConsumer> steps) {
        Topology topology = FeedConsumer.enableFeeds(ScaleSimulation.createTopology(1, 2), retentionSeconds);
        FaultScript.runWithoutCustomer(topology, settings, script -> {
            FeedConsumer consumer = startConsumer(script);
            script.initializeCustomer();
            awaitConsumer(script, consumer);
            steps.accept(script, consumer);
        });
    }

    private static FeedConsumer startConsumer(FaultScript script) {
        FeedConsumer consumer = new FeedConsumer(script.cluster, EU, true, PAUSE_MILLIS, new SplittableRandom(1));
        consumer.readNextPage();
        return consumer;
    }

    private static void awaitConsumer(FaultScript script, FeedConsumer consumer) {
        Request scan = script.customer
                .createRequest()
                .setScan(Scan.newBuilder().setLimit(Limits.MAX_SCAN_RECORDS))
                .build();
        List<StoredRecord> records = script.call(EU, scan).getScan().getRecordsList();
        script.waitUntil(() -> consumer.findDifference(script.customer, records) == null);
    }

    private static void setRetention(FaultScript script, int seconds) {
        MapEditor editor = new MapEditor(script.cluster, EU);
        editor.addEdit("configure the feed", false, (topology, _) -> MapEdits.configureFeed(topology, "eu", seconds));
        script.waitUntil(() -> editor.findPendingEdit() == null
                && script.cluster.listNodes(EU).stream().allMatch(script.cluster.maps::isUpToDate));
    }

    private static CustomerChangePage readChanges(FaultScript script, long afterVersion) {
        Response response = script.await(script.startUnrecordedCall(script.customer
                .createRequest()
                .setReadCustomerChanges(ReadCustomerChanges.newBuilder().setAfterVersion(afterVersion))
                .build()));
        assertThat(response.hasCustomerChangePage()).as("%s", response).isTrue();
        return response.getCustomerChangePage();
    }

    private static long getCount(FaultScript script, String counter) {
        return script.cluster.environment.getCounters().getOrDefault(counter, 0L);
    }
}
