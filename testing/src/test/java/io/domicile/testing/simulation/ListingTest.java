package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.client.ListSlice;
import io.domicile.client.internal.ListCollector;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Role;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.CustomerListEntry;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.ListCustomers;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.RestoreRecords;
import io.domicile.storage.RecordStore;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Listings under faults, and of quarantined customers. */
class ListingTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void listsEveryResidentWhileOneRegionIsDown(int region) {
        FaultScript.runWithNeighbors(5, FaultScript.createCheckpointingSettings(), script -> {
            script.getNode(EU, region).holdDown(true);

            assertThat(listCustomers(script, false))
                    .map(entry -> entry.getCustomerId().toStringUtf8())
                    .hasSize(6)
                    .contains(script.customer.id())
                    .containsAll(script.neighbors.stream().map(Customer::id).toList());
        });
    }

    @Test
    void listsVersionOfAcknowledgedPartThatIsNotResolved() {
        TransferScript.run(transfers -> {
            transfers.setAgentsPaused(true);
            long version = transfers
                    .await(transfers.payUntil(TransferScript.RESOLVE, ""))
                    .results()
                    .getFirst()
                    .getVersion();

            assertThat(listCustomers(transfers.script, false))
                    .filteredOn(entry -> entry.getCustomerId().toStringUtf8().equals(transfers.payer.id()))
                    .map(entry -> entry.getVersion())
                    .containsExactly(version);
        });
    }

    @Test
    void isolatedReplicaListsNothing() {
        FaultScript.run(script -> {
            int region = script.cluster.listClients(EU).getFirst().machine.region;
            script.cutLinks((from, to) -> (from.region == region) != (to.region == region));

            CompletableFuture<ListCollector.Page> page = collectPage(script, Digest.MIN, false);

            assertThat(page).isCompletedExceptionally();
        });
    }

    @Test
    void answersOnceIfHeartbeatRoundEndsAfterDeadline() {
        FaultScript.run(script -> {
            SimulatedNode leader = script.getNode(EU, 0);
            // Each restart gives the leader a chance to win the groups of another home.
            for (int count = 0; findLedPartition(script, leader).isEmpty(); count++) {
                assertThat(count).isLessThan(20);
                script.getNode(EU, 1 + count % 2).holdDown(false);
                script.runForMillis(700);
                script.getNode(EU, 1 + count % 2).release();
                script.runForMillis(100);
            }
            Digest digest = script.cluster
                    .maps
                    .getTopology()
                    .getLastDigest(findLedPartition(script, leader).orElseThrow());
            RequestView request = RequestView.copyOf(script.customer
                    .createRequest()
                    .setDigestHigh(digest.high())
                    .setListCustomers(ListCustomers.newBuilder()
                            .setLastDigestHigh(-1)
                            .setLastDigestLow(-1)
                            .setLimit(1))
                    .build());
            request.setRemainingMillis(1);
            List<Response> responses = new ArrayList<>();
            SimulatedShard shard = leader.findShard(0);

            // The step ends the leases, and the cut delays the round.
            leader.machine.clock.stepWallClock(1_000);
            script.cutLinks((from, _) -> from == leader.machine);
            shard.execute(() -> shard.shard.receiveRequest(
                    request, Role.ADMIN, encoded -> responses.add(encoded.parseMessage(Response.parser()))));
            script.runForMillis(50);
            script.healLinks();
            script.runForMillis(500);

            assertThat(responses)
                    .map(response -> response.getFailure().getCode())
                    .containsExactly(FailureCode.FAILURE_CODE_UNAVAILABLE);
        });
    }

    @Test
    void neitherFillsRecordCacheNorRehomes() {
        FaultScript.run(script -> {
            script.call(EU, script.createRehome(2));
            restartNodes(script);
            RecordStore store = ((ObservedStore) script.getNode(EU, 0).findShard(0).store).delegate();
            script.runForMillis(1_000);
            long sequence = store.getHeader(script.customer.digest()).getSequence();

            for (int count = 0; count < 100; count++) {
                assertThat(listCustomers(script, false))
                        .map(CustomerListEntry::getHome)
                        .containsExactly(2);
                script.runForMillis(ShardSettings.DEFAULT.homeFollowMillis() / 50);
            }

            assertThat(store.mayHaveCachedRecords(script.customer.digest().high()))
                    .isFalse();
            assertThat(store.getHeader(script.customer.digest()).getSequence()).isEqualTo(sequence);
            script.call(EU, script.createRehome(0));
            script.read(EU, "key");
            assertThat(store.mayHaveCachedRecords(script.customer.digest().high()))
                    .isTrue();
        });
    }

    @Test
    void customerWithIntactReplicaIsNotQuarantined() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            damageReplicas(script, script.cluster.listNodes(EU).subList(0, 2));

            assertThat(listCustomers(script, false)).singleElement().satisfies(entry -> {
                assertThat(entry.getCustomerId().toStringUtf8()).isEqualTo(script.customer.id());
                assertThat(entry.getQuarantineReasonsList()).isEmpty();
            });
            assertThat(listCustomers(script, true)).isEmpty();
        });
    }

    @Test
    void listsQuarantinedCustomerAcrossRestartsUntilItIsRestored() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            damageReplicas(script, script.cluster.listNodes(EU));
            assertThat(listCustomers(script, false)).hasSize(1);
            script.runForMillis(3_000);
            restartNodes(script);

            assertThat(listCustomers(script, true)).singleElement().satisfies(entry -> {
                assertThat(entry.getCustomerId()).isEmpty();
                assertThat(entry.getDigestHigh())
                        .isEqualTo(script.customer.digest().high());
                assertThat(entry.getQuarantineReasonsList())
                        .containsExactly(QuarantineReason.QUARANTINE_REASON_DAMAGED);
            });

            sendRestore(script, /* hasMore= */ true);
            restartNodes(script);
            assertThat(listCustomers(script, true)).singleElement().satisfies(entry -> {
                assertThat(entry.getCustomerId().toStringUtf8()).isEqualTo(script.customer.id());
                assertThat(entry.getQuarantineReasonsList())
                        .containsExactly(QuarantineReason.QUARANTINE_REASON_UNFINISHED_RESTORE);
            });

            sendRestore(script, /* hasMore= */ false);
            assertThat(listCustomers(script, true)).isEmpty();
        });
    }

    private static void sendRestore(FaultScript script, boolean hasMore) {
        RestoreRecords.Builder part = RestoreRecords.newBuilder()
                .setCustomerId(script.customer.id())
                .setAcceptsLostKeys(true)
                .setHasMore(hasMore);
        assertThat(script.await(script.startUnrecordedCall(script.customer
                                .createRequest()
                                .setRestoreRecords(part)
                                .build()))
                        .hasPlacement())
                .isTrue();
    }

    /** Flips a bit in each stored copy of the customer's id. */
    private static void damageReplicas(FaultScript script, List<SimulatedNode> nodes) {
        script.write(EU, "large", "x".repeat(3_000));
        script.runForMillis(3_000);
        nodes.forEach(node -> node.holdDown(true));
        for (SimulatedNode node : nodes) {
            Device device = node.getDevice();
            for (String path : device.disk.listPaths()) {
                String bytes = path.startsWith("store-") ? device.readFile(path) : "";
                for (int offset = bytes.indexOf(script.customer.id());
                        offset >= 0;
                        offset = bytes.indexOf(script.customer.id(), offset + 1)) {
                    device.disk.corruptBit(path, offset);
                }
            }
            node.release();
        }
        script.waitUntilSettled();
    }

    private static void restartNodes(FaultScript script) {
        script.cluster.listNodes(EU).forEach(node -> node.holdDown(true));
        script.cluster.listNodes(EU).forEach(SimulatedNode::release);
        script.waitUntilSettled();
    }

    private static List<CustomerListEntry> listCustomers(FaultScript script, boolean quarantinedOnly) {
        List<CustomerListEntry> entries = new ArrayList<>();
        for (Digest next = Digest.MIN; next != null; ) {
            ListCollector.Page page = collectPage(script, next, quarantinedOnly).join();
            entries.addAll(page.entries());
            next = page.next();
        }
        return entries;
    }

    /** Returns a partition whose three groups {@code node} leads. */
    private static OptionalInt findLedPartition(FaultScript script, SimulatedNode node) {
        return IntStream.range(0, FaultScript.PARTITION_COUNT)
                .filter(partition -> script.listGroups(node).stream()
                        .allMatch(group -> group.getPartition() != partition || group.getLeading()))
                .findFirst();
    }

    private static CompletableFuture<ListCollector.Page> collectPage(
            FaultScript script, Digest first, boolean quarantinedOnly) {
        CompletableFuture<ListCollector.Page> page = ListingChecker.collectPage(
                script.cluster,
                script.cluster.listClients(EU).getFirst(),
                first,
                ListSlice.ALL.getLastDigest(),
                ListCustomers.newBuilder().setLimit(2).setQuarantinedOnly(quarantinedOnly));
        script.waitUntil(page::isDone);
        return page;
    }
}
