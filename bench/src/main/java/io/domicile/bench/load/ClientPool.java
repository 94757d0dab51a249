package io.domicile.bench.load;

import io.domicile.bench.BenchCluster;
import io.domicile.bench.check.CheckedRequest;
import io.domicile.client.DomicileClient;
import io.domicile.client.Move;
import io.domicile.client.Placement;
import io.domicile.client.ShardReport;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.transport.EventLoops;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** The clients of each region. All threads share them, so that requests form large batches. */
final class ClientPool implements ClusterClients, AutoCloseable {
    private final RegionMap regions;
    private final List<List<DomicileClient>> appClients = new ArrayList<>();
    private final List<DomicileClient> adminClients = new ArrayList<>();
    private final List<EventLoopGroup> loopGroups = new ArrayList<>();

    ClientPool(RegionMap regions) {
        this.regions = regions;
    }

    /** Opens the clients, on {@code ioThreadCount} threads per region that poll at most once per interval. */
    void openClients(BenchCluster cluster, int clientsPerRegion, int ioThreadCount, Duration pollInterval)
            throws IOException {
        for (String region : regions.getRegionNames()) {
            EventLoopGroup loops = EventLoops.createPacedGroup("client", ioThreadCount, pollInterval, 1);
            loopGroups.add(loops);
            appClients.add(new ArrayList<>());
            for (int index = 0; index < clientsPerRegion; index++) {
                appClients.getLast().add(cluster.openClient(region, Role.APP, loops));
            }
            adminClients.add(cluster.openClient(region, Role.ADMIN, loops.next()));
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
    public <T> CompletableFuture<T> sendAttempt(int region, CheckedRequest<T> request) {
        return request.sendAttempt(getAppClient(region));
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
        return client.getShardReports();
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The threads are daemons, and have no work left.
    public void close() {
        appClients.forEach(clients -> clients.forEach(DomicileClient::close));
        adminClients.forEach(DomicileClient::close);
        loopGroups.forEach(loops -> loops.shutdownGracefully(0, 0, TimeUnit.SECONDS));
    }
}
