package io.domicile.core.state;

import io.domicile.core.customer.SystemKeys;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Placement;
import java.util.function.BooleanSupplier;

/**
 * Carries {@link HeaderView#getLastWriteTime} through the changes that are no writes. A write needs no field, and a change that lacks
 * it counts as a write, so the feed can report too many gaps, but never too few.
 */
public final class WriteAgeWriter {
    private final BooleanSupplier isLevelActive;
    private final ProtoWriter writer = new ProtoWriter();

    WriteAgeWriter(BooleanSupplier isLevelActive) {
        this.isLevelActive = isLevelActive;
    }

    /** Returns whether {@code change}, which follows a header with {@code previousPlacement}, needs {@link #addWriteAge}. */
    public boolean needsWriteAge(ChangeView change, Placement previousPlacement) {
        HeaderView header = change.getHeader();
        boolean isResident = HeaderView.isResident(header.hasPlacement() ? header.getPlacement() : previousPlacement);
        return !(isResident && changesUserRecords(change)) && isLevelActive.getAsBoolean();
    }

    /** Returns the encoding of {@code change} with its {@code write_age_micros}. It is valid until {@link #clear}. */
    public Slice addWriteAge(ChangeView change, long lastWriteTime) {
        writer.clear();
        writer.writeRawBytes(change.getEncoded());
        // A decoder merges both occurrences of the header.
        int headerOffset = writer.beginMessage(Change.HEADER_FIELD_NUMBER);
        writer.writeVarint(
                CustomerHeader.WRITE_AGE_MICROS_FIELD_NUMBER, change.getHeader().getCommitTime() - lastWriteTime);
        writer.endMessage(headerOffset);
        return writer.getSlice();
    }

    /** Zeroes the contents of the last change. */
    public void clear() {
        writer.clear();
    }

    private static boolean changesUserRecords(ChangeView change) {
        for (Slice key = change.readFirstKey(); key != null; key = change.readNextKey()) {
            if (!SystemKeys.isSystemKey(key)) {
                return true;
            }
        }
        return change.isClear();
    }
}
