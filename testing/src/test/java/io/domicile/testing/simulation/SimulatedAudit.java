package io.domicile.testing.simulation;

import io.domicile.client.internal.TransactionAuditor;
import io.domicile.client.internal.TransactionAuditor.PartialTransaction;
import io.domicile.protocol.wire.LinkPage;
import io.domicile.protocol.wire.Request;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs the last step of {@code region recover}, the search for partial transactions, in a jurisdiction without faults. */
final class SimulatedAudit {
    private SimulatedAudit() {}

    /** Quarantines the customers of the partial transactions, and returns those. */
    static List<PartialTransaction> auditJurisdiction(Cluster cluster, int jurisdiction) {
        SimulatedClient client = cluster.listClients(jurisdiction).getFirst();
        TransactionAuditor auditor = new TransactionAuditor(Scenario.JURISDICTIONS.get(jurisdiction), request -> {
            CompletableFuture<LinkPage> page = new CompletableFuture<>();
            sendUntilAnswered(client, request, page);
            return page;
        });
        List<PartialTransaction> found = new ArrayList<>();
        cluster.monitor.customers.forEach(
                customer -> found.addAll(awaitResult(cluster, auditor.checkCustomer(customer.digest(), 0))));
        found.forEach(
                each -> each.customers().forEach(digest -> awaitResult(cluster, auditor.quarantineCustomer(digest))));
        cluster.environment.addCount("partial_transactions_found", found.size());
        return found;
    }

    private static void sendUntilAnswered(SimulatedClient client, Request request, CompletableFuture<LinkPage> page) {
        client.submit(request, null, response -> {
            if (response.hasFailure()) {
                sendUntilAnswered(client, request, page);
            } else {
                page.complete(response.getLinkPage());
            }
        });
    }

    private static <T> T awaitResult(Cluster cluster, CompletableFuture<T> future) {
        for (int count = 0; !future.isDone(); count++) {
            Environment.require(count < 1_000, Invariant.LIVENESS, () -> "the audit of transactions does not end");
            cluster.environment.events.runForMillis(20);
        }
        return future.join();
    }
}
