package io.domicile.bench.workload;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import io.domicile.protocol.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/** Reads workload files strictly: an unknown, repeated or mistyped field is an error that names its position. */
public final class WorkloadReader {
    public static final List<String> BUILT_IN_NAMES = List.of(
            "bank",
            "bank-steady",
            "kv",
            "bank-moves",
            "merchant",
            "transfers",
            "second-failure",
            "large-catch-up",
            "large-move",
            "rebuild",
            "restart",
            "rolling-restart",
            "scale-add-drain",
            "scale-memory",
            "scale-long-outage",
            "scale-second-failure",
            "scale-second-failure-merge",
            "scale-rebuild",
            "scale-restart",
            "scale-slow-node",
            "scale-clients");

    private static final int MAX_FILE_BYTES = 1 << 20;
    private static final ObjectMapper MAPPER = Json.createMapper()
            .enable(
                    JsonReadFeature.ALLOW_JAVA_COMMENTS.mappedFeature(),
                    JsonReadFeature.ALLOW_TRAILING_COMMA.mappedFeature())
            .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
            .setDefaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL));

    private WorkloadReader() {}

    /** Reads a built-in workload or a file. Invalid input throws {@link IllegalArgumentException}. */
    public static Workload readWorkload(String nameOrPath) throws IOException {
        boolean isBuiltIn = BUILT_IN_NAMES.contains(nameOrPath);
        Validation.require(
                isBuiltIn || (Files.exists(Path.of(nameOrPath)) && !Files.isDirectory(Path.of(nameOrPath))),
                "workload '" + nameOrPath + "' is neither a file nor one of " + String.join(", ", BUILT_IN_NAMES));
        try (InputStream input = isBuiltIn
                ? Objects.requireNonNull(WorkloadReader.class.getResourceAsStream(nameOrPath + ".json"))
                : Files.newInputStream(Path.of(nameOrPath))) {
            byte[] json = input.readNBytes(MAX_FILE_BYTES + 1);
            Validation.require(
                    json.length <= MAX_FILE_BYTES,
                    "workload " + nameOrPath + " exceeds the limit of " + MAX_FILE_BYTES + " bytes");
            // Given bytes, Jackson detects UTF-8, UTF-16 and UTF-32 and skips a byte order mark.
            Workload workload = MAPPER.readValue(json, Workload.class);
            Validation.requirePresent("workload " + nameOrPath + ": a JSON object", workload);
            return workload;
        } catch (JsonProcessingException exception) {
            throw new IllegalArgumentException(
                    "workload " + nameOrPath + formatPosition(exception) + ": " + formatCause(exception), exception);
        }
    }

    private static String formatPosition(JsonProcessingException exception) {
        if (exception instanceof JsonMappingException mapping
                && !mapping.getPath().isEmpty()) {
            String path = mapping.getPath().stream()
                    .map(step -> step.getFieldName() == null ? "[" + step.getIndex() + "]" : "." + step.getFieldName())
                    .collect(Collectors.joining());
            return ", at " + path.substring(1);
        }
        JsonLocation location = exception.getLocation();
        boolean isValidation = exception.getCause() instanceof IllegalArgumentException;
        return location == null || isValidation ? "" : ", line " + location.getLineNr();
    }

    private static String formatCause(JsonProcessingException exception) {
        if (exception instanceof UnrecognizedPropertyException unrecognized) {
            return "unknown field; the fields here are "
                    + unrecognized.getKnownPropertyIds().stream()
                            .map(Object::toString)
                            .sorted()
                            .collect(Collectors.joining(", "));
        }
        return exception.getCause() instanceof IllegalArgumentException invalid
                ? String.valueOf(invalid.getMessage())
                : exception.getOriginalMessage().replaceAll("io\\.domicile\\.[\\w.]*[.$]", "");
    }
}
