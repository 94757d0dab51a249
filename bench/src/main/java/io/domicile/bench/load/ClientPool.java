package io.domicile.bench.load;

import io.domicile.bench.BenchCluster;
import io.domicile.bench.check.CheckedRequest;
import io.domicile.bench.check.Customer;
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

/** The clients of each region. Any thread may use them. */
final class ClientPool implements ClusterClients, AutoCloseable {
    private final RegionMap regions;
    private final ThreadLayout layout;

    private final List<List<DomicileClient>> appClients = new ArrayList<>();

    private final List<DomicileClient> adminClients = new ArrayList<>();

    ClientPool(RegionMap regions, ThreadLayout layout) {
        this.layout = layout;

        this.regions = regions;
    }

    /** Opens the clients. {@code loops} has the loop of each thread of the layout. */
    void openClients(BenchCluster cluster, List<EventLoop> loops) throws IOException {
        for (String region : regions.getRegionNames()) {
            List<EventLoop> clientLoops = layout.listThreads(regions.findRegion(region))
                    .mapToObj(loops::get)
                    .toList();
            appClients.add(new ArrayList<>());
            for (EventLoop loop : clientLoops) {
                appClients.getLast().add(cluster.openClient(region, Role.APP, loop));
            }
            adminClients.add(cluster.openClient(region, Role.ADMIN, clientLoops.getFirst()));
        }
    }

    DomicileClient getFirstAppClient() {
        return appClients.getFirst().getFirst();
    }

    private DomicileClient getAppClient(int region, int clientSelector) {
        return appClients.get(region).get(layout.getClient(region, clientSelector));
    }

    /** Returns a client of the customer's home, or of the nearest live region. */
    DomicileClient getHomeClient(Customer customer) {
        return getAppClient(
                regions.findLiveRegion(RequestRunner.getHomeRegion(customer)), layout.drawSelector(customer));
    }

    @Override
    public void sendAttempt(int region, int clientSelector, CheckedRequest request, ResultListener listener) {
        request.sendAttempt(getAppClient(region, clientSelector), listener);
    }

    @Override
    public CompletableFuture<Placement> rehomeCustomer(int region, Customer customer, String home) {
        return getAppClient(region, layout.drawSelector(customer)).rehome(customer.getId(), home);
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
