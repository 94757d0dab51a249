package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Draws.drawChance;
import static io.domicile.testing.simulation.Draws.drawElement;
import static io.domicile.testing.simulation.Environment.require;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.EvidenceHorizons;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.RestoreRecords;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.Transaction;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Damages a resident customer on every replica, and restores it by concurrent commands, some of which are killed. A reader
 * must see the keys of exactly one whole restore, or the original ones.
 */
final class RestoreChecker {
    private static final int MAX_PART_COUNT = 5;
    private static final int MAX_COMMAND_COUNT = 2;
    private static final int READ_INTERVAL_MILLIS = 20;

    /** After this many commands, they run one at a time, so that one finishes. */
    private static final int CONCURRENT_START_COUNT = 6;

    private final Cluster cluster;
    private final Customer customer;
    private final int jurisdiction;
    private final SplittableRandom random;
    private final List<List<ByteString>> validKeyLists = new ArrayList<>();
    private int startCount;
    private int runningCount;
    private boolean isServed;
    private boolean acceptsKeys;

    RestoreChecker(Cluster cluster, Customer customer, List<StoredRecord> records) {
        this.cluster = cluster;
        this.customer = customer;
        jurisdiction = cluster.monitor.getTracker(customer).getOwner();
        random = cluster.environment.createRandom("restore of " + customer);
        validKeyLists.add(listKeys(records));
    }

    void start() {
        for (SimulatedNode node : cluster.listNodes(jurisdiction)) {
            node.getShards().forEach(shard -> shard.execute(() -> shard.store.markCustomerDamaged(customer.digest())));
        }
        readRecords();
    }

    /** Returns null once the customer is served and accepts new keys, and no command runs. */
    String findObstacle() {
        return acceptsKeys && runningCount == 0 ? null : customer + " is not restored";
    }

    private void readRecords() {
        sendRequest(customer.createRequest().setScan(Scan.newBuilder().setLimit(Limits.MAX_SCAN_RECORDS)), response -> {
            if (response.hasScan()) {
                require(
                        validKeyLists.contains(listKeys(response.getScan().getRecordsList())),
                        Invariant.RESTORE,
                        () -> customer + " is served with records that are not those of one whole restore");
                isServed = runningCount == 0;
            } else if (response.getFailure().getCode() == FailureCode.FAILURE_CODE_RECORDS_DAMAGED
                    && runningCount < (startCount < CONCURRENT_START_COUNT ? MAX_COMMAND_COUNT : 1)) {
                startCommand();
            }
            cluster.environment.events.scheduleMillis(
                    READ_INTERVAL_MILLIS, isServed ? this::sendKeyedWrite : this::readRecords);
        });
    }

    /** Releases the customer if it refuses a new key, which it must as long as its header says that keys are lost. */
    private void sendKeyedWrite() {
        ByteString key = ByteString.copyFromUtf8("absent" + Markers.createContentsMarker(customer.index()));
        Request.Builder write = customer.createRequest()
                .setIdempotencyKey(key)
                .setTransaction(Transaction.newBuilder()
                        .addOperations(Operation.newBuilder()
                                .setType(OperationType.OPERATION_TYPE_DELETE)
                                .setKey(key)));
        sendRequest(write, response -> {
            if (response.hasTransaction()) {
                CustomerHeader header = cluster.monitor.getTracker(customer).getLatestHeader(jurisdiction);
                require(
                        !EvidenceHorizons.refusesUnknownKeys(header.getPlacement(), header.getWatermarkMillis()),
                        Invariant.EVIDENCE,
                        () -> customer + " accepts a new key before its release");
                acceptsKeys = true;
            } else if (response.getFailure().getCode() == FailureCode.FAILURE_CODE_RECORDS_DAMAGED) {
                cluster.environment.addCount("evidence.refused_keys", 1);
                sendRequest(QuarantineSteps.createRelease(customer).toBuilder(), _ -> sendKeyedWrite());
            } else {
                cluster.environment.events.scheduleMillis(READ_INTERVAL_MILLIS, this::sendKeyedWrite);
            }
        });
    }

    private void startCommand() {
        runningCount++;
        String prefix = "restore" + startCount++ + Markers.createContentsMarker(customer.index());
        List<ByteString> keys = IntStream.rangeClosed(0, random.nextInt(MAX_PART_COUNT))
                .mapToObj(index -> ByteString.copyFromUtf8(prefix + index))
                .toList();
        validKeyLists.add(keys);
        sendPart(keys, 0);
    }

    private void sendPart(List<ByteString> remainingKeys, long previousEpoch) {
        RestoreRecords.Builder part = RestoreRecords.newBuilder()
                .setCustomerId(customer.id())
                .addOperations(Operation.newBuilder()
                        .setType(OperationType.OPERATION_TYPE_PUT)
                        .setKey(remainingKeys.getFirst()))
                .setPreviousEpoch(previousEpoch)
                .setHasMore(remainingKeys.size() > 1)
                .setAcceptsLostKeys(true);
        sendRequest(customer.createRequest().setRestoreRecords(part), response -> {
            cluster.environment.addCount(response.hasPlacement() ? "restore_parts" : "restore_parts_refused", 1);
            if (response.hasPlacement() && part.getHasMore() && !drawChance(random, 0.1)) {
                cluster.environment.events.scheduleMillis(
                        random.nextInt(3 * READ_INTERVAL_MILLIS),
                        () -> sendPart(
                                remainingKeys.subList(1, remainingKeys.size()),
                                response.getPlacement().getEpoch()));
            } else {
                runningCount--;
            }
        });
    }

    private void sendRequest(Request.Builder request, Consumer<Response> callback) {
        drawElement(random, cluster.listClients(jurisdiction)).submit(request.build(), null, callback);
    }

    private static List<ByteString> listKeys(List<StoredRecord> records) {
        return records.stream().map(StoredRecord::getKey).toList();
    }
}
