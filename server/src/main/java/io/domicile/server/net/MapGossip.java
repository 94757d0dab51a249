package io.domicile.server.net;

import io.domicile.protocol.Topology;
import io.domicile.transport.Connector;
import io.domicile.transport.SettingsMismatchException;
import io.domicile.transport.TlsContexts;
import io.domicile.transport.TopologySource;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spreads maps without the catalogs, by short handshakes with random nodes of every jurisdiction. Both sides learn, so
 * a node whose known foreign nodes are all gone is still reached by their successors. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A later round repeats a failed exchange.
public final class MapGossip {
    /** A node receives the map of a running, younger node of its region within this time. See {@link #notifyOldestNode}. */
    public static final long MAP_DISCOVERY_MILLIS = 4_000;

    private static final long OLDEST_NODE_INTERVAL_SECONDS = 1;
    private static final long ROUND_INTERVAL_SECONDS = 5;
    private static final int FANOUT_AFTER_CHANGE = 2;
    private static final int REVOCATION_SOURCES_PER_REGION = 2;
    private static final long REVOCATION_TIMEOUT_SECONDS = 10;
    private static final long LATER_ANSWER_TIMEOUT_MILLIS = 1_000;
    private static final long NODE_COOLDOWN_MILLIS = 250;
    private static final long LOCAL_RETRY_MILLIS = 50;
    private static final Logger LOG = LoggerFactory.getLogger(MapGossip.class);

    private final EventLoop loop;
    private final TopologySource source;
    private final UnaryOperator<Topology> dialOverrides;
    private final NodeTls tls;
    private final SecretVerifier secretVerifier;

    /** The ids of the nodes with a running or just finished exchange. */
    private final Set<Integer> busyNodeIds = ConcurrentHashMap.newKeySet();

    /** By the index of each local region whose maps are known: whether their node had a trusted replica. */
    private final Map<Integer, Boolean> trustByRegion = new ConcurrentHashMap<>();

    private final int regionIndex;
    private final CompletableFuture<Void> firstLocalExchange = new CompletableFuture<>();

    /** Creates the gossip. {@code dialOverrides} gives the addresses to dial, which are never passed on. */
    public MapGossip(
            EventLoop loop,
            TopologySource source,
            UnaryOperator<Topology> dialOverrides,
            NodeTls tls,
            SecretVerifier secretVerifier,
            int regionIndex) {
        this.secretVerifier = secretVerifier;
        this.regionIndex = regionIndex;
        this.loop = loop;
        this.source = source;
        this.dialOverrides = dialOverrides;
        this.tls = tls;
    }

    /** Runs a round now, and then periodically until the loop stops. */
    public void start() {
        loop.scheduleWithFixedDelay(() -> runRound(1), 0, ROUND_INTERVAL_SECONDS, TimeUnit.SECONDS);
        loop.scheduleWithFixedDelay(this::notifyOldestNode, 0, OLDEST_NODE_INTERVAL_SECONDS, TimeUnit.SECONDS);
        runOnLoop(this::retryLocalExchanges);
        runOnLoop(this::repeatRoundsUntilVerified);
    }

    /**
     * Exchanges maps with a few nodes of each region of this jurisdiction. Completes when all have answered or failed, or
     * shortly after the first answer. {@link #start} repeats the exchanges until {@link #getFirstLocalExchange} completes.
     */
    public CompletableFuture<Void> exchangeLocalMaps() {
        Topology topology = source.getTopology();
        CompletableFuture<Void> result = new CompletableFuture<>();
        List<CompletableFuture<?>> exchanges = new ArrayList<>();
        for (Topology.Region region : topology.findJurisdiction(
                        tls.local().getIdentity().jurisdiction())
                .orElseThrow()
                .regions()) {
            for (Topology.Node node : selectSources(region)) {
                exchanges.add(exchangeMaps(node.id())
                        .thenRun(() ->
                                result.completeOnTimeout(null, LATER_ANSWER_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)));
            }
        }
        CompletableFuture.allOf(exchanges.toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> result.complete(null));
        return result;
    }

    /**
     * Completes once this process has the maps of all regions of its jurisdiction, or those of nodes with a trusted
     * replica in two regions. This node counts, so it completes whenever the node can reach a quorum of any partition.
     */
    public CompletableFuture<Void> getFirstLocalExchange() {
        return firstLocalExchange;
    }

    /** Passes a new map on at once. */
    public void announceChange() {
        runOnLoop(() -> runRound(FANOUT_AFTER_CHANGE));
    }

    /** Exchanges maps with a node that refused a link, since one of the two may have an outdated map. */
    public void requestExchange(int nodeId) {
        if (busyNodeIds.add(nodeId)) {
            runOnLoop(() -> exchangeMaps(nodeId));
        }
    }

    /**
     * Asks a few nodes of each foreign region which users of this jurisdiction they know as revoked, and passes every
     * answer to {@code revoker}. Completes once that has succeeded for one answer of each other jurisdiction. Only a
     * recovery calls this, so that a foreign node cannot revoke a user by itself.
     */
    public CompletableFuture<Void> fetchForeignRevocations(
            Function<List<Topology.User>, CompletableFuture<Void>> revoker) {
        Topology topology = dialOverrides.apply(source.getTopology());
        List<CompletableFuture<Void>> firstAnswers = new ArrayList<>();
        for (Topology.Jurisdiction map : topology.jurisdictions()) {
            if (map.name().equals(tls.local().getIdentity().jurisdiction())) {
                continue;
            }
            CompletableFuture<Void> firstAnswer = new CompletableFuture<>();
            firstAnswers.add(firstAnswer);
            Connector connector = new Connector(tls.border(), secretVerifier.getFingerprint());
            for (Topology.Region region : map.regions()) {
                selectSources(region)
                        .forEach(node -> connector
                                .fetchRevokedUsers(loop, topology, node)
                                .thenCompose(revoker)
                                .thenAccept(firstAnswer::complete));
            }
        }
        return CompletableFuture.allOf(firstAnswers.toArray(CompletableFuture<?>[]::new))
                .orTimeout(REVOCATION_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    private List<Topology.Node> selectSources(Topology.Region region) {
        List<Topology.Node> nodes = new ArrayList<>(region.nodes());
        nodes.removeIf(node -> node.state() == Topology.NodeState.REMOVED
                || node.name().equals(tls.local().getIdentity().name()));
        Collections.shuffle(nodes);
        return nodes.stream().limit(REVOCATION_SOURCES_PER_REGION).toList();
    }

    private void retryLocalExchanges() {
        if (firstLocalExchange.isDone()) {
            return;
        }
        source.getTopology()
                .findJurisdiction(tls.local().getIdentity().jurisdiction())
                .orElseThrow()
                .regions()
                .forEach(region -> selectSources(region).forEach(node -> requestExchange(node.id())));
        loop.schedule(this::retryLocalExchanges, LOCAL_RETRY_MILLIS, TimeUnit.MILLISECONDS);
    }

    /**
     * An only jurisdiction has no witnesses abroad. If its first nodes are bootstrapped again, only the added ones remember them,
     * and the first map does not list those. The exchange does not wait for an earlier one, which a silent machine delays.
     */
    private void notifyOldestNode() {
        Topology topology = source.getTopology();
        if (topology.jurisdictions().size() == 1) {
            topology.jurisdictions().getFirst().regions().get(regionIndex).nodes().stream()
                    .filter(node -> node.state() != Topology.NodeState.REMOVED)
                    .min(Comparator.comparingInt(Topology.Node::id))
                    .filter(node ->
                            !node.name().equals(tls.local().getIdentity().name()))
                    .ifPresent(node -> exchangeMaps(node.id()));
        }
    }

    private void repeatRoundsUntilVerified() {
        if (!secretVerifier.isVerified()) {
            runRound(1);
            loop.schedule(this::repeatRoundsUntilVerified, NODE_COOLDOWN_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void runRound(int fanout) {
        for (Topology.Jurisdiction map : source.getTopology().jurisdictions()) {
            List<Topology.Node> nodes = new ArrayList<>();
            map.regions().forEach(region -> nodes.addAll(region.nodes()));
            nodes.removeIf(node -> node.state() == Topology.NodeState.REMOVED
                    || node.name().equals(tls.local().getIdentity().name())
                    || busyNodeIds.contains(node.id()));
            Collections.shuffle(nodes);
            nodes.stream().limit(fanout).forEach(node -> requestExchange(node.id()));
        }
    }

    private CompletableFuture<?> exchangeMaps(int nodeId) {
        Topology topology = source.getTopology();
        Topology.Node node = dialOverrides.apply(topology).getNode(nodeId);
        boolean isForeign = !topology.locateNode(nodeId)
                .jurisdiction()
                .name()
                .equals(tls.local().getIdentity().jurisdiction());
        TlsContexts contexts = isForeign ? tls.border() : tls.local();
        return new Connector(contexts, secretVerifier.getFingerprint())
                .exchangeMaps(loop, topology, node)
                .whenComplete((reply, error) -> {
                    if (error == null) {
                        if (!isForeign) {
                            source.offerFeatures(reply.features());
                        }
                        source.offerMaps(reply.maps());
                        secretVerifier.recordAgreement(topology.locateNode(nodeId), reply.hasVerifiedSecret());
                        if (!isForeign) {
                            recordLocalReply(topology.locateNode(nodeId).regionIndex(), reply.hasTrustedReplica());
                        }
                    } else if (error.getCause() instanceof SettingsMismatchException mismatch) {
                        secretVerifier.recordMismatch(topology.locateNode(nodeId), mismatch);
                    } else {
                        LOG.debug("The map exchange with node {} failed: {}", node.name(), error.toString());
                    }
                    loop.schedule(() -> busyNodeIds.remove(nodeId), NODE_COOLDOWN_MILLIS, TimeUnit.MILLISECONDS);
                });
    }

    private void recordLocalReply(int senderRegionIndex, boolean hasTrustedReplica) {
        trustByRegion.merge(senderRegionIndex, hasTrustedReplica, Boolean::logicalOr);
        trustByRegion.merge(regionIndex, source.hasTrustedReplica(), Boolean::logicalOr);
        if (hasAllRevocations(trustByRegion.values())) {
            firstLocalExchange.complete(null);
        }
    }

    /**
     * Returns whether the maps of some regions have every revocation that still exists. One region can have been down during it.
     *
     * @param regionTrusts for each region that has answered, whether a node with a trusted replica did
     */
    public static boolean hasAllRevocations(Collection<Boolean> regionTrusts) {
        return regionTrusts.size() == Topology.REGION_COUNT
                || Collections.frequency(regionTrusts, true) > Topology.REGION_COUNT / 2;
    }

    private void runOnLoop(Runnable task) {
        try {
            loop.execute(task);
        } catch (RejectedExecutionException e) {
            LOG.debug("Dropped a map exchange because the node has stopped");
        }
    }
}
