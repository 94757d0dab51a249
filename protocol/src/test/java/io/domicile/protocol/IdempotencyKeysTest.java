package io.domicile.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IdempotencyKeysTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            pay-1  | "pay-1"
            a b    | "a b"
            a"b\\c | "a\\"b\\\\c"
            "      | "\\""
            "a     | "\\"a"
            "a"b"  | "\\"a\\"b\\""
            "a\\"  | "\\"a\\\\\\""
            "\\n"  | "\\"\\\\n\\""
            """)
    void mapsEachSpellingToTheOther(String bare, String quoted) {
        assertThat(findOtherSpelling(bare)).isEqualTo(ByteString.copyFromUtf8(quoted));
        assertThat(findOtherSpelling(quoted)).isEqualTo(ByteString.copyFromUtf8(bare));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\"\"", "é", "\"é\"", "a\tb", "\"\\\"a\\\"\""})
    void findsNoOtherSpelling(String key) {
        assertThat(findOtherSpelling(key)).isNull();
    }

    private static ByteString findOtherSpelling(String key) {
        return IdempotencyKeys.findOtherSpelling(ByteString.copyFromUtf8(key));
    }
}
