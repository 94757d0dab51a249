package io.domicile.protocol.codec;

import static io.domicile.protocol.codec.ProtoReader.LENGTH_DELIMITED;
import static io.domicile.protocol.codec.ProtoReader.VARINT;

import io.domicile.protocol.wire.StoredRecord;

/** A reusable {@link StoredRecord} whose key and value are views of another object's bytes. */
public final class RecordView {
    private static final int KEY_TAG = (StoredRecord.KEY_FIELD_NUMBER << 3) | LENGTH_DELIMITED;
    private static final int VALUE_TAG = (StoredRecord.VALUE_FIELD_NUMBER << 3) | LENGTH_DELIMITED;

    private final Slice key = new Slice();
    private final Slice value = new Slice();
    private long version;
    private boolean deleted;
    private long expiresAtMillis;
    private boolean needsValue = true;

    public static RecordView copyOf(StoredRecord record) {
        return new RecordView().readFields(new ProtoReader().wrap(new Slice().wrap(record.toByteArray())));
    }

    public Slice getKey() {
        return key;
    }

    public Slice getValue() {
        return value;
    }

    public long getVersion() {
        return version;
    }

    public boolean isDeleted() {
        return deleted;
    }

    public long getExpiresAtMillis() {
        return expiresAtMillis;
    }

    public void setMetadata(long version, boolean deleted, long expiresAtMillis) {
        this.version = version;
        this.deleted = deleted;
        this.expiresAtMillis = expiresAtMillis;
    }

    public boolean needsValue() {
        return needsValue;
    }

    /** With false, a store that reads a record into this view may leave a large value empty. {@link #clear} keeps it. */
    public RecordView setNeedsValue(boolean newNeedsValue) {
        needsValue = newNeedsValue;
        return this;
    }

    /** Makes this a view of the same record as {@code other}. */
    public void wrap(RecordView other) {
        key.wrap(other.key);
        value.wrap(other.value);
        setMetadata(other.version, other.deleted, other.expiresAtMillis);
    }

    /** Resets every field, and drops the references to the viewed arrays. */
    public void clear() {
        key.clear();
        value.clear();
        setMetadata(0, false, 0);
    }

    /** Replaces this record by the remaining fields of {@code reader}. A key must be the first field, as every encoder writes it. */
    public RecordView readFields(ProtoReader reader) {
        readKey(reader);
        value.clearLength();
        setMetadata(0, false, 0);
        if (reader.tryReadTag(VALUE_TAG)) {
            reader.readBytes(value);
        }
        while (reader.hasRemaining()) {
            int tag = reader.readTag();
            switch (tag) {
                case KEY_TAG -> throw new MalformedMessageException("the key is not the first field of a record");
                case VALUE_TAG -> reader.readBytes(value);
                case (StoredRecord.VERSION_FIELD_NUMBER << 3) | VARINT -> version = reader.readVarint();
                case (StoredRecord.DELETED_FIELD_NUMBER << 3) | VARINT -> deleted = reader.readBool();
                case (StoredRecord.EXPIRES_AT_MILLIS_FIELD_NUMBER << 3) | VARINT ->
                    expiresAtMillis = reader.readVarint();
                default -> reader.skipField(tag);
            }
        }
        return this;
    }

    /** Replaces only the key, and returns it. */
    Slice readKey(ProtoReader reader) {
        if (reader.tryReadTag(KEY_TAG)) {
            return reader.readBytes(key);
        }
        key.clearLength();
        return key;
    }

    /** Writes this record as field {@code fieldNumber} of an enclosing message. */
    public void writeTo(ProtoWriter writer, int fieldNumber) {
        writer.writeLengthPrefix(
                fieldNumber,
                ProtoWriter.computeFieldBytes(StoredRecord.KEY_FIELD_NUMBER, key)
                        + ProtoWriter.computeFieldBytes(StoredRecord.VALUE_FIELD_NUMBER, value)
                        + ProtoWriter.computeVarintBytes(StoredRecord.VERSION_FIELD_NUMBER, version)
                        + ProtoWriter.computeVarintBytes(StoredRecord.DELETED_FIELD_NUMBER, deleted ? 1 : 0)
                        + ProtoWriter.computeVarintBytes(StoredRecord.EXPIRES_AT_MILLIS_FIELD_NUMBER, expiresAtMillis));
        writer.writeBytes(StoredRecord.KEY_FIELD_NUMBER, key);
        writer.writeBytes(StoredRecord.VALUE_FIELD_NUMBER, value);
        writer.writeVarint(StoredRecord.VERSION_FIELD_NUMBER, version);
        writer.writeBool(StoredRecord.DELETED_FIELD_NUMBER, deleted);
        writer.writeVarint(StoredRecord.EXPIRES_AT_MILLIS_FIELD_NUMBER, expiresAtMillis);
    }

    public StoredRecord toMessage() {
        return StoredRecord.newBuilder()
                .setKey(key.toByteString())
                .setValue(value.toByteString())
                .setVersion(version)
                .setDeleted(deleted)
                .setExpiresAtMillis(expiresAtMillis)
                .build();
    }
}
