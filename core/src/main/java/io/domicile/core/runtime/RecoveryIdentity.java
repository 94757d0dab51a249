package io.domicile.core.runtime;

import java.util.Collections;
import java.util.List;

/**
 * Identifies a recovery. The incarnation alone does not, because it is used again if every record of it was lost.
 *
 * @param recoveryIds the wall-clock times of the runs that ordered it: several if they were concurrent, and none before
 *     version 0.3.0
 */
public record RecoveryIdentity(int incarnation, List<Long> recoveryIds) {
    public boolean isSameRecovery(RecoveryIdentity other) {
        return incarnation == other.incarnation
                && (recoveryIds.equals(other.recoveryIds) || !Collections.disjoint(recoveryIds, other.recoveryIds));
    }

    /** The clocks decide only between different recoveries with the same incarnation. */
    public boolean isLaterThan(RecoveryIdentity other) {
        if (recoveryIds.isEmpty() != other.recoveryIds.isEmpty()) {
            // There is no downgrade, so a recovery of an earlier release is the earlier one, whatever its incarnation.
            return other.recoveryIds.isEmpty();
        }
        return incarnation == other.incarnation
                ? !isSameRecovery(other) && Collections.max(recoveryIds) > Collections.max(other.recoveryIds)
                : incarnation > other.incarnation;
    }
}
