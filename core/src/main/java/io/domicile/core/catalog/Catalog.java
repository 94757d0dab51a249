package io.domicile.core.catalog;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.core.runtime.Floors;
import io.domicile.protocol.Json;
import io.domicile.protocol.Limits;
import io.domicile.protocol.MapRanges;
import io.domicile.protocol.Topology;
import io.domicile.protocol.Topology.Jurisdiction;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.CapacityRecord;
import io.domicile.protocol.wire.NodeReport;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationResult;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.Transaction;
import io.domicile.protocol.wire.TransactionResult;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The records of a catalog: the map as compressed JSON, its version as decimal text, each node's report and
 * capacity, and the history of retirements and recoveries. The version has its own record so that polling it does not
 * transfer the map.
 */
public final class Catalog {
    private static final ObjectMapper MAPPER = Json.createMapper();
    private static final String MAP_KEY = "v1/map";
    private static final String VERSION_KEY = "v1/map-version";
    private static final String REPORT_PREFIX = "v1/report/";
    private static final String CAPACITY_PREFIX = "v1/capacity/";
    private static final String HISTORY_PREFIX = "v1/history/";

    /**
     * The version of the stored map, and the condition for replacing it. Both are 0 before the first change.
     *
     * @param recordVersion the store's version of the record that holds {@code mapVersion}
     * @param minMapVersion the first version of the incarnation that has last recovered the catalog, or 0
     */
    record Revision(long mapVersion, long recordVersion, long minMapVersion) {}

    /** The balancer has yet to publish the first map after a recovery. The edit had no effect, and can be repeated. */
    public static final class UnpublishedMapException extends RuntimeException {
        private static final long serialVersionUID = 1;

        UnpublishedMapException() {
            super("the first map after 'region recover' is not published yet");
        }
    }

    private record Snapshot(Topology topology, Revision revision) {}

    private final CatalogStore store;

    public Catalog(CatalogStore store) {
        this.store = store;
    }

    /**
     * Returns whether a put at {@code catalogVersion} stores a map version of an earlier incarnation. A recovery keeps the
     * versions of records, so the condition of a write that was prepared before it can still hold.
     */
    public static boolean isOutdatedMapWrite(Slice key, Slice value, long catalogVersion) {
        if (!key.hasSameBytes(new Slice().wrap(VERSION_KEY.getBytes(StandardCharsets.US_ASCII)))) {
            return false;
        }
        try {
            return Long.parseLong(new String(
                            value.getArray(), value.getOffset(), value.getLength(), StandardCharsets.US_ASCII))
                    < computeMinMapVersion(catalogVersion);
        } catch (NumberFormatException e) {
            return true;
        }
    }

    /** Returns {@code known} with the stored map, if that is newer. */
    public CompletableFuture<Topology> readTopology(Topology known) {
        return readSnapshot(known).thenApply(Snapshot::topology);
    }

    /**
     * Applies {@code edit} to the stored map by compare-and-set. The future fails with the store's exception if the map
     * changed meanwhile. Nothing is written if {@code edit} returns the same version.
     */
    public CompletableFuture<Topology> updateMap(
            Topology known, String jurisdiction, Function<Topology, Jurisdiction> edit) {
        return readSnapshot(known).thenCompose(snapshot -> {
            if (snapshot.revision().mapVersion() < snapshot.revision().minMapVersion()) {
                // The edit would reuse the version and the ids of a lost map.
                throw new UnpublishedMapException();
            }
            Topology current = snapshot.topology();
            Jurisdiction edited = edit.apply(current);
            if (!edited.name().equals(jurisdiction)) {
                throw new IllegalArgumentException(
                        "the catalog of " + jurisdiction + " cannot change jurisdiction " + edited.name());
            }
            Topology updated = current.withJurisdiction(edited);
            return updated.equals(current)
                    ? CompletableFuture.completedFuture(current)
                    : writeMap(edited, snapshot.revision()).thenApply(result -> updated);
        });
    }

    public CompletableFuture<List<NodeReport>> readReports() {
        return readPages(REPORT_PREFIX, ByteString.EMPTY, new ArrayList<>())
                .thenApply(records -> records.stream()
                        .map(StoredRecord::getValue)
                        .map(Catalog::parseReport)
                        .toList());
    }

    /** Returns the stored capacities, by node id. */
    public CompletableFuture<Map<Integer, NodeCapacity>> readCapacities() {
        return readPages(CAPACITY_PREFIX, ByteString.EMPTY, new ArrayList<>())
                .thenApply(records -> records.stream()
                        .map(Catalog::parseCapacity)
                        .collect(Collectors.toMap(NodeCapacity::nodeId, Function.identity())));
    }

    /** Fails unless the node's record still has the {@code recordVersion} of {@code capacity}. */
    public CompletableFuture<TransactionResult> writeCapacity(NodeCapacity capacity) {
        CapacityRecord value = CapacityRecord.newBuilder()
                .setNodeId(capacity.nodeId())
                .setPercent(capacity.percent())
                .setManual(capacity.manual())
                .build();
        return execute(createConditionalPut(
                CAPACITY_PREFIX + capacity.nodeId(), value.toByteString(), capacity.recordVersion()));
    }

    public CompletableFuture<List<ByteString>> readHistory() {
        return readPages(HISTORY_PREFIX, ByteString.EMPTY, new ArrayList<>())
                .thenApply(
                        records -> records.stream().map(StoredRecord::getValue).toList());
    }

    /** Stores {@code entry}, unless the history has one with this name. It fails if another call adds that meanwhile. */
    public CompletableFuture<TransactionResult> addToHistory(String name, ByteString entry) {
        return execute(createOperation(OperationType.OPERATION_TYPE_GET, HISTORY_PREFIX + name))
                .thenCompose(result -> result.getResults(0).getVersion() != 0
                        ? CompletableFuture.completedFuture(result)
                        : execute(createPut(HISTORY_PREFIX + name, entry).setIfAbsent(true)));
    }

    /** Writes a report and reads the map's revision in one transaction. */
    CompletableFuture<Revision> writeReport(NodeReport report) {
        return execute(
                        createPut(REPORT_PREFIX + report.getNodeId(), report.toByteString()),
                        createOperation(OperationType.OPERATION_TYPE_GET, VERSION_KEY))
                .thenApply(result -> parseRevision(result.getResults(1), result.getVersion()));
    }

    CompletableFuture<Revision> readRevision() {
        return execute(createOperation(OperationType.OPERATION_TYPE_GET, VERSION_KEY))
                .thenApply(result -> parseRevision(result.getResults(0), result.getVersion()));
    }

    public static boolean accessesReport(Transaction transaction) {
        return transaction.getOperationsList().stream().anyMatch(Catalog::hasReportKey);
    }

    public static boolean isReportPut(Operation operation) {
        return operation.getType() == OperationType.OPERATION_TYPE_PUT && hasReportKey(operation);
    }

    private static boolean hasReportKey(Operation operation) {
        return operation.getKey().toStringUtf8().startsWith(REPORT_PREFIX);
    }

    CompletableFuture<TransactionResult> deleteReport(int nodeId) {
        return execute(createOperation(OperationType.OPERATION_TYPE_DELETE, REPORT_PREFIX + nodeId));
    }

    CompletableFuture<TransactionResult> writeMap(Jurisdiction map, Revision expected) {
        Operation.Builder version = createConditionalPut(
                VERSION_KEY, ByteString.copyFromUtf8(Long.toString(map.version())), expected.recordVersion());
        return execute(version, createPut(MAP_KEY, encodeMap(map)));
    }

    private CompletableFuture<Snapshot> readSnapshot(Topology known) {
        return execute(
                        createOperation(OperationType.OPERATION_TYPE_GET, VERSION_KEY),
                        createOperation(OperationType.OPERATION_TYPE_GET, MAP_KEY))
                .thenApply(result -> {
                    OperationResult map = result.getResults(1);
                    return new Snapshot(
                            map.getVersion() == 0 ? known : known.withJurisdiction(decodeMap(map.getValue())),
                            parseRevision(result.getResults(0), result.getVersion()));
                });
    }

    private CompletableFuture<List<StoredRecord>> readPages(
            String prefix, ByteString afterKey, List<StoredRecord> records) {
        Scan scan = Scan.newBuilder()
                .setPrefix(ByteString.copyFromUtf8(prefix))
                .setLimit(Limits.MAX_SCAN_RECORDS)
                .setAfterKey(afterKey)
                .build();
        return store.scan(scan).thenCompose(page -> {
            records.addAll(page.getRecordsList());
            return page.getHasMore()
                    ? readPages(prefix, page.getRecordsList().getLast().getKey(), records)
                    : CompletableFuture.completedFuture(records);
        });
    }

    private CompletableFuture<TransactionResult> execute(Operation.Builder... operations) {
        Transaction.Builder transaction = Transaction.newBuilder();
        Arrays.stream(operations).forEach(transaction::addOperations);
        return store.execute(transaction.build());
    }

    private static Operation.Builder createOperation(OperationType type, String key) {
        return Operation.newBuilder().setType(type).setKey(ByteString.copyFromUtf8(key));
    }

    private static Operation.Builder createPut(String key, ByteString value) {
        return createOperation(OperationType.OPERATION_TYPE_PUT, key).setValue(value);
    }

    private static Operation.Builder createConditionalPut(String key, ByteString value, long expectedVersion) {
        Operation.Builder put = createPut(key, value);
        return expectedVersion == 0 ? put.setIfAbsent(true) : put.setIfVersion(expectedVersion);
    }

    private static NodeCapacity parseCapacity(StoredRecord record) {
        try {
            CapacityRecord value = CapacityRecord.parseFrom(record.getValue());
            return new NodeCapacity(value.getNodeId(), value.getPercent(), value.getManual(), record.getVersion());
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException("the catalog holds a malformed capacity", e);
        }
    }

    private static Revision parseRevision(OperationResult result, long catalogVersion) {
        long mapVersion =
                result.getVersion() == 0 ? 0 : Long.parseLong(result.getValue().toStringUtf8());
        return new Revision(mapVersion, result.getVersion(), computeMinMapVersion(catalogVersion));
    }

    private static long computeMinMapVersion(long catalogVersion) {
        return MapRanges.getFirstVersion(Floors.getIncarnation(catalogVersion));
    }

    static NodeReport parseReport(ByteString encoded) {
        try {
            return NodeReport.parseFrom(encoded);
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException("the catalog holds a malformed node report", e);
        }
    }

    private static ByteString encodeMap(Jurisdiction map) {
        ByteString.Output bytes = ByteString.newOutput();
        try (OutputStream compressed = new GZIPOutputStream(bytes)) {
            MAPPER.writeValue(compressed, map);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteString();
    }

    private static Jurisdiction decodeMap(ByteString bytes) {
        try (InputStream json = new GZIPInputStream(bytes.newInput())) {
            return MAPPER.readValue(json, Jurisdiction.class);
        } catch (IOException e) {
            throw new UncheckedIOException("the catalog holds a malformed map", e);
        }
    }
}
