package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.core.catalog.MapEdits;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.DigestFilter;
import io.domicile.protocol.Digester;
import io.domicile.protocol.wire.CreateCustomer;
import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.ShardStatusQuery;
import io.domicile.protocol.wire.StartMove;
import io.domicile.protocol.wire.Transaction;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Takes {@code eu} through failures and the operator's work. Each partition has more customers, and each backlog more
 * entries, than one step may visit. Messages are 1/64 of their real size, and so are the batches that follow from it.
 */
final class ManyCustomersScenario {
    private static final int PARTITION_COUNT = 2;
    private static final int CUSTOMER_COUNT = PARTITION_COUNT * StepWork.MAX_ELEMENT_COUNT * 3 / 2;
    private static final int MAX_OUTSTANDING_CALLS = 16;
    private static final int STATUS_INTERVAL_MILLIS = 500;
    private static final int MAP_PROPAGATION_MILLIS = 5_000;
    private static final int REPLAY_WAIT_MILLIS = 32_000;
    private static final SegmentStoreSettings STORE_SETTINGS =
            new SegmentStoreSettings(1 << 20, 4_096, 512, 16_384, 4, 1 << 20, 32_768);
    private static final ShardSettings SETTINGS = FaultScript.createSettings(ShardSettings.DEFAULT.chunkBytes() / 64);

    /** Runs the given number of phases, and returns {@link StepWork#describeViolations}. */
    static final class Runner implements LongFunction<String> {
        @Override
        public String apply(long phaseCount) {
            FaultScript.runWithoutCustomer(
                    ScaleSimulation.createTopology(1, PARTITION_COUNT),
                    SETTINGS,
                    script -> new ManyCustomersScenario(script).runPhases(phaseCount));
            return StepWork.describeViolations();
        }
    }

    private record Phase(String name, Runnable action) {}

    private final FaultScript script;
    private final List<Customer> customers;

    private ManyCustomersScenario(FaultScript script) {
        this.script = script;
        Digester digester = new Digester(new byte[32]);
        customers = IntStream.range(0, CUSTOMER_COUNT)
                .mapToObj(index -> new Customer(index, "eu:" + index, digester.computeDigest("eu:" + index), EU))
                .toList();
        customers.forEach(customer -> script.cluster.monitor.unmarkedDigests.add(customer.digest()));
    }

    private void runPhases(long phaseCount) {
        pollStatus();
        List<Phase> phases = List.of(
                new Phase("creation", this::createCustomers),
                new Phase("a restart", this::restartWithLongLog),
                new Phase("a takeover and a backlog", this::catchUpFromLog),
                new Phase("checkpoints and a merge", this::catchUpByMerge),
                new Phase("a rebuild", this::rebuildNode),
                new Phase("a move", this::moveCustomer),
                new Phase("a change of nodes", this::replaceNode),
                new Phase("a recovery", this::recoverJurisdiction),
                new Phase("erasures", this::eraseCustomers));
        phases.stream().limit(phaseCount).forEach(phase -> {
            StepWork.setPhase(phase.name);
            phase.action.run();
        });
    }

    private void pollStatus() {
        Request request = Request.newBuilder()
                .setGetShardStatus(ShardStatusQuery.getDefaultInstance())
                .build();
        script.cluster.nodes.stream().filter(SimulatedNode::isRunning).forEach(node -> script.askNode(node, request));
        script.cluster.environment.events.scheduleMillis(STATUS_INTERVAL_MILLIS, this::pollStatus);
    }

    private void createCustomers() {
        script.cluster.storeSettings = STORE_SETTINGS;
        restartNodes(SETTINGS);
        assertThat(script.call(EU, script.createCustomer(0)).hasPlacement()).isTrue();
        callEach(
                script,
                customers,
                customer -> customer.createRequest()
                        .setCreateCustomer(CreateCustomer.newBuilder()
                                .setCustomerId(customer.id())
                                .setHome(0)));
    }

    /** No checkpoint has saved the customers, so the log has all of them. */
    private void restartWithLongLog() {
        restartNodes(SETTINGS);
        script.runForMillis(REPLAY_WAIT_MILLIS);
    }

    /** The backlog spans two terms. */
    private void catchUpFromLog() {
        restartNodes(SETTINGS.withBufferBytes(256 << 10, SETTINGS.retainedLogBytes()));
        writeRecords("document", 500);
        SimulatedNode home = script.getNode(EU, 0);
        home.holdDown(true);
        writeRecords("value", 16);
        script.cutLinks((from, _) -> from.jurisdiction == EU);
        script.runForMillis(1_000);
        script.healLinks();
        script.write(EU, "key", "new");
        home.release();
        script.waitUntilSettled();
        assertThat(script.getCounter(home, "merges_started")).isZero();
    }

    private void catchUpByMerge() {
        restartNodes(SETTINGS.withBufferBytes(256 << 10, 2 << 20, 0));
        SimulatedNode follower = script.getNode(EU, 2);
        follower.holdDown(true);
        writeRecords("value", 200);
        follower.release();
        writeRecords("value", 16);
        script.waitUntilSettled();
        assertThat(script.getCounter(follower, "merges_started")).isPositive();
        assertThat(script.getCounter(script.getNode(EU, 0), "partial_checkpoints"))
                .isPositive();
    }

    private void rebuildNode() {
        replaceDisk(script.getNode(EU, 1));
        script.waitUntilSettled();
        checkCustomerCounts();
    }

    private void moveCustomer() {
        script.waitForMove(script.startMove(EU, US), MoveState.MOVE_STATE_DONE);
    }

    private void replaceNode() {
        SimulatedNode drained = DrainTest.startDrain(script, 0);
        new MapEditor(script.cluster, EU)
                .addEdit(
                        "remove",
                        false,
                        (topology, view) -> MapEdits.removeNode(topology, drained.machine.name, view, false));
        script.waitUntil(() -> !script.cluster.nodes.contains(drained));
        script.runForMillis(MAP_PROPAGATION_MILLIS);
        script.waitUntilSettled();
        checkCustomerCounts();
    }

    private void recoverJurisdiction() {
        List<SimulatedNode> lostNodes = List.of(script.getNode(EU, 1), script.getNode(EU, 2));
        lostNodes.forEach(ManyCustomersScenario::replaceDisk);
        script.recoverJurisdiction(EU, () -> {});
        checkCustomerCounts();
    }

    /** The erasures stay unfinished while a holder is down, and a new leader resumes them. */
    private void eraseCustomers() {
        restartNodes(SETTINGS);
        SimulatedNode holder = script.getNode(EU, 0);
        holder.holdDown(true);
        int erasedCount = CUSTOMER_COUNT * 3 / 8;
        callEach(
                script,
                customers.subList(0, erasedCount),
                customer -> customer.createRequest().setStartMove(StartMove.getDefaultInstance()));
        holder.release();
        script.waitUntilSettled();
        script.waitUntil(() ->
                holder.findShard(0).store.getCustomersWithUnfinishedMoves().isEmpty());
        checkNonResidentFilter(holder, erasedCount);
    }

    /** The erased customers exceed the filter's first size. */
    private void checkNonResidentFilter(SimulatedNode node, int erasedCount) {
        Request request = Request.newBuilder()
                .setGetNonResidents(Empty.getDefaultInstance())
                .build();
        script.waitUntil(() ->
                script.await(script.askNode(node, request)).getNonResidents().hasFilter());
        DigestFilter filter = DigestFilter.fromMessage(
                script.await(script.askNode(node, request)).getNonResidents().getFilter());
        Predicate<Customer> isMatched = customer ->
                filter.mayContain(customer.digest().high(), customer.digest().low());

        assertThat(customers.subList(0, erasedCount))
                .filteredOn(customer -> script.cluster.scenario.topology().getPartition(customer.digest()) == 0)
                .allMatch(isMatched);
        assertThat(customers.subList(erasedCount, CUSTOMER_COUNT))
                .filteredOn(isMatched)
                .hasSizeLessThan((CUSTOMER_COUNT - erasedCount) / 100);
    }

    private static void replaceDisk(SimulatedNode node) {
        node.holdDown(true);
        node.replaceDevice(true);
        node.release();
    }

    private void restartNodes(ShardSettings settings) {
        for (SimulatedNode node : script.cluster.listNodes(EU)) {
            node.holdDown(true);
            node.shardSettings = settings;
            node.release();
        }
        script.waitUntilSettled();
    }

    private void checkCustomerCounts() {
        script.waitUntil(() -> script.cluster.listNodes(EU).stream()
                .allMatch(node -> node.findShard(0).store.getCustomerCount() > CUSTOMER_COUNT));
    }

    private void writeRecords(String key, int valueBytes) {
        Operation.Builder put = Operation.newBuilder()
                .setType(OperationType.OPERATION_TYPE_PUT)
                .setKey(ByteString.copyFromUtf8(key))
                .setValue(ByteString.copyFromUtf8("v".repeat(valueBytes)));
        callEach(
                script,
                customers,
                customer -> customer.createRequest()
                        .setTransaction(Transaction.newBuilder().addOperations(put)));
    }

    static void callEach(
            FaultScript script, List<Customer> selected, Function<Customer, Request.Builder> requestFactory) {
        Queue<CompletableFuture<Response>> calls = new ArrayDeque<>();
        for (Customer customer : selected) {
            calls.add(script.startUnrecordedCall(requestFactory.apply(customer).build()));
            if (calls.size() == MAX_OUTSTANDING_CALLS) {
                awaitSuccess(script, calls.remove());
            }
        }
        calls.forEach(call -> awaitSuccess(script, call));
    }

    private static void awaitSuccess(FaultScript script, CompletableFuture<Response> call) {
        assertThat(script.await(call)).matches(response -> !response.hasFailure());
    }
}
