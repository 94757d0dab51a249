package io.domicile.server.audit;

import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Requests;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ForcedRebuild;
import io.domicile.protocol.wire.Request;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * An operation that is audited. No field repeats text from a customer's request, which could be contents.
 *
 * @param destination null unless the topology has the region
 * @param disks the targets of a forced rebuild, each as {@code <node>/<disk id>}
 * @param target the node or region that a change of nodes names
 * @param revokedUsers the revocations in the request that the node's map does not have yet
 */
public record Order(
        String action,
        @Nullable String customerDigest,
        @Nullable String moveId,
        @Nullable String destination,
        @Nullable String diskNode,
        @Nullable String diskId,
        @Nullable List<String> disks,
        @Nullable List<Topology.User> revokedUsers,
        @Nullable String target,
        @Nullable Recovery recovery) {

    /** The recovery number of a forced rebuild, and what the operator has attested for it. */
    public record Recovery(
            int number,
            @Nullable Integer highestRecovery,
            boolean acceptsLostErasures,
            boolean acceptsLostMoves,
            boolean acceptsPartialTransactions,
            List<String> absentNames) {
        private static final int MAX_ABSENT_NAMES = 100;

        Recovery(ForcedRebuild order) {
            this(
                    order.getIncarnation(),
                    order.hasHighestRecovery() ? order.getHighestRecovery() : null,
                    order.getAcceptsLostErasures(),
                    order.getAcceptsLostMoves(),
                    order.getAcceptsPartialTransactions(),
                    order.getAbsentNamesList().stream().limit(MAX_ABSENT_NAMES).toList());
        }
    }

    /** A move request that only asks for the placement version or the epoch cannot take effect. */
    public static boolean isOrder(Request request) {
        return (request.hasStartMove()
                        && request.getExpectedPlacementVersion() != 0
                        && request.getStartMove().getExpectedEpoch() != Limits.QUERY_EPOCH)
                || request.hasAbortMove()
                || Requests.editsHolds(request)
                || request.hasReleaseCustomer()
                || request.hasEraseDuplicate()
                || request.hasRestoreRecords()
                || request.hasPrepareRestore()
                || request.hasRetireDisk()
                || request.getForceRebuild().getIncarnation() != 0
                || !request.getForceRebuild().getMapJson().isEmpty();
    }

    /** Describes a request for which {@link #isOrder} holds. */
    public static Order describeRequest(Request request, Topology topology) {
        Digest digest = Requests.getDigest(request);
        if (request.hasRetireDisk()) {
            return describeRetirement(
                    getNodeName(topology, request.getRetireDisk().getNodeId()),
                    request.getRetireDisk().getDiskId());
        } else if (request.hasForceRebuild()) {
            List<String> disks = request.getForceRebuild().getDisksList().stream()
                    // A longer list repeats nodes.
                    .limit(topology.listNodes().size())
                    .map(disk -> getNodeName(topology, disk.getNodeId()) + "/"
                            + HexFormat.of().toHexDigits(disk.getDiskId()))
                    .toList();
            List<Topology.User> users = selectUnrevoked(
                    Topology.User.decodeAll(request.getForceRebuild().getRevokedUsersList()), topology);
            return new Order(
                    "force_rebuild",
                    null,
                    null,
                    null,
                    null,
                    null,
                    disks,
                    users.isEmpty() ? null : users,
                    null,
                    new Recovery(request.getForceRebuild()));
        } else if (request.hasRestoreRecords() || request.hasPrepareRestore()) {
            return new Order("restore", digest.toString(), null, null, null, null, null, null, null, null);
        } else if (request.hasReleaseCustomer()) {
            return describeRelease(digest);
        } else if (request.hasEraseDuplicate()) {
            return describeDuplicateErasure(digest);
        } else if (Requests.editsHolds(request)) {
            return describeHoldEdit(digest, request.hasPutHold());
        } else if (request.getStartMove().getPurge()) {
            return describePurge(digest);
        } else if (request.hasAbortMove()) {
            return describeAbort(new MoveId(digest, request.getAbortMove().getAttempt()));
        } else if (request.getStartMove().getDestinationJurisdiction().isEmpty()) {
            return describeErasure(digest);
        }
        return describeMove(
                digest,
                topology.listRegions().stream()
                        .filter(location ->
                                location.regionIndex() == request.getStartMove().getDestinationHome()
                                        && location.jurisdiction()
                                                .name()
                                                .equals(request.getStartMove().getDestinationJurisdiction()))
                        .findFirst());
    }

    public static Order describeMove(Digest digest, Optional<Topology.Location> destination) {
        String region = destination.map(location -> location.getRegion().name()).orElse(null);
        return new Order("move", digest.toString(), null, region, null, null, null, null, null, null);
    }

    public static Order describeErasure(Digest digest) {
        return new Order("erase", digest.toString(), null, null, null, null, null, null, null, null);
    }

    public static Order describeRelease(Digest digest) {
        return new Order("release", digest.toString(), null, null, null, null, null, null, null, null);
    }

    public static Order describePurge(Digest digest) {
        return new Order("purge", digest.toString(), null, null, null, null, null, null, null, null);
    }

    public static Order describeHoldEdit(Digest digest, boolean isPut) {
        return new Order(
                isPut ? "put_hold" : "remove_hold", digest.toString(), null, null, null, null, null, null, null, null);
    }

    public static Order describeDuplicateErasure(Digest digest) {
        return new Order("erase_duplicate", digest.toString(), null, null, null, null, null, null, null, null);
    }

    public static Order describeAbort(MoveId moveId) {
        return new Order(
                "abort", moveId.digest().toString(), moveId.toString(), null, null, null, null, null, null, null);
    }

    public static Order describeRetirement(String node, long diskId) {
        return new Order(
                "retire_disk", null, null, null, node, HexFormat.of().toHexDigits(diskId), null, null, null, null);
    }

    public static Order describeNodeChange(String action, String target) {
        return new Order(action, null, null, null, null, null, null, null, target, null);
    }

    public static Order describeRevocation(List<Topology.User> users) {
        return new Order("revoke", null, null, null, null, null, null, users, null, null);
    }

    private static List<Topology.User> selectUnrevoked(List<Topology.User> users, Topology topology) {
        return users.stream()
                .filter(user -> topology.jurisdictions().stream()
                        .noneMatch(map -> map.revokedUsers().contains(user)))
                .toList();
    }

    /** Returns the id as text if the topology has no such node. */
    private static String getNodeName(Topology topology, int nodeId) {
        return topology.findLocation(nodeId).isPresent()
                ? topology.getNode(nodeId).name()
                : Integer.toString(nodeId);
    }
}
