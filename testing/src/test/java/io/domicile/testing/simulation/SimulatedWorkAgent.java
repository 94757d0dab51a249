package io.domicile.testing.simulation;

import io.domicile.core.runtime.TimeExchange;
import io.domicile.core.transaction.WorkAgent;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ControlResult;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Request;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The host of the production work agents of one node's process. Their client starts with their first request. */
final class SimulatedWorkAgent {
    private static final class DamageException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final Cluster cluster;
    private final SimulatedNode node;
    private final List<WorkAgent> agents;
    private SimulatedClient client;
    private boolean stopped;
    private long roundCount;

    SimulatedWorkAgent(Cluster cluster, SimulatedNode node) {
        this.cluster = cluster;
        this.node = node;
        agents = Stream.generate(() -> new WorkAgent(
                        Scenario.JURISDICTIONS.get(node.machine.jurisdiction),
                        this::sendRequest,
                        DamageException.class::isInstance))
                .limit(cluster.scenario.topology().shardCount())
                .toList();
        scheduleRound();
    }

    void stop() {
        stopped = true;
        if (client != null) {
            client.stop();
        }
    }

    private void scheduleRound() {
        cluster.environment.events.scheduleMillis(WorkAgent.TICK_MILLIS, () -> node.machine.runTimer(this::runRound));
    }

    private void runRound() {
        if (stopped) {
            return;
        }
        scheduleRound();
        if (++roundCount % (TimeExchange.INTERVAL_MILLIS / WorkAgent.TICK_MILLIS) == 0) {
            IntStream.range(0, agents.size()).forEach(this::exchangeTime);
        }
        for (int index = 0; index < agents.size() && !node.skipsWorkRounds; index++) {
            SimulatedShard shard = node.findShard(index);
            if (shard != null) {
                startWork(agents.get(index), shard);
            }
        }
    }

    /** The poll reads headers on the shard's loop, so a failed read stops the process. */
    private void startWork(WorkAgent agent, SimulatedShard shard) {
        try {
            agent.startWork(shard.shard.pollDueCustomers(agent.getFreeTaskCount()));
        } catch (UncheckedIOException e) {
            node.handleFatalError(e);
        }
    }

    private void exchangeTime(int shardIndex) {
        SimulatedShard shard = node.findShard(shardIndex);
        Request request = shard == null ? null : shard.shard.pollTimeRequest();
        if (request != null) {
            getClient()
                    .submit(
                            request,
                            null,
                            response -> shard.execute(() -> shard.shard.receiveSharedTime(response.getSharedTime())));
        }
    }

    /** The request starts in a later event, so that a failed check is not swallowed by the agent's futures. */
    private CompletableFuture<ControlResult> sendRequest(Request request) {
        CompletableFuture<ControlResult> future = new CompletableFuture<>();
        cluster.environment.events.scheduleNanos(1, () -> {
            if (node.failedWorkRequests.test(request)) {
                future.completeExceptionally(new SimulatedCatalogStore.RequestException("the script fails it"));
            } else if (!stopped) {
                getClient().submit(request, null, response -> {
                    if (response.getFailure().getCode() == FailureCode.FAILURE_CODE_RECORDS_DAMAGED) {
                        if (request.getTransactionControl().hasInquire()) {
                            cluster.monitor.quarantine.observeUnreadableDecision(
                                    request.getTransactionControl().getInquire().getId());
                        }
                        future.completeExceptionally(new DamageException());
                    } else if (response.hasFailure()) {
                        future.completeExceptionally(new SimulatedCatalogStore.RequestException(
                                response.getFailure().getDetail()));
                    } else {
                        future.complete(response.getControlResult());
                    }
                });
            }
        });
        return future;
    }

    private SimulatedClient getClient() {
        Topology topology = node.getDevice().topology;
        if (client == null) {
            Environment environment = cluster.environment;
            client = new SimulatedClient(
                    cluster,
                    node.machine,
                    topology,
                    environment.createRandom("work agent " + node.machine + " " + environment.events.getNowNanos()));
        }
        client.updateTopology(topology);
        return client;
    }
}
