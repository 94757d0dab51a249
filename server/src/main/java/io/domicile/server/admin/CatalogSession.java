package io.domicile.server.admin;

import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.core.catalog.BalancerSettings;
import io.domicile.core.catalog.Catalog;
import io.domicile.core.catalog.CatalogStore;
import io.domicile.core.catalog.ClusterView;
import io.domicile.core.catalog.NodeMonitor;
import io.domicile.protocol.Topology;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;

/** One operation's blocking access to the catalog. It repeats a request for up to 15 s. */
final class CatalogSession {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(15);

    private final String jurisdiction;
    private final WriteTrackingStore store;
    private final Catalog catalog;
    private Topology topology;

    CatalogSession(CatalogStore store, Topology known, String jurisdiction) {
        this.store = new WriteTrackingStore(store);
        this.catalog = new Catalog(this.store);
        this.topology = known;
        this.jurisdiction = jurisdiction;
    }

    Catalog getCatalog() {
        return catalog;
    }

    /** Runs {@code operation}, which uses this session. Its failure is definite only if it has written nothing. */
    <T> T runOperation(Supplier<T> operation) {
        try {
            return operation.get();
        } catch (CompletionException | IllegalArgumentException | DomicileException e) {
            Throwable cause = e instanceof CompletionException ? e.getCause() : e;
            DomicileException failure = switch (cause) {
                case IllegalArgumentException refusal ->
                    new DomicileException(ErrorCode.INVALID_ARGUMENT, String.valueOf(refusal.getMessage()));
                case DomicileException other -> other;
                case null, default -> throw e;
            };
            throw store.mayHaveWritten() && failure.getCode() != ErrorCode.OUTCOME_UNKNOWN
                    ? new DomicileException(
                            ErrorCode.OUTCOME_UNKNOWN, "the command may have taken effect: " + failure.getDetail())
                    : failure;
        }
    }

    Topology readTopology() {
        topology = retryRequest(() -> catalog.readTopology(topology));
        return topology;
    }

    /** Applies {@code edit}, which is called again if the map changed meanwhile or the outcome is unknown. */
    Topology updateMap(Function<Topology, Topology.Jurisdiction> edit) {
        topology = retryRequest(() -> catalog.updateMap(topology, jurisdiction, edit));
        return topology;
    }

    /** Reads the reports until every node has written a new one, or for the liveness timeout. */
    ClusterView waitForLiveness() {
        Topology.Jurisdiction map =
                readTopology().findJurisdiction(jurisdiction).orElseThrow();
        long memberCount = map.regions().stream()
                .flatMap(region -> region.nodes().stream())
                .filter(node -> node.state() != Topology.NodeState.REMOVED)
                .count();
        NodeMonitor monitor = new NodeMonitor(BalancerSettings.DEFAULT, getNowMillis());
        ClusterView view = monitor.observe(map, retryRequest(catalog::readReports), getNowMillis());
        long deadlineMillis = getNowMillis() + NodeMonitor.LIVENESS_TIMEOUT_MILLIS;
        while (view.liveNodeIds().size() != memberCount && getNowMillis() < deadlineMillis) {
            pausePolling();
            view = monitor.observe(map, retryRequest(catalog::readReports), getNowMillis());
        }
        return view;
    }

    <T> T retryRequest(Supplier<CompletableFuture<T>> request) {
        long deadlineMillis = getNowMillis() + RETRY_TIMEOUT.toMillis();
        while (true) {
            try {
                return request.get().join();
            } catch (CompletionException e) {
                Throwable cause = e.getCause() instanceof Catalog.UnpublishedMapException unpublished
                        ? new DomicileException(ErrorCode.UNAVAILABLE, String.valueOf(unpublished.getMessage()))
                        : e.getCause();
                if (!(cause instanceof DomicileException failure)
                        || !(failure.isRetryable() || failure.getCode() == ErrorCode.CONDITION_FAILED)) {
                    throw e;
                }
                if (getNowMillis() >= deadlineMillis) {
                    throw new DomicileException(
                            ErrorCode.UNAVAILABLE,
                            "the catalog of jurisdiction %s did not answer for %d s (%s); see 'status', then repeat the command"
                                    .formatted(
                                            jurisdiction,
                                            RETRY_TIMEOUT.toSeconds(),
                                            failure.getCode().getCodeName() + ": " + failure.getDetail()));
                }
                pausePolling();
            }
        }
    }

    static void pausePolling() {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }

    static long getNowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
