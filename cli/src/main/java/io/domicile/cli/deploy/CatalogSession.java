package io.domicile.cli.deploy;

import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Polling;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.core.catalog.BalancerSettings;
import io.domicile.core.catalog.Catalog;
import io.domicile.core.catalog.ClusterView;
import io.domicile.core.catalog.NodeMonitor;
import io.domicile.protocol.Topology;
import io.domicile.server.ClientCatalogStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** A command's blocking access to the catalog of its client's jurisdiction. The client needs role admin. */
public final class CatalogSession {
    public static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(15);

    private final DomicileClient client;
    private final Catalog catalog;
    private final NodeMonitor monitor = new NodeMonitor(BalancerSettings.DEFAULT, getNowMillis());

    public CatalogSession(DomicileClient client) {
        this.client = client;
        this.catalog = new Catalog(new ClientCatalogStore(client));
    }

    public Topology readTopology() {
        return adoptTopology(retryRequest(() -> catalog.readTopology(client.getTopology())));
    }

    /** Applies {@code edit}, which is called again if the map changed meanwhile or the outcome is unknown. */
    public Topology updateMap(Function<Topology, Topology.Jurisdiction> edit) {
        return adoptTopology(
                retryRequest(() -> catalog.updateMap(client.getTopology(), client.getJurisdiction(), edit)));
    }

    /** Reads the reports once more. The view is complete only after {@link #waitForLiveness}. */
    public ClusterView observeNodes() {
        return monitor.observe(getMap(), retryRequest(catalog::readReports), getNowMillis());
    }

    /** Reads the reports until every node has written a new one, or for the liveness timeout. */
    public ClusterView waitForLiveness() {
        readTopology();
        long memberCount = getMap().regions().stream()
                .flatMap(region -> region.nodes().stream())
                .filter(node -> node.state() != Topology.NodeState.REMOVED)
                .count();
        observeNodes();
        Polling.waitUntil(
                Duration.ofMillis(NodeMonitor.LIVENESS_TIMEOUT_MILLIS),
                POLL_INTERVAL,
                () -> observeNodes().liveNodeIds().size() == memberCount);
        return observeNodes();
    }

    private Topology.Jurisdiction getMap() {
        return client.getTopology().findJurisdiction(client.getJurisdiction()).orElseThrow();
    }

    private Topology adoptTopology(Topology topology) {
        client.updateTopology(topology);
        return topology;
    }

    private <T> T retryRequest(Supplier<CompletableFuture<T>> request) {
        long deadlineMillis = getNowMillis() + RETRY_TIMEOUT.toMillis();
        while (true) {
            try {
                return request.get().join();
            } catch (CompletionException e) {
                if (!(e.getCause() instanceof DomicileException failure) || !isTransient(failure.getCode())) {
                    throw e;
                }
                if (getNowMillis() >= deadlineMillis) {
                    throw new CommandException(
                            CommandException.UNAVAILABLE,
                            "the catalog of jurisdiction %s did not answer for %d s (%s); see 'status', then repeat the command"
                                    .formatted(
                                            client.getJurisdiction(),
                                            RETRY_TIMEOUT.toSeconds(),
                                            failure.getCode().getCodeName()),
                            e);
                }
                Polling.sleep(POLL_INTERVAL);
            }
        }
    }

    private static boolean isTransient(ErrorCode code) {
        return code.isRetryable() || code == ErrorCode.CONDITION_FAILED || code == ErrorCode.OUTCOME_UNKNOWN;
    }

    private static long getNowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
