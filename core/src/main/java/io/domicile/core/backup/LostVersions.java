package io.domicile.core.backup;

import io.domicile.protocol.wire.BackupChain;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Unreadable versions of one key, with stamps from {@code oldest} to {@code newest}.
 *
 * @param firstCut the earliest cut that can include one of them, or 0 if that is unknown
 * @param successor the key's next readable version, if any
 */
record LostVersions(
        Stamp oldest, Stamp newest, long firstCut, @Nullable Stamp successor) {
    /** Returns the parts of {@code chain}, which is complete and has ended, whose states need none of these versions. */
    List<BackupChain> splitChain(BackupChain chain) {
        if (newest.isBefore(Stamp.forStart(chain))
                || new Stamp(chain.getIncarnation(), chain.getEndTime()).isBefore(oldest)) {
            return List.of(chain);
        }
        List<BackupChain> parts = new ArrayList<>();
        if (oldest.incarnation() == chain.getIncarnation() && firstCut > chain.getCompleteTime()) {
            parts.add(chain.toBuilder()
                    .setEndTime(oldest.time() - 1)
                    .setResolvedTime(Math.min(chain.getResolvedTime(), firstCut - 1))
                    .build());
        }
        if (successor != null
                && successor.incarnation() == chain.getIncarnation()
                && successor.time() <= ChainSelector.getLastCut(chain)) {
            // It shares the snapshot, and its states begin at its complete_time.
            parts.add(chain.toBuilder()
                    .setCompleteTime(Math.max(chain.getCompleteTime(), successor.time()))
                    .clearIsFilled()
                    .build());
        }
        return parts;
    }
}
