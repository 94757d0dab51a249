package io.domicile.testing.simulation;

import io.domicile.client.internal.TransactionAuditor;
import io.domicile.client.internal.TransactionAuditor.PartialTransaction;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs the production search for partial transactions through a simulated client. */
final class SimulatedAudit {
    private static final int RETRY_DELAY_MILLIS = 200;

    private SimulatedAudit() {}

    /** Runs {@code transaction check --quarantine} over all times, in a jurisdiction without faults. */
    static List<PartialTransaction> auditJurisdiction(Cluster cluster, int jurisdiction) {
        CompletableFuture<TransactionAuditor.Result> result =
                startSearch(cluster, cluster.listClients(jurisdiction).getFirst(), 0);
        for (int count = 0; !result.isDone(); count++) {
            Environment.require(count < 1_000, Invariant.LIVENESS, () -> "the audit of transactions does not end");
            cluster.environment.events.runForMillis(20);
        }
        return result.join().partialTransactions();
    }

    /** Searches the jurisdiction of {@code client}, and quarantines what it finds. It ends only while the client runs. */
    static CompletableFuture<TransactionAuditor.Result> startSearch(
            Cluster cluster, SimulatedClient client, long startTime) {
        String jurisdiction = Scenario.JURISDICTIONS.get(client.machine.jurisdiction);
        return new TransactionAuditor(cluster.scenario.topology(), jurisdiction, startTime, request -> {
                    CompletableFuture<Response> answer = new CompletableFuture<>();
                    // In a later event, so that a failed check is not swallowed by the futures.
                    cluster.environment.events.scheduleNanos(
                            1, () -> sendUntilAnswered(cluster, client, request, answer));
                    return answer;
                })
                .searchJurisdiction(true, _ -> {});
    }

    private static void sendUntilAnswered(
            Cluster cluster, SimulatedClient client, Request request, CompletableFuture<Response> answer) {
        client.submit(request, null, response -> {
            if (response.hasFailure()
                    && !TransactionAuditor.isFinalFailure(
                            request, response.getFailure().getCode())) {
                cluster.environment.events.scheduleMillis(
                        RETRY_DELAY_MILLIS, () -> sendUntilAnswered(cluster, client, request, answer));
            } else {
                answer.complete(response);
            }
        });
    }
}
