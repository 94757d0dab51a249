package io.domicile.protocol.codec;

import static io.domicile.protocol.codec.ProtoReader.LENGTH_DELIMITED;
import static io.domicile.protocol.codec.ProtoReader.VARINT;

import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.ExportCursor;
import io.domicile.protocol.wire.Scan;

/** The {@link Scan} of a {@link RequestView}. */
public final class ScanView {
    private static final int MAX_EXPORT_CURSOR_BYTES = 2 * Limits.MAX_KEY_BYTES;

    private final Slice prefix = new Slice();
    private final Slice afterKey = new Slice();
    private final Slice exportCursor = new Slice();
    private boolean isExport;
    private int limit;
    private boolean reverse;
    private boolean keysOnly;
    private boolean readsDuplicate;
    private boolean includesIdempotencyKeys;

    public Slice getPrefix() {
        return prefix;
    }

    public Slice getAfterKey() {
        return afterKey;
    }

    public boolean getReadsDuplicate() {
        return readsDuplicate;
    }

    public boolean getIncludesIdempotencyKeys() {
        return includesIdempotencyKeys;
    }

    public int getLimit() {
        return limit;
    }

    public boolean getReverse() {
        return reverse;
    }

    public boolean getKeysOnly() {
        return keysOnly;
    }

    /** Returns whether the scan has an {@code export_cursor}, which may be empty. */
    public boolean isExport() {
        return isExport;
    }

    /** Throws {@link MalformedMessageException} only for a request that {@link RequestValidator} refuses. */
    public ExportCursor parseExportCursor() {
        if (exportCursor.getLength() > MAX_EXPORT_CURSOR_BYTES) {
            throw new MalformedMessageException("export_cursor exceeds " + MAX_EXPORT_CURSOR_BYTES + " bytes");
        }
        return exportCursor.parseMessage(ExportCursor.parser());
    }

    /** Returns whether this is the first page of a reverse scan. */
    public boolean startsAtGreatestKey() {
        return reverse && afterKey.isEmpty();
    }

    void clear() {
        prefix.clear();
        afterKey.clear();
        exportCursor.clear();
        isExport = false;
        limit = 0;
        readsDuplicate = false;
        includesIdempotencyKeys = false;
        reverse = false;
        keysOnly = false;
    }

    void mergeFields(ProtoReader reader) {
        while (reader.hasRemaining()) {
            int tag = reader.readTag();
            switch (tag) {
                case (Scan.PREFIX_FIELD_NUMBER << 3) | LENGTH_DELIMITED -> reader.readBytes(prefix);
                case (Scan.READS_DUPLICATE_FIELD_NUMBER << 3) | VARINT -> readsDuplicate = reader.readBool();
                case (Scan.INCLUDES_IDEMPOTENCY_KEYS_FIELD_NUMBER << 3) | VARINT ->
                    includesIdempotencyKeys = reader.readBool();
                case (Scan.LIMIT_FIELD_NUMBER << 3) | VARINT -> limit = (int) reader.readVarint();
                case (Scan.REVERSE_FIELD_NUMBER << 3) | VARINT -> reverse = reader.readBool();
                case (Scan.KEYS_ONLY_FIELD_NUMBER << 3) | VARINT -> keysOnly = reader.readBool();
                case (Scan.AFTER_KEY_FIELD_NUMBER << 3) | LENGTH_DELIMITED -> reader.readBytes(afterKey);
                case (Scan.EXPORT_CURSOR_FIELD_NUMBER << 3) | LENGTH_DELIMITED -> {
                    isExport = true;
                    reader.readBytes(exportCursor);
                }
                default -> reader.skipField(tag);
            }
        }
    }
}
