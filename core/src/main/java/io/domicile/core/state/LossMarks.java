package io.domicile.core.state;

import io.domicile.core.customer.SystemKeys;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Placement;

/**
 * The marks of a customer whose header has advanced past changes that a recovery could not find.
 *
 * <p>With {@code intact_sequence} alone, the records are an earlier state, which the leader accepts by a change before it
 * serves them. A write that is applied before that acceptance was evaluated on the lost state, and sets {@code has_gap}.
 * Logged changes can predate the marks, so each replica derives them when it applies a change.
 */
public final class LossMarks {
    private LossMarks() {}

    public static boolean needsAcceptance(Placement placement) {
        return placement.hasIntactSequence() && !placement.getHasGap();
    }

    /** Returns {@code next} with the marks for keeping the records of {@code previous}. */
    static Placement markLoss(CustomerHeader previous, Placement next) {
        Placement marks = previous.getPlacement();
        return addReasons(marks, next.toBuilder())
                .setIntactSequence(marks.hasIntactSequence() ? marks.getIntactSequence() : previous.getSequence())
                .build();
    }

    /** Returns the placement after {@code change}, where {@code previous} has an {@code intact_sequence}. */
    static Placement applyChange(Placement previous, Change change) {
        Placement next = change.getHeader().hasPlacement() ? change.getHeader().getPlacement() : previous;
        if (change.getClear() || change.hasAcceptedSequence()) {
            return copyMarks(Placement.getDefaultInstance(), next);
        }
        // The catalog's records are independent of each other, and no command could restore them.
        boolean createsGap = !new Digest(change.getDigestHigh(), change.getDigestLow()).isCatalog()
                && change.getMutationsList().stream()
                        .anyMatch(each -> !each.getKey().startsWith(SystemKeys.FIRST));
        return copyMarks(previous, next).toBuilder()
                .setHasGap(previous.getHasGap() || createsGap)
                .build();
    }

    /** Returns whether {@code change} accepts other records than those of a replica that has {@code previous}. */
    static boolean acceptsOtherRecords(Placement previous, Change change) {
        return change.hasAcceptedSequence()
                && (previous.getHasGap() || previous.getIntactSequence() != change.getAcceptedSequence());
    }

    static Placement copyMarks(Placement source, Placement target) {
        Placement.Builder result =
                addReasons(source, target.toBuilder().clearIntactSequence().clearHasGap());
        if (source.hasIntactSequence()) {
            result.setIntactSequence(source.getIntactSequence());
        }
        return result.build();
    }

    /** The quarantine of records stays with them, because the change that ended it may have replaced them. */
    private static Placement.Builder addReasons(Placement source, Placement.Builder target) {
        source.getQuarantineReasonsList().forEach(reason -> Quarantine.addReason(target, reason));
        return target.setHasGap(target.getHasGap() || source.getHasGap());
    }
}
