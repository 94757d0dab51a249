package io.domicile.core;

import io.domicile.core.move.MoveDriver;
import io.domicile.core.replica.Partition;
import io.domicile.core.replica.Partitions;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.WorkClass;
import io.domicile.core.state.Customers;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.QuarantinedCustomer;
import io.domicile.protocol.wire.ShardStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects, in steps, the fields of a shard's status that take a visit of each quarantined, damaged or moving customer.
 * A scan's first step runs at once, and is usually its last.
 */
final class StatusScanner {
    private static final int STEP_MARKED_COUNT = 256;
    private static final int STEP_MOVING_COUNT = 32;

    private static final class Scan {
        final ShardStatus.Builder result = ShardStatus.newBuilder();
        final List<Consumer<ShardStatus>> waiters = new ArrayList<>();

        /** Null after the last marked customer. */
        @Nullable
        Digest nextDigest = Digest.MIN;

        boolean needsMoves;
        long nextMoveNumber;
    }

    private final Partitions partitions;
    private final Customers customers;
    private final MoveDriver driver;
    private final LoopScheduler.Task task;
    private @Nullable Scan runningScan;
    private Scan nextScan = new Scan();
    private ShardStatus lastResult = ShardStatus.getDefaultInstance();

    StatusScanner(LoopScheduler scheduler, Partitions partitions, Customers customers, MoveDriver driver) {
        this.partitions = partitions;
        this.customers = customers;
        this.driver = driver;
        task = scheduler.createTask(WorkClass.REQUEST_BLOCKING, this::runStep);
    }

    /** Passes the result of a scan that has not started yet to {@code waiter}, during this call or later. */
    void requestScan(boolean listsMoves, Consumer<ShardStatus> waiter) {
        nextScan.needsMoves |= listsMoves;
        nextScan.waiters.add(listsMoves ? waiter : _ -> waiter.accept(lastResult));
        if (runningScan == null && runStep()) {
            task.wakeTask();
        }
    }

    /** Starts a scan unless one is running, and returns the last complete result, without moves. */
    ShardStatus refreshResult() {
        if (runningScan == null) {
            requestScan(false, _ -> {});
        }
        return lastResult;
    }

    private boolean runStep() {
        if (runningScan == null) {
            if (nextScan.waiters.isEmpty()) {
                return false;
            }
            runningScan = nextScan;
            nextScan = new Scan();
        }
        Scan scan = runningScan;
        if (scan.nextDigest != null) {
            scanMarkedCustomers(scan, scan.nextDigest);
        }
        scanMoves(scan);
        if (scan.nextDigest != null || scan.needsMoves) {
            return true;
        }
        runningScan = null;
        ShardStatus result = scan.result.build();
        lastResult = scan.result.clearMoves().build();
        scan.waiters.forEach(waiter -> waiter.accept(result));
        return !nextScan.waiters.isEmpty();
    }

    private void scanMarkedCustomers(Scan scan, Digest first) {
        List<Digest> digests = customers.listMarkedCustomers(first, Digest.MAX, STEP_MARKED_COUNT + 1);
        scan.nextDigest = digests.size() > STEP_MARKED_COUNT ? digests.getLast() : null;
        digests.stream().limit(STEP_MARKED_COUNT).forEach(digest -> addMarkedCustomer(digest, scan.result));
    }

    private void addMarkedCustomer(Digest digest, ShardStatus.Builder result) {
        QuarantinedCustomer customer =
                customers.getStore().getQuarantinedCustomers().get(digest);
        if (customers.isUnrepairable(digest)) {
            result.setUnrepairableCustomerCount(result.getUnrepairableCustomerCount() + 1);
            Placement.Builder placement = customers.getHeader(digest).getPlacement().toBuilder();
            Quarantine.addReason(placement, QuarantineReason.QUARANTINE_REASON_DAMAGED);
            customer = Quarantine.describeCustomer(digest, placement.build());
        }
        Partition partition = partitions.find(digest);
        if (customer != null
                && partition != null
                && partition.getGroups().get(customer.getHome()).getLeader() != null) {
            result.setQuarantinedCustomerCount(result.getQuarantinedCustomerCount() + 1);
            if (result.getQuarantinedCustomersCount() < Limits.MAX_LISTED_MOVES) {
                result.addQuarantinedCustomers(customer);
            }
        }
    }

    private void scanMoves(Scan scan) {
        for (int count = 0; count < STEP_MOVING_COUNT && scan.needsMoves; count++) {
            Map.Entry<Long, Digest> next = driver.getMovingCustomers().ceilingEntry(scan.nextMoveNumber);
            if (next == null || scan.result.getMovesCount() >= Limits.MAX_LISTED_MOVES) {
                scan.needsMoves = false;
            } else {
                scan.nextMoveNumber = next.getKey() + 1;
                scan.result.addAllMoves(driver.listUnfinishedMoves(next.getValue()));
            }
        }
    }
}
