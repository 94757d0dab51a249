package io.domicile.core;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.domicile.core.move.MoveDriver;
import io.domicile.core.partition.Customers;
import io.domicile.core.partition.HolderRegistry;
import io.domicile.core.partition.Partition;
import io.domicile.core.partition.Partitions;
import io.domicile.core.partition.QuarantineIndex;
import io.domicile.core.recovery.RecoveryCoordinator;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Json;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.Requests;
import io.domicile.protocol.Role;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.QuarantinedCustomer;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.ShardStatus;
import io.domicile.storage.RecordStore;
import java.util.List;

/** Answers the requests that address the shard instead of a customer. */
final class OperatorCommands {
    private static final ObjectMapper MAPPER = Json.createMapper();

    private final LocalShard localShard;
    private final Counters counters;
    private final ShardHealth health;
    private final RecordStore store;
    private final Partitions partitions;
    private final Customers customers;
    private final HolderRegistry holders;
    private final RecoveryCoordinator recovery;
    private final MoveDriver driver;

    OperatorCommands(
            LocalShard localShard,
            Counters counters,
            ShardHealth health,
            RecordStore store,
            Partitions partitions,
            Customers customers,
            HolderRegistry holders,
            RecoveryCoordinator recovery,
            MoveDriver driver) {
        this.localShard = localShard;
        this.counters = counters;
        this.health = health;
        this.store = store;
        this.partitions = partitions;
        this.customers = customers;
        this.holders = holders;
        this.recovery = recovery;
        this.driver = driver;
    }

    Response.Builder execute(Request request, Role role) {
        if (request.hasGetTopology()) {
            if (localShard.getJurisdiction().version()
                    < request.getGetTopology().getMinVersion()) {
                return Response.newBuilder().setTopologyJson("");
            }
            return Response.newBuilder()
                    .setTopologyJson(
                            MAPPER.valueToTree(localShard.getTopology()).toString());
        }
        if (request.hasRetireDisk()) {
            Holder disk = request.getRetireDisk();
            // A node sends only attestations that the catalog has recorded. Refusing one would merely postpone it.
            boolean isRecorded = role == Role.NODE && disk.getNodeId() != localShard.getNodeId();
            if (!isRecorded && holders.isInUse(disk.getNodeId(), disk.getDiskId())) {
                return Response.newBuilder()
                        .setFailure(Requests.createFailure(
                                FailureCode.FAILURE_CODE_INVALID_ARGUMENT,
                                "disk " + Long.toHexString(disk.getDiskId()) + " is in use by a running node"));
            }
            holders.attestRetirement(disk.getNodeId(), disk.getDiskId());
        }
        if (request.hasForceRebuild()) {
            String problem = recovery.receiveOrder(request.getForceRebuild());
            if (problem != null) {
                return Response.newBuilder()
                        .setFailure(Requests.createFailure(FailureCode.FAILURE_CODE_INVALID_ARGUMENT, problem));
            }
        }
        ShardStatus.Builder status = getStatus().toBuilder();
        status.addAllHoldersInUse(status.getHoldersList().stream()
                .filter(holder -> holders.isInUse(holder.getNodeId(), holder.getDiskId()))
                .toList());
        if (!request.getGetShardStatus().getOmitsMoves()) {
            status.addAllMoves(driver.listUnfinishedMoves());
        }
        return Response.newBuilder().setShardStatus(status);
    }

    ShardStatus getStatus() {
        List<QuarantinedCustomer> quarantined =
                QuarantineIndex.listCustomers(customers, Digest.MIN, Digest.MAX, Integer.MAX_VALUE).stream()
                        .filter(this::leadsOwningGroup)
                        .toList();
        ShardStatus.Builder status = ShardStatus.newBuilder()
                .setDiskId(localShard.getDiskId())
                .setStoredBytes(store.getStoredBytes())
                .setCustomerCount(store.getCustomerCount())
                .setIndexBytes(store.getIndexBytes())
                .setIndexLimitBytes(store.getIndexLimitBytes())
                .setDiskFull(health.isDiskFull())
                .setRecovery(recovery.getStatus())
                .setDamagedCustomerCount(customers.countDamagedCustomers())
                .setUnrepairableCustomerCount(
                        customers.listUnrepairableCustomers().size())
                .setQuarantinedCustomerCount(quarantined.size())
                .addAllQuarantinedCustomers(
                        quarantined.stream().limit(Limits.MAX_LISTED_MOVES).toList())
                .addAllHolders(holders.listHolders())
                .setMovingCustomerCount(driver.countMovingCustomers())
                .putAllCounters(counters.getCounts())
                .putCounters("customers_read_ahead", store.getCacheCounts().readAheadCustomerCount())
                .putCounters("record_cache_hits", store.getCacheCounts().hitCount())
                .putCounters("record_cache_misses", store.getCacheCounts().missCount());
        for (Partition partition : partitions.getAll()) {
            partition.addStatus(status, localShard.getRegion());
        }
        return status.build();
    }

    private boolean leadsOwningGroup(QuarantinedCustomer customer) {
        Partition partition = partitions.find(Quarantine.getDigest(customer));
        return partition != null
                && partition.getGroups().get(customer.getHome()).getLeader() != null;
    }
}
