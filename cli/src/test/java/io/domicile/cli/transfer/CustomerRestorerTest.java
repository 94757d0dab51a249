package io.domicile.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.cli.console.Console;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.Operation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CustomerRestorerTest {
    /** More than one window of the input, and more than one restore request. */
    private static final int RECORD_COUNT = 40_000;

    private static final String EXPORT = IntStream.range(0, RECORD_COUNT)
            .mapToObj("{\"customer\": \"eu:ada\", \"key\": \"%d\", \"value\": \"1\"}\n"::formatted)
            .collect(Collectors.joining());
    private static final String TRUNCATED_LINE = "{\"customer\": \"eu:bob\"";
    private static final Consumer<List<Operation>> TIMEOUT = _ -> {
        throw new DomicileException(ErrorCode.OUTCOME_UNKNOWN, "the request timed out");
    };

    private final List<Operation> writtenPuts = new ArrayList<>();
    private final Console console = new Console(
            new ByteArrayInputStream((EXPORT + TRUNCATED_LINE).getBytes(StandardCharsets.UTF_8)),
            System.out,
            System.err);

    @TempDir
    private Path directory;

    @Test
    void validatesWholeFileBeforeFirstWrite() {
        assertThatThrownBy(() -> restoreFile(EXPORT + TRUNCATED_LINE, writtenPuts::addAll, writtenPuts::addAll))
                .hasMessageContainingAll("line 40001", "nothing was changed");
        assertThat(writtenPuts).isEmpty();
    }

    @Test
    void restoresOnlyTheCustomersLines() throws IOException {
        String otherLine = TRUNCATED_LINE + ", \"key\": \"balance\", \"value\": \"1\"}";

        assertThat(restoreFile(EXPORT + otherLine, writtenPuts::addAll, writtenPuts::addAll))
                .isEqualTo(RECORD_COUNT);
        assertThat(writtenPuts).hasSize(RECORD_COUNT);
    }

    @Test
    void namesRemainingLinesAfterBadLineInPipe() {
        CustomerRestorer restorer =
                new CustomerRestorer("eu:ada", writtenPuts::addAll, batch -> writtenPuts.addAll(batch.operations()));

        assertThatThrownBy(() -> restorer.restoreRecords(console, Path.of("-")))
                .hasMessageContainingAll(
                        "incomplete", "this customer's lines from line " + (writtenPuts.size() + 1) + " on");
    }

    @Test
    void namesRemainingLinesAfterFailedWrite() {
        assertThatThrownBy(() -> restoreFile(EXPORT, writtenPuts::addAll, TIMEOUT))
                .hasMessageContainingAll(
                        "incomplete", "this customer's lines from line " + (writtenPuts.size() + 1) + " on");
    }

    @Test
    void reportsUnknownOutcomeOfReplacement() {
        assertThatThrownBy(() -> restoreFile(EXPORT, TIMEOUT, writtenPuts::addAll))
                .hasMessageContainingAll("may have taken effect", "this customer's lines from line 9985 on");
        assertThat(writtenPuts).isEmpty();
    }

    private long restoreFile(
            String text, Consumer<List<Operation>> restoreSender, Consumer<List<Operation>> transactionSender)
            throws IOException {
        return new CustomerRestorer("eu:ada", restoreSender, batch -> transactionSender.accept(batch.operations()))
                .restoreRecords(console, Files.writeString(directory.resolve("export"), text));
    }
}
