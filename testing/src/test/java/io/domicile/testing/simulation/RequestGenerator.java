package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Draws.drawChance;
import static io.domicile.testing.simulation.Draws.drawElement;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Requests;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationResult;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.Transaction;
import io.domicile.testing.history.Call;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/** Draws the transactions and scans of one customer. Every key, value and idempotency key carries a marker. */
final class RequestGenerator {
    private static final int ACCOUNT_COUNT = 2;
    private static final int DOCUMENT_COUNT = 6;
    private static final long NONEXISTENT_VERSION = 1L << 40;

    private final Customer customer;
    private final SplittableRandom random;
    private final int maxValueBytes;
    private final IntSupplier writeNumbers;
    private final String marker;
    private final KeyedRequests keyedRequests;
    private final Map<ByteString, Long> seenVersions = new HashMap<>();

    /** {@code writeNumbers} gives numbers that are unique in the run. */
    RequestGenerator(
            Customer customer,
            SplittableRandom random,
            int maxValueBytes,
            IntSupplier writeNumbers,
            LongSupplier trueMillis) {
        this.customer = customer;
        this.random = random;
        this.maxValueBytes = maxValueBytes;
        this.writeNumbers = writeNumbers;
        marker = Markers.createContentsMarker(customer.index());
        keyedRequests = new KeyedRequests(marker, trueMillis);
    }

    /** Returns the re-home or move {@code request} with or without a key, or a repeat of an earlier one. */
    Request drawPlacementKey(Request request) {
        List<Request> earlier = keyedRequests.listRetained(each -> each.getCommandCase() == request.getCommandCase());
        if (!earlier.isEmpty() && drawChance(random, 0.2)) {
            return drawElement(random, earlier);
        }
        return random.nextBoolean() ? keyedRequests.addKey(request) : request;
    }

    Request drawRequest() {
        int choice = random.nextInt(100);
        List<Request> keyedWrites = choice < 8 ? keyedRequests.listRetained(Request::hasTransaction) : List.of();
        if (!keyedWrites.isEmpty()) {
            Request earlier = drawElement(random, keyedWrites);
            return choice < 6
                    ? earlier
                    : earlier.toBuilder().setTransaction(drawWrite()).build();
        }
        Request.Builder request = customer.createRequest().setMaxReadBytes(choice % 16 == 0 ? 1 + choice : 0);
        if (choice < 55) {
            request.setTransaction(drawWrite());
            return random.nextBoolean() ? keyedRequests.addKey(request.build()) : request.build();
        }
        request.setQuorumRead(drawChance(random, 0.2));
        return (choice < 88 ? request.setTransaction(drawRead()) : request.setScan(drawScan())).build();
    }

    Request drawLeaseRead() {
        return customer.createRequest().setTransaction(drawRead()).build();
    }

    /** Returns a write that has no condition. */
    Request createUnconditionalWrite() {
        return customer.createRequest()
                .setTransaction(Transaction.newBuilder().addOperations(createLedgerEntry()))
                .build();
    }

    ByteString createUniqueValue() {
        return ByteString.copyFromUtf8(Markers.createWriteMarker(customer.index(), writeNumbers.getAsInt()));
    }

    /** Stops using the idempotency keys and versions of the calls so far. */
    void forgetCalls() {
        keyedRequests.forgetKeys();
        seenVersions.clear();
    }

    /** Learns versions for later conditions. */
    void observeCall(Call call) {
        List<OperationResult> results = call.response().getTransaction().getResultsList();
        for (int index = 0; index < results.size(); index++) {
            if (results.get(index).getVersion() != 0) {
                seenVersions.put(
                        call.request().getTransaction().getOperations(index).getKey(),
                        results.get(index).getVersion());
            }
        }
    }

    /** Returns whether sending {@code request} again cannot apply it twice. */
    boolean isRepeatable(Request request) {
        return !Requests.isWrite(request) || keyedRequests.isRetained(request);
    }

    private Transaction.Builder drawWrite() {
        Transaction.Builder transaction = Transaction.newBuilder();
        if (drawChance(random, 0.2)) {
            transaction.addOperations(drawReadOperation());
        }
        int choice = random.nextInt(10);
        if (choice < 4) {
            int amount = random.nextInt(1, 1_000);
            int account = random.nextInt(ACCOUNT_COUNT);
            if (choice < 3) {
                transaction.addOperations(createOperation(OperationType.OPERATION_TYPE_ADD, "account/" + account)
                        .setAmount(-amount)
                        .setMin(0));
            }
            transaction.addOperations(
                    createOperation(OperationType.OPERATION_TYPE_ADD, "account/" + (account + 1) % ACCOUNT_COUNT)
                            .setAmount(amount));
        } else if (choice < 8) {
            int writeNumber = writeNumbers.getAsInt();
            String value = Markers.createWriteMarker(customer.index(), writeNumber)
                    + (marker + "-".repeat(31)).repeat(Draws.drawLogUniform(random, 10, maxValueBytes) / 40);
            transaction.addOperations(drawCondition(drawDocumentOperation(OperationType.OPERATION_TYPE_PUT), 0.3)
                    .setValue(ByteString.copyFromUtf8(value)));
        } else {
            transaction.addOperations(drawCondition(drawDocumentOperation(OperationType.OPERATION_TYPE_DELETE), 0.3));
        }
        if (drawChance(random, 0.2)) {
            transaction.addOperations(drawReadOperation());
        }
        return choice < 4 && random.nextBoolean() ? transaction.addOperations(createLedgerEntry()) : transaction;
    }

    private Transaction.Builder drawRead() {
        Transaction.Builder transaction = Transaction.newBuilder();
        for (int count = random.nextInt(1, 5); count > 0; count--) {
            transaction.addOperations(drawReadOperation());
        }
        return transaction;
    }

    private Operation.Builder drawReadOperation() {
        return switch (random.nextInt(10)) {
            case 0 -> drawCondition(drawDocumentOperation(OperationType.OPERATION_TYPE_CHECK), 1);
            case 1, 2, 3, 4 ->
                createOperation(OperationType.OPERATION_TYPE_GET, "account/" + random.nextInt(ACCOUNT_COUNT));
            default -> drawDocumentOperation(OperationType.OPERATION_TYPE_GET);
        };
    }

    private Scan.Builder drawScan() {
        String prefix = drawElement(random, List.of("", "account/", "document/", "ledger/"));
        return Scan.newBuilder()
                .setPrefix(ByteString.copyFromUtf8(prefix))
                .setLimit(Draws.drawLogUniform(random, 1, 50))
                .setReverse(random.nextBoolean())
                .setKeysOnly(random.nextBoolean())
                .setAfterKey(drawChance(random, 0.3) ? drawReadOperation().getKey() : ByteString.EMPTY);
    }

    private Operation.Builder drawCondition(Operation.Builder operation, double probability) {
        if (!drawChance(random, probability)) {
            return operation;
        }
        return switch (random.nextInt(4)) {
            case 0 -> operation.setIfAbsent(true);
            case 1 -> operation.setIfPresent(true);
            default -> operation.setIfVersion(seenVersions.getOrDefault(operation.getKey(), NONEXISTENT_VERSION));
        };
    }

    /** A ledger entry is never overwritten, so a lost one shows in the final scan. */
    private Operation.Builder createLedgerEntry() {
        int writeNumber = writeNumbers.getAsInt();
        return createOperation(OperationType.OPERATION_TYPE_PUT, "ledger/" + writeNumber)
                .setValue(ByteString.copyFromUtf8(Markers.createWriteMarker(customer.index(), writeNumber)));
    }

    private Operation.Builder drawDocumentOperation(OperationType type) {
        return createOperation(type, "document/" + random.nextInt(DOCUMENT_COUNT));
    }

    private Operation.Builder createOperation(OperationType type, String keyPrefix) {
        return Operation.newBuilder().setType(type).setKey(ByteString.copyFromUtf8(keyPrefix + marker));
    }
}
