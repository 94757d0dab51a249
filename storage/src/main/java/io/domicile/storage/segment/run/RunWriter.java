package io.domicile.storage.segment.run;

import io.domicile.protocol.Digest;
import io.domicile.storage.segment.file.SegmentLog;
import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.format.ExtentBuilder;
import io.domicile.storage.segment.format.RecordCursor;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Splits sorted records into blocks and extents, and appends those to the log. A large record gets its own. */
public final class RunWriter {
    /**
     * The run that is being written.
     *
     * @param watermarkMillis records that expire at or before this time are dropped
     * @param oldest no older run remains, so deletions and expired records shadow nothing
     * @param continued an earlier writer wrote the run's first extent
     * @param isMoving the customer has an unfinished move, which may resume with a delta
     */
    public record Target(
            Digest digest, int generation, long watermarkMillis, boolean oldest, boolean continued, boolean isMoving) {}

    private final SegmentLog log;
    private final SegmentStoreSettings settings;
    private final Target target;
    private final LongArrayList addresses = new LongArrayList(1);
    private final ExtentBuilder builder;
    private final boolean retainsDeletions;
    private boolean hasDroppedDeletion;

    /** Creates a writer. Unless it {@code retainsDeletions}, it drops those of the oldest run. */
    public RunWriter(
            SegmentLog log,
            SegmentStoreSettings settings,
            ExtentBuilder builder,
            Target target,
            boolean retainsDeletions) {
        this.retainsDeletions = retainsDeletions || target.isMoving;
        this.builder = builder;
        this.log = log;
        this.settings = settings;
        this.target = target;
    }

    public void addRecord(EncodedRecord source) {
        boolean expired = source.isExpired(target.watermarkMillis);
        if (target.oldest && (expired || (source.isDeleted() && !retainsDeletions))) {
            hasDroppedDeletion |= !expired;
            return;
        }
        // An expired record must still shadow older versions of its key.
        EncodedRecord record = expired ? source.toDeletion() : source;
        if (builder.getRecordBytes() + ExtentBuilder.computeRecordBytes(record) > settings.extentBytes()) {
            appendExtent();
        }
        if (record.getLengthBytes() >= settings.extentBytes()) {
            builder.setOnlyRecord(record);
            appendExtent();
        } else {
            builder.addRecord(record);
        }
    }

    public boolean hasDroppedDeletion() {
        return hasDroppedDeletion;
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
        builder.clear();
        return addresses.toLongArray();
    }

    private void appendExtent() {
        if (builder.getRecordBytes() > 0) {
            boolean startsRun = addresses.isEmpty() && !target.continued;
            addresses.add(log.appendExtent(
                    target.digest,
                    target.generation,
                    builder.finishExtent(),
                    startsRun,
                    (bytes, offset) -> builder.writeTo(target.digest, target.generation, bytes, offset)));
            builder.clear();
        }
    }
}
