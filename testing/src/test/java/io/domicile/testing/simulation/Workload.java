package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Draws.drawChance;
import static io.domicile.testing.simulation.Draws.drawElement;
import static io.domicile.testing.simulation.Draws.drawLogUniform;

import io.domicile.protocol.MoveId;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.CreateCustomer;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.MoveReference;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Rehome;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.StartMove;
import io.domicile.testing.history.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * The applications and operators. Each worker has one call outstanding, and finds a customer only by hints, so it often
 * asks a jurisdiction that the customer has left. Moves are not awaited, so they form chains and overlap.
 */
final class Workload {
    private static final int MAX_RETRY_COUNT = 3;
    private static final int MAX_PURGE_GAP_MILLIS = 2_000;
    private static final int MAX_POLL_MILLIS = 1_500;

    private final Cluster cluster;
    private final Recorder recorder;
    private final List<Customer> customers;
    private final Scenario.Load load;
    private final EventQueue events;
    private final SplittableRandom random;
    private final List<RequestGenerator> generators = new ArrayList<>();
    private TransferWorkload transfers;
    private SplittableRandom purgeRandom;
    private int writeCount;
    private boolean stopped;

    Workload(Cluster cluster, Recorder recorder, List<Customer> customers) {
        this.cluster = cluster;
        this.recorder = recorder;
        this.customers = customers;
        load = cluster.scenario.load();
        events = cluster.environment.events;
        random = cluster.environment.createRandom("workload");
        SimulatedClock clock = cluster.machines.getFirst().clock;
        for (Customer customer : customers) {
            generators.add(new RequestGenerator(
                    customer, random.split(), load.maxValueBytes(), () -> writeCount++, clock::getTrueMillis));
        }
    }

    void start() {
        cluster.monitor.leaders.addElectionListener(
                jurisdiction -> scheduleAction(0, () -> readResidents(jurisdiction)));
        for (Customer customer : customers) {
            // A second creator races with the first, or finds that the customer has moved or been erased.
            scheduleAction(random.nextInt(1_500), () -> createCustomer(customer));
            scheduleAction(drawLogUniform(random, 500, 30_000), () -> createCustomer(customer));
        }
        startWorkers();
    }

    void startWorkers() {
        stopped = false;
        if (transfers != null) {
            transfers.startWorkers();
        }
        for (int count = 0; count < load.recordWorkerCount(); count++) {
            runRecordWorker(listIssuers());
        }
        for (int count = 0; count < load.moveWorkerCount(); count++) {
            runMoveWorker(listIssuers());
        }
        if (purgeRandom != null) {
            runPurgeWorker();
        }
    }

    void stop() {
        stopped = true;
        if (transfers != null) {
            transfers.stop();
        }
    }

    /** Adds transactions across customers. The call precedes {@link #start}. */
    TransferWorkload addTransfers() {
        transfers = new TransferWorkload(cluster, recorder, this);
        return transfers;
    }

    /** Adds purges. The call precedes {@link #start}. */
    void addPurges() {
        purgeRandom = cluster.environment.createRandom("purges");
        cluster.monitor.checkPurges();
    }

    RequestGenerator getGenerator(Customer customer) {
        return generators.get(customer.index());
    }

    Request drawCreation(Customer customer) {
        return customer.createRequest()
                .setCreateCustomer(
                        CreateCustomer.newBuilder().setCustomerId(customer.id()).setHome(drawHome()))
                .build();
    }

    /** Reads from every client at once, since a deposed leader may be wrong for only a few milliseconds. */
    private void readResidents(int jurisdiction) {
        for (Customer customer : customers) {
            if (cluster.monitor.getTracker(customer).getOwner() == jurisdiction) {
                for (SimulatedClient client : cluster.listClients(jurisdiction)) {
                    recorder.makeCall(client, customer, getGenerator(customer).drawLeaseRead(), _ -> {});
                }
            }
        }
    }

    private int[] listIssuers() {
        return customers.stream().mapToInt(Customer::issuer).toArray();
    }

    private void createCustomer(Customer customer) {
        makeCall(customer.issuer(), customer, drawCreation(customer), call -> {
            if (call.response().hasFailure() && getFailureCode(call) != FailureCode.FAILURE_CODE_CUSTOMER_EXISTS) {
                scheduleAction(random.nextInt(300), () -> createCustomer(customer));
            }
        });
    }

    /** {@code locations} holds the jurisdiction in which this worker expects each customer. */
    private void runRecordWorker(int[] locations) {
        scheduleAction(random.nextInt(load.maxThinkMillis()), () -> {
            Customer customer = drawElement(random, customers);
            Request request;
            if (drawChance(random, load.rehomeProbability())) {
                Rehome.Builder rehome = Rehome.newBuilder().setHome(drawHome());
                drawExpectedEpoch(customer).ifPresent(rehome::setExpectedEpoch);
                request = getGenerator(customer)
                        .drawPlacementKey(customer.createRequest()
                                .setRehome(drawChance(random, 0.2) ? rehome.setPinned(random.nextBoolean()) : rehome)
                                .build());
            } else if (drawChance(random, 0.02)) {
                request = customer.createRequest()
                        .setLocate(Empty.getDefaultInstance())
                        .build();
            } else {
                request = getGenerator(customer).drawRequest();
            }
            if (drawChance(random, 0.05)) {
                locations[customer.index()] = drawJurisdiction();
            }
            followHints(locations, customer, request, MAX_RETRY_COUNT, call -> {
                getGenerator(customer).observeCall(call);
                runRecordWorker(locations);
            });
        });
    }

    private void runMoveWorker(int[] locations) {
        scheduleAction(random.nextInt(load.maxMoveGapMillis()), () -> {
            Customer customer = drawElement(random, customers);
            StartMove.Builder move = StartMove.newBuilder();
            if (!drawChance(random, load.eraseProbability())) {
                int distance = random.nextInt(1, Scenario.JURISDICTIONS.size());
                int destination = (locations[customer.index()] + distance) % Scenario.JURISDICTIONS.size();
                move.setDestinationJurisdiction(Scenario.JURISDICTIONS.get(destination))
                        .setDestinationHome(drawHome());
            }
            drawExpectedEpoch(customer).ifPresent(move::setExpectedEpoch);
            Request request = getGenerator(customer)
                    .drawPlacementKey(
                            customer.createRequest().setStartMove(move).build());
            followHints(locations, customer, request, MAX_RETRY_COUNT, call -> {
                if (call.response().hasMove()) {
                    watchMove(customer, call);
                    if (!call.isErase() && random.nextBoolean()) {
                        locations[customer.index()] = Scenario.JURISDICTIONS.indexOf(
                                request.getStartMove().getDestinationJurisdiction());
                    }
                }
                runMoveWorker(locations);
            });
        });
    }

    private void runPurgeWorker() {
        scheduleAction(purgeRandom.nextInt(MAX_PURGE_GAP_MILLIS), () -> {
            Customer customer = drawElement(purgeRandom, customers);
            int jurisdiction = Math.max(0, cluster.monitor.getTracker(customer).getOwner());
            Request purge = customer.createRequest()
                    .setStartMove(StartMove.newBuilder()
                            .setDestinationJurisdiction(Scenario.JURISDICTIONS.get(jurisdiction))
                            .setPurge(true))
                    .build();
            makeCall(jurisdiction, customer, purge, call -> {
                if (call.response().hasMove()) {
                    watchMove(customer, call);
                }
                runPurgeWorker();
            });
        });
    }

    /** Sometimes returns the epoch that a jurisdiction last had for the customer, which may be outdated. */
    private OptionalLong drawExpectedEpoch(Customer customer) {
        CustomerHeader header = cluster.monitor.getTracker(customer).getLatestHeader(drawJurisdiction());
        return header != null && drawChance(random, 0.2)
                ? OptionalLong.of(header.getPlacement().getEpoch())
                : OptionalLong.empty();
    }

    private void watchMove(Customer customer, Call start) {
        MoveReference reference = MoveReference.newBuilder()
                .setAttempt(MoveId.parse(start.response().getMove().getMoveId()).attempt())
                .build();
        // The replay of a key may come from another jurisdiction than the move's source.
        PlacementTracker tracker = cluster.monitor.getTracker(customer);
        int source = tracker.tracksAttempt(reference.getAttempt())
                ? tracker.findMove(reference.getAttempt()).source
                : drawJurisdiction();
        if (drawChance(random, load.abortProbability())) {
            Request abort = customer.createRequest().setAbortMove(reference).build();
            scheduleAction(drawLogUniform(random, 10, 1_500) - 10, () -> makeCall(source, customer, abort, call -> {}));
        }
        pollMove(
                source, customer, customer.createRequest().setGetMove(reference).build(), start);
    }

    private void pollMove(int source, Customer customer, Request poll, Call start) {
        scheduleAction(
                random.nextInt(MAX_POLL_MILLIS),
                () -> makeCall(source, customer, poll, call -> {
                    MoveState state = call.response().getMove().getState();
                    if (start.isErase() && TrackedMove.isCommitted(state)) {
                        recorder.recordEraseOutcome(start, call);
                    }
                    if (!TrackedMove.isFinished(state)) {
                        pollMove(source, customer, poll, start);
                    }
                }));
    }

    /** Makes a call, and repeats it where a hint points or, if that is safe, after an unknown outcome. */
    private void followHints(
            int[] locations, Customer customer, Request request, int retryCount, Consumer<Call> callback) {
        makeCall(locations[customer.index()], customer, request, call -> {
            Failure failure = call.response().getFailure();
            boolean isElsewhere = getFailureCode(call) == FailureCode.FAILURE_CODE_WRONG_JURISDICTION;
            if (isElsewhere) {
                int hint = Scenario.JURISDICTIONS.indexOf(failure.getHintJurisdiction());
                locations[customer.index()] = hint < 0 ? customer.issuer() : hint;
            }
            boolean mayRepeat = getGenerator(customer).isRepeatable(request)
                    ? isElsewhere || call.getOutcome() == Call.Outcome.UNKNOWN
                    : isElsewhere && request.getIdempotencyKey().isEmpty();
            if (mayRepeat && retryCount > 0 && !stopped) {
                followHints(locations, customer, request, retryCount - 1, callback);
            } else {
                callback.accept(call);
            }
        });
    }

    private void makeCall(int jurisdiction, Customer customer, Request request, Consumer<Call> callback) {
        recorder.makeCall(drawElement(random, cluster.listClients(jurisdiction)), customer, request, callback);
    }

    private void scheduleAction(int delayMillis, Runnable action) {
        events.scheduleMillis(delayMillis, () -> {
            if (!stopped) {
                action.run();
            }
        });
    }

    private int drawHome() {
        return random.nextInt(Topology.REGION_COUNT);
    }

    private int drawJurisdiction() {
        return random.nextInt(Scenario.JURISDICTIONS.size());
    }

    private static FailureCode getFailureCode(Call call) {
        return call.response().getFailure().getCode();
    }
}
