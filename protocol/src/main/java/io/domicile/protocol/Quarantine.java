package io.domicile.protocol;

import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.PlacementOrBuilder;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.QuarantinedCustomer;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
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

    /** Returns whether the jurisdiction keeps records although another one is the home. */
    public static boolean isDuplicate(PlacementOrBuilder placement) {
        return placement.getQuarantineReasonsList().contains(QuarantineReason.QUARANTINE_REASON_DUPLICATE_ID);
    }

    /** Records that {@code jurisdiction} keeps a duplicate. Returns false if {@code placement} names it already. */
    public static boolean addDuplicateJurisdiction(Placement.Builder placement, String jurisdiction) {
        boolean isNew = !placement.getDuplicateJurisdictionsList().contains(jurisdiction);
        if (isNew) {
            placement.addDuplicateJurisdictions(jurisdiction);
        }
        return isNew;
    }

    public static QuarantinedCustomer describeCustomer(Digest digest, Placement placement) {
        Set<QuarantineReason> reasons = getReasons(placement);
        int undoneAttempt =
                reasons.contains(QuarantineReason.QUARANTINE_REASON_UNDONE_MOVE) ? placement.getUndoneAttempt() : 0;
        return QuarantinedCustomer.newBuilder()
                .setDigestHigh(digest.high())
                .setDigestLow(digest.low())
                .addAllReasons(reasons)
                .setHome(placement.getHome())
                .setAttempt(placement.getLost() ? placement.getArrivalAttempt() : undoneAttempt)
                .build();
    }

    public static Digest getDigest(QuarantinedCustomer customer) {
        return new Digest(customer.getDigestHigh(), customer.getDigestLow());
    }

    /** Names each of {@code customers} that has {@code reason} by the id of its move, or else by its digest. */
    public static List<String> listNames(List<QuarantinedCustomer> customers, QuarantineReason reason) {
        boolean namesMove = reason == QuarantineReason.QUARANTINE_REASON_LOST
                || reason == QuarantineReason.QUARANTINE_REASON_UNDONE_MOVE;
        return customers.stream()
                .filter(customer -> customer.getReasonsList().contains(reason))
                .map(customer -> namesMove && customer.getAttempt() > 0
                        ? new MoveId(getDigest(customer), customer.getAttempt()).toString()
                        : getDigest(customer).toString())
                .distinct()
                .sorted()
                .toList();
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

    /** Returns a new set of all reasons, in ascending order. */
    public static Set<QuarantineReason> getReasons(PlacementOrBuilder placement) {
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
