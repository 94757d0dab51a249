package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Environment.require;

import io.domicile.client.internal.TransactionCoordinator.Outcome;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.TransactionResult;
import io.domicile.testing.history.Call;
import io.domicile.testing.history.PartCalls;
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

    /** Notes the start of a transaction across {@code customers}, and returns the receiver of its outcome. */
    Consumer<Outcome<TransactionResult>> beginParts(Machine machine, List<Customer> customers, List<Request> parts) {
        int id = startedCount++;
        long invokeNanos = environment.events.getNowNanos();
        outstandingCount++;
        environment.trace(
                TraceLevel.REQUESTS,
                () -> "call " + id + " for " + customers + " starts at " + machine + ": "
                        + parts.stream().map(TraceText::describeMessage).toList());
        return outcome -> {
            outstandingCount--;
            List<Request> requests = PartCalls.markRequests(id, parts);
            for (int index = 0; index < parts.size(); index++) {
                Customer customer = customers.get(index);
                Response response = PartCalls.createResponse(index, outcome.results(), outcome.failure());
                environment.trace(
                        TraceLevel.REQUESTS,
                        () -> "call " + id + " for " + customer + " ends: " + TraceText.describeMessage(response));
                history.add(new Call(
                        id,
                        machine.name,
                        customer.id(),
                        invokeNanos,
                        environment.events.getNowNanos(),
                        requests.get(index),
                        response));
            }
            String result = outcome.failure() != null
                    ? outcome.failure().getCode().name().substring("FAILURE_CODE_".length())
                    : outcome.results().size() < parts.size() ? "replayed" : "committed";
            environment.addCount("transfer." + result.toLowerCase(Locale.ROOT), 1);
        };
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
