package io.domicile.protocol;

import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;

/** The JSON conventions of every file and API. */
public final class Json {
    private Json() {}

    /**
     * Returns a new snake_case mapper. It refuses unknown and duplicate fields, trailing text, and fractions where an
     * integer is expected.
     */
    public static ObjectMapper createMapper() {
        return JsonMapper.builder()
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
                .build();
    }

    /** Returns a client's reader of a {@link Topology}. It ignores unknown fields, which a node of a later release may send. */
    public static ObjectReader createTopologyReader() {
        return createMapper().readerFor(Topology.class).without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
    }
}
