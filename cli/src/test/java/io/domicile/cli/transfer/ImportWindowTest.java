package io.domicile.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.cli.console.CommandFiles;
import io.domicile.client.Contents;
import io.domicile.client.Operation;
import io.domicile.protocol.Limits;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ImportWindowTest {
    private static final String VALID_LINE = createLine("a", "1");

    @Test
    void acceptsNullDeadlineAndNullId() throws IOException {
        assertThat(readWindow(VALID_LINE.replace("}", ", \"expires_at\": null, \"_id\": null}"))
                        .rejections())
                .isEmpty();
    }

    @Test
    void acceptsArrayWithWhitespaceAroundItsSyntax() throws IOException {
        ImportWindow window = readWindow(" [" + VALID_LINE + ", \n " + createLine("b", "2") + "\n ] \n");

        assertThat(window.rejections()).isEmpty();
        assertThat(window.batches().getFirst().lineNumbers()).containsExactly(1L, 2L);
    }

    @Test
    void acceptsLastMicrosecondOfYear9999() throws IOException {
        assertThat(readWindow(VALID_LINE.replace("}", ", \"expires_at\": \"9999-12-31T23:59:59.999999Z\"}"))
                        .rejections())
                .isEmpty();
    }

    @Test
    void acceptsByteOrderMarkCrlfAndBlankLines() throws IOException {
        ImportWindow window =
                readWindow(Character.toString(0xFEFF) + VALID_LINE + "\r\n\r\n \t\n" + createLine("b", "2"));

        assertThat(window.rejections()).isEmpty();
        assertThat(window.batches())
                .singleElement()
                .extracting(ImportWindow.Batch::lineNumbers)
                .isEqualTo(List.of(1L, 4L));
        assertThat(window.lineCount()).isEqualTo(4);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"customer": "eu:1", "key": "k", "value": "secret"                    | malformed JSON
            {"key": "k", "value": "secret"}                                       | 'customer' is missing
            {"customer": "eu:1", "value": "secret"}                               | 'key' is missing
            {"customer": "eu:1", "key": "", "value": "secret"}                    | 'key' is empty
            {"customer": "eu:1", "key": "secret"}                                 | exactly one of
            {"customer": "eu:1", "key": "k", "value": "secret", "value_base64": ""} | exactly one of
            {"customer": "eu:1", "key": "k", "value_base64": "secret!"}           | not valid base64
            {"customer": "eu:1", "key": null, "value": null}                      | 'key' is null
            {"customer": "eu:1", "home": null, "key": "k", "value": "secret"}     | 'home' is null
            {"customer": "eu:1", "key": "secret", "value": 5}                     | must be a string
            {"customer": "eu:1", "key": "\\ud800", "value": "secret"}             | unpaired surrogate
            {"customer": "eu:1", "key": "secret", "value": null}                  | exactly one of
            {                                                                     | indented JSON
            [{"customer": "eu:1", "key": "secret"}, {"customer": "eu:1"}]         | array on one line
            eu:1,k,secret                                                         | not CSV
            """)
    void rejectsOnlyTheBadLineAndQuotesNoContents(String line, String expectedDetail) throws IOException {
        ImportWindow window = readWindow(VALID_LINE + "\n" + line + "\n" + createLine("b", "2"));

        assertThat(window.rejections()).singleElement().satisfies(rejection -> {
            assertThat(rejection.lineNumber()).isEqualTo(2);
            assertThat(rejection.error().detail()).contains(expectedDetail).doesNotContain("secret");
        });
        assertThat(window.batches().getFirst().lineNumbers()).containsExactly(1L, 3L);
    }

    @Test
    void rejectsOversizedKeyValueAndLine() throws IOException {
        ImportWindow window = readWindow(String.join(
                "\n",
                createLine("k".repeat(Limits.MAX_KEY_BYTES + 1), "1"),
                createLine("k", "v".repeat(Limits.MAX_VALUE_BYTES + 1)),
                "x".repeat(ImportWindow.MAX_LINE_BYTES + 1),
                VALID_LINE));

        assertThat(window.rejections())
                .extracting(rejection -> rejection.error().code())
                .containsExactly("too_large", "too_large", "too_large");
        assertThat(window.batches().getFirst().lineNumbers()).containsExactly(4L);
    }

    @Test
    void keepsLastLineOfKey() throws IOException {
        ImportWindow window = readWindow(VALID_LINE + "\n" + createLine("a", "longer value"));

        assertThat(window.batches()).singleElement().satisfies(batch -> {
            assertThat(batch.countBytes())
                    .isEqualTo(
                            Operation.put("a", Contents.ofUtf8("longer value")).getEncodedBytes());
            assertThat(batch.lineNumbers())
                    .as("the lines that a failure reports")
                    .containsExactly(1L, 2L);
        });
    }

    @Test
    void keepsLinesOfKeyWithDifferentHomesInOrder() throws IOException {
        String lineWithHome = VALID_LINE.replace("{", "{\"home\": \"eu-2\", ");

        ImportWindow window = readWindow(String.join("\n", VALID_LINE, lineWithHome, VALID_LINE));

        assertThat(window.batches()).extracting(batch -> batch.target().home()).containsExactly(null, "eu-2", null);
        assertThat(window.batches())
                .flatExtracting(ImportWindow.Batch::lineNumbers)
                .containsExactly(1L, 2L, 3L);
    }

    @Test
    void splitsCustomerAtOperationLimit() throws IOException {
        ImportWindow window = readWindow(IntStream.range(0, 300)
                .mapToObj(index -> createLine("key" + index, "1"))
                .collect(Collectors.joining("\n")));

        assertThat(window.batches()).extracting(batch -> batch.puts().size()).containsExactly(128, 128, 44);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[{'customer':'eu:1','key':'a','value':'abcdef'},\n{'customer':'eu:1','key':'b','value':'2'}]",
                "[\n  {'customer':'eu:1','key':'a','value':'abcdef'},\n  {'customer':'eu:1','key':'b','value':'2'}\n]\n",
                "{'_id':{'$oid':'65'},'customer':'eu:1','key':'a','value':'abcdef'}\n"
                        + "{'_id':7,'customer':'eu:1','key':'b','value':'2'}",
                "{'customer':'eu:1','key':'a','value':null,'value_base64':'YWJj\\nZGVm','version':null}\n"
                        + "{'customer':'eu:1','key':'b','value':'2','value_base64':null,'pinned':null}"
            })
    void readsLinesAsOtherDatabasesWriteThem(String text) throws IOException {
        ImportWindow window = readWindow(text.replace('\'', '"'));

        assertThat(window.rejections()).isEmpty();
        assertThat(window.batches().getFirst().puts())
                .map(Put::toOperation)
                .usingRecursiveFieldByFieldElementComparator()
                .containsExactly(
                        Operation.put("a", Contents.ofUtf8("abcdef")), Operation.put("b", Contents.ofUtf8("2")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"gz", "bzip2", "xz", "zstd", "lz4-framed"})
    void readsAllMembersOfCompressedInputAndRefusesTruncatedInput(String format) throws IOException {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        for (String key : List.of("a", "b")) {
            try (OutputStream member = new CompressorStreamFactory().createCompressorOutputStream(format, file)) {
                member.write((createLine(key, "1") + "\n").getBytes(StandardCharsets.UTF_8));
            }
        }

        assertThat(readCompressedWindow(file.toByteArray()).batches().getFirst().puts())
                .map(Put::key)
                .containsExactly("a", "b");
        assertThatThrownBy(() -> readCompressedWindow(Arrays.copyOf(file.toByteArray(), file.size() - 12)))
                .hasMessageContaining("compression is truncated or damaged");
    }

    private static ImportWindow readCompressedWindow(byte[] file) throws IOException {
        return ImportWindow.read(new LineReader(Decompression.decompress(new ByteArrayInputStream(file)), 1024));
    }

    @Test
    void refusesUtf16Input() {
        LineReader input = new LineReader(new ByteArrayInputStream(VALID_LINE.getBytes(StandardCharsets.UTF_16)), 1024);

        assertThatThrownBy(() -> ImportWindow.read(input)).hasMessageContaining("UTF-16");
    }

    @Test
    void checkpointResumesOnlyItsOwnInputAndCluster(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("checkpoint");
        LineReader firstRun = createReader("first\nsecond\nthird");
        Checkpoint empty = Checkpoint.resume(file, "cluster", firstRun);
        firstRun.skipLines(2);
        CommandFiles.writeJson(
                file, empty.advance(null, firstRun.getLineCount(), firstRun.getChecksum(), null, 2, 0, 0, 0));

        LineReader secondRun = createReader("first\nsecond\nthird");
        assertThat(Checkpoint.resume(file, "cluster", secondRun).recordCount()).isEqualTo(2);
        assertThat(secondRun.readLine().bytes()).asString().isEqualTo("third");
        assertThatThrownBy(() -> Checkpoint.resume(file, "cluster", createReader("first\nedited\nthird")))
                .hasMessageContaining("another cluster or input");
        assertThatThrownBy(() -> Checkpoint.resume(file, "other", createReader("first\nsecond\nthird")))
                .hasMessageContaining("another cluster or input");

        CommandFiles.writeJson(
                file,
                new Checkpoint(1, "cluster", null, 2, firstRun.getChecksum(), 2, 0, 0, null, null, null, null, null));
        Checkpoint version1 = Checkpoint.resume(file, "cluster", createReader("first\nsecond\nthird"));
        assertThat(version1.lineCount()).isEqualTo(2);
        assertThat(version1.hasOutputChecksum(0)).isFalse();
    }

    private static String createLine(String key, String value) {
        return "{\"customer\": \"eu:1\", \"key\": \"%s\", \"value\": \"%s\"}".formatted(key, value);
    }

    private static LineReader createReader(String text) {
        return new LineReader(
                new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)), ImportWindow.MAX_LINE_BYTES);
    }

    private static ImportWindow readWindow(String text) throws IOException {
        return ImportWindow.read(createReader(text));
    }
}
