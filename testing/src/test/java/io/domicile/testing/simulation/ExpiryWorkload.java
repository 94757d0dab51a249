package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Draws.drawChance;
import static io.domicile.testing.simulation.Draws.drawElement;
import static io.domicile.testing.simulation.Environment.require;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Deadlines;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationResult;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.Transaction;
import io.domicile.testing.history.Call;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Applications that put, renew and read <em>sessions</em>, which are records with a deadline. Each session has one sequential
 * client, which checks that it neither expires early nor returns. Many are never read, so only the leader's sweep deletes them.
 */
final class ExpiryWorkload {
    private static final ByteString KEY_PREFIX = ByteString.copyFromUtf8("session/");
    private static final int WORKER_COUNT = 3;
    private static final int MAX_LIFETIME_MILLIS = 5_000;
    private static final int MAX_THINK_MILLIS = 600;
    private static final double EXTREME_DEADLINE_PROBABILITY = 0.15;
    private static final double LARGE_VALUE_PROBABILITY = 0.03;

    /** Above the size from which a read loads a value separately from its key. */
    private static final int LARGE_VALUE_BYTES = 300 << 10;

    private static final List<Long> EXTREME_TTLS_SECONDS =
            List.of((long) Integer.MAX_VALUE, Integer.MAX_VALUE + 1L, Limits.MAX_TTL_SECONDS);

    private record Session(Customer customer, ByteString key, ByteString value, long deadlineMillis) {}

    private final Cluster cluster;
    private final Recorder recorder;
    private final Workload workload;
    private final SplittableRandom random;
    private final List<AppliedHistory> histories;
    private int sessionCount;
    private boolean stopped;

    /** The call precedes the first change. */
    ExpiryWorkload(Cluster cluster, Recorder recorder, Workload workload) {
        this.cluster = cluster;
        this.recorder = recorder;
        this.workload = workload;
        random = cluster.environment.createRandom("sessions");
        histories = IntStream.range(0, Scenario.JURISDICTIONS.size())
                .mapToObj(cluster.monitor::recordHistory)
                .toList();
    }

    void start() {
        IntStream.range(0, WORKER_COUNT).forEach(_ -> scheduleStep(this::createSession));
    }

    void stop() {
        stopped = true;
    }

    /**
     * Returns null once no resident has a session. It deletes only those whose deadline is far ahead of a node's clock, as after a
     * drift. The others must expire without a request.
     */
    String findRemainingSession() {
        for (Customer customer : cluster.monitor.customers) {
            int owner = cluster.monitor.getTracker(customer).getOwner();
            if (owner == TrackedMove.NOWHERE) {
                continue;
            }
            for (StoredRecord record : histories
                    .get(owner)
                    .getState(customer.digest(), Long.MAX_VALUE)
                    .records()
                    .values()) {
                if (!record.getKey().startsWith(KEY_PREFIX)) {
                    continue;
                }
                long deadlineMillis = Deadlines.decodeDeadline(record.getExpiresAtMillis());
                if (recorder.getOutstandingCount() == 0
                        && deadlineMillis > listWallMillis(owner).getFirst() + 2 * MAX_LIFETIME_MILLIS) {
                    cluster.environment.addCount("sessions_deleted", 1);
                    sendOperation(
                            customer, createOperation(OperationType.OPERATION_TYPE_DELETE, record.getKey()), _ -> {});
                }
                return customer + " has a session with deadline " + deadlineMillis;
            }
        }
        return recorder.getOutstandingCount() == 0 ? null : "a call has not ended";
    }

    /** Returns {@code history} as if no session had existed, because the history checker knows no deadlines. */
    static List<Call> removeSessions(List<Call> history) {
        return history.stream()
                .filter(call -> call.request().getTransaction().getOperationsList().stream()
                        .noneMatch(operation -> operation.getKey().startsWith(KEY_PREFIX)))
                .map(call -> call.response().hasScan() ? removeScannedSessions(call) : call)
                .toList();
    }

    private static Call removeScannedSessions(Call call) {
        List<StoredRecord> records = call.response().getScan().getRecordsList();
        List<StoredRecord> otherRecords = records.stream()
                .filter(record -> !record.getKey().startsWith(KEY_PREFIX))
                .toList();
        Request.Builder request = call.request().toBuilder();
        request.getScanBuilder().setLimit(request.getScan().getLimit() - records.size() + otherRecords.size());
        Response.Builder response = call.response().toBuilder();
        response.getScanBuilder().clearRecords().addAllRecords(otherRecords);
        return new Call(
                call.id(),
                call.client(),
                call.customerId(),
                call.invokeNanos(),
                call.completeNanos(),
                request.build(),
                response.build());
    }

    private void createSession() {
        Customer customer = drawElement(random, cluster.monitor.customers);
        putSession(
                customer,
                KEY_PREFIX.concat(
                        ByteString.copyFromUtf8(sessionCount++ + Markers.createContentsMarker(customer.index()))));
    }

    private void putSession(Customer customer, ByteString key) {
        List<Long> wallMillis = listWallMillis(getJurisdiction(customer));
        Operation.Builder put = createOperation(OperationType.OPERATION_TYPE_PUT, key)
                .setValue(workload.getGenerator(customer).createUniqueValue())
                .setDeadlineMillis(wallMillis.get(wallMillis.size() / 2) + random.nextInt(MAX_LIFETIME_MILLIS));
        if (cluster.environment.combinesFeatures()) {
            drawExtremes(put);
        }
        // No run lasts as long as one of the times to live.
        Session session = new Session(
                customer, key, put.getValue(), put.getTtlSeconds() == 0 ? put.getDeadlineMillis() : Long.MAX_VALUE);
        sendOperation(
                customer,
                put,
                response -> scheduleStep(
                        response.hasTransaction() && random.nextBoolean()
                                ? () -> readSession(session, /* hasExpired= */ false)
                                : this::createSession));
    }

    private void drawExtremes(Operation.Builder put) {
        if (drawChance(random, LARGE_VALUE_PROBABILITY)) {
            cluster.environment.addCount("large_sessions", 1);
            put.setValue(put.getValue().concat(ByteString.copyFromUtf8("-".repeat(LARGE_VALUE_BYTES))));
        }
        if (drawChance(random, EXTREME_DEADLINE_PROBABILITY)) {
            cluster.environment.addCount("extreme_deadlines", 1);
            if (random.nextBoolean()) {
                put.setDeadlineMillis(drawElement(random, List.of(1L, Limits.MAX_DEADLINE_MILLIS)));
            } else {
                put.clearDeadlineMillis()
                        .setTtlSeconds(drawElement(random, EXTREME_TTLS_SECONDS).intValue());
            }
        }
    }

    private void readSession(Session session, boolean hasExpired) {
        sendOperation(
                session.customer(), createOperation(OperationType.OPERATION_TYPE_GET, session.key()), response -> {
                    boolean isAbsent = response.hasTransaction()
                            ? checkResult(
                                    session,
                                    hasExpired,
                                    response.getTransaction().getResults(0))
                            : hasExpired;
                    if (drawChance(random, isAbsent ? 0.5 : 0.1)) {
                        scheduleStep(
                                random.nextBoolean()
                                        ? this::createSession
                                        : () -> putSession(session.customer(), session.key()));
                    } else {
                        scheduleStep(() -> readSession(session, isAbsent));
                    }
                });
    }

    /** Returns whether the session is absent. */
    private boolean checkResult(Session session, boolean hasExpired, OperationResult result) {
        boolean isAbsent = result.getVersion() == 0;
        cluster.environment.addCount(isAbsent ? "sessions_read_absent" : "sessions_read_present", 1);
        // The customer may have been in any jurisdiction since the put.
        long maxWallMillis = IntStream.range(0, Scenario.JURISDICTIONS.size())
                .mapToLong(cluster.monitor.commitTimes::computeMaxMedianMillis)
                .max()
                .orElseThrow();
        require(
                !isAbsent || session.deadlineMillis() <= maxWallMillis,
                Invariant.EXPIRY,
                () -> session.customer() + " lacks a session with deadline " + session.deadlineMillis()
                        + ", but no two regions have reached " + maxWallMillis);
        require(
                isAbsent || (!hasExpired && result.getValue().equals(session.value())),
                Invariant.EXPIRY,
                () -> session.customer() + " has a session that has expired or was overwritten");
        return isAbsent;
    }

    /** Returns the wall clocks of the nodes without their steps, in ascending order. */
    private List<Long> listWallMillis(int jurisdiction) {
        return cluster.listNodes(jurisdiction).stream()
                .map(node -> node.machine.clock.getUnsteppedWallMillis())
                .sorted()
                .toList();
    }

    private int getJurisdiction(Customer customer) {
        return Math.max(0, cluster.monitor.getTracker(customer).getOwner());
    }

    private static Operation.Builder createOperation(OperationType type, ByteString key) {
        return Operation.newBuilder().setType(type).setKey(key);
    }

    private void sendOperation(Customer customer, Operation.Builder operation, Consumer<Response> callback) {
        recorder.makeCall(
                drawElement(random, cluster.listClients(getJurisdiction(customer))),
                customer,
                customer.createRequest()
                        .setTransaction(Transaction.newBuilder().addOperations(operation))
                        .build(),
                call -> callback.accept(call.response()));
    }

    private void scheduleStep(Runnable step) {
        cluster.environment.events.scheduleMillis(random.nextInt(MAX_THINK_MILLIS), () -> {
            if (!stopped) {
                step.run();
            }
        });
    }
}
