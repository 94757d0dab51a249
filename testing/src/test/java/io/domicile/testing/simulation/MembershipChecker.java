package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Environment.require;

import io.domicile.protocol.Limits;
import io.domicile.protocol.MapRanges;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Entry;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.LogRecord;
import io.domicile.protocol.wire.Membership;
import io.domicile.protocol.wire.Signed;
import io.domicile.protocol.wire.Voter;
import io.domicile.testing.simulation.Environment.TraceLevel;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Checks the memberships and the releases in the entries that replicas append, and that data leaves with its replica. */
final class MembershipChecker {
    private record Release(int partition, int replicaId, int nodeId, long diskId) {}

    private final Cluster cluster;
    private final List<Customer> customers;
    private final List<Device> devices;
    private final ReceiptChecker receipts;
    private final Set<Release> releases = new HashSet<>();
    private final Set<Signed> statements = new HashSet<>();

    /** {@code devices} lists every disk that any node has had, and grows during the run. */
    MembershipChecker(Cluster cluster, List<Customer> customers, List<Device> devices, ReceiptChecker receipts) {
        this.cluster = cluster;
        this.customers = customers;
        this.devices = devices;
        this.receipts = receipts;
    }

    void checkLogRecord(Machine machine, LogRecord record, Entry entry) {
        if (entry.hasMembership()) {
            checkVoters(machine, entry.getMembership());
        }
        for (Holder holder : entry.getHoldersList()) {
            Release release =
                    new Release(record.getPartition(), holder.getReplicaId(), holder.getNodeId(), holder.getDiskId());
            if (holder.hasRelease() && statements.add(holder.getRelease()) && releases.add(release)) {
                checkRelease(release);
            }
        }
    }

    /** Notes that a restore may bring back the replicas that have left the device. Only the final checks cover those. */
    void observeRestore(Device device) {
        int nodeId = cluster.getNode(device.machine).nodeId;
        for (Customer customer : customers) {
            int partition = getPartition(customer);
            Set<Integer> leftIds = new HashSet<>(cluster.maps.listReplicaIds(partition, nodeId));
            cluster.maps
                    .listReplicas(device.machine.jurisdiction, partition)
                    .forEach(each -> leftIds.remove(each.id()));
            if (!leftIds.isEmpty()) {
                device.restoredCustomerMask |= customer.getMask();
                device.restoredReplicaMask |= customer.getMask();
            }
        }
    }

    /** Notes that a disaster may have lost the releases of {@code jurisdiction}, which are then signed and checked again. */
    void forgetReleases(int jurisdiction) {
        releases.removeIf(release -> cluster.getNode(release.nodeId).machine.jurisdiction == jurisdiction);
    }

    /** Describes a copy on a node that has no replica of the customer's partition. Returns null if there is none. */
    String findStrayCopy() {
        for (Device device : devices) {
            List<Integer> partitions =
                    cluster.maps.getTopology().listPartitions(cluster.getNode(device.machine).nodeId);
            for (Customer customer : customers) {
                if (!device.retired
                        && !partitions.contains(getPartition(customer))
                        && device.containsMarker(customer)) {
                    return device + " has no replica of " + customer + ", but a marker in "
                            + device.listFilesWithMarker(customer);
                }
            }
        }
        return null;
    }

    /** Three voters in three regions, and an incoming one that replaces the voter of its own, make every quorum span two. */
    private void checkVoters(Machine machine, Membership membership) {
        boolean isLegal = membership.getVotersCount() == Topology.REGION_COUNT
                && (!membership.hasIncoming() || isInOwnRegion(machine, membership.getIncoming()));
        for (int region = 0; region < membership.getVotersCount(); region++) {
            Voter voter = membership.getVoters(region);
            isLegal &= voter.getRegion() == region && isInOwnRegion(machine, voter);
        }
        require(isLegal, Invariant.MEMBERSHIP, () -> machine + " appends " + TraceText.describeMessage(membership));
    }

    private boolean isInOwnRegion(Machine member, Voter voter) {
        Machine machine = cluster.getNode(voter.getNodeId()).machine;
        return machine.jurisdiction == member.jurisdiction && machine.region == voter.getRegion();
    }

    private void checkRelease(Release release) {
        Machine machine = cluster.getNode(release.nodeId).machine;
        Device device = devices.stream()
                .filter(each -> each.machine == machine && each.diskId == release.diskId)
                .findFirst()
                .orElseThrow();
        cluster.environment.trace(TraceLevel.EVENTS, () -> release + " of " + device);
        // A recovery's id for an unlisted replica is above that of a successor which only the restored catalog had.
        boolean isUnlistedId = IntStream.rangeClosed(1, Limits.MAX_INCARNATION)
                .anyMatch(incarnation -> MapRanges.getUnlistedReplicaId(incarnation) == release.replicaId);
        boolean hasReturned = cluster.maps.listReplicaIds(release.partition, release.nodeId).stream()
                        .anyMatch(id -> id > release.replicaId)
                || (isUnlistedId
                        && cluster.maps
                                .getTopology()
                                .listPartitions(release.nodeId)
                                .contains(release.partition));
        for (Customer customer : customers) {
            if (getPartition(customer) != release.partition) {
                continue;
            }
            if (!device.containsMarker(customer) || (device.restoredReplicaMask & customer.getMask()) != 0) {
                receipts.observeRelease(device, customer);
            } else {
                require(
                        hasReturned,
                        Invariant.ERASURE,
                        () -> device + " holds a marker of " + customer + " in " + device.listFilesWithMarker(customer)
                                + " at " + release);
            }
        }
        cluster.environment.addCount("releases_verified", 1);
    }

    private int getPartition(Customer customer) {
        return cluster.scenario.topology().getPartition(customer.digest());
    }
}
