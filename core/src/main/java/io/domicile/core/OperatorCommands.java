package io.domicile.core;

import io.domicile.core.move.MoveDriver;
import io.domicile.core.recovery.RecoveryCoordinator;
import io.domicile.core.replica.Bootstrap;
import io.domicile.core.replica.HolderRegistry;
import io.domicile.core.replica.Partition;
import io.domicile.core.replica.PartitionStatus;
import io.domicile.core.replica.Partitions;
import io.domicile.core.replica.ReplicaLifecycle;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.state.Customers;
import io.domicile.protocol.Requests;
import io.domicile.protocol.Role;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.ShardStatus;
import io.domicile.storage.RecordStore;
import io.domicile.storage.disk.WorkQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers the requests that address the shard instead of a customer. */
final class OperatorCommands {
    private final LocalShard localShard;
    private final Counters counters;
    private final ShardHealth health;
    private final RecordStore store;
    private final Partitions partitions;
    private final Customers customers;
    private final HolderRegistry holders;
    private final ReplicaLifecycle lifecycle;
    private final RecoveryCoordinator recovery;
    private final MoveDriver driver;
    private final Bootstrap bootstrap;
    private final StatusScanner scanner;
    private final TopologyEncoder topologyEncoder;

    OperatorCommands(
            LocalShard localShard,
            Counters counters,
            LoopScheduler scheduler,
            WorkQueue computeQueue,
            ShardHealth health,
            RecordStore store,
            Partitions partitions,
            Customers customers,
            HolderRegistry holders,
            ReplicaLifecycle lifecycle,
            RecoveryCoordinator recovery,
            MoveDriver driver,
            Bootstrap bootstrap) {
        this.localShard = localShard;
        this.counters = counters;
        this.health = health;
        this.store = store;
        this.partitions = partitions;
        this.customers = customers;
        this.holders = holders;
        this.lifecycle = lifecycle;
        this.recovery = recovery;
        this.driver = driver;
        this.bootstrap = bootstrap;
        topologyEncoder = new TopologyEncoder(localShard, computeQueue);
        scanner = new StatusScanner(scheduler, partitions, customers, driver);
    }

    void execute(Request request, Role role, Consumer<Response.Builder> responder) {
        if (request.hasGetTopology()) {
            topologyEncoder.answerQuery(request.getGetTopology(), responder);
            return;
        }
        if (request.hasExchangeErasures()) {
            responder.accept(Response.newBuilder()
                    .setBackupErasures(
                            driver.getBackupInbox().exchangeErasures(request.getExchangeErasures()).toBuilder()
                                    .addAllRetiredDisks(holders.listRetiredNodeDisks())));
            return;
        }
        Response.Builder answer = runCommand(request, role);
        if (answer != null) {
            responder.accept(answer);
            return;
        }
        // The scan comes second, so a status that shows the end of a reconciliation also has its quarantines.
        ShardStatus.Builder status = describeShard();
        status.addAllHoldersInUse(status.getHoldersList().stream()
                .filter(holder -> holders.isInUse(holder.getNodeId(), holder.getDiskId()))
                .toList());
        scanner.requestScan(
                !request.getGetShardStatus().getOmitsMoves(),
                scanned -> responder.accept(Response.newBuilder().setShardStatus(status.mergeFrom(scanned))));
    }

    /** Returns null if the answer is the shard's status. */
    private Response.@Nullable Builder runCommand(Request request, Role role) {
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
        return null;
    }

    /** With more quarantined or damaged customers than one step visits, their fields are those of an earlier call. */
    ShardStatus getStatus() {
        return describeShard().mergeFrom(scanner.refreshResult()).build();
    }

    private ShardStatus.Builder describeShard() {
        ShardStatus.Builder status = ShardStatus.newBuilder()
                .setDiskId(localShard.getDiskId())
                .setFeatures(localShard.encodeFeatures())
                .setStoredBytes(store.getStoredBytes())
                .setCustomerCount(store.getCustomerCount())
                .setIndexBytes(store.getIndexBytes())
                .setIndexLimitBytes(store.getIndexLimitBytes())
                .setDiskFull(health.isDiskFull())
                .setSlow(health.isSlow())
                .setUtilizationPercent(health.getUtilizationPercent())
                .setQueueDelayMillis(health.getQueueDelayMillis())
                .setAwaitsFoundingConfirmation(bootstrap.awaitsOperator())
                .setRecovery(recovery.getStatus().toBuilder()
                        .addAllUnlistedBackupNames(driver.getBackupInbox().listUnlistedNames()))
                .setDamagedCustomerCount(customers.countDamagedCustomers())
                .setErasingReplicaCount(lifecycle.countErasingReplicas())
                .addAllHolders(holders.listHolders())
                .addAllBackups(driver.getBackupInbox().listReports())
                .setMovingCustomerCount(driver.getMovingCustomers().size())
                .setOldestMoveAgeMillis(driver.measureOldestMoveAgeMillis())
                .putAllCounters(counters.getCounts())
                .putCounters("customers_read_ahead", store.getCacheCounts().readAheadCustomerCount())
                .putCounters("record_cache_hits", store.getCacheCounts().hitCount())
                .putCounters("record_cache_misses", store.getCacheCounts().missCount());
        for (Partition partition : partitions.getAll()) {
            PartitionStatus.addStatus(partition, status, localShard.getRegion());
        }
        return status;
    }
}
