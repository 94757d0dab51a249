package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.client.internal.TransactionCoordinator.Outcome;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.Requests;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.CreateCustomer;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.PlacementResult;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StartMove;
import io.domicile.protocol.wire.Transaction;
import io.domicile.protocol.wire.TransactionResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A {@link FaultScript} with a payer and a payee in different partitions, and a coordinator whose steps a test can hold. */
final class TransferScript {
    static final Predicate<Request> DECIDE = request -> request.getPart().hasDecide();
    static final Predicate<Request> RESOLVE =
            request -> request.getTransactionControl().hasResolve();
    static final long INITIAL_BALANCE = 100;

    final FaultScript script;
    final Customer payer;
    final Customer payee;
    final SimulatedCoordinator coordinator;
    private final List<Runnable> heldSteps = new ArrayList<>();
    private Predicate<Request> holdFilter = _ -> false;

    private TransferScript(FaultScript script) {
        this.script = script;
        payer = script.neighbors.getLast();
        payee = script.customer;
        coordinator = startCoordinator(EU);
    }

    /** Runs {@code steps} once the payer has {@link #INITIAL_BALANCE}. Both customers are at home in {@code eu-1}. */
    static void run(Consumer<TransferScript> steps) {
        run(ShardSettings.DEFAULT, steps);
    }

    static void run(ShardSettings settings, Consumer<TransferScript> steps) {
        run(ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT), settings, steps);
    }

    static void run(Topology topology, ShardSettings settings, Consumer<TransferScript> steps) {
        runWithoutPayee(topology, settings, transfers -> {
            transfers.script.initializeCustomer();
            steps.accept(transfers);
        });
    }

    static void runWithoutPayee(ShardSettings settings, Consumer<TransferScript> steps) {
        runWithoutPayee(ScaleSimulation.createTopology(1, FaultScript.PARTITION_COUNT), settings, steps);
    }

    static void runWithoutPayee(Topology topology, ShardSettings settings, Consumer<TransferScript> steps) {
        runWithNeighbors(topology, 2, settings, steps);
    }

    /** The payee does not exist, and the payer is the last neighbor. */
    static void runWithNeighbors(
            Topology topology, int neighborCount, ShardSettings settings, Consumer<TransferScript> steps) {
        FaultScript.runWithOnlyNeighbors(topology, neighborCount, settings, script -> {
            script.neighbors.forEach(neighbor -> script.recorder.recordAssumedCall(
                    neighbor,
                    Request.newBuilder().setCreateCustomer(CreateCustomer.getDefaultInstance()),
                    Response.newBuilder().setPlacement(PlacementResult.getDefaultInstance())));
            TransferScript transfers = new TransferScript(script);
            transfers.call(EU, transfers.payer, createAdd(transfers.payer, INITIAL_BALANCE));
            steps.accept(transfers);
        });
    }

    SimulatedCoordinator startCoordinator(int jurisdiction) {
        Cluster cluster = script.cluster;
        return new SimulatedCoordinator(
                cluster,
                script.recorder,
                cluster.listClients(jurisdiction).getLast().machine,
                cluster.environment.createRandom("coordinator " + script.getNowMillis()),
                (request, sender) -> {
                    if (holdFilter.test(request)) {
                        heldSteps.add(sender);
                    } else {
                        sender.run();
                    }
                });
    }

    /** Starts a payment of 10, and returns when its {@code step} is held. */
    CompletableFuture<Outcome<TransactionResult>> payUntil(Predicate<Request> step, String key) {
        holdFilter = step;
        CompletableFuture<Outcome<TransactionResult>> outcome = startPayment(coordinator, payer, payee, 10, key);
        script.waitUntil(() -> !heldSteps.isEmpty());
        holdFilter = _ -> false;
        return outcome;
    }

    void holdSteps(Predicate<Request> filter) {
        holdFilter = filter;
    }

    void releaseSteps() {
        heldSteps.forEach(Runnable::run);
        heldSteps.clear();
    }

    Outcome<TransactionResult> pay(long amount, String key) {
        return await(startPayment(coordinator, payer, payee, amount, key));
    }

    Outcome<TransactionResult> transact(String key, List<Request.Builder> parts) {
        return await(startTransaction(key, parts));
    }

    CompletableFuture<Outcome<TransactionResult>> startTransaction(String key, List<Request.Builder> parts) {
        List<Request> requests =
                new ArrayList<>(parts.stream().map(Request.Builder::build).toList());
        requests.addFirst(requests.removeFirst().toBuilder()
                .setIdempotencyKey(ByteString.copyFromUtf8(key))
                .build());
        List<Customer> customers = requests.stream()
                .flatMap(request -> script.cluster.monitor.customers.stream()
                        .filter(customer -> customer.digest().equals(Requests.getDigest(request))))
                .toList();
        CompletableFuture<Outcome<TransactionResult>> outcome = new CompletableFuture<>();
        coordinator.transactAcross(customers, requests, outcome::complete);
        return outcome;
    }

    static CompletableFuture<Outcome<TransactionResult>> startPayment(
            SimulatedCoordinator sender, Customer from, Customer to, long amount, String key) {
        CompletableFuture<Outcome<TransactionResult>> outcome = new CompletableFuture<>();
        sender.transactAcross(
                List.of(from, to),
                List.of(
                        createAdd(from, -amount)
                                .setIdempotencyKey(ByteString.copyFromUtf8(key))
                                .build(),
                        createAdd(to, amount).build()),
                outcome::complete);
        return outcome;
    }

    <T> T await(CompletableFuture<T> future) {
        script.waitUntil(future::isDone);
        return future.join();
    }

    CompletableFuture<Response> startCall(int jurisdiction, Customer customer, Request.Builder request) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        script.recorder.makeCall(
                script.cluster.listClients(jurisdiction).getLast(),
                customer,
                request.build(),
                call -> response.complete(call.response()));
        return response;
    }

    Response call(int jurisdiction, Customer customer, Request.Builder request) {
        return await(startCall(jurisdiction, customer, request));
    }

    void setAgentsPaused(boolean paused) {
        script.cluster.nodes.forEach(node -> node.skipsWorkRounds = paused);
    }

    /** Requires that exactly {@code amount} has gone from the payer to the payee, wherever they reside. */
    void assertPaid(long amount) {
        assertThat(List.of(readBalance(payer), readBalance(payee))).containsExactly(INITIAL_BALANCE - amount, amount);
    }

    long readBalance(Customer customer) {
        Response response =
                call(script.cluster.monitor.getTracker(customer).getOwner(), customer, createRead(customer));
        assertThat(response.getFailure().getDetail()).isEmpty();
        ByteString value = response.getTransaction().getResults(0).getValue();
        return value.isEmpty() ? 0 : Long.parseLong(value.toStringUtf8());
    }

    /** Returns the balance, or empty if {@code jurisdiction} refuses the customer. The read is not in the checked history. */
    Optional<Long> findBalance(int jurisdiction, Customer customer) {
        return Optional.of(await(script.startUnrecordedCall(
                        jurisdiction, createRead(customer).build())))
                .filter(Response::hasTransaction)
                .map(response -> response.getTransaction().getResults(0).getValue())
                .map(value -> value.isEmpty() ? 0 : Long.parseLong(value.toStringUtf8()));
    }

    /** Returns the sum of both balances, or empty if the payer or the payee is refused. */
    Optional<Long> findTotal(int payeeJurisdiction) {
        return findBalance(EU, payer)
                .flatMap(payerBalance -> findBalance(payeeJurisdiction, payee).map(balance -> payerBalance + balance));
    }

    CustomerHeader getHeader(Customer customer) {
        return script.cluster.monitor.getTracker(customer).getStoredHeader(EU);
    }

    static Request.Builder createRead(Customer customer) {
        return customer.createRequest().setTransaction(Transaction.newBuilder().addOperations(createAccess(customer)));
    }

    static Request.Builder createAdd(Customer customer, long amount) {
        Operation.Builder add = createAccess(customer)
                .setType(OperationType.OPERATION_TYPE_ADD)
                .setAmount(amount)
                .setMin(0);
        return customer.createRequest().setTransaction(Transaction.newBuilder().addOperations(add));
    }

    /** An empty {@code destination} erases the customer. */
    static Request.Builder createMove(Customer customer, String destination) {
        return customer.createRequest().setStartMove(StartMove.newBuilder().setDestinationJurisdiction(destination));
    }

    private static Operation.Builder createAccess(Customer customer) {
        return Operation.newBuilder()
                .setKey(ByteString.copyFromUtf8("balance" + Markers.createContentsMarker(customer.index())));
    }
}
