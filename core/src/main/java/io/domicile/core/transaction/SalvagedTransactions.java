package io.domicile.core.transaction;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.EvidenceHorizons;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.state.Customers;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.TransactionLink;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.RecordStore;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps the decisions and links of a customer whose records a restore replaces. An inquiry that finds no decision aborts a committed part,
 * and each link can be the only trace of a part that a later recovery loses.
 */
public final class SalvagedTransactions {
    /** For the decisions, and again for the links. */
    private static final int MAX_KEPT_BYTES = 64 << 10;

    /** Bounds the time for which a restore holds the shard. */
    private static final int MAX_SCANNED_LINK_BYTES = 1 << 20;

    private SalvagedTransactions() {}

    /**
     * Adds the readable decisions and the newest readable links to {@code change}, and records in {@code placement} what is missing.
     *
     * @param incarnation a search has checked the links of earlier ones, and the restore is the operator's answer to it
     * @param hasHorizons feature level 3 is active
     */
    public static void keepRecords(
            RecordStore store,
            OwnedCustomer customer,
            int incarnation,
            boolean hasHorizons,
            Change.Builder change,
            Placement.Builder placement) {
        long lostDecisionsTime = Math.max(addDecisions(store, customer, change), readLegacyLossTime(store, customer));
        long lostLinksTime = addLinks(store, customer, incarnation, change);
        CustomerHeader header = change.getHeader();
        change.addMutations(LinkReader.createHorizon(
                header.getCommitTime(), header.getWatermarkMillis(), hasHorizons ? 0 : lostDecisionsTime));
        if (hasHorizons) {
            EvidenceHorizons.recordLostDecisions(placement, lostDecisionsTime);
            EvidenceHorizons.recordLostLinks(placement, lostLinksTime);
        }
    }

    /** Returns whether {@code customer} may have committed a transaction with a part of {@code prepareTime}, although it has no decision. */
    static boolean mayLackDecision(RecordStore store, OwnedCustomer customer, long prepareTime) {
        return EvidenceHorizons.mayLackDecision(customer.getPlacement(), prepareTime)
                || (Customers.isResident(customer.getPlacement()) && prepareTime < readLegacyLossTime(store, customer));
    }

    /** Returns the time up to which decisions may be lost, or 0. */
    private static long addDecisions(RecordStore store, OwnedCustomer customer, Change.Builder change) {
        int openCount = change.getHeader().getWork().getOpenDecisionCount();
        if (openCount == 0) {
            return 0;
        }
        List<StoredRecord> decisions = new ArrayList<>();
        int[] keptBytes = {0};
        boolean isReadable = store.salvageRecords(
                customer.getDigest(), TransactionKeys.DECISION_PREFIX, TransactionKeys.DECISION_END, record -> {
                    decisions.add(record);
                    keptBytes[0] += record.getSerializedSize();
                    return keptBytes[0] < MAX_KEPT_BYTES;
                });
        change.addAllMutations(decisions).getHeaderBuilder().getWorkBuilder().setOpenDecisionCount(decisions.size());
        // An unreadable deletion can uncover a forgotten decision, so equal counts alone prove nothing.
        return isReadable && decisions.size() == openCount
                ? 0
                : change.getHeader().getCommitTime();
    }

    /** Returns the time up to which links may be lost, or 0. */
    private static long addLinks(RecordStore store, OwnedCustomer customer, int incarnation, Change.Builder change) {
        long watermarkMillis = change.getHeader().getWatermarkMillis();
        int[] keptBytes = {0};
        int[] scannedBytes = {0};
        long[] lostTime = {0};
        boolean isReadable = store.salvageRecords(
                customer.getDigest(),
                TransactionKeys.encodeLinkKey(1).toByteString(),
                TransactionKeys.LINK_END,
                record -> {
                    if (keptBytes[0] >= MAX_KEPT_BYTES || scannedBytes[0] >= MAX_SCANNED_LINK_BYTES) {
                        lostTime[0] = TransactionKeys.decodeLinkKey(Slice.copyOf(record.getKey()));
                        return false;
                    }
                    TransactionLink link = Slice.copyOf(record.getValue()).parseMessage(TransactionLink.parser());
                    if (record.getExpiresAtMillis() > watermarkMillis && link.getIncarnation() >= incarnation) {
                        change.addMutations(record);
                        keptBytes[0] += record.getSerializedSize();
                    }
                    scannedBytes[0] += record.getSerializedSize();
                    return true;
                });
        return isReadable ? lostTime[0] : customer.readLastCommitTime();
    }

    /** Returns the time up to which a restore below feature level 3 may have lost decisions of {@code customer}, or 0. */
    private static long readLegacyLossTime(RecordStore store, OwnedCustomer customer) {
        ByteString key = LinkReader.HORIZON_KEY.toByteString();
        StoredRecord[] horizon = {null};
        boolean isDamaged = customer.hasLostRecords();
        try {
            horizon[0] = customer.getLatestRecord(key);
        } catch (DamagedCustomerException _) {
            // An inquiry at a customer without open decisions needs no intact records.
            isDamaged = true;
        }
        if (horizon[0] == null && isDamaged) {
            store.salvageRecord(customer.getDigest(), key, record -> horizon[0] = record);
        }
        return horizon[0] == null
                ? 0
                : Slice.copyOf(horizon[0].getValue())
                        .parseMessage(TransactionLink.parser())
                        .getLostDecisionsTime();
    }
}
