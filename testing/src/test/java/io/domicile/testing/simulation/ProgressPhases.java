package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Draws.drawElement;

import com.google.protobuf.ByteString;
import io.domicile.core.host.ShardSettings;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.LegalHold;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StartMove;
import io.domicile.protocol.wire.Transaction;
import io.domicile.storage.segment.format.Descriptor;
import io.domicile.storage.segment.format.Segment;
import io.domicile.testing.simulation.Environment.TraceLevel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Demands progress under conditions that do not end: a load without think time, and full disks. It follows the history check, so
 * only the {@link Monitor} checks its calls.
 */
final class ProgressPhases {
    private static final int TIMEOUT_MILLIS = 30_000;
    private static final int RETRY_MILLIS = 100;
    private static final int PAYMENT_WORKER_COUNT = 4;
    private static final int AGENT_STEPS_PER_TICK = 10;
    private static final int TTL_SECONDS = 1;
    private static final int MAX_FULL_MILLIS_BEFORE_ERASURE = 5_000;

    private final Cluster cluster;
    private final Environment environment;
    private final LivenessChecker liveness;
    private final List<SimulatedBackupAgent> agents;
    private final Recorder recorder;
    private final SplittableRandom random;
    private final List<Customer> residents = new ArrayList<>();
    private final Map<Machine, SimulatedCoordinator> coordinators = new HashMap<>();
    private int paymentCount;
    private boolean hasLoad;

    ProgressPhases(Cluster cluster, LivenessChecker liveness, List<SimulatedBackupAgent> agents) {
        this.cluster = cluster;
        this.liveness = liveness;
        this.agents = agents;
        environment = cluster.environment;
        recorder = new Recorder(environment);
        random = environment.createRandom("progress");
        cluster.monitor.customers.stream()
                .filter(customer -> getOwner(customer) != TrackedMove.NOWHERE)
                .forEach(residents::add);
        Collections.shuffle(residents, random);
    }

    /** Up to two residents are written, and pay each other, so that the payer is almost always locked. */
    void runUnderLoad() {
        if (residents.isEmpty()) {
            return;
        }
        environment.trace(TraceLevel.EVENTS, () -> "PHASE: progress under sustained load");
        restartWithDefaultChunks();
        // With the smallest drawn pageBytes, one step per tick limits the rewrite of a history to 10 KB/s.
        agents.forEach(agent -> agent.maxBackgroundStepsPerTick = AGENT_STEPS_PER_TICK);
        List<Customer> customers = residents.subList(0, Math.min(2, residents.size()));
        Customer payer = customers.getFirst();
        customers.forEach(this::removeHolds);
        hasLoad = true;
        customers.forEach(customer -> runWorker(callback -> sendRequest(
                customer, createIncrement(customer), response -> callback.accept(response.hasTransaction()))));
        if (customers.size() > 1) {
            if (getOwner(customers.getLast()) != getOwner(payer)) {
                awaitMove("move", customers.getLast(), createMove(getOwner(payer)));
            }
            for (int count = 0; count < PAYMENT_WORKER_COUNT; count++) {
                runWorker(callback -> sendPayment(customers, callback));
            }
            awaitPayment();
            awaitAbandonedLock(customers);
        }
        Customer customer = drawElement(random, customers);
        awaitExpiry(customers);
        awaitMove("purge", customer, createMove(getOwner(customer)).setPurge(true));
        awaitRestorePoints(customer);
        if (customers.size() > 1) {
            awaitPayment();
        }
        customer = drawElement(random, customers);
        awaitMove("move", customer, createMove((getOwner(customer) + 1) % Scenario.JURISDICTIONS.size()));
        hasLoad = false;
        liveness.waitUntilResolved(
                TIMEOUT_MILLIS, () -> recorder.getOutstandingCount() == 0 ? null : "a call has not ended");
    }

    /** Fills the disks of all nodes of a resident's jurisdiction, and erases it. */
    void runOnFullDisks() {
        if (residents.isEmpty()) {
            return;
        }
        Customer customer = residents.getFirst();
        liveness.awaitSettledCluster();
        environment.trace(TraceLevel.EVENTS, () -> "PHASE: an erasure on full disks");
        for (SimulatedNode node : cluster.listNodes(getOwner(customer))) {
            Device device = node.getDevice();
            environment.trace(TraceLevel.EVENTS, () -> device + " is full");
            device.disk.setCapacityBytes(random.nextBoolean() ? 0 : device.disk.getUsedBytes());
        }
        environment.events.runForMillis(random.nextInt(MAX_FULL_MILLIS_BEFORE_ERASURE));
        int jurisdiction = getOwner(customer);
        environment.events.scheduleMillis(TIMEOUT_MILLIS / 3, () -> {
            if (exceedsSegment(jurisdiction, customer)) {
                environment.addCount("progress.disks_enlarged", 1);
                cluster.listNodes(jurisdiction)
                        .forEach(node -> node.getDevice().disk.setCapacityBytes(Long.MAX_VALUE));
            }
        });
        awaitMove("erasure_on_full_disks", customer, StartMove.newBuilder());
    }

    /** No spare holds a descriptor above a segment's capacity. That is 16 MiB by default, but a header can exceed a drawn one. */
    private boolean exceedsSegment(int jurisdiction, Customer customer) {
        CustomerHeader header = cluster.monitor.getTracker(customer).getLatestHeader(jurisdiction);
        return Descriptor.REMOVAL_BYTES + header.getSerializedSize()
                > Segment.computeCapacityBytes(cluster.storeSettings.segmentBytes());
    }

    /** A drawn chunk size can limit the feed to one change per round trip, so that its lag would grow without any bug. */
    private void restartWithDefaultChunks() {
        ShardSettings drawn = cluster.scenario.shardSettings();
        for (SimulatedNode node : cluster.nodes) {
            node.shardSettings = new ShardSettings(
                    drawn.supportMillis(),
                    drawn.checkpointBytes(),
                    drawn.retainedLogBytes(),
                    ShardSettings.DEFAULT.chunkBytes(),
                    drawn.maxPendingRequests(),
                    drawn.maxTransfers(),
                    drawn.idempotencyRetentionMillis(),
                    drawn.homeFollowMillis(),
                    drawn.scrubIntervalMillis(),
                    drawn.busyRequestRate(),
                    drawn.maxBacklogBytes());
            node.crash(/* losesPower= */ false);
        }
        liveness.awaitSettledCluster();
    }

    private void removeHolds(Customer customer) {
        Request listing = customer.createRequest()
                .setListHolds(Empty.getDefaultInstance())
                .build();
        for (LegalHold hold : awaitResponse("hold_listing", customer, listing, Response::hasHoldList)
                .getHoldList()
                .getHoldsList()) {
            awaitResponse(
                    "hold_removal",
                    customer,
                    customer.createRequest().setRemoveHold(hold).build(),
                    response -> !response.hasFailure());
        }
    }

    /** Repeats {@code call}, which reports whether it has succeeded, while the load lasts. */
    private void runWorker(Consumer<Consumer<Boolean>> call) {
        if (hasLoad) {
            call.accept(hasSucceeded ->
                    environment.events.scheduleMillis(hasSucceeded ? 0 : RETRY_MILLIS, () -> runWorker(call)));
        }
    }

    private void sendPayment(List<Customer> customers, Consumer<Boolean> callback) {
        coordinators
                .computeIfAbsent(
                        drawClient(customers.getFirst()).machine,
                        machine -> new SimulatedCoordinator(
                                cluster, recorder, machine, random.split(), (_, sender) -> sender.run()))
                .transactAcross(customers, createParts(customers), outcome -> {
                    paymentCount += outcome.failure() == null ? 1 : 0;
                    callback.accept(outcome.failure() == null);
                });
    }

    private void awaitPayment() {
        int previousCount = paymentCount;
        awaitProgress("payment", () -> paymentCount > previousCount ? null : "none has committed");
    }

    /** A coordinator dies after the payer's prepare. The lock must end for other payments, writes and reads. */
    private void awaitAbandonedLock(List<Customer> customers) {
        Customer payer = customers.getFirst();
        CompletableFuture<Void> decide = new CompletableFuture<>();
        SimulatedCoordinator coordinator = new SimulatedCoordinator(
                cluster, recorder, drawClient(payer).machine, random.split(), (request, sender) -> {
                    if (request.hasTransaction()
                            && request.getDigestHigh()
                                    == customers.getLast().digest().high()) {
                        decide.complete(null);
                    } else {
                        sender.run();
                    }
                });
        runWorker(callback -> {
            if (!decide.isDone()) {
                coordinator.transactAcross(customers, createParts(customers), _ -> callback.accept(false));
            }
        });
        awaitProgress("prepare", () -> decide.isDone() ? null : payer + " is not locked");
        coordinator.kill();
        awaitResponse("write", payer, createIncrement(payer), Response::hasTransaction);
        awaitResponse("read", payer, createRequest(payer, createOperation(payer, "counter")), Response::hasTransaction);
        awaitPayment();
    }

    /** No request reads the records, so only the leader's sweep can delete them. */
    private void awaitExpiry(List<Customer> customers) {
        for (Customer customer : customers) {
            Operation.Builder put = createOperation(customer, "expiring")
                    .setType(OperationType.OPERATION_TYPE_PUT)
                    .setTtlSeconds(TTL_SECONDS);
            awaitResponse("write", customer, createRequest(customer, put), Response::hasTransaction);
        }
        environment.events.runForMillis(TTL_SECONDS * 1_000);
        for (Customer customer : customers) {
            awaitProgress(
                    "expiry",
                    () -> hasRecord(customer, createKey(customer, "expiring"))
                            ? customer + " has an expired record"
                            : null);
        }
    }

    private boolean hasRecord(Customer customer, ByteString key) {
        Topology topology = cluster.maps.getTopology();
        int partition = topology.getPartition(customer.digest());
        return cluster.maps.listReplicas(getOwner(customer), partition).stream()
                .map(replica -> cluster.getNode(replica.nodeId()).findShard(topology.getShard(partition)))
                .anyMatch(shard -> shard.store.getRecord(customer.digest(), key) != null);
    }

    private void awaitRestorePoints(Customer customer) {
        long commitTime = cluster.monitor
                .getTracker(customer)
                .getLatestHeader(getOwner(customer))
                .getCommitTime();
        for (SimulatedBackupAgent agent : listAgents(customer)) {
            awaitProgress(
                    "restore_point",
                    () -> agent.createReport().getRestorePoint() >= commitTime
                            ? null
                            : agent.backup.name() + " has not reached the commit time " + commitTime);
        }
    }

    private void awaitMove(String name, Customer customer, StartMove.Builder start) {
        Request request = customer.createRequest().setStartMove(start).build();
        int attempt = MoveId.parse(awaitResponse(name + "_start", customer, request, Response::hasMove)
                        .getMove()
                        .getMoveId())
                .attempt();
        TrackedMove move = cluster.monitor.getTracker(customer).findMove(attempt);
        awaitProgress(name, () -> move.state == MoveState.MOVE_STATE_DONE ? null : move + " is not done");
    }

    /** Repeats {@code request} in the customer's present jurisdiction until its response passes {@code test}. */
    private Response awaitResponse(String name, Customer customer, Request request, Predicate<Response> test) {
        List<Response> responses = new ArrayList<>();
        repeatRequest(drawClient(customer), customer, request, response -> {
            responses.add(response);
            return test.test(response);
        });
        awaitProgress(name, () -> {
            if (responses.isEmpty()) {
                return customer + " has no response";
            }
            return test.test(responses.getLast())
                    ? null
                    : customer + " has the response " + TraceText.describeMessage(responses.getLast());
        });
        return responses.getLast();
    }

    private void repeatRequest(SimulatedClient client, Customer customer, Request request, Predicate<Response> test) {
        recorder.makeCall(client, customer, request, call -> {
            if (!test.test(call.response())) {
                environment.events.scheduleMillis(RETRY_MILLIS, () -> repeatRequest(client, customer, request, test));
            }
        });
    }

    private void awaitProgress(String name, Supplier<String> obstacleFinder) {
        liveness.waitUntilResolved(TIMEOUT_MILLIS, () -> {
            String obstacle = obstacleFinder.get();
            return obstacle == null ? null : "no progress of " + name + ": " + obstacle;
        });
        environment.addCount("progress." + name, 1);
    }

    private void sendRequest(Customer customer, Request request, Consumer<Response> callback) {
        recorder.makeCall(drawClient(customer), customer, request, call -> callback.accept(call.response()));
    }

    private SimulatedClient drawClient(Customer customer) {
        return drawElement(random, cluster.listClients(getOwner(customer)));
    }

    private List<SimulatedBackupAgent> listAgents(Customer customer) {
        return agents.stream()
                .filter(agent -> agent.jurisdiction == getOwner(customer))
                .toList();
    }

    private int getOwner(Customer customer) {
        return cluster.monitor.getTracker(customer).getOwner();
    }

    private StartMove.Builder createMove(int destination) {
        return StartMove.newBuilder().setDestinationJurisdiction(Scenario.JURISDICTIONS.get(destination));
    }

    private static List<Request> createParts(List<Customer> customers) {
        return customers.stream().map(ProgressPhases::createIncrement).toList();
    }

    private static Request createIncrement(Customer customer) {
        return createRequest(
                customer,
                createOperation(customer, "counter")
                        .setType(OperationType.OPERATION_TYPE_ADD)
                        .setAmount(1));
    }

    private static Request createRequest(Customer customer, Operation.Builder operation) {
        return customer.createRequest()
                .setTransaction(Transaction.newBuilder().addOperations(operation))
                .build();
    }

    private static Operation.Builder createOperation(Customer customer, String name) {
        return Operation.newBuilder().setKey(createKey(customer, name));
    }

    private static ByteString createKey(Customer customer, String name) {
        return ByteString.copyFromUtf8("progress/" + name + Markers.createContentsMarker(customer.index()));
    }
}
