package io.domicile.core.lease;

import io.domicile.core.lease.LoadSnapshot.Shift;
import java.util.ArrayList;
import java.util.List;

/** Predicts the utilization of shards after the recent and the planned changes of leaders. */
final class LoadForecast {
    /** A shard's estimate of its cost is poor while it leads few groups, so it counts only within this factor of another's. */
    private static final double MAX_COST_RATIO = 2;

    /** A starved shard that serves requests has shown that they cost it more. */
    private static final double MAX_MEASURED_COST_RATIO = 4;

    private final LoadSnapshot snapshot;
    private final List<Shift> shifts;

    LoadForecast(LoadSnapshot snapshot) {
        this.snapshot = snapshot;
        shifts = new ArrayList<>(snapshot.shifts());
    }

    void addShift(ShardLoad from, ShardLoad to, double weight) {
        shifts.add(new Shift(from.nodeId(), to.nodeId(), weight));
    }

    double predictPercent(ShardLoad shard) {
        return predictAfterShift(shard, shard, 0);
    }

    /** Returns the utilization of {@code to} after it has received a further group of {@code weight} from {@code from}. */
    double predictAfterShift(ShardLoad from, ShardLoad to, double weight) {
        double gainedWeight = weight;
        for (Shift shift : shifts) {
            gainedWeight += shift.toNodeId() == to.nodeId() ? shift.weight() : 0;
            gainedWeight -= shift.fromNodeId() == to.nodeId() ? shift.weight() : 0;
        }
        double rateRatio = from.groupRequestRate() > 0 && to.groupRequestRate() > 0
                ? (double) from.groupRequestRate() / to.groupRequestRate()
                : 1;
        double costPercent = Math.clamp(
                to.groupCostPercent() * rateRatio,
                from.groupCostPercent() / MAX_COST_RATIO,
                from.groupCostPercent() * (to.groupRequestRate() > 0 ? MAX_MEASURED_COST_RATIO : MAX_COST_RATIO));
        return to.utilizationPercent() + gainedWeight * costPercent;
    }

    /**
     * Like {@link #predictAfterShift}, while all shards of a region hand groups over at once. This shard sees only its own
     * partitions, so it expects {@code to} to receive from the others what the other peers of that region receive here.
     */
    double predictAfterTakeover(ShardLoad from, ShardLoad to, double weight) {
        double unseenWeight = 0;
        for (Shift shift : shifts) {
            ShardLoad receiver = snapshot.peers().get(shift.toNodeId());
            if (receiver != null && receiver.region() == to.region() && receiver.nodeId() != to.nodeId()) {
                unseenWeight += shift.weight();
            }
        }
        return predictAfterShift(from, to, weight + unseenWeight);
    }
}
