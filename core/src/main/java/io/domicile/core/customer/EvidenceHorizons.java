package io.domicile.core.customer;

import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.MissingEvidence;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.PlacementOrBuilder;

/**
 * Reads and edits the {@link MissingEvidence} of a header. A change that drops a decision, a link or a stored result before its expiry
 * records that here. Whoever finds no such record asks here before it concludes that the write has never happened.
 */
public final class EvidenceHorizons {
    private EvidenceHorizons() {}

    /** Records that open decisions up to the hybrid {@code time} may be missing, unless that is 0. */
    public static void recordLostDecisions(Placement.Builder placement, long time) {
        if (time > placement.getMissingEvidence().getDecisionsTime()) {
            placement.getMissingEvidenceBuilder().setDecisionsTime(time);
        }
    }

    /** Records that links up to the decision {@code time} may be missing, unless that is 0. */
    public static void recordLostLinks(Placement.Builder placement, long time) {
        if (time > placement.getMissingEvidence().getLinksTime()) {
            placement.getMissingEvidenceBuilder().setLinksTime(time);
        }
    }

    /**
     * Records that any result may be missing that the customer has stored before {@code header}.
     *
     * @param mayRepeatWrites the records may have the write of a lost idempotency key
     */
    public static void recordLostResults(
            Placement.Builder placement, CustomerHeader header, long retentionMillis, boolean mayRepeatWrites) {
        boolean refusesKeys = mayRepeatWrites || refusesUnknownKeys(placement, header.getWatermarkMillis());
        placement
                .getMissingEvidenceBuilder()
                .setResultsExpiryMillis(header.getWatermarkMillis() + retentionMillis)
                .setRequestIdMillis(header.getLatestRequestMillis())
                .setAcceptsLostKeys(!refusesKeys);
    }

    /** Records that the change with {@code header} adds a restore to the customer's {@code RestoreHistory}. */
    public static void recordRestore(Placement.Builder placement, CustomerHeader header, long retentionMillis) {
        placement.getMissingEvidenceBuilder().setRestoresExpiryMillis(header.getWatermarkMillis() + retentionMillis);
    }

    /** Replaces the horizons of an earlier stay with those that the source of a move has sent, apart from that of the decisions. */
    public static void recordArrival(Placement.Builder placement, MissingEvidence atSource) {
        MissingEvidence merged = atSource.toBuilder()
                .setDecisionsTime(placement.getMissingEvidence().getDecisionsTime())
                .build();
        if (placement.hasMissingEvidence() || !merged.equals(MissingEvidence.getDefaultInstance())) {
            placement.setMissingEvidence(merged);
        }
    }

    public static void acceptLostKeys(Placement.Builder placement) {
        placement.getMissingEvidenceBuilder().setAcceptsLostKeys(true);
    }

    /** Returns whether the customer may have committed a transaction with a part of {@code prepareTime}, although it has no decision. */
    public static boolean mayLackDecision(PlacementOrBuilder placement, long prepareTime) {
        return prepareTime < placement.getMissingEvidence().getDecisionsTime();
    }

    public static boolean mayLackLinks(PlacementOrBuilder placement, long afterTime) {
        return afterTime < placement.getMissingEvidence().getLinksTime();
    }

    public static boolean mayLackResults(PlacementOrBuilder placement, long watermarkMillis) {
        return watermarkMillis < placement.getMissingEvidence().getResultsExpiryMillis();
    }

    /** Returns whether the customer must not run a transaction whose idempotency key it does not find. */
    public static boolean refusesUnknownKeys(PlacementOrBuilder placement, long watermarkMillis) {
        return mayLackResults(placement, watermarkMillis)
                && !placement.getMissingEvidence().getAcceptsLostKeys();
    }

    public static boolean mayLackRequestId(PlacementOrBuilder placement, long watermarkMillis, long createdAtMillis) {
        return mayLackResults(placement, watermarkMillis)
                && createdAtMillis <= placement.getMissingEvidence().getRequestIdMillis();
    }

    /** Returns whether a restore may have undone the write of an unexpired result or marker. */
    public static boolean mayHaveUndoneWrites(PlacementOrBuilder placement, long watermarkMillis) {
        return watermarkMillis < placement.getMissingEvidence().getRestoresExpiryMillis();
    }
}
