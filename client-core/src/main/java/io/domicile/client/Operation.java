package io.domicile.client;

import io.domicile.protocol.wire.OperationType;

/** One step of a transaction. Later steps see the effects of earlier ones. Immutable. */
public final class Operation {
    private final io.domicile.protocol.wire.Operation message;

    private Operation(io.domicile.protocol.wire.Operation.Builder builder) {
        this.message = builder.build();
    }

    public static Operation get(String key) {
        return new Operation(createBuilder(OperationType.OPERATION_TYPE_GET, key));
    }

    public static Operation check(String key, Condition condition) {
        return new Operation(createBuilder(OperationType.OPERATION_TYPE_CHECK, key)).withCondition(condition);
    }

    public static Operation put(String key, Contents value) {
        return new Operation(
                createBuilder(OperationType.OPERATION_TYPE_PUT, key).setValue(value.toByteString()));
    }

    public static Operation delete(String key) {
        return new Operation(createBuilder(OperationType.OPERATION_TYPE_DELETE, key));
    }

    /**
     * Adds {@code amount} to a signed 64-bit integer that is stored as decimal text. A missing record counts as 0. An
     * overflow or a non-integer value is {@code condition_failed}.
     */
    public static Operation add(String key, long amount) {
        return new Operation(
                createBuilder(OperationType.OPERATION_TYPE_ADD, key).setAmount(amount));
    }

    /** Like {@link #add(String, long)}, and {@code condition_failed} if the sum is less than {@code min}. */
    public static Operation add(String key, long amount, long min) {
        return new Operation(createBuilder(OperationType.OPERATION_TYPE_ADD, key)
                .setAmount(amount)
                .setMin(min));
    }

    /** Returns this operation with {@code condition} instead of any earlier one. */
    public Operation withCondition(Condition condition) {
        var builder = message.toBuilder()
                .clearIfVersion()
                .setIfAbsent(condition.absent())
                .setIfPresent(condition.present());
        condition.version().ifPresent(builder::setIfVersion);
        return new Operation(builder);
    }

    io.domicile.protocol.wire.Operation getMessage() {
        return message;
    }

    private static io.domicile.protocol.wire.Operation.Builder createBuilder(OperationType type, String key) {
        return io.domicile.protocol.wire.Operation.newBuilder().setType(type).setKey(Contents.encodeUtf8(key));
    }

    @Override
    public String toString() {
        return message.getType() + "[key=" + Contents.wrap(message.getKey()) + ", value="
                + Contents.wrap(message.getValue()) + "]";
    }
}
