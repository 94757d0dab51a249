package io.domicile.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.client.ShardReport;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.runtime.SteadyClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.CreateCustomer;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.MoveReference;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.MoveStatus;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Rehome;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RequestId;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StartMove;
import io.domicile.protocol.wire.Transaction;
import io.domicile.server.admin.JurisdictionHealth;
import io.domicile.testing.history.HistoryChecker;
import io.domicile.testing.simulation.Environment.TraceLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A simulated cluster that a test drives step by step, with one customer whose home is {@code eu-1}. The simulator's
 * invariants hold throughout, and the history is checked at the end.
 */
final class FaultScript {
    static final int EU = 0;
    static final int US = 1;
    static final int BR = 2;
    static final int PARTITION_COUNT = 6;

    private static final int TIMEOUT_MILLIS = 90_000;
    private static final int POLL_MILLIS = 2;

    final Customer customer;

    /** It yields the digest of {@link #customer}, but not those of the neighbors. */
    final byte[] clusterSecret = new byte[32];

    final Cluster cluster;

    /** Further customers, in consecutive partitions from that of {@link #customer} on. */
    final List<Customer> neighbors;

    private final Environment environment;
    final Recorder recorder;
    private final List<Runnable> linkRepairs = new ArrayList<>();
    private long lastRequestIdMillis;

    /** Each poll of {@link #waitUntilSettled} reads the status of every shard. */
    int settlePollMillis = POLL_MILLIS;

    /** Drives a cluster that a seed has drawn. */
    FaultScript(Cluster cluster, Recorder recorder) {
        this.cluster = cluster;
        this.recorder = recorder;
        environment = cluster.environment;
        customer = cluster.monitor.customers.getFirst();
        neighbors = cluster.monitor.customers.stream().skip(1).toList();
    }

    private FaultScript(Topology topology, ShardSettings settings, List<Integer> growingJurisdictions) {
        this(topology, settings, growingJurisdictions, 0);
    }

    private FaultScript(
            Topology topology, ShardSettings settings, List<Integer> growingJurisdictions, int neighborCount) {
        environment = new Environment(1, TraceLevel.NONE, System.out);
        recorder = new Recorder(environment);
        SplittableRandom random = environment.createRandom("customers");
        customer = Stream.generate(() -> Customer.drawCustomers(random, 1, /* haveSameIssuer= */ false, clusterSecret)
                        .getFirst())
                .filter(candidate -> candidate.issuer() == EU)
                .findFirst()
                .orElseThrow();
        Scenario scenario = ScaleSimulation.createScenario(
                topology, settings, new Scenario.Load(1, 0, 1, 1, 0, 0, 0, 0, 0), growingJurisdictions);
        neighbors = IntStream.rangeClosed(1, neighborCount)
                .mapToObj(index -> new Customer(
                        index,
                        "eu:neighbor-" + index,
                        new Digest(
                                customer.digest().high() + (index - 1) * Long.divideUnsigned(-1, PARTITION_COUNT),
                                customer.digest().low() + index),
                        EU))
                .toList();
        cluster = new Cluster(
                environment,
                scenario,
                new Monitor(
                        environment,
                        Stream.concat(Stream.of(customer), neighbors.stream()).toList()));
    }

    /** Runs {@code steps} on a settled cluster in which the customer does not exist yet. */
    static void runWithoutCustomer(Consumer<FaultScript> steps) {
        runWithoutCustomer(ShardSettings.DEFAULT, steps);
    }

    private static void runWithoutCustomer(ShardSettings settings, Consumer<FaultScript> steps) {
        runWithoutCustomer(ScaleSimulation.createTopology(1, PARTITION_COUNT), settings, steps);
    }

    static void runWithoutCustomer(Topology topology, ShardSettings settings, Consumer<FaultScript> steps) {
        runFromFirstStart(topology, settings, script -> {
            script.waitUntilSettled();
            steps.accept(script);
        });
    }

    static void runFromFirstStart(Topology topology, ShardSettings settings, Consumer<FaultScript> steps) {
        runScript(new FaultScript(topology, settings, List.of(EU)), steps);
    }

    /** Runs {@code steps} from the first start of a cluster that has spare machines in the two other jurisdictions. */
    static void runWithSparesAbroad(Consumer<FaultScript> steps) {
        runScript(
                new FaultScript(
                        ScaleSimulation.createTopology(1, PARTITION_COUNT), ShardSettings.DEFAULT, List.of(US, BR)),
                steps);
    }

    /** Like {@link #run}, with {@link #neighbors} that are at home in {@code eu-1} too. */
    static void runWithNeighbors(int neighborCount, ShardSettings settings, Consumer<FaultScript> steps) {
        runWithOnlyNeighbors(neighborCount, settings, script -> {
            script.initializeCustomer();
            steps.accept(script);
        });
    }

    /** Like {@link #runWithNeighbors}, but {@link #customer} does not exist yet. */
    static void runWithOnlyNeighbors(int neighborCount, ShardSettings settings, Consumer<FaultScript> steps) {
        runWithOnlyNeighbors(ScaleSimulation.createTopology(1, PARTITION_COUNT), neighborCount, settings, steps);
    }

    static void runWithOnlyNeighbors(
            Topology topology, int neighborCount, ShardSettings settings, Consumer<FaultScript> steps) {
        runScript(new FaultScript(topology, settings, List.of(EU), neighborCount), script -> {
            script.waitUntilSettled();
            for (Customer each : script.neighbors) {
                Request.Builder creation = each.createRequest()
                        .setCreateCustomer(CreateCustomer.newBuilder().setCustomerId(each.id()));
                assertThat(script.await(script.startUnrecordedCall(creation.build()))
                                .hasPlacement())
                        .isTrue();
            }

            steps.accept(script);
        });
    }

    /** Like {@link #runWithoutCustomer}, with one of {@link #neighbors}, which does not exist yet either. */
    static void runWithUncreatedNeighbor(Consumer<FaultScript> steps) {
        Topology topology = ScaleSimulation.createTopology(1, PARTITION_COUNT);
        runScript(new FaultScript(topology, ShardSettings.DEFAULT, List.of(EU), 1), script -> {
            script.waitUntilSettled();
            steps.accept(script);
        });
    }

    private static void runScript(FaultScript script, Consumer<FaultScript> steps) {
        LogCapture.runCapturing(_ -> {}, () -> {
            script.cluster.nodes.forEach(SimulatedNode::start);
            steps.accept(script);
            script.waitUntil(() -> script.recorder.getOutstandingCount() == 0);
        });
        assertThat(HistoryChecker.findViolations(
                        script.cluster.monitor.selectIntactHistory(script.recorder.getHistory())))
                .isEmpty();
    }

    /** Runs {@code steps} on a settled cluster in which the customer's record "key" has the value "old". */
    static void run(Consumer<FaultScript> steps) {
        run(ShardSettings.DEFAULT, steps);
    }

    static void run(ShardSettings settings, Consumer<FaultScript> steps) {
        runWithoutCustomer(settings, script -> {
            script.initializeCustomer();
            steps.accept(script);
        });
    }

    /** Like {@link #run}, in a cluster whose active level is {@code featureLevel}. */
    static void runAtLevel(int featureLevel, Consumer<FaultScript> steps) {
        runWithoutCustomer(
                ScaleSimulation.createTopology(1, PARTITION_COUNT, featureLevel), ShardSettings.DEFAULT, script -> {
                    script.initializeCustomer();
                    steps.accept(script);
                });
    }

    /** Like {@link #run}, in a cluster whose first disks all have id 1. */
    static void runWithLegacyDiskIds(int nodesPerRegion, Consumer<FaultScript> steps) {
        FaultScript script = new FaultScript(
                ScaleSimulation.createTopology(nodesPerRegion, PARTITION_COUNT), ShardSettings.DEFAULT, List.of(EU));
        script.cluster.nodes.forEach(SimulatedNode::assignLegacyDiskId);
        runScript(script, _ -> {
            script.waitUntilSettled();
            script.initializeCustomer();
            steps.accept(script);
        });
    }

    void initializeCustomer() {
        assertThat(call(EU, createCustomer(0)).hasPlacement()).isTrue();
        write(EU, "key", "old");
    }

    /** Returns the default settings with another chunk size. */
    static ShardSettings createSettings(int chunkBytes) {
        return createSettings(chunkBytes, ShardSettings.DEFAULT.checkpointBytes());
    }

    static ShardSettings createSettings(int chunkBytes, long checkpointBytes) {
        ShardSettings defaults = ShardSettings.DEFAULT;
        return new ShardSettings(
                defaults.supportMillis(),
                checkpointBytes,
                defaults.retainedLogBytes(),
                chunkBytes,
                defaults.maxPendingRequests(),
                defaults.maxTransfers(),
                defaults.idempotencyRetentionMillis(),
                defaults.homeFollowMillis(),
                defaults.scrubIntervalMillis(),
                defaults.busyRequestRate(),
                defaults.maxBacklogBytes());
    }

    /** Returns settings with which a shard saves its store soon after each change. */
    static ShardSettings createCheckpointingSettings() {
        return createSettings(ShardSettings.DEFAULT.chunkBytes(), 2_000);
    }

    /** Returns the first node of a region. */
    SimulatedNode getNode(int jurisdiction, int region) {
        return cluster.listNodes(jurisdiction).stream()
                .filter(node -> node.machine.region == region)
                .findFirst()
                .orElseThrow();
    }

    long getNowMillis() {
        return environment.events.getNowMillis();
    }

    void runForMillis(long durationMillis) {
        environment.events.runForMillis(durationMillis);
    }

    void waitUntil(BooleanSupplier condition) {
        waitUntil(POLL_MILLIS, condition);
    }

    private void waitUntil(int pollMillis, BooleanSupplier condition) {
        long deadlineMillis = getNowMillis() + TIMEOUT_MILLIS;
        while (!condition.getAsBoolean()) {
            assertThat(getNowMillis()).as("simulated time").isLessThan(deadlineMillis);
            runForMillis(pollMillis);
        }
    }

    void waitUntilSettled() {
        waitUntil(
                settlePollMillis,
                () -> cluster.nodes.stream()
                                .allMatch(node -> node.isRunning()
                                        && listGroups(node).stream()
                                                .allMatch(group -> group.getCaughtUp()
                                                        && !group.getReconciling()
                                                        && group.getLeaderRegion() == group.getHome()))
                        && IntStream.range(0, Scenario.JURISDICTIONS.size())
                                .mapToObj(cluster::getRecoveryOperator)
                                .allMatch(operator -> operator.skipsSearch || !operator.isSearchPending()));
    }

    List<GroupStatus> listGroups(SimulatedNode node) {
        return node.getShards().stream()
                .flatMap(shard -> shard.getStatus().getGroupsList().stream())
                .toList();
    }

    /** Returns what {@code status} would report for {@code eu}. */
    JurisdictionHealth getHealth() {
        List<ShardReport> reports = cluster.listNodes(EU).stream()
                .filter(SimulatedNode::isRunning)
                .map(node -> new ShardReport(
                        node.machine.name,
                        "eu-" + (node.machine.region + 1),
                        0,
                        Optional.of(node.findShard(0).getStatus()),
                        List.of(),
                        Optional.empty()))
                .toList();
        return JurisdictionHealth.create(cluster.maps.getTopology(), "eu", reports);
    }

    long countLedGroups(SimulatedNode node) {
        return listGroups(node).stream()
                .filter(group -> group.hasLeaderRegion() && group.getLeaderRegion() == node.machine.region)
                .count();
    }

    long getCounter(SimulatedNode node, String name) {
        return node.findShard(0).getStatus().getCountersOrThrow(name);
    }

    long sumCounters(int jurisdiction, String name) {
        return cluster.listNodes(jurisdiction).stream()
                .filter(SimulatedNode::isRunning)
                .mapToLong(node -> getCounter(node, name))
                .sum();
    }

    /** Lets the followers apply the last change, and returns whether any node of {@code eu} has a record of {@link #customer} under {@code key}. */
    boolean hasStoredRecord(ByteString key) {
        runForMillis(500);
        return cluster.listNodes(EU).stream()
                .anyMatch(node -> node.findShard(0).store.getRecord(customer.digest(), key) != null);
    }

    void cutLinks(BiPredicate<Machine, Machine> selector) {
        for (Machine from : cluster.machines) {
            for (Machine to : cluster.machines) {
                if (from != to && selector.test(from, to)) {
                    cluster.network.cutLink(from, to);
                    linkRepairs.add(() -> cluster.network.healLink(from, to));
                }
            }
        }
    }

    void healLinks() {
        linkRepairs.forEach(Runnable::run);
        linkRepairs.clear();
    }

    CompletableFuture<Response> startCall(SimulatedClient client, Request request) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        recorder.makeCall(client, customer, request, call -> response.complete(call.response()));
        return response;
    }

    /** Sends a request through a client of {@code eu}, and leaves it out of the checked history. */
    CompletableFuture<Response> startUnrecordedCall(Request request) {
        return startUnrecordedCall(EU, request);
    }

    CompletableFuture<Response> startUnrecordedCall(int jurisdiction, Request request) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        cluster.listClients(jurisdiction).getFirst().submit(request, null, response::complete);
        return response;
    }

    Response await(CompletableFuture<Response> response) {
        waitUntil(response::isDone);
        return response.join();
    }

    Response call(int jurisdiction, Request request) {
        return await(startCall(cluster.listClients(jurisdiction).getFirst(), request));
    }

    /** Hands a request to one node, past the client's routing. A paused node gets it when it resumes. */
    CompletableFuture<Response> askNode(SimulatedNode node, Request request) {
        CompletableFuture<Response> response = new CompletableFuture<>();
        SimulatedShard shard = node.findShard(0);
        shard.execute(() -> shard.receiveRequest(request, response::complete));
        return response;
    }

    /** Like {@link #askNode}, with a request id that is newer than all earlier ones, so that the node asks for no clock reading. */
    CompletableFuture<Response> askNodeWithNewId(SimulatedNode node, Request.Builder request) {
        long createdAtMillis = node.machine.clock.getWallMillis() + SteadyClock.MAX_ATTEMPT_DELAY_MILLIS / 2;
        lastRequestIdMillis = Math.max(lastRequestIdMillis + 1, createdAtMillis);
        return askNode(
                node,
                request.setRequestId(RequestId.newBuilder().setCreatedAtMillis(lastRequestIdMillis))
                        .build());
    }

    Request createCustomer(int home) {
        return customer.createRequest()
                .setCreateCustomer(
                        CreateCustomer.newBuilder().setCustomerId(customer.id()).setHome(home))
                .build();
    }

    Request createRehome(int home) {
        return customer.createRequest()
                .setRehome(Rehome.newBuilder().setHome(home))
                .build();
    }

    /** The key carries the customer's marker, so that the residency checks see it. */
    Operation.Builder createOperation(OperationType type, String key) {
        return Operation.newBuilder()
                .setType(type)
                .setKey(ByteString.copyFromUtf8(key + Markers.createContentsMarker(customer.index())));
    }

    Request createTransaction(Operation.Builder operation) {
        return customer.createRequest()
                .setTransaction(Transaction.newBuilder().addOperations(operation))
                .build();
    }

    Request createGet(String key) {
        return createTransaction(createOperation(OperationType.OPERATION_TYPE_GET, key));
    }

    Request createPut(String key, String value) {
        return createTransaction(
                createOperation(OperationType.OPERATION_TYPE_PUT, key).setValue(ByteString.copyFromUtf8(value)));
    }

    void write(int jurisdiction, String key, String value) {
        assertThat(call(jurisdiction, createPut(key, value)).getResultCase())
                .isEqualTo(Response.ResultCase.TRANSACTION);
    }

    String read(int jurisdiction, String key) {
        return call(jurisdiction, createGet(key))
                .getTransaction()
                .getResults(0)
                .getValue()
                .toStringUtf8();
    }

    /** Starts a move, and returns its attempt number. */
    int startMove(int source, int destination) {
        StartMove.Builder move =
                StartMove.newBuilder().setDestinationJurisdiction(Scenario.JURISDICTIONS.get(destination));
        return MoveId.parse(
                        call(source, customer.createRequest().setStartMove(move).build())
                                .getMove()
                                .getMoveId())
                .attempt();
    }

    void abortMove(int source, int attempt) {
        call(
                source,
                customer.createRequest()
                        .setAbortMove(MoveReference.newBuilder().setAttempt(attempt))
                        .build());
    }

    MoveStatus getMove(int source, int attempt) {
        return call(
                        source,
                        customer.createRequest()
                                .setGetMove(MoveReference.newBuilder().setAttempt(attempt))
                                .build())
                .getMove();
    }

    /** Asks the source, for a customer whose moves the simulator no longer tracks. */
    void waitForMoveReport(int source, int attempt, MoveState expectedState) {
        waitUntil(() -> getMove(source, attempt).getState() == expectedState);
    }

    /** Runs {@code region recover} to its end, and then {@code endLoss}. */
    void recoverJurisdiction(int jurisdiction, Runnable endLoss) {
        cluster.getRecoveryOperator(jurisdiction).start();
        waitUntilSettled();
        runForMillis(RecoveryOperator.POLL_MILLIS);
        endLoss.run();
    }

    void waitForMove(int attempt, MoveState expectedState) {
        waitUntil(() -> cluster.monitor.getTracker(customer).findMove(attempt).state == expectedState);
    }
}
