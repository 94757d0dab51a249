package io.domicile.client;

import static com.google.protobuf.CodedOutputStream.computeBoolSize;
import static com.google.protobuf.CodedOutputStream.computeBytesSize;
import static com.google.protobuf.CodedOutputStream.computeEnumSize;
import static com.google.protobuf.CodedOutputStream.computeSInt64Size;
import static com.google.protobuf.CodedOutputStream.computeUInt64Size;
import static com.google.protobuf.CodedOutputStream.encodeZigZag64;
import static io.domicile.protocol.wire.Operation.AMOUNT_FIELD_NUMBER;
import static io.domicile.protocol.wire.Operation.IF_ABSENT_FIELD_NUMBER;
import static io.domicile.protocol.wire.Operation.IF_PRESENT_FIELD_NUMBER;
import static io.domicile.protocol.wire.Operation.IF_VERSION_FIELD_NUMBER;
import static io.domicile.protocol.wire.Operation.KEY_FIELD_NUMBER;
import static io.domicile.protocol.wire.Operation.MIN_FIELD_NUMBER;
import static io.domicile.protocol.wire.Operation.TYPE_FIELD_NUMBER;
import static io.domicile.protocol.wire.Operation.VALUE_FIELD_NUMBER;

import com.google.protobuf.ByteString;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RequestValidator;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.OperationType;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One step of a transaction. Later steps see the effects of earlier ones. Immutable. */
public final class Operation {
    private final OperationType type;
    private final ByteString key;
    private final ByteString value;
    private final long amount;
    private final OptionalLong min;
    private final Condition condition;
    private final int encodedBytes;

    private Operation(OperationType type, String key, ByteString value, long amount, OptionalLong min) {
        this(type, Contents.encodeUtf8(key), value, amount, min, Condition.NONE);
    }

    private Operation(
            OperationType type, ByteString key, ByteString value, long amount, OptionalLong min, Condition condition) {
        this.type = type;
        this.key = key;
        this.value = value;
        this.amount = amount;
        this.min = min;
        this.condition = condition;
        encodedBytes = computeEncodedBytes();
    }

    public static Operation get(String key) {
        return create(OperationType.OPERATION_TYPE_GET, key, Contents.EMPTY);
    }

    public static Operation check(String key, Condition condition) {
        return create(OperationType.OPERATION_TYPE_CHECK, key, Contents.EMPTY).withCondition(condition);
    }

    public static Operation put(String key, Contents value) {
        return create(OperationType.OPERATION_TYPE_PUT, key, value);
    }

    public static Operation delete(String key) {
        return create(OperationType.OPERATION_TYPE_DELETE, key, Contents.EMPTY);
    }

    /**
     * Adds {@code amount} to a signed 64-bit integer that is stored as decimal text. A missing record counts as 0. An
     * overflow or a non-integer value is {@code condition_failed}.
     */
    public static Operation add(String key, long amount) {
        return new Operation(OperationType.OPERATION_TYPE_ADD, key, ByteString.EMPTY, amount, OptionalLong.empty());
    }

    /** Like {@link #add(String, long)}, and {@code condition_failed} if the sum is less than {@code min}. */
    public static Operation add(String key, long amount, long min) {
        return new Operation(OperationType.OPERATION_TYPE_ADD, key, ByteString.EMPTY, amount, OptionalLong.of(min));
    }

    /** Returns this operation with {@code condition} instead of any earlier one. */
    public Operation withCondition(Condition condition) {
        return new Operation(type, key, value, amount, min, condition);
    }

    /** Returns the size of the operation in a request. */
    public int getEncodedBytes() {
        return encodedBytes;
    }

    public boolean isMutation() {
        return type != OperationType.OPERATION_TYPE_GET && type != OperationType.OPERATION_TYPE_CHECK;
    }

    int getContentBytes() {
        return key.size() + value.size();
    }

    @Nullable
    Failure findFailure() {
        return RequestValidator.validateOperation(
                type,
                key.size(),
                value.size(),
                condition.version().isPresent() || condition.present(),
                condition.absent());
    }

    /** Writes exactly the bytes of protobuf-java, because their hash is stored with an idempotency key. */
    void writeFields(ProtoWriter writer) {
        writer.writeVarint(TYPE_FIELD_NUMBER, type.getNumber());
        writer.writeBytes(KEY_FIELD_NUMBER, key);
        writer.writeBytes(VALUE_FIELD_NUMBER, value);
        if (condition.version().isPresent()) {
            writer.writeOptionalVarint(
                    IF_VERSION_FIELD_NUMBER, condition.version().getAsLong());
        }
        writer.writeBool(IF_ABSENT_FIELD_NUMBER, condition.absent());
        writer.writeBool(IF_PRESENT_FIELD_NUMBER, condition.present());
        writer.writeVarint(AMOUNT_FIELD_NUMBER, encodeZigZag64(amount));
        if (min.isPresent()) {
            writer.writeOptionalVarint(MIN_FIELD_NUMBER, encodeZigZag64(min.getAsLong()));
        }
    }

    private int computeEncodedBytes() {
        OptionalLong version = condition.version();
        return (type.getNumber() == 0 ? 0 : computeEnumSize(TYPE_FIELD_NUMBER, type.getNumber()))
                + (key.isEmpty() ? 0 : computeBytesSize(KEY_FIELD_NUMBER, key))
                + (value.isEmpty() ? 0 : computeBytesSize(VALUE_FIELD_NUMBER, value))
                + (version.isEmpty() ? 0 : computeUInt64Size(IF_VERSION_FIELD_NUMBER, version.getAsLong()))
                + (condition.absent() ? computeBoolSize(IF_ABSENT_FIELD_NUMBER, true) : 0)
                + (condition.present() ? computeBoolSize(IF_PRESENT_FIELD_NUMBER, true) : 0)
                + (amount == 0 ? 0 : computeSInt64Size(AMOUNT_FIELD_NUMBER, amount))
                + (min.isEmpty() ? 0 : computeSInt64Size(MIN_FIELD_NUMBER, min.getAsLong()));
    }

    private static Operation create(OperationType type, String key, Contents value) {
        return new Operation(type, key, value.toByteString(), 0, OptionalLong.empty());
    }

    @Override
    public String toString() {
        return type + "[key=" + Contents.wrap(key) + ", value=" + Contents.wrap(value) + "]";
    }
}
