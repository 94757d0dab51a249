package io.domicile.storage.segment.run;

import io.domicile.protocol.Digest;
import io.domicile.storage.segment.file.SegmentLog;
import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.format.Extent;
import io.domicile.storage.segment.format.RecordCursor;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/** Splits sorted records into blocks and extents, and appends those to the log. A large record gets its own. */
public final class RunWriter {
    /**
     * The run that is being written.
     *
     * @param watermarkMillis records that expire at or before this time are dropped
     * @param oldest no older run remains, so deletions shadow nothing and are dropped
     * @param continued an earlier writer wrote the run's first extent
     */
    public record Target(Digest digest, int generation, long watermarkMillis, boolean oldest, boolean continued) {}

    private final SegmentLog log;
    private final SegmentStoreSettings settings;
    private final Target target;
    private final LongArrayList addresses = new LongArrayList(1);
    private final List<List<EncodedRecord>> blocks = new ArrayList<>();
    private int extentBytes;
    private int blockBytes;

    public RunWriter(SegmentLog log, SegmentStoreSettings settings, Target target) {
        this.log = log;
        this.settings = settings;
        this.target = target;
    }

    public void addRecord(EncodedRecord source) {
        boolean expired = source.isExpired(target.watermarkMillis);
        if (target.oldest && (expired || source.isDeleted())) {
            return;
        }
        // An expired record must still shadow older versions of its key.
        EncodedRecord record = expired ? EncodedRecord.encodeDeletion(source.copyKey()) : source;
        int recordBytes = record.getLengthBytes() + Integer.BYTES;
        if (extentBytes + recordBytes > settings.extentBytes()) {
            appendExtent();
        }
        if (blocks.isEmpty() || blockBytes + recordBytes > settings.blockBytes()) {
            blocks.add(new ArrayList<>());
            blockBytes = 0;
        }
        blocks.getLast().add(record);
        blockBytes += recordBytes;
        extentBytes += recordBytes;
    }

    /** Adds all remaining records of {@code cursor}, and finishes. */
    public long[] writeRecords(RecordCursor cursor) {
        for (EncodedRecord record = cursor.readNext(); record != null; record = cursor.readNext()) {
            addRecord(record);
        }
        return finishRun();
    }

    /** Returns the addresses of the written extents. */
    public long[] finishRun() {
        appendExtent();
        return addresses.toLongArray();
    }

    /** Returns the addresses of the extents that were written before the input failed. */
    public long[] abandonRun() {
        return addresses.toLongArray();
    }

    private void appendExtent() {
        if (!blocks.isEmpty()) {
            byte[] extent = Extent.encode(target.digest, target.generation, blocks);
            boolean startsRun = addresses.isEmpty() && !target.continued;
            addresses.add(log.appendExtent(target.digest, target.generation, extent, startsRun));
            blocks.clear();
            extentBytes = 0;
        }
    }
}
