package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Draws.drawElement;

import io.domicile.core.catalog.CatalogAgent;
import io.domicile.core.catalog.CatalogHost;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ShardStatus;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The host of one production catalog agent and its client, from the start of a node's process to the end. It also
 * exchanges maps with random nodes, as the server's handshakes do.
 */
final class SimulatedAgent implements CatalogHost {
    private static final int MAX_INSTALL_MILLIS = 50;

    private final Cluster cluster;
    private final SimulatedNode node;
    private final MembershipPlan plan;
    private final EventQueue events;
    private final SplittableRandom random;
    private final SimulatedClient client;
    private final CatalogAgent agent;
    private Topology topology;

    SimulatedAgent(Cluster cluster, SimulatedNode node, SplittableRandom random) {
        this.cluster = cluster;
        this.node = node;
        this.random = random;
        plan = cluster.scenario.membership();
        events = cluster.environment.events;
        topology = node.getDevice().topology;
        client = new SimulatedClient(cluster, node.machine, topology, random.split());
        agent = new CatalogAgent(
                node.nodeId,
                new SimulatedCatalogStore(cluster.maps, client),
                this,
                node.machine.clock,
                plan.balancerSettings());
        scheduleTask(random.nextInt(plan.agentTickMillis()), this::runRound);
        scheduleTask(random.nextInt(plan.maxSpreadMillis()), this::exchangeMaps);
    }

    void stop() {
        client.stop();
    }

    @Override
    public Topology getTopology() {
        return topology;
    }

    @Override
    public void confirmMap() {
        node.getShards().forEach(SimulatedShard::confirmMap);
    }

    @Override
    public long getUsableDiskBytes() {
        return Long.MAX_VALUE;
    }

    @Override
    public CompletableFuture<List<ShardStatus>> getShardStatuses() {
        return CompletableFuture.completedFuture(
                node.getShards().stream().map(SimulatedShard::getStatus).toList());
    }

    /** The work runs in later events, so that a failed check is not swallowed by the agent's futures. */
    @Override
    public CompletableFuture<Void> installMap(Topology.Jurisdiction map) {
        CompletableFuture<Void> installed = new CompletableFuture<>();
        scheduleTask(random.nextInt(MAX_INSTALL_MILLIS), () -> {
            cluster.maps.observeMap(map);
            Device device = node.getDevice();
            if (node.ignoresMaps) {
                installed.completeExceptionally(new IllegalStateException("the node ignores maps"));
                return;
            } else if (!node.supportsFeatures(device.topology.withJurisdiction(map))) {
                node.crash(false);
                return;
            }
            device.topology = device.topology.withJurisdiction(map);
            scheduleTask(random.nextInt(MAX_INSTALL_MILLIS), () -> {
                topology = topology.withJurisdiction(map);
                client.updateTopology(topology);
                List.copyOf(node.getShards()).forEach(shard -> shard.updateTopology(topology));
                installed.complete(null);
            });
        });
        return installed;
    }

    private void runRound() {
        scheduleTask(plan.agentTickMillis(), this::runRound);
        if (!node.skipsCatalogRounds) {
            agent.tick();
        }
    }

    private void exchangeMaps() {
        scheduleTask(random.nextInt(plan.maxSpreadMillis()), this::exchangeMaps);
        exchangeMapsWith(
                cluster.getNode(drawElement(random, topology.listNodes()).id()));
    }

    void exchangeMapsWith(SimulatedNode other) {
        sendMaps(other, otherAgent -> otherAgent.sendMaps(node, unused -> {}));
    }

    private void sendMaps(SimulatedNode receiver, Consumer<SimulatedAgent> onReceipt) {
        // Across a border, a node supplies only the map of its own jurisdiction.
        List<Topology.Jurisdiction> maps = receiver.machine.jurisdiction == node.machine.jurisdiction
                ? topology.jurisdictions()
                : List.of(topology.jurisdictions().get(node.machine.jurisdiction));
        cluster.network.sendFrame(node.machine, receiver.machine, 0, () -> {
            SimulatedAgent other = receiver.getAgent();
            if (other != null) {
                other.scheduleTask(0, () -> {
                    other.installNewerMaps(maps);
                    onReceipt.accept(other);
                });
            }
        });
    }

    private void installNewerMaps(List<Topology.Jurisdiction> maps) {
        for (Topology.Jurisdiction map : maps) {
            boolean isOwnMap = map.name().equals(Scenario.JURISDICTIONS.get(node.machine.jurisdiction));
            if (topology.findJurisdiction(map.name())
                    .filter(known -> known.version() < map.version()
                            || (isOwnMap && !known.features().includes(map.features())))
                    .isPresent()) {
                installMap(map);
            }
        }
    }

    private void scheduleTask(int delayMillis, Runnable task) {
        events.scheduleMillis(
                delayMillis,
                () -> node.machine.runTask(() -> {
                    if (!client.isStopped()) {
                        task.run();
                    }
                }));
    }
}
