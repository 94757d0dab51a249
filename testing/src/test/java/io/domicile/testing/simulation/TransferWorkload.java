package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Draws.drawChance;
import static io.domicile.testing.simulation.Draws.drawElement;
import static io.domicile.testing.simulation.Draws.drawLogUniform;

import com.google.protobuf.ByteString;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.state.Customers;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Requests;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Applications that move money between customers' wallets, and read several wallets at once. Only they write wallets, so the
 * sum of all is 0. They repeat idempotency keys, also concurrently and abroad, stall between steps, and die.
 */
final class TransferWorkload {
    private static final int MAX_PART_COUNT = 4;
    private static final int MIN_BALANCE = -1_500;

    private record Transfer(List<Customer> customers, List<Request> parts, long firstUseMillis) {}

    private final Cluster cluster;
    private final Recorder recorder;
    private final Workload workload;
    private final EventQueue events;
    private final SplittableRandom random;
    private final int maxThinkMillis;
    private final double stallProbability;
    private final double deathProbability;
    private final List<Transfer> allTransfers = new ArrayList<>();
    private final List<Transfer> keyedTransfers = new ArrayList<>();
    private final Map<Machine, SimulatedCoordinator> coordinators = new HashMap<>();
    private int keyCount;
    private boolean stopped;

    TransferWorkload(Cluster cluster, Recorder recorder, Workload workload) {
        this.cluster = cluster;
        this.recorder = recorder;
        this.workload = workload;
        events = cluster.environment.events;
        random = cluster.environment.createRandom("transfers");
        maxThinkMillis = drawLogUniform(random, 20, 600);
        stallProbability = drawElement(random, List.of(0.0, 0.02, 0.1));
        deathProbability = drawElement(random, List.of(0.0, 0.01, 0.05));
    }

    /** Starts the workers, which repeat no key of earlier ones. */
    void startWorkers() {
        stopped = false;
        keyedTransfers.clear();
        for (int count = random.nextInt(2, 6); count > 0; count--) {
            runWorker();
        }
    }

    void stop() {
        stopped = true;
    }

    /** Requires a sum of 0, unless an erasure or a loss has taken a wallet away. */
    void checkFinalSum(Function<Customer, List<StoredRecord>> recordReader) {
        List<Customer> customers = cluster.monitor.customers;
        if (isSumIntact() && customers.stream().allMatch(customer -> getOwner(customer) != TrackedMove.NOWHERE)) {
            checkSum(customers.stream()
                    .flatMap(customer -> recordReader.apply(customer).stream()
                            .filter(record -> record.getKey().equals(getWalletKey(customer))))
                    .map(StoredRecord::getValue));
        }
    }

    /** The searches of the recoveries must have each partial transfer among customers who have never left. */
    void auditRecoveries(Function<Customer, List<StoredRecord>> recordReader) {
        Set<Digest> reported = IntStream.range(0, Scenario.JURISDICTIONS.size())
                .filter(cluster.monitor::allowsSequenceGaps)
                .mapToObj(cluster::getRecoveryOperator)
                .flatMap(operator -> operator.searchResults.stream())
                .flatMap(result -> result.partialTransactions().stream())
                .flatMap(each -> each.customers().stream())
                .collect(Collectors.toSet());
        // Links expire when hours pass.
        List<Customer> residents = cluster.monitor.customers.stream()
                .filter(customer -> cluster.network.timeSkipCount == 0 && hasNeverLeft(customer))
                .toList();
        Set<ByteString> keys = residents.stream()
                .flatMap(customer -> recordReader.apply(customer).stream())
                .map(StoredRecord::getKey)
                .collect(Collectors.toSet());
        for (Transfer transfer : allTransfers) {
            long stateCount = transfer.parts().stream()
                    .filter(Requests::isWrite)
                    .map(part ->
                            keys.contains(part.getTransaction().getOperations(1).getKey()))
                    .distinct()
                    .count();
            if (stateCount > 1 && residents.containsAll(transfer.customers())) {
                cluster.environment.addCount("partial_transactions_verified", 1);
                Environment.require(
                        IntStream.range(0, transfer.parts().size())
                                .allMatch(index -> reported.contains(
                                        transfer.customers().get(index).digest())),
                        Invariant.RECOVERY,
                        () -> "the audit misses a customer of a partial transfer between " + transfer.customers());
            }
        }
    }

    private boolean hasNeverLeft(Customer customer) {
        CustomerHeader header = cluster.monitor.getTracker(customer).getLatestHeader(customer.issuer());
        return header != null && Customers.isResident(header) && header.getGeneration() == 0;
    }

    private void runWorker() {
        events.scheduleMillis(random.nextInt(maxThinkMillis), () -> {
            if (stopped) {
                return;
            }
            Transfer transfer = drawTransfer();
            int owner = getOwner(transfer.customers().getFirst());
            int jurisdiction = owner == TrackedMove.NOWHERE || drawChance(random, 0.03)
                    ? random.nextInt(Scenario.JURISDICTIONS.size())
                    : owner;
            Machine machine = drawElement(random, cluster.listClients(jurisdiction)).machine;
            coordinators
                    .computeIfAbsent(machine, this::startCoordinator)
                    .transactAcross(transfer.customers(), transfer.parts(), outcome -> {
                        if (outcome.failure() == null
                                && outcome.results().size() == cluster.monitor.customers.size()
                                && isSumIntact()) {
                            checkSum(outcome.results().stream()
                                    .map(result -> result.getResults(0).getValue()));
                        }
                        runWorker();
                    });
        });
    }

    private SimulatedCoordinator startCoordinator(Machine machine) {
        return new SimulatedCoordinator(cluster, recorder, machine, random.split(), (_, sender) -> {
            boolean stalls = !stopped && drawChance(random, stallProbability);
            events.scheduleMillis(stalls ? drawLogUniform(random, 50, 4_000) : 0, sender);
            if (!stopped && drawChance(random, deathProbability)) {
                events.scheduleMillis(
                        random.nextInt(3),
                        () -> Optional.ofNullable(coordinators.remove(machine)).ifPresent(SimulatedCoordinator::kill));
            }
        });
    }

    private Transfer drawTransfer() {
        long nowMillis = cluster.machines.getFirst().clock.getTrueMillis();
        keyedTransfers.removeIf(
                each -> nowMillis - each.firstUseMillis() >= ShardSettings.DEFAULT.idempotencyRetentionMillis());
        if (!keyedTransfers.isEmpty() && drawChance(random, 0.25)) {
            Transfer earlier = random.nextBoolean() ? keyedTransfers.getLast() : drawElement(random, keyedTransfers);
            if (drawChance(random, 0.85)) {
                return earlier;
            }
            List<Request> parts = new ArrayList<>(earlier.parts());
            parts.add(addLedgerEntry(earlier.customers().getLast(), parts.removeLast().toBuilder()));
            return new Transfer(earlier.customers(), parts, nowMillis);
        }
        boolean onlyReads = drawChance(random, 0.2);
        List<Customer> customers =
                drawCustomers(onlyReads ? Limits.MAX_PARTS : drawLogUniform(random, 2, MAX_PART_COUNT + 1));
        List<Request> parts = drawParts(customers, onlyReads);
        Transfer transfer = new Transfer(customers, parts, nowMillis);
        allTransfers.add(transfer);
        if (drawChance(random, onlyReads ? 0.1 : 0.6)) {
            String key = Markers.createContentsMarker(customers.getFirst().index()) + "transfer " + keyCount++;
            parts.set(
                    0,
                    parts.getFirst().toBuilder()
                            .setIdempotencyKey(ByteString.copyFromUtf8(key))
                            .build());
            keyedTransfers.add(transfer);
        }
        return transfer;
    }

    /** Draws at least two customers, usually of one jurisdiction. */
    private List<Customer> drawCustomers(int maxCount) {
        List<Customer> all = new ArrayList<>(cluster.monitor.customers);
        Collections.shuffle(all, random);
        List<Customer> neighbors = all.stream()
                .filter(customer -> getOwner(customer) != TrackedMove.NOWHERE)
                .map(customer -> all.stream()
                        .filter(other -> getOwner(other) == getOwner(customer))
                        .toList())
                .filter(each -> each.size() >= 2 && drawChance(random, 0.9))
                .findFirst()
                .orElse(all);
        return neighbors.subList(0, Math.min(maxCount, neighbors.size()));
    }

    private List<Request> drawParts(List<Customer> customers, boolean onlyReads) {
        long[] amounts = new long[customers.size()];
        for (int count = onlyReads ? 0 : amounts.length - 1; count > 0; count--) {
            int amount = random.nextInt(1, 1_000);
            int payerIndex = random.nextInt(amounts.length);
            amounts[payerIndex] -= amount;
            amounts[(payerIndex + random.nextInt(1, amounts.length)) % amounts.length] += amount;
        }
        List<Request> parts = new ArrayList<>();
        for (int index = 0; index < amounts.length; index++) {
            Customer customer = customers.get(index);
            Request.Builder part = customer.createRequest();
            Operation.Builder access =
                    part.getTransactionBuilder().addOperationsBuilder().setKey(getWalletKey(customer));
            if (amounts[index] != 0) {
                access.setType(OperationType.OPERATION_TYPE_ADD)
                        .setAmount(amounts[index])
                        .setMin(MIN_BALANCE);
            }
            parts.add(amounts[index] == 0 ? part.build() : addLedgerEntry(customer, part));
        }
        return parts;
    }

    private Request addLedgerEntry(Customer customer, Request.Builder part) {
        return part.mergeTransaction(workload.getGenerator(customer)
                        .createUnconditionalWrite()
                        .getTransaction())
                .build();
    }

    private void checkSum(Stream<ByteString> balances) {
        long sum = balances.filter(value -> !value.isEmpty())
                .mapToLong(value -> Long.parseLong(value.toStringUtf8()))
                .sum();
        Environment.require(sum == 0, Invariant.HISTORY, () -> "the sum of all wallets is " + sum + ", expected 0");
        cluster.environment.addCount("wallet_sums_verified", 1);
    }

    private boolean isSumIntact() {
        return IntStream.range(0, Scenario.JURISDICTIONS.size()).noneMatch(cluster.monitor::allowsSequenceGaps);
    }

    private int getOwner(Customer customer) {
        return cluster.monitor.getTracker(customer).getOwner();
    }

    static ByteString getWalletKey(Customer customer) {
        return ByteString.copyFromUtf8("account/wallet" + Markers.createContentsMarker(customer.index()));
    }
}
