package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.SystemKeys;
import io.domicile.protocol.Digest;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.LegalHold;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.RestoreHistory;
import io.domicile.protocol.wire.RestoreRecords;
import io.domicile.protocol.wire.StartMove;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.RecordStore;
import io.domicile.storage.disk.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to a record store costs only the damaged customer, and only until a peer has sent a copy. */
class DamageRepairTest {
    private static final String VALUE = "stored value ".repeat(200);
    private static final int SCRUB_PASS_MILLIS = 200_000;

    @ParameterizedTest
    @EnumSource
    void keepsWriteThatOnlyTwoReplicasWithDamagedFootersHave(Device.FooterDamage damage) {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            storeValue(script);
            script.getNode(EU, 2).holdDown(true);
            script.write(EU, "key", "acknowledged");
            List<SimulatedNode> damaged = List.of(script.getNode(EU, 0), script.getNode(EU, 1));
            for (SimulatedNode node : damaged) {
                node.holdDown(true);
                assertThat(node.getDevice().damageFooter(new SplittableRandom(1), damage))
                        .isTrue();
            }

            script.cluster.listNodes(EU).forEach(SimulatedNode::release);

            script.waitUntilSettled();
            assertThat(script.read(EU, "key")).isEqualTo("acknowledged");
            assertThat(damaged).allMatch(node -> script.getCounter(node, "damaged_disks") == 0);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaderRepairsCustomerBeforeItAnswers(boolean failsReads) {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            storeValue(script);
            SimulatedNode leader = script.getNode(EU, 0);

            damageValue(script, leader, failsReads);
            int startCount = leader.getStartCount();

            assertThat(script.read(EU, "large")).isEqualTo(VALUE);
            assertThat(script.getCounter(leader, "customers_repaired")).isOne();
            assertThat(leader.getStartCount()).isEqualTo(startCount);
        });
    }

    @Test
    void scrubberRepairsDamageThatNoRequestMeets() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            storeValue(script);
            SimulatedNode follower = script.getNode(EU, 1);

            damageValue(script, follower, false);
            script.runForMillis(SCRUB_PASS_MILLIS);

            assertThat(script.getCounter(follower, "customers_repaired")).isOne();
            assertThat(readReplica(script, follower, "large")).isEqualTo(VALUE);
        });
    }

    @Test
    void scrubberRepairsReplicaThatDiffersUnderValidChecksums() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            script.runForMillis(300);
            SimulatedNode follower = script.getNode(EU, 1);
            RecordStore store = ((ObservedStore) follower.findShard(0).store).delegate();
            CustomerHeader header = store.getHeader(script.customer.digest());
            StoredRecord record = store.getRecord(script.customer.digest(), createKey(script, "key")).toBuilder()
                    .setValue(ByteString.copyFromUtf8("wrong"))
                    .build();
            store.apply(script.customer.digest(), header, false, List.of(record));

            script.runForMillis(SCRUB_PASS_MILLIS);

            assertThat(readReplica(script, follower, "key")).isEqualTo("old");
            assertThat(script.getCounter(script.getNode(EU, 0), "customers_damaged"))
                    .isZero();
        });
    }

    /** The simulator's erasure check searches the damaged bytes too. */
    @Test
    void refusesAndErasesCustomerWhoIsDamagedEverywhere() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            storeValue(script);
            script.cluster.listNodes(EU).forEach(node -> damageValue(script, node, false));

            assertThat(script.call(EU, script.createGet("large")).getFailure().getDetail())
                    .contains("damaged on every replica");

            assertErasureEnds(script);
            assertThat(script.cluster.listNodes(EU))
                    .allMatch(node -> node.findShard(0).getStatus().getDamagedCustomerCount() == 0);
        });
    }

    @Test
    void abortsMoveOfCustomerWhoIsDamagedEverywhereAndErasesIt() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            storeValue(script);
            script.cutLinks((from, to) -> from.jurisdiction != to.jurisdiction);
            int attempt = script.startMove(EU, US);
            markDamagedEverywhere(script);
            script.healLinks();

            script.abortMove(EU, attempt);

            assertErasureEnds(script);
            script.waitForMove(attempt, MoveState.MOVE_STATE_ABORTED);
        });
    }

    @Test
    void removesHoldOfCustomerWhoIsDamagedEverywhereAndErasesIt() {
        FaultScript.run(script -> {
            Request.Builder hold = script.customer
                    .createRequest()
                    .setPutHold(LegalHold.newBuilder().setName("case"));
            assertThat(script.await(script.startUnrecordedCall(hold.build()))).matches(Response::hasPlacement);
            markDamagedEverywhere(script);

            Request.Builder listing = script.customer.createRequest().setListHolds(Empty.getDefaultInstance());
            List<LegalHold> holds = script.await(script.startUnrecordedCall(listing.build()))
                    .getHoldList()
                    .getHoldsList();
            assertThat(holds).map(LegalHold::getName).containsExactly("recovered");
            Request.Builder removal = script.customer.createRequest().setRemoveHold(holds.getFirst());
            assertThat(script.await(script.startUnrecordedCall(removal.build())))
                    .matches(Response::hasPlacement);

            assertErasureEnds(script);
        });
    }

    @Test
    void restoresCustomerOnlyIfItIsDamagedEverywhere() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            SimulatedNode leader = script.getNode(EU, 0);
            storeValue(script);
            assertThat(script.await(script.askNodeWithNewId(leader, createRestore(script)))
                            .getFailure()
                            .getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_CONDITION_FAILED);
            long oldVersion = script.call(EU, script.createGet("large"))
                    .getTransaction()
                    .getResults(0)
                    .getVersion();
            script.cluster.listNodes(EU).forEach(node -> damageValue(script, node, false));
            long startMillis = script.getNowMillis();
            assertThat(script.call(EU, script.createGet("large")).getFailure().getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_RECORDS_DAMAGED);
            assertThat(script.getNowMillis() - startMillis).isLessThan(1_500);

            assertThat(script.await(script.askNodeWithNewId(leader, createRestore(script)))
                            .hasPlacement())
                    .isTrue();
            assertThat(script.await(script.askNodeWithNewId(leader, createRestore(script)))
                            .getFailure()
                            .getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_CONDITION_FAILED);

            script.runForMillis(3_000);
            for (SimulatedNode node : script.cluster.listNodes(EU)) {
                node.holdDown(true);
                node.release();
                script.waitUntilSettled();
                assertThat(readReplica(script, node, "large")).isEqualTo("exported");
                assertThat(node.findShard(0).store.getRecord(script.customer.digest(), createKey(script, "key")))
                        .isNull();
                assertThat(node.getDevice().disk.listPaths())
                        .noneMatch(path -> path.startsWith("store-")
                                && node.getDevice().readFile(path).contains(VALUE.substring(0, 100)));
            }
            assertThat(script.await(script.askNode(leader, script.createGet("large")))
                            .getTransaction()
                            .getResults(0)
                            .getVersion())
                    .isGreaterThan(oldVersion);
            script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
        });
    }

    @Test
    void restoreWhoseResponseIsLostReportsSuccess() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            storeValue(script);
            script.cluster.listNodes(EU).forEach(node -> damageValue(script, node, false));
            assertThat(script.call(EU, script.createGet("large")).getFailure().getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_RECORDS_DAMAGED);
            SimulatedClient client = script.cluster.listClients(EU).getFirst();
            CompletableFuture<Response> response = new CompletableFuture<>();

            script.cutLinks((_, to) -> to == client.machine);
            client.submit(createRestore(script).build(), null, response::complete);
            script.waitUntil(
                    () -> !script.getNode(EU, 0).findShard(0).store.isCustomerDamaged(script.customer.digest()));
            script.getNode(EU, 0).holdDown(true);
            script.runForMillis(1_600);
            script.healLinks();

            assertThat(script.await(response)).matches(Response::hasPlacement);
            assertThat(readReplica(script, script.getNode(EU, 1), "large")).isEqualTo("exported");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoreKeepsReadableIdempotencyKeys(boolean damagesOtherKey) {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            Request payment = script
                    .createTransaction(script.createOperation(OperationType.OPERATION_TYPE_ADD, "balance")
                            .setAmount(1))
                    .toBuilder()
                    .setIdempotencyKey(ByteString.copyFromUtf8("payment"))
                    .build();
            Response firstResult = script.call(EU, payment);
            if (damagesOtherKey) {
                // The stored result of this transaction has the value too.
                Request.Builder write = script.createPut("large", VALUE).toBuilder()
                        .setIdempotencyKey(ByteString.copyFromUtf8("other"));
                write.getTransactionBuilder()
                        .addOperations(script.createOperation(OperationType.OPERATION_TYPE_GET, "large"));
                script.call(EU, write.build());
            }
            storeValue(script);
            script.cluster.listNodes(EU).forEach(node -> damageValue(script, node, false));
            assertThat(script.call(EU, script.createGet("large")).hasFailure()).isTrue();
            Request.Builder restore = createRestore(script);

            if (damagesOtherKey) {
                assertThat(script.await(script.startUnrecordedCall(restore.build()))
                                .getFailure()
                                .getDetail())
                        .contains("the damaged data may hold idempotency keys");
                restore.getRestoreRecordsBuilder().setAcceptsLostKeys(true);
            }
            assertThat(script.await(script.startUnrecordedCall(restore.build())))
                    .matches(Response::hasPlacement);

            assertThat(script.await(script.startUnrecordedCall(payment)).getTransaction())
                    .isEqualTo(firstResult.getTransaction());
        });
    }

    @Test
    void restoreKeepsKeysWhoseResultsDoNotFit() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            script.write(EU, "read", "x".repeat(3 << 20));
            List<Request> writes = Stream.of("b", "c", "a")
                    .map(key -> {
                        Request.Builder write = script.createPut("key", key).toBuilder()
                                .setIdempotencyKey(ByteString.copyFromUtf8(key));
                        write.getTransactionBuilder()
                                .addOperations(script.createOperation(OperationType.OPERATION_TYPE_GET, "read"));
                        return write.build();
                    })
                    .toList();
            ToLongFunction<Request> sendWrite = write -> script.await(script.startUnrecordedCall(write))
                    .getTransaction()
                    .getVersion();
            long[] versions = writes.stream().mapToLong(sendWrite).toArray();
            storeValue(script);
            script.cluster.listNodes(EU).forEach(node -> damageValue(script, node, false));
            assertThat(script.call(EU, script.createGet("large")).hasFailure()).isTrue();
            Request.Builder restore = createRestore(script);

            assertThat(script.await(script.startUnrecordedCall(restore.build())))
                    .matches(Response::hasPlacement);

            List<Response> repeats = writes.stream()
                    .map(write -> script.await(script.startUnrecordedCall(write)))
                    .toList();
            assertThat(repeats)
                    .filteredOn(Response::hasFailure)
                    .map(repeat -> repeat.getFailure().getCode())
                    .containsExactly(FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN);
            assertThat(IntStream.range(0, 3))
                    .filteredOn(index -> repeats.get(index).getTransaction().getVersion() == versions[index])
                    .hasSize(2);
        });
    }

    @Test
    void restoreKeepsKeyThatOnlyTheOtherReplicasCanRead() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            String statement = "statement ".repeat(200);
            script.write(EU, "read", statement);
            Request.Builder write =
                    script.createPut("key", "new").toBuilder().setIdempotencyKey(ByteString.copyFromUtf8("payment"));
            write.getTransactionBuilder()
                    .addOperations(script.createOperation(OperationType.OPERATION_TYPE_GET, "read"));
            Response firstResult = script.call(EU, write.build());
            storeValue(script);
            script.cluster.listNodes(EU).forEach(node -> damageValue(script, node, false));
            damageText(script, script.getNode(EU, 0), statement, false);
            assertThat(script.call(EU, script.createGet("large")).hasFailure()).isTrue();
            Request.Builder restore = createRestore(script);
            restore.getRestoreRecordsBuilder().setAcceptsLostKeys(true);
            assertThat(script.await(script.startUnrecordedCall(restore.build())))
                    .matches(Response::hasPlacement);

            Response repeat = script.await(script.startUnrecordedCall(write.build()));

            assertThat(repeat.getTransaction().getVersion())
                    .isEqualTo(firstResult.getTransaction().getVersion());
        });
    }

    /** Each replica has lost another result, so none can prove that it has read all. */
    @Test
    void restoreJoinsKeysOfAllReplicas() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            List<String> statements = Stream.of("first ", "second ", "third ")
                    .map(text -> text.repeat(2_000))
                    .toList();
            List<Request> writes = new ArrayList<>();
            List<Long> versions = new ArrayList<>();
            for (String statement : statements) {
                script.write(EU, "read", statement);
                writes.add(createKeyedRead(script, "payment-" + writes.size()));
                versions.add(
                        sendWrite(script, writes.getLast()).getTransaction().getVersion());
            }
            storeValue(script);
            script.cluster.listNodes(EU).forEach(node -> damageValue(script, node, false));
            for (int region = 0; region < statements.size(); region++) {
                damageText(
                        script,
                        script.getNode(EU, region),
                        statements.get(region).substring(0, 200),
                        false);
            }
            assertThat(script.call(EU, script.createGet("large")).hasFailure()).isTrue();
            Request.Builder restore = createRestore(script);
            assertThat(sendWrite(script, restore.build()).getFailure().getDetail())
                    .contains("the damaged data may hold idempotency keys");
            restore.getRestoreRecordsBuilder().setAcceptsLostKeys(true);

            assertThat(sendWrite(script, restore.build())).matches(Response::hasPlacement);

            assertThat(writes)
                    .map(write -> sendWrite(script, write).getTransaction().getVersion())
                    .isEqualTo(versions);
        });
    }

    /** Returns a write whose result has the value of record "read". */
    static Request createKeyedRead(FaultScript script, String idempotencyKey) {
        Request.Builder write =
                script.createPut("key", "value").toBuilder().setIdempotencyKey(ByteString.copyFromUtf8(idempotencyKey));
        write.getTransactionBuilder().mergeFrom(script.createGet("read").getTransaction());
        return write.build();
    }

    static Response sendWrite(FaultScript script, Request write) {
        return script.await(script.startUnrecordedCall(write));
    }

    @Test
    void restoreAddsKeysOfExportThatTheCustomerLacks() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            long version =
                    sendKeyedPut(script, "large", "kept").getTransaction().getVersion();

            restoreFromExport(
                    script,
                    createExportPart(script, version)
                            .addIdempotencyKeys(ByteString.copyFromUtf8("kept"))
                            .addIdempotencyKeys(ByteString.copyFromUtf8("lost")));

            assertThat(sendKeyedPut(script, "large", "kept").getTransaction().getVersion())
                    .isEqualTo(version);
            assertThat(sendKeyedPut(script, "large", "lost"))
                    .matches(Response::hasFailure)
                    .extracting(response -> response.getFailure().getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN);
        });
    }

    /** The export has only "large", and may or may not include the write of a record that it lacks. */
    @Test
    void restoreRefusesKeysOfWritesAfterItsExport() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            long exportVersion =
                    sendKeyedPut(script, "large", "kept").getTransaction().getVersion();
            sendKeyedPut(script, "large", "possibly entered into the file");
            sendKeyedPut(script, "other", "possibly deleted");

            restoreFromExport(script, exportVersion);

            assertThat(sendKeyedPut(script, "large", "kept").getTransaction().getVersion())
                    .isEqualTo(exportVersion);
            assertThat(List.of(
                            sendKeyedPut(script, "large", "possibly entered into the file"),
                            sendKeyedPut(script, "other", "possibly deleted")))
                    .allMatch(response -> response.getFailure().getFenced())
                    .map(response -> response.getFailure().getCode())
                    .containsOnly(FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN);
        });
    }

    @Test
    void restoreDistrustsExportVersionThatTheCustomerNeverHad() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            sendKeyedPut(script, "other", "dropped");

            restoreFromExport(script, 1L << 60);

            assertThat(sendKeyedPut(script, "other", "dropped"))
                    .matches(Response::hasFailure)
                    .extracting(response -> response.getFailure().getCode())
                    .isEqualTo(FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN);
        });
    }

    @Test
    void restoreDistrustsLowVersionOfExportFromAnotherCluster() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            long foreignVersion =
                    sendKeyedPut(script, "other", "dropped").getTransaction().getVersion();

            restoreFromExport(script, createExportPart(script, foreignVersion).setExportDigest(Digest.MIN.toString()));

            Response repeat = sendKeyedPut(script, "other", "dropped");
            assertThat(repeat.hasFailure()).isTrue();
            assertThat(repeat.getFailure().getCode()).isEqualTo(FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN);
        });
    }

    /** Release 0.4.0 takes each version between {@code restored_version} and {@code version} for undone. */
    @Test
    void restoreFromExportUndoesNoVersionForPreviousRelease() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            restoreFromExport(script, 0);

            script.waitUntilSettled();
            StoredRecord record =
                    script.getNode(EU, 0).findShard(0).store.getRecord(script.customer.digest(), SystemKeys.RESTORES);
            RestoreHistory history = Slice.copyOf(record.getValue()).parseMessage(RestoreHistory.parser());
            assertThat(history.getRestoresList())
                    .singleElement()
                    .matches(restore -> restore.getRestoredVersion() == restore.getVersion() - 1);
        });
    }

    private static Response sendKeyedPut(FaultScript script, String key, String idempotencyKey) {
        return script.await(script.startUnrecordedCall(script.createPut(key, "value").toBuilder()
                .setIdempotencyKey(ByteString.copyFromUtf8(idempotencyKey))
                .build()));
    }

    private static RestoreRecords.Builder createExportPart(FaultScript script, long exportVersion) {
        return RestoreRecords.newBuilder()
                .setExportVersion(exportVersion)
                .setExportDigest(script.customer.digest().toString());
    }

    private static void restoreFromExport(FaultScript script, long exportVersion) {
        restoreFromExport(script, createExportPart(script, exportVersion));
    }

    private static void restoreFromExport(FaultScript script, RestoreRecords.Builder exportFields) {
        storeValue(script);
        script.cluster.listNodes(EU).forEach(node -> damageValue(script, node, false));
        assertThat(script.call(EU, script.createGet("large")).hasFailure()).isTrue();
        Request.Builder restore = createRestore(script);
        restore.getRestoreRecordsBuilder().mergeFrom(exportFields.build());
        assertThat(script.await(script.startUnrecordedCall(restore.build()))).matches(Response::hasPlacement);
    }

    @Test
    void otherJurisdictionLocatesCustomerWhoIsDamagedEverywhere() {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            storeValue(script);
            script.cluster.listNodes(EU).forEach(node -> damageValue(script, node, false));
            assertThat(script.call(EU, script.createGet("large")).hasFailure()).isTrue();

            Response location = script.call(
                    US,
                    script.customer
                            .createRequest()
                            .setLocate(Empty.getDefaultInstance())
                            .build());

            assertThat(location.getPlacement().getJurisdiction()).isEqualTo("eu");
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laggingReplicaWaitsForIntactPeerAndMergesOtherPartitions(boolean checkpointed) {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            SimulatedNode lagging = script.getNode(EU, 2);
            if (checkpointed) {
                storeValue(script);
            }
            damageOnlyPeerOfLaggingReplica(script);

            script.runForMillis(20_000);
            int partition = script.cluster.scenario.topology().getPartition(script.customer.digest());
            assertThat(script.listGroups(lagging))
                    .filteredOn(group -> !group.getCaughtUp())
                    .map(GroupStatus::getPartition)
                    .containsOnly(partition);
            assertThat(script.call(EU, script.createGet("large")).hasFailure()).isTrue();
            script.getNode(EU, 1).release();
            script.waitUntilSettled();
            assertThat(script.getCounter(lagging, "damaged_headers_adopted")).isZero();
            assertThat(readReplica(script, lagging, "large")).isEqualTo(VALUE);
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laggingReplicaAdoptsDamagedHeaderIfNoReplicaHasTheRecords(boolean replacesDisk) {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            damageOnlyPeerOfLaggingReplica(script);
            SimulatedNode third = script.getNode(EU, 1);
            if (replacesDisk) {
                third.replaceDevice(true);
            } else {
                third.getDevice().corruptRecords(script.customer);
            }
            third.release();

            script.waitUntilSettled();
            assertThat(script.getCounter(script.getNode(EU, 2), "damaged_headers_adopted"))
                    .isOne();
            assertThat(script.call(EU, script.createGet("large")).getFailure().getDetail())
                    .contains("damaged on every replica");
        });
    }

    /** {@code eu-1} has the newest state, but damaged; {@code eu-2} has an older copy, and {@code eu-3} is empty. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recoveryKeepsIntactCopyThatIsOlderThanDamagedOne(boolean hasTwoCopies) {
        FaultScript.run(FaultScript.createCheckpointingSettings(), script -> {
            storeValue(script);
            List<SimulatedNode> nodes = script.cluster.listNodes(EU);
            List<SimulatedDisk.Snapshot> snapshots = nodes.stream()
                    .map(node -> node.getDevice().disk.takeSnapshot())
                    .toList();
            script.write(EU, "key", "lost");
            storeValue(script);
            storeValue(script);
            nodes.forEach(node -> node.holdDown(true));
            nodes.getFirst().getDevice().corruptRecords(script.customer);
            for (int region = 1; region < nodes.size(); region++) {
                nodes.get(region).getDevice().disk.restoreSnapshot(snapshots.get(region));
                nodes.get(region).markUntrusted();
            }
            if (!hasTwoCopies) {
                nodes.getLast().replaceDevice(true);
            }
            Runnable endLoss = script.cluster.monitor.acceptDataLoss(EU);
            nodes.forEach(SimulatedNode::release);

            script.recoverJurisdiction(EU, endLoss);

            assertThat(script.read(EU, "key")).isEqualTo("old");
            assertThat(script.cluster.getRecoveryOperator(EU).listReports())
                    .flatMap(report -> report.status().getRecovery().getRolledBackCustomersList())
                    .containsOnly(script.customer.digest().toString());
            script.write(EU, "key", "new");
            script.runForMillis(1_000);
            for (SimulatedNode node : nodes) {
                assertThat(readReplica(script, node, "key")).isEqualTo("new");
                assertThat(readReplica(script, node, "large")).isEqualTo(VALUE);
            }
        });
    }

    /** Leaves {@code eu-1} damaged, {@code eu-2} current but down, and {@code eu-3} in need of a merge. */
    private static void damageOnlyPeerOfLaggingReplica(FaultScript script) {
        SimulatedNode damaged = script.getNode(EU, 0);
        SimulatedNode lagging = script.getNode(EU, 2);
        lagging.holdDown(true);
        storeValue(script);
        storeValue(script);
        script.getNode(EU, 1).holdDown(true);
        // The restart drops the log entries that the lagging replica needs.
        damaged.holdDown(true);
        damaged.getDevice().corruptRecords(script.customer);
        damaged.release();
        lagging.release();
    }

    static Request.Builder createRestore(FaultScript script) {
        return script.customer
                .createRequest()
                .setRestoreRecords(RestoreRecords.newBuilder()
                        .setCustomerId(script.customer.id())
                        .addOperations(script.createPut("large", "exported")
                                .getTransaction()
                                .getOperations(0)));
    }

    static void markDamagedEverywhere(FaultScript script) {
        script.runForMillis(500);
        for (SimulatedNode node : script.cluster.listNodes(EU)) {
            SimulatedShard shard = node.findShard(0);
            shard.execute(() -> shard.store.markCustomerDamaged(script.customer.digest()));
        }
        assertThat(script.call(EU, script.createGet("key")).getFailure().getCode())
                .isEqualTo(FailureCode.FAILURE_CODE_RECORDS_DAMAGED);
    }

    private static void assertErasureEnds(FaultScript script) {
        Response erasure = script.call(
                EU,
                script.customer
                        .createRequest()
                        .setStartMove(StartMove.getDefaultInstance())
                        .build());
        assertThat(erasure).matches(Response::hasMove);
        script.waitForMove(MoveId.parse(erasure.getMove().getMoveId()).attempt(), MoveState.MOVE_STATE_DONE);
    }

    static void storeValue(FaultScript script) {
        script.write(EU, "large", VALUE);
        script.runForMillis(3_000);
    }

    static void damageValue(FaultScript script, SimulatedNode node, boolean failsReads) {
        damageText(script, node, VALUE, failsReads);
    }

    static void damageText(FaultScript script, SimulatedNode node, String text, boolean failsReads) {
        node.holdDown(true);
        Device device = node.getDevice();
        for (String path : device.disk.listPaths()) {
            String bytes = path.startsWith("store-") ? device.readFile(path) : "";
            for (int start = bytes.indexOf(text); start >= 0; start = bytes.indexOf(text, start + text.length())) {
                if (failsReads) {
                    device.disk.makeSectorUnreadable(path, start + text.length() / 2);
                } else {
                    device.disk.corruptBit(path, start + text.length() / 2);
                }
            }
        }
        node.release();
        script.waitUntilSettled();
    }

    private static String readReplica(FaultScript script, SimulatedNode node, String key) {
        return node.findShard(0)
                .store
                .getRecord(script.customer.digest(), createKey(script, key))
                .getValue()
                .toString(ISO_8859_1);
    }

    private static ByteString createKey(FaultScript script, String key) {
        return script.createOperation(OperationType.OPERATION_TYPE_GET, key).getKey();
    }
}
