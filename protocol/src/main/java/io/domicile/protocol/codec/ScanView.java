package io.domicile.protocol.codec;

import static io.domicile.protocol.codec.ProtoReader.LENGTH_DELIMITED;
import static io.domicile.protocol.codec.ProtoReader.VARINT;

import io.domicile.protocol.wire.Scan;

/** The {@link Scan} of a {@link RequestView}. */
public final class ScanView {
    private final Slice prefix = new Slice();
    private final Slice afterKey = new Slice();
    private int limit;
    private boolean reverse;
    private boolean keysOnly;

    public Slice getPrefix() {
        return prefix;
    }

    public Slice getAfterKey() {
        return afterKey;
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

    /** Returns whether this is the first page of a reverse scan. */
    public boolean startsAtGreatestKey() {
        return reverse && afterKey.isEmpty();
    }

    void clear() {
        prefix.clear();
        afterKey.clear();
        limit = 0;
        reverse = false;
        keysOnly = false;
    }

    void mergeFields(ProtoReader reader) {
        while (reader.hasRemaining()) {
            int tag = reader.readTag();
            switch (tag) {
                case (Scan.PREFIX_FIELD_NUMBER << 3) | LENGTH_DELIMITED -> reader.readBytes(prefix);
                case (Scan.LIMIT_FIELD_NUMBER << 3) | VARINT -> limit = (int) reader.readVarint();
                case (Scan.REVERSE_FIELD_NUMBER << 3) | VARINT -> reverse = reader.readBool();
                case (Scan.KEYS_ONLY_FIELD_NUMBER << 3) | VARINT -> keysOnly = reader.readBool();
                case (Scan.AFTER_KEY_FIELD_NUMBER << 3) | LENGTH_DELIMITED -> reader.readBytes(afterKey);
                default -> reader.skipField(tag);
            }
        }
    }
}
