package io.domicile.client;

import static com.google.protobuf.CodedOutputStream.computeBoolSize;
import static com.google.protobuf.CodedOutputStream.computeBytesSize;
import static com.google.protobuf.CodedOutputStream.computeEnumSize;
import static com.google.protobuf.CodedOutputStream.computeSInt64Size;
import static com.google.protobuf.CodedOutputStream.computeUInt64Size;
import static com.google.protobuf.CodedOutputStream.encodeZigZag64;
import static io.domicile.protocol.wire.Operation.AMOUNT_FIELD_NUMBER;
import static io.domicile.protocol.wire.Operation.DEADLINE_MILLIS_FIELD_NUMBER;
import static io.domicile.protocol.wire.Operation.IF_ABSENT_FIELD_NUMBER;
import static io.domicile.protocol.wire.Operation.IF_PRESENT_FIELD_NUMBER;
import static io.domicile.protocol.wire.Operation.IF_VERSION_FIELD_NUMBER;
import static io.domicile.protocol.wire.Operation.KEY_FIELD_NUMBER;
import static io.domicile.protocol.wire.Operation.MIN_FIELD_NUMBER;
import static io.domicile.protocol.wire.Operation.TTL_SECONDS_FIELD_NUMBER;
import static io.domicile.protocol.wire.Operation.TYPE_FIELD_NUMBER;
import static io.domicile.protocol.wire.Operation.VALUE_FIELD_NUMBER;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RequestValidator;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.OperationType;
import java.time.Duration;
import java.time.Instant;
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
    private final long ttlSeconds;
    private final long deadlineMillis;
    private final int encodedBytes;

    private Operation(OperationType type, String key, ByteString value, long amount, OptionalLong min) {
        this(type, Contents.encodeUtf8(key), value, amount, min, Condition.NONE, 0, 0);
    }

    private Operation(
            OperationType type,
            ByteString key,
            ByteString value,
            long amount,
            OptionalLong min,
            Condition condition,
            long ttlSeconds,
            long deadlineMillis) {
        this.ttlSeconds = ttlSeconds;
        this.deadlineMillis = deadlineMillis;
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
        return new Operation(type, key, value, amount, min, condition, ttlSeconds, deadlineMillis);
    }

    /**
     * Returns this put with a record that is deleted after {@code timeToLive}, rounded up to whole seconds. A later put replaces the
     * deadline, and an add keeps it.
     *
     * @throws DomicileException {@code invalid_argument} unless this is a put, and the time is positive and at most 100 years
     */
    public Operation withTimeToLive(Duration timeToLive) {
        boolean roundsUp = timeToLive.getNano() > 0 && timeToLive.getSeconds() <= Limits.MAX_TTL_SECONDS;
        return withExpiry(timeToLive.getSeconds() + (roundsUp ? 1 : 0), 0);
    }

    /** Like {@link #withTimeToLive}, for a time in the years 1970 to 9999, which may have passed. */
    public Operation withDeadline(Instant deadline) {
        boolean isInRange = !deadline.isBefore(Instant.EPOCH)
                && deadline.isBefore(Instant.ofEpochMilli(Limits.MAX_DEADLINE_MILLIS + 1));
        return withExpiry(0, isInRange ? Math.max(1, deadline.toEpochMilli()) : -1);
    }

    private Operation withExpiry(long newTtlSeconds, long newDeadlineMillis) {
        Failure failure = RequestValidator.validateExpiry(type, newTtlSeconds, newDeadlineMillis);
        if (failure != null) {
            throw new DomicileException(failure, RequestTrace.NOT_SENT);
        }
        return new Operation(type, key, value, amount, min, condition, newTtlSeconds, newDeadlineMillis);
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
        writer.writeVarint(TTL_SECONDS_FIELD_NUMBER, ttlSeconds);
        writer.writeVarint(DEADLINE_MILLIS_FIELD_NUMBER, deadlineMillis);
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
                + (ttlSeconds == 0 ? 0 : computeUInt64Size(TTL_SECONDS_FIELD_NUMBER, ttlSeconds))
                + (deadlineMillis == 0 ? 0 : computeUInt64Size(DEADLINE_MILLIS_FIELD_NUMBER, deadlineMillis))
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
