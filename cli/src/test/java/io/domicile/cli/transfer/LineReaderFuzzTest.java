package io.domicile.cli.transfer;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class LineReaderFuzzTest {
    @Property(seed = "1", tries = 200)
    void findsEveryLineAcrossBufferBoundaries(
            @ForAll @Size(max = 12) List<@IntRange(max = 70_000) Integer> lengths,
            @ForAll boolean usesCrlf,
            @ForAll boolean endsWithNewline)
            throws IOException {
        String separator = usesCrlf ? "\r\n" : "\n";
        List<String> lines = lengths.stream().map("x"::repeat).toList();
        String text = String.join(separator, lines) + (endsWithNewline ? separator : "");
        LineReader reader = new LineReader(new ByteArrayInputStream(text.getBytes(US_ASCII)), 100_000);

        List<String> found = new ArrayList<>();
        for (LineReader.Line line = reader.readLine(); line != null; line = reader.readLine()) {
            String content = new String(line.bytes(), US_ASCII).strip();
            assertThat(content).isEqualTo(lines.get((int) line.number() - 1));
            found.add(content);
        }

        assertThat(found)
                .isEqualTo(lines.stream().filter(line -> !line.isEmpty()).toList());
    }
}
