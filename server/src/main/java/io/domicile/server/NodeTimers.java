package io.domicile.server;

import io.domicile.core.catalog.BalancerSettings;
import io.domicile.core.catalog.CatalogAgent;
import io.domicile.core.catalog.CatalogHost;
import io.domicile.core.catalog.CatalogStore;
import io.domicile.protocol.Clock;
import io.domicile.server.metrics.NodeMetrics;
import java.time.Instant;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** The periodic work of a node outside its shards: the catalog agent, and the check of the certificate files. */
final class NodeTimers implements AutoCloseable {
    private static final long CERTIFICATE_CHECK_MILLIS = 1_000;

    private final NodeSetup setup;
    private final NodeMetrics metrics;
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("timers").daemon().factory());

    NodeTimers(NodeSetup setup, NodeMetrics metrics) {
        this.setup = setup;
        this.metrics = metrics;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Neither task throws, and both end with the executor.
    void start(CatalogStore store, CatalogHost host) {
        Integer delaySeconds = setup.config.deadNodeDelaySeconds();
        BalancerSettings settings = delaySeconds == null
                ? BalancerSettings.DEFAULT
                : BalancerSettings.DEFAULT.withDeadNodeDelayMillis(TimeUnit.SECONDS.toMillis(delaySeconds));
        CatalogAgent agent = new CatalogAgent(setup.node.id(), store, host, Clock.SYSTEM, settings);
        executor.scheduleWithFixedDelay(this::checkCertificates, 0, CERTIFICATE_CHECK_MILLIS, TimeUnit.MILLISECONDS);
        executor.scheduleWithFixedDelay(agent::tick, 0, CatalogAgent.TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        executor.shutdown();
    }

    private void checkCertificates() {
        NodeCertificates certificates = setup.certificates;
        certificates.reloadChangedFiles();
        certificates.warnBeforeExpiry(Instant.now());
        metrics.setCertificateState(certificates.getExpiries(), certificates.hasRejectedFiles());
    }
}
