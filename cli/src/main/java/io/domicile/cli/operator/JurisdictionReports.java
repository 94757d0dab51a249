package io.domicile.cli.operator;

import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.ShardReport;
import io.domicile.server.admin.JurisdictionHealth;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * The shard reports of one jurisdiction.
 *
 * @param reports empty if no node answered
 * @param connectionError why no node accepted a connection, such as a revoked certificate; null if one did
 */
record JurisdictionReports(
        JurisdictionHealth health,
        List<ShardReport> reports,
        @Nullable String connectionError) {
    /** Asks the selected jurisdictions concurrently, so that a silent one delays the command by one timeout only. */
    static List<JurisdictionReports> fetchAll(Router router) {
        return fetchAll(router, router.listSelectedJurisdictions());
    }

    static List<JurisdictionReports> fetchAll(Router router, List<String> jurisdictions) {
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<CompletableFuture<JurisdictionReports>> futures = jurisdictions.stream()
                    .map(name -> CompletableFuture.supplyAsync(() -> fetch(router, name), executor))
                    .toList();
            return futures.stream().map(CompletableFuture::join).toList();
        }
    }

    /** Like {@link #fetchAll}, for a list that only the nodes know: it warns of gaps, and fails if none answered. */
    static List<JurisdictionReports> fetchForListing(Router router, Console console) {
        List<JurisdictionReports> all = fetchAll(router);
        printConnectionErrors(all, console);
        requireAnswer(all);
        all.stream()
                .filter(each -> each.connectionError == null && !each.health.serving())
                .forEach(each -> console.printProgress(
                        "warning: jurisdiction " + each.health.name() + " is not serving; the list may be incomplete"));
        return all;
    }

    /** Prints why a jurisdiction accepted no connection. Its nodes may be healthy and refuse the certificate. */
    static void printConnectionErrors(List<JurisdictionReports> all, Console console) {
        all.stream()
                .filter(each -> each.connectionError != null)
                .forEach(each -> console.printProgress("warning: jurisdiction " + each.health.name()
                        + " accepted no connection; the list is incomplete: " + each.connectionError));
    }

    private static void requireAnswer(List<JurisdictionReports> all) {
        if (all.stream()
                .flatMap(each -> each.reports.stream())
                .noneMatch(report -> report.status().isPresent())) {
            throw new CommandException(CommandException.UNAVAILABLE, "no node answered");
        }
    }

    static JurisdictionReports fetch(Router router, String jurisdiction) {
        List<ShardReport> reports = List.of();
        String connectionError = null;
        try {
            reports = router.getClient(jurisdiction).asBlocking().getShardReports();
        } catch (DomicileException e) {
            if (e.getCode() != ErrorCode.UNAVAILABLE) {
                throw e;
            }
            connectionError = e.getDetail();
        }
        return new JurisdictionReports(
                JurisdictionHealth.create(router.getTopology(), jurisdiction, reports), reports, connectionError);
    }
}
