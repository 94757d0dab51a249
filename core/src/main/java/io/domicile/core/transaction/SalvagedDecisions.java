package io.domicile.core.transaction;

import com.google.protobuf.ByteString;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.TransactionLink;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.RecordStore;
import java.util.ArrayList;
import java.util.List;

/** The open decisions that a replacement of all records keeps, because an inquiry that finds none aborts a committed part. */
public final class SalvagedDecisions {
    private static final int MAX_KEPT_BYTES = 64 << 10;

    private final List<StoredRecord> decisions = new ArrayList<>();
    private long keptBytes;
    private long scannedBytes;

    private SalvagedDecisions() {}

    /** Adds the readable decisions to {@code change}, and returns the value of {@code TransactionLink.lost_decisions_time}. */
    public static long addDecisions(RecordStore store, OwnedCustomer customer, Change.Builder change) {
        int openCount = change.getHeader().getWork().getOpenDecisionCount();
        if (openCount > 0) {
            SalvagedDecisions salvaged = new SalvagedDecisions();
            boolean isReadable =
                    store.salvageRecords(customer.getDigest(), TransactionKeys.DECISION_PREFIX, salvaged::addRecord);
            change.addAllMutations(salvaged.decisions)
                    .getHeaderBuilder()
                    .getWorkBuilder()
                    .setOpenDecisionCount(salvaged.decisions.size());
            // An unreadable deletion can uncover a forgotten decision, so equal counts alone prove nothing.
            if (!isReadable || salvaged.decisions.size() != openCount) {
                return change.getHeader().getCommitTime();
            }
        }
        return readLossTime(store, customer);
    }

    /** Returns the hybrid time up to which a restore may have lost decisions of {@code customer}, or 0. */
    static long readLossTime(RecordStore store, OwnedCustomer customer) {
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

    private boolean addRecord(StoredRecord record) {
        if (record.getKey().startsWith(TransactionKeys.DECISION_PREFIX)) {
            decisions.add(record);
            keptBytes += record.getSerializedSize();
        }
        scannedBytes += record.getSerializedSize();
        return keptBytes < MAX_KEPT_BYTES && scannedBytes < SalvagedLinks.MAX_SCANNED_BYTES;
    }
}
