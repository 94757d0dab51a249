package io.domicile.core.transaction;

import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.TransactionLink;
import io.domicile.storage.RecordStore;
import java.util.ArrayList;
import java.util.List;

/** The links that a replacement of all records keeps, because each can be the only trace of a part that a later recovery loses. */
public final class SalvagedLinks {
    private static final int MAX_KEPT_BYTES = 64 << 10;

    /** The scan descends, so it first passes the stored results. This bounds the time for which it holds the shard. */
    static final long MAX_SCANNED_BYTES = 8 << 20;

    private final List<StoredRecord> links = new ArrayList<>();
    private final long watermarkMillis;
    private final int incarnation;
    private long keptBytes;
    private long scannedBytes;

    private SalvagedLinks(long watermarkMillis, int incarnation) {
        this.watermarkMillis = watermarkMillis;
        this.incarnation = incarnation;
    }

    /** Returns the newest readable links. A search has checked those before {@code incarnation}, and the restore is the operator's answer to it. */
    public static List<StoredRecord> salvageLinks(
            RecordStore store, Digest digest, CustomerHeader header, int incarnation) {
        SalvagedLinks salvaged = new SalvagedLinks(header.getWatermarkMillis(), incarnation);
        store.salvageRecords(digest, TransactionKeys.encodeLinkKey(1).toByteString(), salvaged::addRecord);
        return salvaged.links;
    }

    private boolean addRecord(StoredRecord record) {
        if (record.getKey().startsWith(TransactionKeys.LINK_PREFIX)
                && record.getExpiresAtMillis() > watermarkMillis
                && Slice.copyOf(record.getValue())
                                .parseMessage(TransactionLink.parser())
                                .getIncarnation()
                        >= incarnation) {
            links.add(record);
            keptBytes += record.getSerializedSize();
        }
        scannedBytes += record.getSerializedSize();
        return keptBytes < MAX_KEPT_BYTES && scannedBytes < MAX_SCANNED_BYTES;
    }
}
