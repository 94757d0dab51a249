package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.domicile.cli.transfer.ConditionalPuts;
import io.domicile.cli.transfer.ConditionalPuts.TransactionSender;
import io.domicile.cli.transfer.ImportRun;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.Operation;
import io.domicile.client.RequestOptions;
import io.domicile.client.TransactionResult;
import io.domicile.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reorders the requests with which {@code import} and {@code customer restore} write records. */
class ConditionalPutsIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    private final String customerId = "us:" + UUID.randomUUID();
    private DomicileClient client;

    @BeforeEach
    void createCustomer() {
        client = CLUSTER.openClient("us-1");
        client.asBlocking().createCustomer(customerId, "us-1");
    }

    @AfterEach
    void closeClient() {
        client.close();
    }

    /** An existing record takes three requests: a write that fails, a read and a write. */
    @ParameterizedTest
    @CsvSource({"false, 1", "true, 1", "true, 3"})
    void delayedRequestOfInterruptedRunOverwritesNothing(boolean recordExists, int delayedRequestNumber) {
        if (recordExists) {
            writeValue(this::sendTransaction, "stored", List.of("key"));
        }
        List<List<Operation>> requests = new ArrayList<>();
        TransactionSender delayingSender = (operations, options) -> {
            requests.add(operations);
            if (requests.size() == delayedRequestNumber) {
                throw new DomicileException(ErrorCode.OUTCOME_UNKNOWN, "the request timed out");
            }
            return sendTransaction(operations, options);
        };
        assertThatThrownBy(() -> writeValue(delayingSender, "old", List.of("key")))
                .hasMessageContaining("timed out");
        writeValue(this::sendTransaction, "new", List.of("key"));

        Throwable error = catchThrowable(() -> sendTransaction(requests.getLast(), RequestOptions.DEFAULT));

        assertValue("new", List.of("key"));
        assertThat(error).hasFieldOrPropertyWithValue("code", ErrorCode.CONDITION_FAILED);
    }

    /** After an earlier run, the first request only learns that run's id. */
    @ParameterizedTest
    @CsvSource({"false, 1", "true, 1", "true, 2"})
    void delayedRequestOfInterruptedRunRevivesNoDeletedRecord(boolean hasEarlierRun, int delayedRequestNumber) {
        if (hasEarlierRun) {
            importValue(new ImportRun(), "earlier", "other");
        }
        List<Supplier<TransactionResult>> requests = new ArrayList<>();
        ImportRun interruptedRun = new ImportRun(request -> {
            requests.add(request);
            if (requests.size() == delayedRequestNumber) {
                throw new DomicileException(ErrorCode.OUTCOME_UNKNOWN, "the request timed out");
            }
            return request.get();
        });
        assertThatThrownBy(() -> importValue(interruptedRun, "old", "key")).hasMessageContaining("timed out");
        importValue(new ImportRun(), "new", "key");
        client.asBlocking().delete(customerId, "key");

        assertThatThrownBy(requests.getLast()::get).hasFieldOrPropertyWithValue("code", ErrorCode.CONDITION_FAILED);

        assertThatThrownBy(() -> client.asBlocking().get(customerId, "key"))
                .hasFieldOrPropertyWithValue("code", ErrorCode.RECORD_NOT_FOUND);
    }

    @Test
    void alternatingRunsBothWrite() {
        List<ImportRun> runs = List.of(new ImportRun(), new ImportRun());

        for (int index = 0; index < 4; index++) {
            importValue(runs.get(index % 2), "value " + index, "key");

            assertValue("value " + index, List.of("key"));
        }
    }

    @Test
    void refusesOnlyRecordThatChangesBeforeEveryRequest() {
        AtomicInteger requestCount = new AtomicInteger();

        Throwable error = catchThrowable(() -> writeValue(
                (operations, options) -> {
                    assertThat(requestCount.incrementAndGet()).isLessThan(100);
                    client.asBlocking().put(customerId, "hot", Contents.ofUtf8("concurrent"));
                    return sendTransaction(operations, options);
                },
                "imported",
                List.of("cold", "hot", "idle")));

        assertValue("concurrent", List.of("hot"));
        assertValue("imported", List.of("cold", "idle"));
        assertThat(error).hasMessageContaining("during 8 attempts");
    }

    @Test
    void overwritesValuesThatExceedOneResponse() {
        for (String key : List.of("a", "c", "d")) {
            client.asBlocking().put(customerId, key, Contents.copyOf(new byte[Limits.MAX_VALUE_BYTES]));
        }

        writeValue(this::sendTransaction, "small", List.of("a", "b", "c", "d"));

        assertValue("small", List.of("a", "b", "c", "d"));
    }

    private void importValue(ImportRun run, String value, String key) {
        writeValue(run.createSender(client.asBlocking(), customerId), value, List.of(key));
    }

    private TransactionResult sendTransaction(List<Operation> operations, RequestOptions options) {
        return client.asBlocking().transact(customerId, operations, options);
    }

    private void assertValue(String expected, List<String> keys) {
        for (String key : keys) {
            assertThat(client.asBlocking().get(customerId, key).value()).isEqualTo(Contents.ofUtf8(expected));
        }
    }

    private static void writeValue(TransactionSender sender, String value, List<String> keys) {
        ConditionalPuts.writeRecords(
                sender,
                keys,
                keys.stream()
                        .map(key -> Operation.put(key, Contents.ofUtf8(value)))
                        .toList());
    }
}
