package io.domicile.server.backup;

import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.protocol.Permission;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.NodeAddress;
import io.domicile.server.net.MapGossip;
import io.domicile.transport.Connector;
import io.domicile.transport.EventLoops;
import io.domicile.transport.Identity;
import io.domicile.transport.TlsContexts;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides who may read an agent's repository. The stored map can lack revocations, so users wait until two regions with trusted disks,
 * or all three, have sent theirs. Until then, the stored map's nodes are served, since {@code backup seed} runs then. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A survey never fails, and the schedule ends with the process.
final class AgentAuthorizer {
    private static final long SURVEY_INTERVAL_SECONDS = 10;

    private enum MapState {
        UNKNOWN,
        /** Too few regions have answered since the start. */
        STORED,
        CONFIRMED,
        /** The nodes refuse the agent's certificate, so it learns of no further revocation. */
        REFUSED
    }

    private final TlsContexts tls;
    private final DomicileClient client;
    private final EventLoop loop = EventLoops.createGroup("backup-survey", 1).next();
    private final Map<String, Boolean> trustByRegion = new HashMap<>();
    private volatile MapState mapState = MapState.UNKNOWN;
    private volatile @Nullable Topology receivedTopology;

    /** No node of the map has answered the last survey. */
    private volatile boolean isIsolated;

    private CompletableFuture<Void> survey = CompletableFuture.completedFuture(null);

    AgentAuthorizer(TlsContexts tls, DomicileClient client) {
        this.tls = tls;
        this.client = client;
    }

    /** Asks the nodes, and returns the topology as one has last sent it. It blocks. */
    Optional<Topology> fetchTopology() {
        surveyNodes().join();
        return Optional.ofNullable(receivedTopology);
    }

    void startSurveys() {
        loop.scheduleWithFixedDelay(
                this::surveyNodes, SURVEY_INTERVAL_SECONDS, SURVEY_INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    /** The result fails with a {@link DomicileException} as its cause unless {@code caller} may read the repository. */
    CompletableFuture<Void> authorizeCaller(Identity caller) {
        boolean needsSurvey = caller.role().hasPermission(Permission.RESTORE_DATA) && !isMapSufficient(caller);
        return (needsSurvey ? surveyNodes() : CompletableFuture.completedFuture(null))
                .thenRun(() -> checkCaller(caller));
    }

    /** Fetches the map from the {@code address} that a node has announced, but only while all known nodes may have been replaced. */
    void receiveAnnouncement(Identity caller, NodeAddress address) {
        if (isIsolated && caller.role() == Role.NODE && !caller.isRevoked(client.getTopology())) {
            Future<Connector.ClusterDescription> answer =
                    new Connector(tls).describeCluster(loop, address.getHost(), address.getPort());
            answer.addListener(_ -> {
                if (answer.isSuccess()) {
                    client.updateTopology(answer.getNow().getTopology());
                }
            });
        }
    }

    private boolean isMapSufficient(Identity caller) {
        MapState state = mapState;
        return state == MapState.CONFIRMED || (state == MapState.STORED && caller.role() == Role.NODE);
    }

    private void checkCaller(Identity caller) {
        Topology topology = client.getTopology();
        if (caller.isRevoked(topology)) {
            throw new DomicileException(ErrorCode.PERMISSION_DENIED, caller.describeRevocation());
        } else if (!caller.role().hasPermission(Permission.RESTORE_DATA)) {
            throw new DomicileException(
                    ErrorCode.PERMISSION_DENIED,
                    caller.role().describeRefusal("a request to a backup agent", Permission.RESTORE_DATA));
        } else if (mapState == MapState.REFUSED) {
            throw new DomicileException(
                    ErrorCode.PERMISSION_DENIED,
                    "the nodes refuse its certificate, which was revoked or is of a replaced region; add another agent, and remove this one");
        } else if (!isMapSufficient(caller)) {
            throw new DomicileException(
                    ErrorCode.UNAVAILABLE,
                    "it has reached fewer than two regions with trusted disks since its start, so it may lack revocations");
        } else if (caller.role() == Role.NODE
                && topology.findNode(caller.name()).isEmpty()) {
            throw new DomicileException(
                    ErrorCode.PERMISSION_DENIED,
                    "its cluster.json lacks node " + caller.name() + "; restart it with that of the cluster directory");
        }
    }

    /** Asks all nodes for their maps, unless that is in progress. The result completes once the map is confirmed, or at the last answer. */
    private synchronized CompletableFuture<Void> surveyNodes() {
        if (survey.isDone()) {
            CompletableFuture<Void> result = new CompletableFuture<>();
            survey = result;
            loop.execute(() -> askNodes(result));
        }
        return survey;
    }

    private void askNodes(CompletableFuture<Void> result) {
        Map<Future<Connector.ClusterDescription>, String> regionsByAnswer = new HashMap<>();
        for (Topology.Region region : client.getTopology()
                .findJurisdiction(client.getJurisdiction())
                .orElseThrow()
                .regions()) {
            region.nodes().stream()
                    .filter(node -> node.state() != Topology.NodeState.REMOVED)
                    .forEach(node -> regionsByAnswer.put(
                            new Connector(tls).describeCluster(loop, node.host(), node.port()), region.name()));
        }
        Set<Future<Connector.ClusterDescription>> answers = regionsByAnswer.keySet();
        regionsByAnswer.forEach((answer, region) -> answer.addListener(_ -> {
            if (answer.isSuccess()) {
                isIsolated = false;
                client.updateTopology(answer.getNow().getTopology());
                receivedTopology = answer.getNow().getTopology();
                trustByRegion.merge(region, !answer.getNow().lacksTrustedReplica(), Boolean::logicalOr);
                if (MapGossip.hasAllRevocations(trustByRegion.values())) {
                    mapState = MapState.CONFIRMED;
                    result.complete(null);
                }
            }
            if (!result.isDone() && answers.stream().allMatch(Future::isDone)) {
                isIsolated = answers.stream().noneMatch(Future::isSuccess);
                if (answers.stream().anyMatch(each -> !each.isSuccess() && isRevocation(each.cause()))) {
                    mapState = MapState.REFUSED;
                    trustByRegion.clear();
                } else if (mapState == MapState.UNKNOWN) {
                    mapState = MapState.STORED;
                }
                result.complete(null);
            }
        }));
    }

    /** A refusal has only a text, which every release builds in the same way. */
    private boolean isRevocation(Throwable error) {
        return String.valueOf(error.getMessage()).endsWith(tls.getIdentity().describeRevocation());
    }
}
