package io.domicile.bench.load;

import io.domicile.bench.check.CheckedRequest;
import io.domicile.bench.check.Customer;
import io.domicile.client.Move;
import io.domicile.client.Placement;
import io.domicile.client.ResultListener;
import io.domicile.client.ShardReport;
import io.domicile.protocol.Topology;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The requests of the measurement, each sent by a client in {@code region}. Any thread may call it. */
interface ClusterClients {
    void sendAttempt(int region, int clientSelector, CheckedRequest request, ResultListener listener);

    CompletableFuture<Placement> rehomeCustomer(int region, Customer customer, String home);

    CompletableFuture<Move> startMove(int region, String customerId, String home);

    CompletableFuture<Move> getMove(int region, String moveId);

    /** Queries every shard that {@code topology} lists in the region's jurisdiction. */
    CompletableFuture<List<ShardReport>> getShardReports(int region, Topology topology);
}
