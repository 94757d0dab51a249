package io.domicile.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.cli.console.Console;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CustomerIdFileTest {
    @Test
    void readsPlainIndentedAndQuotedIds() throws IOException {
        assertThat(readIds("eu:ada\r\n eu:bob\n\"eu:a\\tb\"\n\"eu:old \" \n"))
                .containsExactly("eu:ada", "eu:bob", "eu:a\tb", "eu:old ");
    }

    @Test
    void refusesTrailingWhitespaceWithLineNumber() {
        assertThatThrownBy(() -> readIds("eu:ada\neu:bob \n"))
                .hasMessageContaining("line 2: the line ends with whitespace");
    }

    private static Set<String> readIds(String text) throws IOException {
        return CustomerIdFile.readIds(
                new Console(new ByteArrayInputStream(text.getBytes(UTF_8)), System.out, System.err), Path.of("-"));
    }
}
