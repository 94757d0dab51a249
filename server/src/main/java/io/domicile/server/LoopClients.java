package io.domicile.server;

import io.domicile.client.DomicileClient;
import io.domicile.protocol.Topology;
import io.domicile.server.http.HttpApi;
import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** The node's own clients, one per event loop and created on first use, so that a request stays on its thread. Thread-safe. */
final class LoopClients implements AutoCloseable {
    private final NodeSetup setup;
    private final TopologyHolder holder;
    private final BooleanSupplier isolationCheck;
    private final Map<EventLoop, DomicileClient> clients = new HashMap<>();

    LoopClients(NodeSetup setup, TopologyHolder holder, BooleanSupplier isolationCheck) {
        this.isolationCheck = isolationCheck;
        this.setup = setup;
        this.holder = holder;
    }

    synchronized DomicileClient getClient(EventLoop loop) {
        return clients.computeIfAbsent(
                loop,
                _ -> DomicileClient.builder()
                        .setTlsContexts(setup.certificates.getTls().local())
                        .setTopology(setup.applyDialOverrides(holder.getTopology()), setup.clusterSecret)
                        .setEventLoopGroup(loop)
                        .setRequestTimeout(HttpApi.REQUEST_TIMEOUT)
                        .setIsolationCheck(isolationCheck)
                        .build());
    }

    void updateTopology(Topology topology) {
        listClients().forEach(client -> client.updateTopology(setup.applyDialOverrides(topology)));
    }

    @Override
    public void close() {
        listClients().forEach(DomicileClient::close);
    }

    private synchronized List<DomicileClient> listClients() {
        return List.copyOf(clients.values());
    }
}
