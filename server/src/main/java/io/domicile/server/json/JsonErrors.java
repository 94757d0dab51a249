package io.domicile.server.json;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.exc.InputCoercionException;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.InvalidNullException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import java.io.IOException;
import java.util.Collection;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Turns Jackson's exceptions into messages that name the field and the expected type, and quote no value. */
final class JsonErrors {
    private static final int MAX_QUOTED_NAME_LENGTH = 64;
    private static final String DUPLICATE_FIELD_PREFIX = "Duplicate field '";

    private JsonErrors() {}

    static String describeError(IOException error) {
        return switch (error) {
            case UnrecognizedPropertyException unknown ->
                "unknown " + describePath(unknown) + "; the fields are "
                        + unknown.getKnownPropertyIds().stream()
                                .map(String::valueOf)
                                .sorted()
                                .collect(Collectors.joining(", "));
            case InvalidNullException missing -> describePath(missing) + " is missing or null";
            case MismatchedInputException mismatch
            when mismatch.getPath().isEmpty() -> "the document must be exactly one JSON object";
            case MismatchedInputException mismatch ->
                describePath(mismatch) + " must be " + describeType(mismatch.getTargetType());
            case ValueInstantiationException rejected
            when rejected.getCause() instanceof IllegalArgumentException cause ->
                (rejected.getPath().isEmpty() ? "" : describePath(rejected) + ": ") + cause.getMessage();
            case JsonMappingException wrapper
            when wrapper.getCause() instanceof InputCoercionException overflow ->
                describePath(wrapper) + " must be " + describeType(overflow.getTargetType());
            case JsonMappingException wrapper
            when wrapper.getCause() instanceof IOException cause -> describeError(cause);
            case JsonMappingException other -> describePath(other) + " is invalid";
            case StreamConstraintsException ignored -> "the JSON document has too many tokens, or one that is too long";
            case JsonProcessingException syntax -> describeSyntaxError(syntax);
            default -> "the document is not valid UTF-8";
        };
    }

    private static String describeSyntaxError(JsonProcessingException error) {
        String message = Objects.toString(error.getOriginalMessage(), "");
        if (message.startsWith(DUPLICATE_FIELD_PREFIX)) {
            String name = message.substring(DUPLICATE_FIELD_PREFIX.length(), message.length() - 1);
            return "duplicate field '" + abbreviateName(name) + "'";
        }
        JsonLocation location = error.getLocation();
        return location == null
                ? "malformed JSON"
                : "malformed JSON at line " + location.getLineNr() + ", column " + location.getColumnNr();
    }

    private static String describePath(JsonMappingException error) {
        StringBuilder path = new StringBuilder();
        for (JsonMappingException.Reference reference : error.getPath()) {
            if (reference.getFieldName() == null) {
                path.append('[').append(reference.getIndex()).append(']');
            } else {
                path.append(path.isEmpty() ? "" : ".").append(abbreviateName(reference.getFieldName()));
            }
        }
        return path.isEmpty() ? "the document" : "field '" + path + "'";
    }

    private static String describeType(@Nullable Class<?> type) {
        if (type == null) {
            return "of another type";
        } else if (type == long.class || type == Long.class) {
            return "a signed 64-bit integer";
        } else if (type == int.class || type == Integer.class) {
            return "a signed 32-bit integer";
        } else if (type == boolean.class || type == Boolean.class) {
            return "true or false";
        } else if (type == String.class) {
            return "a string";
        }
        return Collection.class.isAssignableFrom(type) ? "an array" : "an object";
    }

    private static String abbreviateName(String name) {
        return name.length() <= MAX_QUOTED_NAME_LENGTH ? name : name.substring(0, MAX_QUOTED_NAME_LENGTH) + "...";
    }
}
