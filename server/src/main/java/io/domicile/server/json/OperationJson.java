package io.domicile.server.json;

import io.domicile.client.Condition;
import io.domicile.client.Contents;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.Operation;
import io.domicile.protocol.Timestamps;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Base64;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The JSON form of one operation of a transaction. A field that does not apply to {@code op} is an error. */
public record OperationJson(
        String op,
        String key,
        @Nullable String value,
        @Nullable String valueBase64,
        @Nullable Long amount,
        @Nullable Long min,
        @Nullable Long ifVersion,
        @Nullable Boolean ifAbsent,
        @Nullable Boolean ifPresent,
        @Nullable Long ttlSeconds,
        @Nullable String expiresAt) {
    Operation convertToOperation() {
        Operation operation = switch (op) {
            case "get" -> Operation.get(key);
            case "check" -> Operation.check(key, Condition.NONE);
            case "put" -> Operation.put(key, decodeValue());
            case "delete" -> Operation.delete(key);
            case "add" -> createAdd();
            default -> throw reportInvalid("op must be get, check, put, delete or add");
        };
        if (!op.equals("put") && (value != null || valueBase64 != null)) {
            throw reportInvalid("value and value_base64 apply only to put");
        }
        if (!op.equals("add") && (amount != null || min != null)) {
            throw reportInvalid("amount and min apply only to add");
        }
        if (ttlSeconds != null && expiresAt != null) {
            throw reportInvalid("give at most one of ttl_seconds and expires_at");
        } else if (ttlSeconds != null) {
            operation = operation.withTimeToLive(Duration.ofSeconds(ttlSeconds));
        } else if (expiresAt != null) {
            operation = operation.withDeadline(parseDeadline(expiresAt));
        }
        if (ifVersion != null && ifVersion < 0) {
            throw reportInvalid("if_version must not be negative");
        }
        // False could mean either no condition or the opposite one.
        if (Boolean.FALSE.equals(ifAbsent) || Boolean.FALSE.equals(ifPresent)) {
            throw reportInvalid("if_absent and if_present must be true; omit them for no condition");
        }
        return operation.withCondition(new Condition(
                ifVersion == null ? OptionalLong.empty() : OptionalLong.of(ifVersion),
                ifAbsent != null,
                ifPresent != null));
    }

    /** Parses the value of a field {@code expires_at}. */
    public static Instant parseDeadline(String text) {
        try {
            return Timestamps.parseTime(text);
        } catch (DateTimeParseException quotesContents) {
            throw reportInvalid("expires_at must be an RFC 3339 time with its zone, such as 2030-01-31T12:00:00Z");
        }
    }

    private Operation createAdd() {
        if (amount == null) {
            throw reportInvalid("add needs amount");
        }
        return min == null ? Operation.add(key, amount) : Operation.add(key, amount, min);
    }

    private Contents decodeValue() {
        if (value != null && valueBase64 == null) {
            return Contents.ofUtf8(value);
        }
        if (value != null || valueBase64 == null) {
            throw reportInvalid("put needs exactly one of value and value_base64");
        }
        try {
            return Contents.copyOf(Base64.getDecoder().decode(valueBase64));
        } catch (IllegalArgumentException quotesContents) {
            throw reportInvalid("value_base64 is not valid base64");
        }
    }

    private static DomicileException reportInvalid(String detail) {
        return new DomicileException(ErrorCode.INVALID_ARGUMENT, detail);
    }

    /** Omits the contents. */
    @Override
    public String toString() {
        return "OperationJson";
    }
}
