package io.domicile.server.admin;

import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.core.catalog.BackupEdits;
import io.domicile.core.catalog.Catalog;
import io.domicile.core.catalog.CatalogStore;
import io.domicile.core.catalog.ClusterView;
import io.domicile.core.catalog.MapEdits;
import io.domicile.core.catalog.NodeAddress;
import io.domicile.core.catalog.NodeCapacity;
import io.domicile.core.catalog.Obstacles;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Permission;
import io.domicile.protocol.Topology;
import io.domicile.server.audit.AuditLog;
import io.domicile.server.audit.Order;
import io.domicile.server.json.StrictJson;
import io.domicile.transport.Identity;
import io.domicile.transport.TopologySource;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks, audits and executes the requests of operators, each on a virtual thread. Thread-safe. */
public final class AdminService {
    private static final Logger LOG = LoggerFactory.getLogger(AdminService.class);
    private static final long MAP_ADOPTION_TIMEOUT_MILLIS = 10_000;

    private final String jurisdiction;
    private final TopologySource topologySource;
    private final AuditLog auditLog;
    private final CatalogStore store;
    private final Surveyor surveyor;
    private final OperatorHistory history;

    /** Bounds the parsed requests in memory, where a JSON token can take 50 bytes. Small ones fit beside the largest. */
    private final Semaphore tokenBudget = new Semaphore(StrictJson.MAX_ADMIN_TOKEN_COUNT * 5 / 4);

    /** {@code client} has the node's certificate. */
    public AdminService(DomicileClient client, CatalogStore store, TopologySource topologySource, AuditLog auditLog) {
        this.topologySource = topologySource;
        this.auditLog = auditLog;
        jurisdiction = client.getJurisdiction();
        this.store = store;
        surveyor = new Surveyor(client, topologySource);
        history = new OperatorHistory(client, surveyor);
    }

    public Surveyor getSurveyor() {
        return surveyor;
    }

    /** Completes with the result that {@link AdminRequest} names, or with a {@link DomicileException}. */
    public CompletableFuture<Object> executeRequest(Identity caller, byte[] body) {
        int maxTokenCount = Math.min(body.length, StrictJson.MAX_ADMIN_TOKEN_COUNT);
        if (!tokenBudget.tryAcquire(maxTokenCount)) {
            return CompletableFuture.failedFuture(
                    new DomicileException(ErrorCode.OVERLOADED, "too many large admin requests are in progress"));
        }
        return CompletableFuture.supplyAsync(
                        () -> auditAndRun(caller, StrictJson.parseAdminBody(body, AdminRequest.class)),
                        Thread::startVirtualThread)
                .whenComplete((_, _) -> tokenBudget.release(maxTokenCount));
    }

    /** Completes interrupted retirements in the background. One node of the jurisdiction calls it periodically. */
    public void resumeRetirements() {
        Thread.startVirtualThread(() -> {
            try {
                history.resumeRetirements(openSession());
            } catch (DomicileException | CompletionException e) {
                LOG.debug("Cannot resume retirements: {}", e.toString());
            }
        });
    }

    private Object auditAndRun(Identity caller, AdminRequest request) {
        Order order = describeOrder(request);
        if (order == null) {
            return runRequest(caller, request);
        }
        AuditLog.RecordedOrder recorded = auditLog.recordOrder(caller, AuditLog.Protocol.HTTP, order)
                .exceptionally(_ -> {
                    throw new DomicileException(ErrorCode.UNAVAILABLE, AuditLog.FAILURE_DETAIL);
                })
                .join();
        try {
            Object result = runRequest(caller, request);
            recorded.recordResult("accepted", null);
            return result;
        } catch (DomicileException e) {
            recorded.recordResult(e.getCode().getCodeName(), null);
            throw e;
        }
    }

    private Object runRequest(Identity caller, AdminRequest request) {
        CatalogSession session = openSession();
        return session.runOperation(() -> dispatchRequest(session, caller, request));
    }

    private Object dispatchRequest(CatalogSession session, Identity caller, AdminRequest request) {
        if ((request instanceof AdminRequest.AddBackup || request instanceof AdminRequest.RemoveBackup)
                && !caller.role().hasPermission(Permission.RESTORE_DATA)) {
            throw new DomicileException(
                    ErrorCode.PERMISSION_DENIED,
                    caller.role().describeRefusal("adding or removing a backup agent", Permission.RESTORE_DATA));
        }
        return switch (request) {
            case AdminRequest.AddNode add ->
                addNodes(session, add.known(), topology -> MapEdits.addNode(topology, add.region(), add.address()));
            case AdminRequest.ReplaceRegion replace -> {
                ClusterView view = session.waitForLiveness();
                yield addNodes(
                        session,
                        replace.known(),
                        topology -> MapEdits.replaceRegion(
                                topology, replace.oldName(), replace.newName(), replace.addresses(), view));
            }
            case AdminRequest.DrainNode drain -> {
                session.updateMap(topology -> drain.cancel()
                        ? MapEdits.resumeNode(topology, drain.node())
                        : MapEdits.drainNode(topology, drain.node()));
                yield inspectNode(session, drain.node());
            }
            case AdminRequest.RemoveNode remove -> {
                ClusterView view = session.waitForLiveness();
                yield describeNode(
                        session.updateMap(
                                topology -> MapEdits.removeNode(topology, remove.node(), view, remove.dead())),
                        remove.node(),
                        view);
            }
            case AdminRequest.InspectNode inspect -> inspectNode(session, inspect.node());
            case AdminRequest.RevokeUser revoke -> revokeUser(session, caller, revoke.user());
            case AdminRequest.ConfigureFeed feed ->
                updateMapEverywhere(
                        session, topology -> MapEdits.configureFeed(topology, jurisdiction, feed.retentionSeconds()));
            case AdminRequest.AddBackup add ->
                updateMapEverywhere(session, topology -> BackupEdits.addBackup(topology, add.backup()));
            case AdminRequest.RemoveBackup remove -> removeBackup(session, remove.name());
            case AdminRequest.RaiseFeatures raise ->
                new FeatureRaiser(surveyor, jurisdiction).raiseFeatures(session, raise);
            case AdminRequest.SetAddress change -> setAddress(session, change.address());
            case AdminRequest.SetCapacity change -> setCapacity(session, change);
            case AdminRequest.ReadCapacities _ ->
                new AdminRequest.Capacities(session.retryRequest(session.getCatalog()::readCapacities));
            case AdminRequest.ReadMap _ -> session.readTopology();
            case AdminRequest.RetireDisk retire -> history.retireDisk(session, caller, retire);
            case AdminRequest.RecordRecovery recovery -> history.recordRecovery(session, caller, recovery);
            case AdminRequest.ReadHistory _ -> history.readHistory(session);
        };
    }

    /** A restarted node or agent learns of revocations from the stored maps. The wait for those would close a revoked caller's connection. */
    private Topology revokeUser(CatalogSession session, Identity caller, Topology.User user) {
        Function<Topology, Topology.Jurisdiction> edit = topology -> MapEdits.revokeUser(topology, user);
        return user.equals(new Topology.User(caller.region(), caller.name()))
                ? session.updateMap(edit)
                : updateMapEverywhere(session, edit);
    }

    /** An agent that has just been stopped counts as running for a few seconds. */
    private Topology removeBackup(CatalogSession session, String name) {
        Topology known = session.readTopology();
        long deadlineMillis = CatalogSession.getNowMillis() + Limits.BACKUP_SILENCE_MILLIS;
        while (BackupHealth.listAgents(
                        known, jurisdiction, surveyor.surveyShards().join().reports())
                .stream()
                .anyMatch(agent -> agent.name().equals(name) && !agent.isDown())) {
            if (CatalogSession.getNowMillis() > deadlineMillis + Limits.MAX_SERVER_WAIT_MILLIS) {
                throw new IllegalArgumentException(
                        "backup agent " + name + " is running; stop it, and destroy its directory first");
            }
            CatalogSession.pausePolling();
        }
        return session.updateMap(topology -> BackupEdits.retireBackup(topology, jurisdiction, name));
    }

    /** Waits until the reachable shards have the map, so that the caller's next write is recorded. */
    private Topology updateMapEverywhere(CatalogSession session, Function<Topology, Topology.Jurisdiction> edit) {
        Topology updated = session.updateMap(edit);
        long version = updated.findJurisdiction(jurisdiction).orElseThrow().version();
        long deadlineMillis = CatalogSession.getNowMillis() + MAP_ADOPTION_TIMEOUT_MILLIS;
        while (CatalogSession.getNowMillis() < deadlineMillis
                && surveyor.surveyShards().join().reports().stream()
                        .flatMap(report -> report.status().stream())
                        .anyMatch(status -> status.getRecovery().getMapVersion() < version)) {
            CatalogSession.pausePolling();
        }
        return updated;
    }

    private Topology addNodes(CatalogSession session, Topology known, Function<Topology, Topology.Jurisdiction> edit) {
        return session.updateMap(stored -> {
            Topology current = stored;
            for (Topology.Jurisdiction map : known.jurisdictions()) {
                current = map.name().equals(jurisdiction) ? current : current.withJurisdiction(map);
            }
            Topology.Jurisdiction edited = edit.apply(current);
            TopologyRules.validateAddresses(current.listNodes(), current.withJurisdiction(edited));
            return edited;
        });
    }

    /** A mistyped address must not take down a node that serves. */
    private Topology setAddress(CatalogSession session, NodeAddress address) {
        boolean isAnswering = surveyor.surveyShards().join().reports().stream()
                .anyMatch(report -> report.nodeName().equals(address.name())
                        && report.status().isPresent());
        return session.updateMap(topology -> {
            Topology.Jurisdiction edited = MapEdits.setAddress(topology, address);
            TopologyRules.requireArgument(
                    !isAnswering || topology.jurisdictions().contains(edited),
                    "node " + address.name() + " answers at its present address; stop it first");
            TopologyRules.validateAddresses(topology.listNodes(), topology.withJurisdiction(edited));
            return edited;
        });
    }

    private NodeCapacity setCapacity(CatalogSession session, AdminRequest.SetCapacity change) {
        Topology topology = session.readTopology();
        Topology.Node node = MapEdits.requireNode(topology, change.node());
        if (node.state() == Topology.NodeState.REMOVED
                || !topology.locateNode(node.id()).jurisdiction().name().equals(jurisdiction)) {
            throw new IllegalArgumentException("node " + node.name() + " is no member of jurisdiction " + jurisdiction);
        }
        Catalog catalog = session.getCatalog();
        return session.retryRequest(() -> catalog.readCapacities().thenCompose(stored -> {
            long recordVersion = NodeCapacity.getOrDefault(stored, node.id()).recordVersion();
            NodeCapacity capacity = new NodeCapacity(node.id(), change.percent(), change.manual(), recordVersion);
            return catalog.writeCapacity(capacity).thenApply(_ -> capacity);
        }));
    }

    private static AdminRequest.NodeProgress inspectNode(CatalogSession session, String name) {
        ClusterView view = session.waitForLiveness();
        return describeNode(session.readTopology(), name, view);
    }

    private static AdminRequest.NodeProgress describeNode(Topology topology, String name, ClusterView view) {
        Topology.Node node = MapEdits.requireNode(topology, name);
        return new AdminRequest.NodeProgress(
                topology,
                node.state() == Topology.NodeState.ACTIVE ? List.of() : Obstacles.listObstacles(topology, node, view));
    }

    private @Nullable Order describeOrder(AdminRequest request) {
        return switch (request) {
            case AdminRequest.AddNode add ->
                Order.describeNodeChange("add_node", add.address().name());
            case AdminRequest.ReplaceRegion replace -> Order.describeNodeChange("replace_region", replace.oldName());
            case AdminRequest.DrainNode drain ->
                Order.describeNodeChange(drain.cancel() ? "cancel_drain" : "drain_node", drain.node());
            case AdminRequest.RemoveNode remove -> Order.describeNodeChange("remove_node", remove.node());
            case AdminRequest.SetCapacity change -> Order.describeNodeChange("set_capacity", change.node());
            case AdminRequest.SetAddress change ->
                Order.describeNodeChange("set_address", change.address().name());
            case AdminRequest.RaiseFeatures raise ->
                Order.describeNodeChange(
                        raise.activates() ? "activate_features" : "require_features",
                        FeatureSet.NONE.describeLack(raise.features()));
            case AdminRequest.RevokeUser revoke -> Order.describeRevocation(List.of(revoke.user()));
            case AdminRequest.ConfigureFeed feed ->
                Order.describeNodeChange(
                        Objects.equals(feed.retentionSeconds(), 0) ? "disable_feed" : "enable_feed", jurisdiction);
            case AdminRequest.AddBackup add ->
                Order.describeNodeChange("add_backup", add.backup().name());
            case AdminRequest.RemoveBackup remove -> Order.describeNodeChange("remove_backup", remove.name());
            case AdminRequest.RetireDisk retire -> Order.describeRetirement(retire.node(), retire.diskId());
            default -> null;
        };
    }

    private CatalogSession openSession() {
        return new CatalogSession(store, topologySource.getTopology(), jurisdiction);
    }
}
