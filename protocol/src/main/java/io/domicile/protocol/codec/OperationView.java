package io.domicile.protocol.codec;

import static io.domicile.protocol.codec.ProtoReader.LENGTH_DELIMITED;
import static io.domicile.protocol.codec.ProtoReader.VARINT;

import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;

/** One {@link Operation} of a {@link RequestView}. */
public final class OperationView {
    private final Slice key = new Slice();
    private final Slice value = new Slice();
    private boolean hasMoreThanKey;
    private int typeNumber;
    private boolean hasIfVersion;
    private long ifVersion;
    private boolean ifAbsent;
    private boolean ifPresent;
    private long amount;
    private boolean hasMin;
    private long min;
    private long ttlSeconds;
    private long deadlineMillis;

    public OperationType getType() {
        OperationType type = OperationType.forNumber(typeNumber);
        return type != null ? type : OperationType.UNRECOGNIZED;
    }

    public Slice getKey() {
        return key;
    }

    public Slice getValue() {
        return value;
    }

    public boolean hasIfVersion() {
        return hasIfVersion;
    }

    public long getIfVersion() {
        return ifVersion;
    }

    public boolean getIfAbsent() {
        return ifAbsent;
    }

    public boolean getIfPresent() {
        return ifPresent;
    }

    public long getAmount() {
        return amount;
    }

    public boolean hasMin() {
        return hasMin;
    }

    public long getMin() {
        return min;
    }

    public long getTtlSeconds() {
        return ttlSeconds;
    }

    public long getDeadlineMillis() {
        return deadlineMillis;
    }

    /** An operation of an unknown type counts as a mutation. */
    public boolean isMutation() {
        return typeNumber != OperationType.OPERATION_TYPE_GET_VALUE
                && typeNumber != OperationType.OPERATION_TYPE_CHECK_VALUE;
    }

    /** Returns whether the result depends on the existing record. */
    public boolean needsRecord() {
        boolean overwrites = typeNumber == OperationType.OPERATION_TYPE_PUT_VALUE
                || typeNumber == OperationType.OPERATION_TYPE_DELETE_VALUE;
        return !overwrites || hasIfVersion || ifAbsent || ifPresent;
    }

    /** Returns whether the result depends on the value of the existing record. */
    public boolean needsValue() {
        return typeNumber == OperationType.OPERATION_TYPE_GET_VALUE
                || typeNumber == OperationType.OPERATION_TYPE_ADD_VALUE;
    }

    void clear() {
        key.clear();
        if (!hasMoreThanKey) {
            return;
        }
        hasMoreThanKey = false;
        value.clear();
        typeNumber = 0;
        hasIfVersion = false;
        ifVersion = 0;
        ifAbsent = false;
        ifPresent = false;
        amount = 0;
        hasMin = false;
        min = 0;
        ttlSeconds = 0;
        deadlineMillis = 0;
    }

    void mergeFields(ProtoReader reader) {
        // A get has no other field.
        if (reader.tryReadTag((Operation.KEY_FIELD_NUMBER << 3) | LENGTH_DELIMITED)) {
            reader.readBytes(key);
        }
        if (reader.hasRemaining()) {
            mergeRemainingFields(reader);
        }
    }

    private void mergeRemainingFields(ProtoReader reader) {
        hasMoreThanKey = true;
        while (reader.hasRemaining()) {
            int tag = reader.readTag();
            switch (tag) {
                case (Operation.TYPE_FIELD_NUMBER << 3) | VARINT -> typeNumber = (int) reader.readVarint();
                case (Operation.KEY_FIELD_NUMBER << 3) | LENGTH_DELIMITED -> reader.readBytes(key);
                case (Operation.VALUE_FIELD_NUMBER << 3) | LENGTH_DELIMITED -> reader.readBytes(value);
                case (Operation.IF_VERSION_FIELD_NUMBER << 3) | VARINT -> {
                    hasIfVersion = true;
                    ifVersion = reader.readVarint();
                }
                case (Operation.IF_ABSENT_FIELD_NUMBER << 3) | VARINT -> ifAbsent = reader.readBool();
                case (Operation.IF_PRESENT_FIELD_NUMBER << 3) | VARINT -> ifPresent = reader.readBool();
                case (Operation.AMOUNT_FIELD_NUMBER << 3) | VARINT -> amount = reader.readSint64();
                case (Operation.MIN_FIELD_NUMBER << 3) | VARINT -> {
                    hasMin = true;
                    min = reader.readSint64();
                }
                case (Operation.TTL_SECONDS_FIELD_NUMBER << 3) | VARINT ->
                    ttlSeconds = Integer.toUnsignedLong((int) reader.readVarint());
                case (Operation.DEADLINE_MILLIS_FIELD_NUMBER << 3) | VARINT -> deadlineMillis = reader.readVarint();
                default -> reader.skipField(tag);
            }
        }
    }
}
