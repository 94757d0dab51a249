package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Environment.require;

import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.testing.history.Call;
import io.domicile.testing.simulation.Environment.TraceLevel;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** Makes the workload's calls and records them as a history. */
final class Recorder {
    private final Environment environment;
    private final List<Call> history = new ArrayList<>();
    private int startedCount;
    private int outstandingCount;

    Recorder(Environment environment) {
        this.environment = environment;
    }

    List<Call> getHistory() {
        return history;
    }

    int getOutstandingCount() {
        return outstandingCount;
    }

    void makeCall(SimulatedClient client, Customer customer, Request request, Consumer<Call> callback) {
        int id = startedCount++;
        long invokeNanos = environment.events.getNowNanos();
        outstandingCount++;
        environment.trace(
                TraceLevel.REQUESTS,
                () -> "call " + id + " for " + customer + " starts at " + client.machine + ": "
                        + TraceText.describeMessage(request));
        client.submit(request, null, response -> {
            outstandingCount--;
            environment.trace(
                    TraceLevel.REQUESTS,
                    () -> "call " + id + " for " + customer + " ends: " + TraceText.describeMessage(response));
            checkResponse(id, request, response);
            long nowNanos = environment.events.getNowNanos();
            history.add(new Call(id, client.machine.name, customer.id(), invokeNanos, nowNanos, request, response));
            callback.accept(history.getLast());
        });
    }

    /** Records what a poll revealed about the erase that {@code start} began. */
    void recordEraseOutcome(Call start, Call poll) {
        history.add(new Call(
                startedCount++,
                start.client(),
                start.customerId(),
                start.invokeNanos(),
                poll.completeNanos(),
                start.request(),
                poll.response()));
    }

    /** Records a call that no client made, as part of the initial state of a history. */
    void recordAssumedCall(Customer customer, Request.Builder request, Response.Builder response) {
        history.add(new Call(startedCount++, "recovery", customer.id(), 0, 0, request.build(), response.build()));
    }

    private void checkResponse(int id, Request request, Response response) {
        String result = response.hasFailure()
                ? response.getFailure().getCode().name().substring("FAILURE_CODE_".length())
                : response.getResultCase().name();
        environment.addCount("call." + result.toLowerCase(Locale.ROOT), 1);
        require(
                !response.hasRedirect()
                        && (response.getFailure().getCode() != FailureCode.FAILURE_CODE_TOO_LARGE
                                || request.getMaxReadBytes() > 0)
                        && Markers.findCustomers(response.getFailure().getDetail(), true) == 0,
                Invariant.PROTOCOL,
                () -> "call " + id + " ends with " + TraceText.describeMessage(response));
    }
}
