package io.domicile.server.json;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.deser.DeserializationProblemHandler;
import com.fasterxml.jackson.databind.introspect.Annotated;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.JacksonAnnotationIntrospector;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.fasterxml.jackson.databind.type.LogicalType;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.domicile.protocol.Topology;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Maps records to and from snake_case JSON. A component is required unless it is {@code @Nullable}. Unknown fields,
 * duplicate fields, trailing text and values of another type are errors.
 */
public final class StrictJson {
    /** Bounds the objects that one document can allocate. */
    private static final long MAX_TOKEN_COUNT = 200_000;

    /** An admin request can hold the maps of all jurisdictions. */
    public static final int MAX_ADMIN_TOKEN_COUNT = 1_000_000;

    /** The history returns a stored request inside further levels, which must stay within the default limit. */
    private static final int MAX_ADMIN_DEPTH = 32;

    private static final ByteString BYTE_ORDER_MARK = ByteString.copyFromUtf8("\uFEFF");

    private static final ObjectMapper ADMIN_MAPPER = createMapper(MAX_ADMIN_TOKEN_COUNT, MAX_ADMIN_DEPTH);
    private static final ObjectMapper MAPPER = createMapper(MAX_TOKEN_COUNT, StreamReadConstraints.DEFAULT_MAX_DEPTH);
    private static final ObjectMapper FILE_MAPPER =
            createMapper(Long.MAX_VALUE, StreamReadConstraints.DEFAULT_MAX_DEPTH);

    private static final ObjectMapper ANSWER_MAPPER = createMapper(
                    Long.MAX_VALUE, StreamReadConstraints.DEFAULT_MAX_DEPTH)
            .addHandler(new LaterFieldSkipper());

    private StrictJson() {}

    /**
     * Parses one document.
     *
     * @throws InvalidJsonException if {@code json} does not have the shape of {@code type}
     */
    public static <T> T parse(byte[] json, Class<T> type) {
        return parse(MAPPER, json, type);
    }

    /** Like {@link #parse}, with at most {@link #MAX_ADMIN_TOKEN_COUNT} tokens. */
    public static <T> T parseAdminBody(byte[] json, Class<T> type) {
        return parse(ADMIN_MAPPER, json, type);
    }

    /** Like {@link #parse}, for the operator's files, which may have any size. */
    public static <T> T parseFile(Path file, Class<T> type) throws IOException {
        return parseUnbounded(Files.readAllBytes(file), type);
    }

    /** Like {@link #parse}, without a limit on the size, for the documents of operators and nodes. */
    public static <T> T parseUnbounded(byte[] json, Class<T> type) {
        return parse(FILE_MAPPER, json, type);
    }

    /**
     * Like {@link #parseUnbounded}, for a node's answer, to which a later release may add fields. Those of a {@link Topology}
     * are still errors, because the caller may store or install the map.
     */
    public static <T> T parseAnswer(byte[] json, Class<T> type) {
        return parse(ANSWER_MAPPER, json, type);
    }

    private static <T> T parse(ObjectMapper mapper, byte[] json, Class<T> type) {
        ByteString text = UnsafeByteOperations.unsafeWrap(json);
        // Jackson would decode an overlong sequence or an encoded surrogate, and so change a key or a value.
        if (!text.isValidUtf8()) {
            throw new InvalidJsonException("the document is not valid UTF-8", false);
        }
        int offset = text.startsWith(BYTE_ORDER_MARK) ? BYTE_ORDER_MARK.size() : 0;
        // Given bytes, Jackson would detect an encoding of its own.
        Reader reader = new InputStreamReader(text.substring(offset).newInput(), StandardCharsets.UTF_8);
        T value;
        String nullPath;
        RefusesNull nullPolicy = type.getAnnotation(RefusesNull.class);
        List<String> ignoredPaths = nullPolicy == null ? List.of() : List.of(nullPolicy.except());
        try (NullDetectingParser parser = new NullDetectingParser(mapper.createParser(reader), ignoredPaths)) {
            value = mapper.readValue(parser, type);
            nullPath = parser.getFirstNullPath();
        } catch (IOException e) {
            if (IntStream.range(0, json.length).anyMatch(index -> json[index] == 0)) {
                throw new InvalidJsonException(
                        "the document has a NUL byte; it must be UTF-8, not UTF-16 or UTF-32", false);
            }
            // The cause is dropped, because Jackson's messages quote the input.
            throw new InvalidJsonException(
                    JsonErrors.describeError(e),
                    e instanceof StreamConstraintsException || e.getCause() instanceof StreamConstraintsException);
        }
        if (value == null) {
            throw new InvalidJsonException("the document must be exactly one JSON object", false);
        }
        if (nullPath != null && nullPolicy != null) {
            throw new InvalidJsonException("field '" + nullPath + "' is null; give it a value or omit it", false);
        }
        return value;
    }

    /** Encodes {@code value} on one line, without its null fields. */
    public static byte[] encode(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Encodes {@code value} with indentation and a final newline, without its null fields. */
    public static String encodeIndented(Object value) {
        try {
            return MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n";
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static ObjectMapper createMapper(long maxTokenCount, int maxDepth) {
        // Recycled buffers and shared field names would keep contents in memory after their erasure.
        JsonFactory factory = JsonFactory.builder()
                .recyclerPool(JsonRecyclerPools.nonRecyclingPool())
                .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
                .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                .streamReadConstraints(StreamReadConstraints.builder()
                        .maxTokenCount(maxTokenCount)
                        .maxNestingDepth(maxDepth)
                        .build())
                .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                .build();
        return JsonMapper.builder(factory)
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .annotationIntrospector(new NullabilityIntrospector())
                .defaultPropertyInclusion(
                        JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
                .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
                .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
                .enable(MapperFeature.REQUIRE_SETTERS_FOR_GETTERS)
                // Otherwise a blank string becomes null, which turns an optional condition off.
                .withCoercionConfigDefaults(config -> config.setAcceptBlankAsEmpty(false))
                .withCoercionConfig(
                        LogicalType.Textual,
                        config -> config.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                                .setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                                .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail))
                .addModule(new SimpleModule()
                        .addSerializer(Path.class, ToStringSerializer.instance)
                        .addDeserializer(Path.class, new PathDeserializer()))
                .build();
    }

    /** Rejects a null or absent value for each record component without {@code @Nullable} or {@code @JsonSetter}. */
    private static final class NullabilityIntrospector extends JacksonAnnotationIntrospector {
        private static final long serialVersionUID = 1L;

        @Override
        public JsonSetter.Value findSetterInfo(Annotated annotated) {
            if (annotated instanceof AnnotatedParameter parameter
                    && parameter.getDeclaringClass().isRecord()
                    && !parameter.hasAnnotation(JsonSetter.class)) {
                boolean nullable = parameter
                        .getDeclaringClass()
                        .getRecordComponents()[parameter.getIndex()]
                        .getAnnotatedType()
                        .isAnnotationPresent(Nullable.class);
                return JsonSetter.Value.construct(nullable ? Nulls.SET : Nulls.FAIL, Nulls.FAIL);
            }
            return super.findSetterInfo(annotated);
        }
    }

    /** Jackson's own deserializer would treat a path that contains ':' as a URI. */
    private static final class PathDeserializer extends JsonDeserializer<Path> {
        @Override
        public Path deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            return Path.of(context.readValue(parser, String.class));
        }
    }

    private static final class LaterFieldSkipper extends DeserializationProblemHandler {
        @Override
        public boolean handleUnknownProperty(
                DeserializationContext context,
                JsonParser parser,
                JsonDeserializer<?> deserializer,
                Object bean,
                String name)
                throws IOException {
            if (deserializer.handledType().getPackage().equals(Topology.class.getPackage())) {
                return false;
            }
            parser.skipChildren();
            return true;
        }
    }
}
