package io.domicile.protocol;

import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.PlacementOrBuilder;
import io.domicile.protocol.wire.QuarantineReason;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;

/** Reads and edits the mark of a customer who keeps its records, and is refused until an operator decides. */
public final class Quarantine {
    private static final String NAME_PREFIX = "QUARANTINE_REASON_";

    private Quarantine() {}

    public static boolean isQuarantined(PlacementOrBuilder placement) {
        return placement.getQuarantineReasonsCount() > 0 || placement.getHasGap() || placement.getLost();
    }

    /** Returns the reason that an operator must decide first, or {@code QUARANTINE_REASON_NONE}. */
    public static QuarantineReason getReason(PlacementOrBuilder placement) {
        return isQuarantined(placement)
                ? Collections.max(getReasons(placement))
                : QuarantineReason.QUARANTINE_REASON_NONE;
    }

    /** Returns the name that users see, such as {@code undone_move}. */
    public static String getName(QuarantineReason reason) {
        return reason.name().substring(NAME_PREFIX.length()).toLowerCase(Locale.ROOT);
    }

    public static Placement.Builder addReason(Placement.Builder placement, QuarantineReason reason) {
        Set<QuarantineReason> reasons = getReasons(placement);
        reasons.add(reason);
        return setReasons(placement, reasons);
    }

    public static Placement.Builder removeReason(Placement.Builder placement, QuarantineReason reason) {
        Set<QuarantineReason> reasons = getReasons(placement);
        reasons.remove(reason);
        return setReasons(placement, reasons);
    }

    /** Removes every reason, and the {@code intact_sequence}, for a change that replaces or removes all records. */
    public static Placement.Builder clearMark(Placement.Builder placement) {
        return placement.clearQuarantineReasons().clearHasGap().clearLost().clearIntactSequence();
    }

    private static Set<QuarantineReason> getReasons(PlacementOrBuilder placement) {
        Set<QuarantineReason> reasons = EnumSet.noneOf(QuarantineReason.class);
        reasons.addAll(placement.getQuarantineReasonsList());
        if (placement.getHasGap()) {
            reasons.add(QuarantineReason.QUARANTINE_REASON_GAP);
        }
        if (placement.getLost()) {
            reasons.add(QuarantineReason.QUARANTINE_REASON_LOST);
        }
        return reasons;
    }

    private static Placement.Builder setReasons(Placement.Builder placement, Set<QuarantineReason> reasons) {
        placement.setHasGap(reasons.remove(QuarantineReason.QUARANTINE_REASON_GAP));
        placement.setLost(reasons.remove(QuarantineReason.QUARANTINE_REASON_LOST));
        return placement.clearQuarantineReasons().addAllQuarantineReasons(reasons);
    }
}
