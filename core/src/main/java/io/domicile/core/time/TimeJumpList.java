package io.domicile.core.time;

import io.domicile.protocol.wire.TimeJump;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** A bounded set of periods whose wall times cannot be compared with commit times. Beyond its bound, it joins the two nearest. */
public final class TimeJumpList {
    private static final int MAX_JUMP_COUNT = 16;

    /** Disjoint and ascending. */
    private final List<TimeJump> jumps = new ArrayList<>();

    public TimeJumpList(List<TimeJump> initialJumps) {
        addJumps(initialJumps);
    }

    public List<TimeJump> listJumps() {
        return List.copyOf(jumps);
    }

    public void addJumps(List<TimeJump> added) {
        added.forEach(jump -> addJump(jump.getStartTime(), jump.getEndTime()));
    }

    /** Ignores an empty period. */
    public void addJump(long startTime, long endTime) {
        if (startTime >= endTime) {
            return;
        }
        jumps.add(TimeJump.newBuilder()
                .setStartTime(startTime)
                .setEndTime(endTime)
                .build());
        jumps.sort(Comparator.comparingLong(TimeJump::getStartTime));
        while (jumps.size() > 1) {
            int index = IntStream.range(1, jumps.size())
                    .boxed()
                    .min(Comparator.comparingLong(this::measureGapBefore))
                    .orElseThrow();
            if (measureGapBefore(index) > 0 && jumps.size() <= MAX_JUMP_COUNT) {
                return;
            }
            TimeJump earlier = jumps.get(index - 1);
            long joinedEndTime =
                    Math.max(earlier.getEndTime(), jumps.remove(index).getEndTime());
            jumps.set(index - 1, earlier.toBuilder().setEndTime(joinedEndTime).build());
        }
    }

    public void removeJumpsUpTo(long time) {
        jumps.removeIf(jump -> jump.getEndTime() <= time);
    }

    private long measureGapBefore(int index) {
        return jumps.get(index).getStartTime() - jumps.get(index - 1).getEndTime();
    }
}
