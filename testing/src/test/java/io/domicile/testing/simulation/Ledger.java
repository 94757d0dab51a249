package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Environment.require;

import com.google.protobuf.ByteString;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Transaction;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The transfers of one run, and the checks of the served records against them. Each writing part adds its amount to the balance, and 1 to a
 * counter record of its transfer, so the records show how often each part has taken effect.
 */
final class Ledger {
    /** One customer's share of a transfer. With an {@code amount} of 0, it only reads. */
    record Part(Customer customer, long amount) {}

    /** One transaction, which may be sent many times if it has an idempotency key. */
    static final class Transfer {
        final int number;
        final List<Part> parts;
        final boolean hasKey;

        /** The parties about whom the product has warned the operator since the first call. */
        private final Set<Customer> namedCustomers = new HashSet<>();

        /** The effect count that the last answer implies, or null if there is none or a rollback may have changed it. */
        private Long expectedCount;

        private long answerTime;

        private Transfer(int number, List<Part> parts, boolean hasKey) {
            this.number = number;
            this.parts = parts;
            this.hasKey = hasKey;
        }

        List<Customer> listCustomers() {
            return parts.stream().map(Part::customer).toList();
        }

        List<Customer> listWriters() {
            return parts.stream()
                    .filter(part -> part.amount != 0)
                    .map(Part::customer)
                    .toList();
        }

        List<Request> createRequests() {
            List<Request> requests = new ArrayList<>();
            for (Part part : parts) {
                Transaction.Builder transaction = Transaction.newBuilder();
                Operation.Builder balance = transaction.addOperationsBuilder().setKey(getBalanceKey(part.customer));
                if (part.amount != 0) {
                    balance.setType(OperationType.OPERATION_TYPE_ADD).setAmount(part.amount);
                    transaction
                            .addOperationsBuilder()
                            .setKey(getCounterKey(part.customer))
                            .setType(OperationType.OPERATION_TYPE_ADD)
                            .setAmount(1);
                }
                Request.Builder request = part.customer.createRequest().setTransaction(transaction);
                if (hasKey && requests.isEmpty()) {
                    request.setIdempotencyKey(getCounterKey(part.customer));
                }
                requests.add(request.build());
            }
            return requests;
        }

        ByteString getCounterKey(Customer customer) {
            return ByteString.copyFromUtf8("transfer/" + number + Markers.createContentsMarker(customer.index()));
        }

        /** {@code time} is the wall time of the answer, in microseconds. */
        void expectCount(long count, long time) {
            if (expectedCount == null || expectedCount != count) {
                expectedCount = count;
                answerTime = time;
            }
        }

        @Override
        public String toString() {
            return "transfer " + number + (hasKey ? " with a key " : " ") + parts;
        }
    }

    /** Covers the offsets between the machines' clocks. */
    private static final long CLOCK_MARGIN_MICROS = 1_000_000;

    final List<Transfer> transfers = new ArrayList<>();
    private final Environment environment;

    Ledger(Environment environment) {
        this.environment = environment;
    }

    Transfer addTransfer(List<Part> parts, boolean hasKey) {
        transfers.add(new Transfer(transfers.size(), parts, hasKey));
        return transfers.getLast();
    }

    /** Exempts the parts that {@code customer} has had so far, because the operator has accepted a warning that names it. */
    void nameCustomer(Customer customer, String reason) {
        environment.trace(Environment.TraceLevel.EVENTS, () -> customer + " is named: " + reason);
        environment.addCount("ledger.named." + reason, 1);
        transfers.stream()
                .filter(transfer -> transfer.listCustomers().contains(customer))
                .forEach(transfer -> transfer.namedCustomers.add(customer));
    }

    /**
     * Drops the expectations that the return of {@code customers} to their states of {@code time} may invalidate. After a gap, a seed has an
     * earlier state of a customer without a transaction across customers.
     */
    void acceptRollback(Collection<Customer> customers, long time, boolean isSeed) {
        for (Transfer transfer : transfers) {
            if (transfer.expectedCount != null
                    && transfer.listCustomers().stream().anyMatch(customers::contains)
                    && (transfer.answerTime > time - CLOCK_MARGIN_MICROS || (isSeed && transfer.parts.size() == 1))) {
                transfer.expectedCount = null;
            }
        }
    }

    /** Checks one consistent view, which has the numeric records of each served customer by key. */
    void checkRecords(Map<Customer, Map<ByteString, Long>> recordsByCustomer) {
        Map<Customer, Long> expectedBalances = new LinkedHashMap<>();
        for (Transfer transfer : transfers) {
            Map<Customer, Long> counts = new LinkedHashMap<>();
            for (Part part : transfer.parts) {
                Map<ByteString, Long> records = recordsByCustomer.get(part.customer);
                if (records != null && part.amount != 0) {
                    long count = records.getOrDefault(transfer.getCounterKey(part.customer), 0L);
                    counts.put(part.customer, count);
                    expectedBalances.merge(part.customer, count * part.amount, Long::sum);
                }
            }
            checkCounts(transfer, counts);
            checkAnswer(transfer, counts);
        }
        expectedBalances.forEach((customer, expected) -> {
            long balance = recordsByCustomer.get(customer).getOrDefault(getBalanceKey(customer), 0L);
            require(
                    balance == expected,
                    Invariant.BALANCES,
                    () -> customer + " has balance " + balance + ", and its parts add up to " + expected);
        });
    }

    /** Checks the effect counts that some writers of {@code transfer} have at one time. */
    void checkCounts(Transfer transfer, Map<Customer, Long> counts) {
        List<Long> unnamedCounts = counts.entrySet().stream()
                .filter(entry -> !transfer.namedCustomers.contains(entry.getKey()))
                .map(Map.Entry::getValue)
                .toList();
        require(
                unnamedCounts.stream().distinct().count() <= 1,
                Invariant.BALANCES,
                () -> "a part of " + describeCounts(transfer, counts));
        // The release of a customer who has lost the key accepts a second effect at the others.
        require(
                !transfer.namedCustomers.isEmpty() || unnamedCounts.stream().allMatch(count -> count <= 1),
                Invariant.IDEMPOTENCY,
                () -> "a second effect of " + describeCounts(transfer, counts));
        environment.addCount(transfer.namedCustomers.isEmpty() ? "ledger.checks" : "ledger.checks_with_named_party", 1);
    }

    private static void checkAnswer(Transfer transfer, Map<Customer, Long> counts) {
        require(
                transfer.expectedCount == null
                        || !transfer.namedCustomers.isEmpty()
                        || counts.values().stream().allMatch(transfer.expectedCount::equals),
                Invariant.IDEMPOTENCY,
                () -> "an answer implies effect count " + transfer.expectedCount + ", and "
                        + describeCounts(transfer, counts));
    }

    private static String describeCounts(Transfer transfer, Map<Customer, Long> counts) {
        return transfer + " is served with effect counts " + counts + " and named customers "
                + transfer.listCustomers().stream()
                        .filter(transfer.namedCustomers::contains)
                        .toList();
    }

    private static ByteString getBalanceKey(Customer customer) {
        return ByteString.copyFromUtf8("balance" + Markers.createContentsMarker(customer.index()));
    }
}
