package io.domicile.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.domicile.cli.console.Console;
import io.domicile.client.Contents;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.Operation;
import io.domicile.client.RestoreOptions;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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

    private final List<Operation> writtenPuts = new ArrayList<>();
    private final List<RestoreOptions> sentOptions = new ArrayList<>();
    private final List<String> confirmedLosses = new ArrayList<>();
    private final Console console = new Console(
            new ByteArrayInputStream((EXPORT + TRUNCATED_LINE).getBytes(StandardCharsets.UTF_8)),
            System.out,
            System.err);

    @TempDir
    private Path directory;

    @Test
    void validatesWholeFileBeforeFirstWrite() {
        assertThatThrownBy(() -> restoreFile(EXPORT + TRUNCATED_LINE, this::acceptPart))
                .hasMessageContainingAll("line 40001", "nothing was changed");
        assertThat(sentOptions).isEmpty();
    }

    @Test
    void restoresOnlyTheCustomersLinesInChainedParts() throws IOException {
        String otherLine = TRUNCATED_LINE + ", \"key\": \"balance\", \"value\": \"1\"}";

        assertThat(restoreFile(EXPORT + otherLine, this::acceptPart))
                .isEqualTo(new CustomerRestorer.Result(RECORD_COUNT, false));
        assertThat(writtenPuts).hasSize(RECORD_COUNT);
        assertThat(sentOptions).map(RestoreOptions::previousEpoch).containsExactly(0L, 1L, 2L, 3L);
        assertThat(sentOptions).map(RestoreOptions::hasMore).containsExactly(true, true, true, false);
        assertThat(confirmedLosses).isEmpty();
    }

    @Test
    void sendsHighestVersionOnlyIfEveryRecordHasOne() throws IOException {
        String export = """
                {"customer": "eu:ada"}
                {"customer": "eu:ada", "key": "a", "value": "1", "version": 9}
                {"customer": "eu:ada", "key": "b", "value": "1", "version": 7}
                {"customer": "eu:bob", "key": "a", "value": "1", "version": 20}
                """;

        restoreFile(export, this::acceptPart);
        restoreFile(export.replace(", \"version\": 7", ""), this::acceptPart);

        assertThat(sentOptions)
                .map(options -> options.exportVersion().orElseThrow())
                .containsExactly(9L, 0L);
    }

    @Test
    void sendsIdempotencyKeysInPartsAndDigestOnlyIfItIsUnique() throws IOException {
        List<String> keys =
                IntStream.range(0, 700).mapToObj(index -> "pay-" + index).toList();
        String line = "{\"customer\": \"eu:ada\", \"idempotency_keys\": [\"%s\"], \"digest\": \"%s\"}\n";

        restoreFile(line.formatted(String.join("\",\"", keys), "0a"), this::acceptPart);

        assertThat(sentOptions)
                .hasSize(2)
                .flatMap(RestoreOptions::idempotencyKeys)
                .isEqualTo(keys.stream().map(Contents::ofUtf8).toList());
        assertThat(sentOptions.getLast().exportDigest()).isEqualTo("0a");

        restoreFile(line.formatted("pay-1", "0a") + line.formatted("pay-2", "0b"), this::acceptPart);

        assertThat(sentOptions.getLast().exportDigest()).isEmpty();
    }

    @Test
    void startsNewPartAtByteLimit() throws IOException {
        String export = IntStream.range(0, 3)
                .mapToObj(index -> "{\"customer\": \"eu:ada\", \"key\": \"%d\", \"value\": \"%s\"}\n"
                        .formatted(index, "x".repeat(3 << 20)))
                .collect(Collectors.joining());

        restoreFile(export, this::acceptPart);

        assertThat(sentOptions).map(RestoreOptions::hasMore).containsExactly(true, false);
    }

    @Test
    void sendsNoLastPartAfterBadLineInPipe() {
        CustomerRestorer restorer = new CustomerRestorer("eu:ada", this::acceptPart, confirmedLosses::add);

        assertThatThrownBy(() -> restorer.restoreRecords(console, Path.of("-")))
                .hasMessageContainingAll("line 40001", "refused until the command is repeated");
        assertThat(sentOptions).isNotEmpty().allMatch(RestoreOptions::hasMore);
    }

    @Test
    void reportsUnknownOutcome() {
        assertThatThrownBy(() -> restoreFile(EXPORT, (_, _) -> {
                    throw new DomicileException(ErrorCode.OUTCOME_UNKNOWN, "the request timed out");
                }))
                .hasMessageContainingAll("may have taken effect", "repeat the command");
    }

    @Test
    void acceptsLostKeysOnlyAfterConfirmation() throws IOException {
        CustomerRestorer.Result result = restoreFile(EXPORT, (puts, options) -> {
            if (options.previousEpoch() == 0 && !options.acceptsLostKeys()) {
                throw new DomicileException(ErrorCode.RECORDS_DAMAGED, "keys are lost");
            }
            assertThat(confirmedLosses).containsExactly("keys are lost");
            return acceptPart(puts, options);
        });

        assertThat(result).isEqualTo(new CustomerRestorer.Result(RECORD_COUNT, true));
        assertThat(writtenPuts).hasSize(RECORD_COUNT);
    }

    private long acceptPart(List<Operation> puts, RestoreOptions options) {
        writtenPuts.addAll(puts);
        sentOptions.add(options);
        return sentOptions.size();
    }

    private CustomerRestorer.Result restoreFile(String text, CustomerRestorer.PartSender sender) throws IOException {
        return new CustomerRestorer("eu:ada", sender, confirmedLosses::add)
                .restoreRecords(console, Files.writeString(directory.resolve("export"), text));
    }
}
