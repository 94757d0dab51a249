package io.domicile.core.backup;

import io.domicile.core.time.TimeJumpList;
import io.domicile.protocol.HybridTimes;
import io.domicile.protocol.wire.ChangePage;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.PartitionProgress;
import io.domicile.protocol.wire.TimeJump;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The periods over which a partition's commit times have jumped ahead of its clocks, as after the arrival of a customer from a
 * jurisdiction with fast ones. The writes of such a period all have times after its end, so the state at a wall time in it is unknown.
 */
final class TimeJumps {
    private static final long MIN_JUMP_MICROS = TimeUnit.SECONDS.toMicros(2);

    /** The first restore point after a jump is the lowest of all partitions, so it can precede this partition's first window. */
    private static final long END_MARGIN_MICROS = TimeUnit.SECONDS.toMicros(1);

    private TimeJumps() {}

    /** Returns {@code progress} with the jump of the window that {@code page} ends, if any. It shows one that only a former process has seen. */
    static PartitionProgress recordWindow(PartitionProgress progress, ChangePage page) {
        long fromTime = progress.getPosition().getFromTime();
        long startTime = fromTime != 0 ? fromTime : progress.getPreviousFromTime();
        long endTime = page.getWindow().getEndTime();
        PartitionProgress.Builder next = progress.toBuilder();
        if (fromTime == 0) {
            // A recovery can discard the history whose times were ahead.
            next.getTimeJumpsBuilderList().forEach(jump -> jump.setEndTime(Math.min(jump.getEndTime(), endTime)));
        }
        if (startTime != 0
                && page.getWallTime() != 0
                && endTime - Math.max(startTime, page.getWallTime()) > MIN_JUMP_MICROS) {
            next.addTimeJumpsBuilder().setStartTime(startTime).setEndTime(endTime - END_MARGIN_MICROS);
        }
        return addJumps(next.build(), List.of());
    }

    /** Returns {@code progress} with {@code added}, and without the jumps before the retention. */
    static PartitionProgress addJumps(PartitionProgress progress, List<TimeJump> added) {
        TimeJumpList jumps = new TimeJumpList(progress.getTimeJumpsList());
        jumps.addJumps(added.stream()
                .filter(jump -> jump.getEndTime() > progress.getEarliestTime())
                .toList());
        jumps.removeJumpsUpTo(progress.getEarliestTime());
        return progress.toBuilder()
                .clearTimeJumps()
                .addAllTimeJumps(jumps.listJumps())
                .build();
    }

    /** Throws {@link BackupException} if {@code wallTime} is inside one of {@code jumps}. */
    static void requireOutsideJumps(List<TimeJump> jumps, long wallTime) {
        for (TimeJump jump : jumps) {
            if (wallTime > jump.getStartTime() && wallTime < jump.getEndTime()) {
                throw new BackupException(
                        FailureCode.FAILURE_CODE_INVALID_ARGUMENT,
                        ("the state at %s is unknown, because wrong clocks have made commit times jump or lag from %s to %s; give a time"
                                        + " before that, or a later restore point or commit time")
                                .formatted(
                                        HybridTimes.formatTime(wallTime),
                                        HybridTimes.formatTime(jump.getStartTime()),
                                        HybridTimes.formatTime(jump.getEndTime())));
            }
        }
    }
}
