package io.domicile.testing.harness;

import com.google.protobuf.ByteString;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Draws one thread's requests for one customer. Each write also puts a ledger record of its own, which tells the
 * history checker whether a write with an unknown outcome took effect.
 */
final class RequestGenerator {
    private static final int OPENING_BALANCE = 1000;
    private static final int MAX_PAYMENT_AMOUNT = 400;
    private static final int MAX_REMEMBERED_PAYMENTS = 64;

    private final TestCustomer customer;
    private final RandomGenerator random;
    private final List<Request> payments = new ArrayList<>();
    private long cardVersion;

    RequestGenerator(TestCustomer customer, RandomGenerator random) {
        this.customer = customer;
        this.random = random;
    }

    Request createRandomRequest() {
        int percentile = random.nextInt(100);
        if (percentile < 30 || payments.isEmpty()) {
            return createPayment();
        } else if (percentile < 38) {
            return choosePayment();
        } else if (percentile < 40) {
            return createTransfer().toBuilder()
                    .setIdempotencyKey(choosePayment().getIdempotencyKey())
                    .build();
        } else if (percentile < 45) {
            return createTransfer();
        } else if (percentile < 55) {
            return createCardWrite();
        } else if (percentile < 85) {
            return createRead();
        }
        return Request.newBuilder()
                .setQuorumRead(random.nextInt(3) == 0)
                .setScan(Scan.newBuilder()
                        .setPrefix(ByteString.copyFromUtf8(random.nextBoolean() ? "ledger/" : "account/"))
                        .setLimit(random.nextInt(1, 8))
                        .setReverse(random.nextInt(4) != 0)
                        .setKeysOnly(random.nextInt(4) == 0))
                .build();
    }

    /** Remembers the card's version from a read, for the next conditional write. */
    void observeResponse(Request request, Response response) {
        if (response.hasTransaction()
                && request.getTransaction().getOperations(0).getType() == OperationType.OPERATION_TYPE_GET) {
            cardVersion = response.getTransaction().getResults(0).getVersion();
        }
    }

    /** Returns the first write: the opening balance, and documents that make a move take several chunks. */
    Request createDeposit(int documentCount) {
        List<Operation.Builder> operations = new ArrayList<>();
        operations.add(
                createOperation(OperationType.OPERATION_TYPE_ADD, "account/0").setAmount(OPENING_BALANCE));
        for (int index = 0; index < documentCount; index++) {
            operations.add(createOperation(OperationType.OPERATION_TYPE_PUT, "document/" + index)
                    .setValue(customer.createValue(random.nextInt(2, 200))));
        }
        return addIdempotencyKey(createWrite(operations));
    }

    /** Returns a new idempotent transfer. */
    Request createPayment() {
        Request payment = addIdempotencyKey(createTransfer());
        if (payments.size() < MAX_REMEMBERED_PAYMENTS) {
            payments.add(payment);
        } else {
            payments.set(random.nextInt(payments.size()), payment);
        }
        return payment;
    }

    private Request choosePayment() {
        return payments.get(random.nextInt(payments.size()));
    }

    private Request createTransfer() {
        int debitedAccount = random.nextInt(2);
        int amount = random.nextInt(1, MAX_PAYMENT_AMOUNT);
        return createWrite(List.of(
                createOperation(OperationType.OPERATION_TYPE_ADD, "account/" + debitedAccount)
                        .setAmount(-amount)
                        .setMin(0),
                createOperation(OperationType.OPERATION_TYPE_ADD, "account/" + (1 - debitedAccount))
                        .setAmount(amount)));
    }

    private Request createCardWrite() {
        Operation.Builder operation = random.nextInt(4) == 0
                ? createOperation(OperationType.OPERATION_TYPE_DELETE, "card")
                : createOperation(OperationType.OPERATION_TYPE_PUT, "card").setValue(customer.createValue(1));
        if (random.nextBoolean()) {
            operation = cardVersion == 0 ? operation.setIfAbsent(true) : operation.setIfVersion(cardVersion);
        }
        return createWrite(List.of(operation));
    }

    private Request createRead() {
        Transaction.Builder transaction = Transaction.newBuilder();
        for (String name : List.of("card", "account/0", "account/1")) {
            transaction.addOperations(createOperation(OperationType.OPERATION_TYPE_GET, name));
        }
        return Request.newBuilder()
                .setQuorumRead(random.nextInt(3) == 0)
                .setTransaction(transaction)
                .build();
    }

    private Request createWrite(List<Operation.Builder> operations) {
        Transaction.Builder transaction = Transaction.newBuilder();
        operations.forEach(transaction::addOperations);
        transaction.addOperations(Operation.newBuilder()
                .setType(OperationType.OPERATION_TYPE_PUT)
                .setKey(customer.createLedgerKey())
                .setValue(customer.createValue(1)));
        return Request.newBuilder().setTransaction(transaction).build();
    }

    private Request addIdempotencyKey(Request request) {
        return request.toBuilder()
                .setIdempotencyKey(customer.createIdempotencyKey())
                .build();
    }

    private Operation.Builder createOperation(OperationType type, String name) {
        return Operation.newBuilder().setType(type).setKey(customer.getKey(name));
    }
}
