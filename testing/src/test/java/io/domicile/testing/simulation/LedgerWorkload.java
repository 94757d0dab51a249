package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Draws.drawChance;
import static io.domicile.testing.simulation.Draws.drawElement;
import static io.domicile.testing.simulation.Draws.drawLogUniform;
import static io.domicile.testing.simulation.FaultScript.EU;
import static io.domicile.testing.simulation.FaultScript.US;

import io.domicile.protocol.MoveId;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.HoldState;
import io.domicile.protocol.wire.LegalHold;
import io.domicile.protocol.wire.MoveReference;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.Transaction;
import io.domicile.testing.simulation.Environment.TraceLevel;
import io.domicile.testing.simulation.Ledger.Transfer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Sends the transfers of a {@link Ledger} and their repeats, reads their parts together, and moves, purges and holds the customers. */
final class LedgerWorkload {
    /** The customers move between these. */
    static final List<Integer> JURISDICTIONS = List.of(EU, US);

    private static final int MAX_RUNNING_CALL_COUNT = 6;
    private static final int RECENT_TRANSFER_COUNT = 30;
    private static final int PURGE_POLL_MILLIS = 700;

    private final Cluster cluster;
    private final Recorder recorder;
    private final Ledger ledger;
    private final Environment environment;
    private final SplittableRandom random;
    private final Map<Integer, SimulatedCoordinator> coordinators = new HashMap<>();

    /** The acknowledged holds whose removal was never requested. */
    private final Map<Customer, List<LegalHold>> holds = new HashMap<>();

    private final int meanTransferGapMillis;
    private final int meanCommandGapMillis;
    private final boolean movesCustomers;
    private boolean isRunning;
    private boolean sendsWrites;
    private int holdCount;

    /** An answer says nothing about the present state if this has changed since its call began. */
    private int rollbackCount;

    LedgerWorkload(Cluster cluster, Recorder recorder, Ledger ledger) {
        this.cluster = cluster;
        this.recorder = recorder;
        this.ledger = ledger;
        environment = cluster.environment;
        random = environment.createRandom("ledger workload");
        meanTransferGapMillis = drawLogUniform(random, 80, 800);
        meanCommandGapMillis = drawLogUniform(random, 500, 8_000);
        // A restore is refused once a counterpart has left.
        movesCustomers = drawChance(random, 0.7);
        JURISDICTIONS.forEach(this::startCoordinator);
        scheduleRepeatedly(meanTransferGapMillis, this::sendRandomTransfer);
        scheduleRepeatedly(meanTransferGapMillis, this::readRandomTransfer);
        scheduleRepeatedly(meanCommandGapMillis, this::sendRandomCommand);
    }

    void start() {
        isRunning = true;
        sendsWrites = true;
    }

    void stopWrites() {
        sendsWrites = false;
    }

    void stop() {
        isRunning = false;
    }

    void observeRollback() {
        rollbackCount++;
    }

    boolean expectsHold(Customer customer) {
        return !holds.getOrDefault(customer, List.of()).isEmpty();
    }

    /** Returns the wall time of one machine, in microseconds. */
    long getTime() {
        return cluster.machines.getFirst().clock.getWallMillis() * 1_000;
    }

    int getHome(Customer customer) {
        return cluster.monitor.getTracker(customer).getOwner() == US ? US : EU;
    }

    void sendTransfer(Transfer transfer) {
        int startRollbackCount = rollbackCount;
        Consumer<Failure> receiver = failure -> {
            environment.trace(
                    TraceLevel.EVENTS,
                    () -> "transfer " + transfer.number
                            + (failure == null ? " succeeds" : " fails: " + TraceText.describeMessage(failure)));
            if (rollbackCount == startRollbackCount && (failure == null || failure.getWriteUndone())) {
                environment.addCount(failure == null ? "ledger.successes" : "ledger.undone_repeats", 1);
                transfer.expectCount(failure == null ? 1 : 0, getTime());
            }
        };
        List<Customer> customers = transfer.listCustomers();
        int home = getHome(customers.getFirst());
        environment.trace(TraceLevel.EVENTS, () -> transfer + " is sent in jurisdiction " + home);
        if (customers.size() > 1) {
            coordinators
                    .get(home)
                    .transactAcross(
                            customers, transfer.createRequests(), outcome -> receiver.accept(outcome.failure()));
        } else {
            sendRequest(
                    home,
                    customers.getFirst(),
                    transfer.createRequests().getFirst(),
                    response -> receiver.accept(response.hasFailure() ? response.getFailure() : null));
        }
    }

    private void startCoordinator(int jurisdiction) {
        coordinators.put(
                jurisdiction,
                new SimulatedCoordinator(
                        cluster,
                        recorder,
                        drawElement(random, cluster.listClients(jurisdiction)).machine,
                        random.split(),
                        (_, sender) -> environment.events.scheduleMillis(
                                drawChance(random, 0.05) ? drawLogUniform(random, 1, 800) : 0, sender)));
    }

    private void scheduleRepeatedly(int meanGapMillis, Runnable action) {
        environment.events.scheduleMillis(random.nextInt(1, 2 * meanGapMillis), () -> {
            scheduleRepeatedly(meanGapMillis, action);
            if (isRunning && recorder.getOutstandingCount() < MAX_RUNNING_CALL_COUNT) {
                action.run();
            }
        });
    }

    private void sendRandomTransfer() {
        if (!sendsWrites) {
            return;
        } else if (drawChance(random, 0.01)) {
            int jurisdiction = drawElement(random, JURISDICTIONS);
            coordinators.get(jurisdiction).kill();
            startCoordinator(jurisdiction);
        }
        Transfer earlier = drawRecentTransfer();
        sendTransfer(earlier != null && earlier.hasKey && drawChance(random, 0.2) ? earlier : drawNewTransfer());
    }

    private Transfer drawRecentTransfer() {
        int count = ledger.transfers.size();
        return count == 0
                ? null
                : ledger.transfers.get(count - 1 - random.nextInt(Math.min(count, RECENT_TRANSFER_COUNT)));
    }

    /** One with a single writing part is a deposit. The amounts of any other add up to 0. */
    private Transfer drawNewTransfer() {
        int home = getHome(drawElement(random, cluster.monitor.customers));
        List<Customer> residents = new ArrayList<>(cluster.monitor.customers);
        residents.removeIf(customer -> getHome(customer) != home);
        Collections.shuffle(residents, random);
        List<Ledger.Part> parts = new ArrayList<>();
        if (residents.size() > 1 && drawChance(random, 0.3)) {
            parts.add(new Ledger.Part(residents.removeLast(), 0));
        }
        int writerCount = Math.min(residents.size(), drawElement(random, List.of(1, 2, 2, 2, 2, 3)));
        long amount = random.nextInt(1, 1_000);
        for (int index = 0; index < writerCount; index++) {
            parts.add(new Ledger.Part(
                    residents.get(index), index == 0 && writerCount > 1 ? -amount * (writerCount - 1) : amount));
        }
        return ledger.addTransfer(parts, drawChance(random, 0.85));
    }

    /** A transaction that only reads is strictly serializable, so it shows a partial transfer even if a quarantine follows. */
    private void readRandomTransfer() {
        Transfer transfer = drawRecentTransfer();
        List<Customer> writers = transfer == null ? List.of() : transfer.listWriters();
        if (writers.size() < 2) {
            return;
        }
        List<Request> reads = writers.stream()
                .map(customer -> customer.createRequest()
                        .setTransaction(Transaction.newBuilder()
                                .addOperations(Operation.newBuilder().setKey(transfer.getCounterKey(customer))))
                        .build())
                .toList();
        coordinators.get(getHome(writers.getFirst())).transactAcross(writers, reads, outcome -> {
            if (outcome.failure() == null) {
                Map<Customer, Long> counts = new LinkedHashMap<>();
                for (int index = 0; index < writers.size(); index++) {
                    String value = outcome.results()
                            .get(index)
                            .getResults(0)
                            .getValue()
                            .toStringUtf8();
                    counts.put(writers.get(index), value.isEmpty() ? 0 : Long.parseLong(value));
                }
                environment.addCount("ledger.concurrent_reads", 1);
                ledger.checkCounts(transfer, counts);
            }
        });
    }

    private void sendRandomCommand() {
        if (!sendsWrites) {
            return;
        }
        Customer customer = drawElement(random, cluster.monitor.customers);
        int draw = random.nextInt(10);
        if (draw < 4 && movesCustomers) {
            Request.Builder move =
                    TransferScript.createMove(customer, Scenario.JURISDICTIONS.get(getHome(customer) == EU ? US : EU));
            move.getStartMoveBuilder().setDestinationHome(random.nextInt(Topology.REGION_COUNT));
            sendRequest(
                    getHome(customer),
                    customer,
                    move.build(),
                    response -> environment.addCount("ledger.moves", response.hasMove() ? 1 : 0));
        } else if (draw < 7) {
            purgeCustomer(customer, getHome(customer));
        } else {
            editHolds(customer);
        }
    }

    private void purgeCustomer(Customer customer, int home) {
        Request.Builder purge = TransferScript.createMove(customer, Scenario.JURISDICTIONS.get(home));
        purge.getStartMoveBuilder().setPurge(true);
        sendRequest(home, customer, purge.build(), response -> pollPurge(customer, home, response));
    }

    /** Gives the receipt of a purge to the operator of its jurisdiction. */
    private void pollPurge(Customer customer, int home, Response response) {
        if (!response.hasMove() || TrackedMove.isAborted(response.getMove().getState())) {
            return;
        }
        MoveId id = MoveId.parse(response.getMove().getMoveId());
        if (response.getMove().getState() == MoveState.MOVE_STATE_DONE) {
            environment.addCount("ledger.purges", 1);
            cluster.getRecoveryOperator(home).purges.add(id);
            return;
        }
        Request poll = customer.createRequest()
                .setGetMove(MoveReference.newBuilder().setAttempt(id.attempt()))
                .build();
        environment.events.scheduleMillis(
                PURGE_POLL_MILLIS,
                () -> cluster.listClients(home).getFirst().submit(poll, null, next -> pollPurge(customer, home, next)));
    }

    private void editHolds(Customer customer) {
        List<LegalHold> active = holds.computeIfAbsent(customer, _ -> new ArrayList<>());
        Request.Builder request = customer.createRequest();
        if (!active.isEmpty() && drawChance(random, 0.7)) {
            request.setRemoveHold(active.removeFirst());
        } else {
            request.setPutHold(LegalHold.newBuilder().setName("case-" + holdCount++));
        }
        int startRollbackCount = rollbackCount;
        sendRequest(getHome(customer), customer, request.build(), response -> {
            if (response.hasPlacement() && rollbackCount == startRollbackCount) {
                environment.trace(TraceLevel.EVENTS, () -> customer + " has " + TraceText.describeMessage(request));
                if (request.hasPutHold()) {
                    active.add(request.getPutHold());
                }
                auditHolds(customer, response.getPlacement().getHolds());
            }
        });
    }

    /** Each recovery gets the audit logs of all jurisdictions. */
    private void auditHolds(Customer customer, HoldState state) {
        JURISDICTIONS.forEach(jurisdiction -> cluster.getRecoveryOperator(jurisdiction)
                .holdStates
                .merge(
                        customer.digest(),
                        state,
                        (first, second) -> first.getCommitTime() > second.getCommitTime() ? first : second));
    }

    private void sendRequest(int jurisdiction, Customer customer, Request request, Consumer<Response> receiver) {
        recorder.makeCall(
                drawElement(random, cluster.listClients(jurisdiction)),
                customer,
                request,
                call -> receiver.accept(call.response()));
    }
}
