package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.ExportPage;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.Transaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** Exports a customer repeatedly, with random writes and faults between the pages, and compares each result with a model. */
final class ExportScenario {
    static final String WRONG_RECORDS = "the exported records";

    private static final int CHUNK_BYTES = 256;
    private static final int KEY_COUNT = 100;
    private static final int EXPORT_COUNT = 12;
    private static final int MAX_PAGE_COUNT = 1_000;

    /** Runs a seed, and returns the description of its failure, or an empty string. */
    static final class SeedRunner implements LongFunction<String> {
        @Override
        public String apply(long seed) {
            // With the smaller size, shards drop deletion markers often, and track only about 15 changed keys.
            long checkpointBytes = seed % 2 == 0 ? 8_000 : 1 << 20;
            try {
                FaultScript.run(
                        FaultScript.createSettings(CHUNK_BYTES, checkpointBytes),
                        script -> new ExportScenario(script, seed).runExports());
                return "";
            } catch (AssertionError e) {
                return e.toString();
            }
        }
    }

    private final FaultScript script;
    private final SplittableRandom random;
    private final boolean writesDocuments;
    private final Map<ByteString, StoredRecord> expectedRecords = new HashMap<>();
    private final List<SimulatedNode> stoppedNodes = new ArrayList<>();
    private int jurisdiction = EU;
    private int transactionCount;

    private ExportScenario(FaultScript script, long seed) {
        this.script = script;
        random = new SplittableRandom(seed);
        writesDocuments = seed % 2 == 1;
    }

    static Request createPageRequest(FaultScript script, ByteString cursor) {
        return script.customer
                .createRequest()
                .setScan(Scan.newBuilder().setExportCursor(cursor))
                .build();
    }

    private void runExports() {
        script.call(EU, script.createTransaction(script.createOperation(OperationType.OPERATION_TYPE_DELETE, "key")));
        writeTransactions(KEY_COUNT);
        for (int count = 0; count < EXPORT_COUNT; count++) {
            assertThat(exportRecords(random.nextInt(5))).as(WRONG_RECORDS).isEqualTo(expectedRecords);
        }
    }

    /** The customer changes before every page, also before the last. */
    private Map<ByteString, StoredRecord> exportRecords(int maxFaultCount) {
        Map<ByteString, StoredRecord> records = new HashMap<>();
        ByteString cursor = ByteString.EMPTY;
        int faultCount = 0;
        int pageCount = 0;
        do {
            assertThat(++pageCount).as("the page count").isLessThan(MAX_PAGE_COUNT);
            writeTransactions(1);
            Request request = createPageRequest(script, cursor);
            if (faultCount < maxFaultCount && random.nextInt(4) == 0) {
                faultCount++;
                injectFault(request);
            }
            ExportPage page = sendRequest(request).getScan().getExportPage();
            if (page.getRestarted()) {
                records.clear();
            }
            Slice.copyOf(page.getMutations())
                    .parseMessage(Change.parser())
                    .getMutationsList()
                    .forEach(mutation -> applyMutation(mutation, records));
            cursor = page.getCursor();
        } while (!cursor.isEmpty());
        return records;
    }

    private void injectFault(Request nextRequest) {
        stoppedNodes.forEach(SimulatedNode::release);
        stoppedNodes.clear();
        script.waitUntilSettled();
        switch (random.nextInt(8)) {
            case 0 -> {
                stoppedNodes.add(script.getNode(
                        jurisdiction, sendRequest(script.createGet("key")).getHome()));
                stoppedNodes.getLast().holdDown(true);
            }
            case 1, 2 -> script.call(jurisdiction, script.createRehome(random.nextInt(3)));
            case 3 -> {
                int source = jurisdiction;
                jurisdiction = source == EU ? US : EU;
                script.waitForMove(script.startMove(source, jurisdiction), MoveState.MOVE_STATE_DONE);
            }
            case 4, 5 -> writeTransactions(20);
            // The client never sees this response.
            default -> sendRequest(nextRequest);
        }
    }

    private void writeTransactions(int count) {
        for (int index = 0; index < count; index++) {
            Transaction.Builder transaction = Transaction.newBuilder();
            random.ints(0, KEY_COUNT)
                    .distinct()
                    .limit(random.nextInt(8) == 0 ? 4 : 1)
                    .forEach(key -> transaction.addOperations(drawOperation("key" + key)));
            if (writesDocuments && random.nextInt(4) == 0) {
                // Together they exceed one page.
                for (String key : List.of("document0", "document1", "document2")) {
                    transaction.addOperations(script.createOperation(OperationType.OPERATION_TYPE_PUT, key)
                            .setValue(ByteString.copyFromUtf8("v".repeat(10 * CHUNK_BYTES))));
                }
            }
            Request request = script.customer
                    .createRequest()
                    .setIdempotencyKey(ByteString.copyFromUtf8("transaction-" + transactionCount++))
                    .setTransaction(transaction)
                    .build();
            long version = repeatUntilSuccess(() -> script.call(jurisdiction, request))
                    .getTransaction()
                    .getVersion();
            for (Operation operation : transaction.getOperationsList()) {
                StoredRecord.Builder mutation = StoredRecord.newBuilder()
                        .setKey(operation.getKey())
                        .setValue(operation.getValue())
                        .setDeleted(operation.getType() == OperationType.OPERATION_TYPE_DELETE)
                        .setVersion(version);
                applyMutation(mutation.build(), expectedRecords);
            }
        }
    }

    private Operation.Builder drawOperation(String key) {
        return random.nextInt(3) == 0
                ? script.createOperation(OperationType.OPERATION_TYPE_DELETE, key)
                : script.createOperation(OperationType.OPERATION_TYPE_PUT, key)
                        .setValue(ByteString.copyFromUtf8("value" + transactionCount));
    }

    /** Leaves the request out of the history, whose checker has no model of export pages. */
    private Response sendRequest(Request request) {
        return repeatUntilSuccess(() -> {
            CompletableFuture<Response> response = new CompletableFuture<>();
            script.cluster.listClients(jurisdiction).getFirst().submit(request, null, response::complete);
            return script.await(response);
        });
    }

    private Response repeatUntilSuccess(Supplier<Response> call) {
        AtomicReference<Response> response = new AtomicReference<>();
        script.waitUntil(() -> {
            response.set(call.get());
            return !response.get().hasFailure();
        });
        return response.get();
    }

    private static void applyMutation(StoredRecord mutation, Map<ByteString, StoredRecord> records) {
        records.compute(mutation.getKey(), (_, _) -> mutation.getDeleted() ? null : mutation);
    }
}
