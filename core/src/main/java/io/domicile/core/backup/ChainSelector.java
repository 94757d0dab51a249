package io.domicile.core.backup;

import io.domicile.protocol.wire.BackupChain;
import io.domicile.protocol.wire.BackupMatch;
import io.domicile.protocol.wire.PartitionProgress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the state of a customer's history that is at or nearest to a time. */
final class ChainSelector {
    /**
     * The state of {@code chain} at the cut {@code time}.
     *
     * @param nextTime as in {@code BackupCustomer}
     */
    record Selection(BackupMatch match, BackupChain chain, long time, long nextTime) {}

    private ChainSelector() {}

    /** Returns {@code chain} with an end, which is the position of its partition if it has none. */
    static BackupChain boundChain(BackupChain chain, PartitionProgress progress) {
        if (chain.hasEndTime()) {
            return chain;
        }
        if (chain.getIncarnation() > progress.getPosition().getIncarnation()) {
            // The position is still that of the discarded history, whose clocks may have been ahead.
            return chain.toBuilder().setEndTime(chain.getTime()).build();
        }
        boolean isCurrent = chain.getIncarnation() == progress.getPosition().getIncarnation();
        long fromTime = isCurrent ? progress.getPosition().getFromTime() : progress.getPreviousFromTime();
        return chain.toBuilder()
                .setEndTime(Math.max(chain.getTime(), fromTime))
                .setResolvedTime(isCurrent ? progress.getResolvedTime() : progress.getPreviousResolvedTime())
                .build();
    }

    /** Returns null if no chain has a whole state. */
    static @Nullable Selection selectState(List<BackupChain> chains, PartitionProgress progress, long time) {
        List<BackupChain> complete = chains.stream()
                .filter(BackupChain::hasCompleteTime)
                .map(chain -> boundChain(chain, progress))
                .filter(chain -> chain.getCompleteTime() <= chain.getEndTime())
                .toList();
        for (BackupChain chain : complete.reversed()) {
            if (getFirstCut(chain) <= time && time <= getLastCut(chain)) {
                return avoidGap(new Selection(BackupMatch.BACKUP_MATCH_EXACT, chain, time, 0));
            }
        }
        long nextTime = 0;
        for (BackupChain chain : complete.reversed()) {
            if (getFirstCut(chain) <= time) {
                return avoidGap(new Selection(BackupMatch.BACKUP_MATCH_EARLIER, chain, getLastCut(chain), nextTime));
            } else if (chain.getTime() <= time || chain.equals(complete.getFirst())) {
                return new Selection(BackupMatch.BACKUP_MATCH_LATER, chain, getFirstCut(chain), 0);
            }
            nextTime = getFirstCut(chain);
        }
        return null;
    }

    /** Returns the state before the gap that has the time of {@code state}, if any. No first cut is in a gap, since its customer was served. */
    private static Selection avoidGap(Selection state) {
        return state.chain.getGapsList().stream()
                .filter(gap -> gap.getStartTime() <= state.time && state.time < gap.getEndTime())
                .findFirst()
                .map(gap -> new Selection(
                        BackupMatch.BACKUP_MATCH_EARLIER,
                        state.chain,
                        gap.getStartTime() - 1,
                        state.nextTime != 0 ? state.nextTime : gap.getEndTime()))
                .orElse(state);
    }

    private static long getFirstCut(BackupChain chain) {
        return chain.getIsFilled() ? Math.max(chain.getTime(), chain.getUnfilledTime()) : chain.getCompleteTime();
    }

    static long getLastCut(BackupChain chain) {
        return Math.max(chain.getCompleteTime(), chain.getResolvedTime());
    }
}
