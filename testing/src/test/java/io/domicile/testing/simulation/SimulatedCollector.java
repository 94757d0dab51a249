package io.domicile.testing.simulation;

import io.domicile.client.internal.ShardAddress;
import io.domicile.core.host.Responder;
import io.domicile.core.residence.LeaseCollector;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.CollectedRenewals;
import io.domicile.protocol.wire.ShardLeases;
import java.util.function.Consumer;

/** The host of one production lease collector and its client, from its first request to the end of the node's process. */
final class SimulatedCollector {
    private final Environment environment;
    private final SimulatedNode node;
    private final SimulatedClient client;
    private final LeaseCollector collector;

    SimulatedCollector(Cluster cluster, SimulatedNode node) {
        this.node = node;
        environment = cluster.environment;
        client = new SimulatedClient(
                cluster,
                node.machine,
                node.getDevice().topology,
                environment.createRandom("collector " + node.machine.name + " " + node.getStartCount()));
        collector = new LeaseCollector(
                () -> node.getDevice().topology,
                node.nodeId,
                node.machine.clock,
                (nodeId, shardIndex, request, receiver) ->
                        client.submit(request, new ShardAddress(nodeId, shardIndex), receiver));
        schedulePoll();
    }

    void stop() {
        client.stop();
    }

    /** Returns {@code responder} with access to the collector. */
    Responder bindResponder(Responder responder) {
        return new Responder() {
            @Override
            public void respond(Slice response) {
                responder.respond(response);
            }

            @Override
            public void renewLeases(ShardLeases leases, Consumer<CollectedRenewals> receiver) {
                CollectedRenewals renewals = collector.renewLeases(leases);
                environment.addCount("leases_requested_from_collectors", leases.getLeasesCount());
                environment.addCount("leases_renewed_by_collectors", renewals.getRenewalsCount());
                receiver.accept(renewals);
            }
        };
    }

    private void schedulePoll() {
        environment.events.scheduleMillis(
                LeaseCollector.POLL_INTERVAL_MILLIS, () -> node.machine.runTask(this::pollShards));
    }

    private void pollShards() {
        if (!client.isStopped()) {
            schedulePoll();
            client.updateTopology(node.getDevice().topology);
            collector.pollShards();
        }
    }
}
