package io.domicile.bench.load;

import io.domicile.bench.BenchCluster;
import io.domicile.bench.check.CheckedRequest;
import io.domicile.client.DomicileClient;
import io.domicile.client.Move;
import io.domicile.client.OperatorCalls;
import io.domicile.client.Placement;
import io.domicile.client.ResultListener;
import io.domicile.client.ShardReport;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ShardStatusQuery;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;

/** The clients of each region. Any thread may use them. */
final class ClientPool implements ClusterClients, AutoCloseable {
    private final RegionMap regions;
    private final List<List<DomicileClient>> appClients = new ArrayList<>();
    private final List<DomicileClient> adminClients = new ArrayList<>();

    ClientPool(RegionMap regions) {
        this.regions = regions;
    }

    /** Opens the clients. {@code regionLoops} gives the loop for the index of a region. */
    void openClients(BenchCluster cluster, int clientsPerRegion, IntFunction<EventLoop> regionLoops)
            throws IOException {
        for (String region : regions.getRegionNames()) {
            EventLoop loop = regionLoops.apply(regions.findRegion(region));
            appClients.add(new ArrayList<>());
            for (int index = 0; index < clientsPerRegion; index++) {
                appClients.getLast().add(cluster.openClient(region, Role.APP, loop));
            }
            adminClients.add(cluster.openClient(region, Role.ADMIN, loop));
        }
    }

    /** Returns a random client of {@code region}, as a load balancer would choose an application process. */
    DomicileClient getAppClient(int region) {
        List<DomicileClient> clients = appClients.get(region);
        return clients.get(ThreadLocalRandom.current().nextInt(clients.size()));
    }

    /** Returns the client of {@code home}, or of the nearest live region. */
    DomicileClient getLiveAppClient(int jurisdiction, int home) {
        return getAppClient(regions.findLiveRegion(jurisdiction, home));
    }

    @Override
    public void sendAttempt(int region, CheckedRequest request, ResultListener listener) {
        request.sendAttempt(getAppClient(region), listener);
    }

    @Override
    public CompletableFuture<Placement> rehomeCustomer(int region, String customerId, String home) {
        return getAppClient(region).rehome(customerId, home);
    }

    @Override
    public CompletableFuture<Move> startMove(int region, String customerId, String home) {
        return adminClients.get(region).startMove(customerId, home);
    }

    @Override
    public CompletableFuture<Move> getMove(int region, String moveId) {
        return adminClients.get(region).getMove(moveId);
    }

    @Override
    public CompletableFuture<List<ShardReport>> getShardReports(int region, Topology topology) {
        DomicileClient client = adminClients.get(region);
        // A client learns of a removal only from a redirect, and would report the removed node as unreachable.
        client.updateTopology(topology);
        return OperatorCalls.getShardReports(
                client, ShardStatusQuery.newBuilder().setOmitsMoves(true).build());
    }

    @Override
    public void close() {
        appClients.forEach(clients -> clients.forEach(DomicileClient::close));
        adminClients.forEach(DomicileClient::close);
    }
}
