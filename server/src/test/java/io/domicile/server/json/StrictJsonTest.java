package io.domicile.server.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.Charset;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StrictJsonTest {
    record Document(String key) {}

    @ParameterizedTest
    @ValueSource(strings = {"UTF-16LE", "UTF-16BE", "UTF-16", "UTF-32LE", "UTF-32BE"})
    void refusesOtherEncodings(String encoding) {
        byte[] json = "{\"key\": \"a\"}".getBytes(Charset.forName(encoding));

        assertThatThrownBy(() -> StrictJson.parse(json, Document.class))
                .isInstanceOf(InvalidJsonException.class)
                .hasMessageContaining("UTF-8");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100_000})
    void skipsAByteOrderMark(int keyLength) {
        String key = "é".repeat(keyLength);
        byte[] json = ("\uFEFF{\"key\": \"" + key + "\"}").getBytes(UTF_8);

        assertThat(StrictJson.parse(json, Document.class)).isEqualTo(new Document(key));
    }
}
