package io.domicile.server.admin;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonSubTypes.Type;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.domicile.core.catalog.NodeAddress;
import io.domicile.core.catalog.NodeCapacity;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Topology;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The body of {@code POST /v1/admin}. Every request can be repeated safely. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "action")
@JsonSubTypes({
    @Type(AdminRequest.AddNode.class),
    @Type(AdminRequest.DrainNode.class),
    @Type(AdminRequest.RemoveNode.class),
    @Type(AdminRequest.ReplaceRegion.class),
    @Type(AdminRequest.RevokeUser.class),
    @Type(AdminRequest.ConfigureFeed.class),
    @Type(AdminRequest.AddBackup.class),
    @Type(AdminRequest.RemoveBackup.class),
    @Type(AdminRequest.RaiseFeatures.class),
    @Type(AdminRequest.SetAddress.class),
    @Type(AdminRequest.InspectNode.class),
    @Type(AdminRequest.SetCapacity.class),
    @Type(AdminRequest.ReadCapacities.class),
    @Type(AdminRequest.ReadMap.class),
    @Type(AdminRequest.RetireDisk.class),
    @Type(AdminRequest.RecordRecovery.class),
    @Type(AdminRequest.ReadHistory.class)
})
public sealed interface AdminRequest {
    static boolean isRead(AdminRequest request) {
        return request instanceof InspectNode
                || request instanceof ReadMap
                || request instanceof ReadHistory
                || request instanceof ReadCapacities;
    }

    /** Returns a {@link Topology}. {@code known} is the operator's, which may have newer maps of other jurisdictions. */
    record AddNode(String region, NodeAddress address, Topology known) implements AdminRequest {}

    /** Returns a {@link Topology}. */
    record ReplaceRegion(String oldName, String newName, List<NodeAddress> addresses, Topology known)
            implements AdminRequest {}

    /** Returns a {@link NodeProgress}. */
    record DrainNode(String node, boolean cancel) implements AdminRequest {}

    /** Returns a {@link NodeProgress}. */
    record RemoveNode(String node, boolean dead) implements AdminRequest {}

    /** Returns a {@link NodeProgress}. */
    record InspectNode(String node) implements AdminRequest {}

    /** Returns a {@link Topology}. */
    record RevokeUser(Topology.User user) implements AdminRequest {}

    /** Returns a {@link Topology}. A retention of 0 disables the feed, and null enables it with its previous or default one. */
    record ConfigureFeed(@Nullable Integer retentionSeconds) implements AdminRequest {}

    /** Returns a {@link Topology}. */
    record AddBackup(Topology.Backup backup) implements AdminRequest {}

    /** Returns a {@link Topology}. The caller attests that the agent's repository is destroyed. */
    record RemoveBackup(String name) implements AdminRequest {}
    /** Returns a {@link Topology}. It makes {@code features} required in this jurisdiction's map, or active. */
    record RaiseFeatures(FeatureSet features, boolean activates) implements AdminRequest {}

    /** Returns a {@link Topology}. The node must not answer at its present address. */
    record SetAddress(NodeAddress address) implements AdminRequest {}

    /** Returns a {@link Topology} with the catalog's map. */
    record ReadMap() implements AdminRequest {}

    /** Returns a {@link NodeCapacity}. The balancer may change it again unless it is {@code manual}. */
    record SetCapacity(String node, int percent, boolean manual) implements AdminRequest {}

    /** Returns {@link Capacities}. */
    record ReadCapacities() implements AdminRequest {}

    /** The capacities that the catalog stores, by node id. */
    record Capacities(Map<Integer, NodeCapacity> nodes) {}

    /** Returns a {@link DiskState}. */
    record RetireDisk(String node, long diskId) implements AdminRequest {}

    /** Returns a {@link History.Entry}. */
    record RecordRecovery(int incarnation, Map<String, Object> result) implements AdminRequest {}

    /** Returns a {@link History}. */
    record ReadHistory() implements AdminRequest {}

    /** The map, and why a draining or removed node still holds data. */
    record NodeProgress(Topology topology, List<String> waitingFor) {}

    /** The retirements and recoveries that a catalog records, oldest first. */
    record History(List<Entry> entries) {
        /** {@code action} is {@code retire_disk} or {@code recover}, and {@code time} is in RFC 3339 format. */
        public record Entry(
                String jurisdiction, String action, String time, String user, Map<String, Object> details) {}
    }
}
