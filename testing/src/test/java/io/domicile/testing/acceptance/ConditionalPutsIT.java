package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.domicile.cli.transfer.ConditionalPuts.Conflict;
import io.domicile.cli.transfer.ConditionalPuts.Outcome;
import io.domicile.cli.transfer.ImportRun;
import io.domicile.cli.transfer.Put;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.TransactionResult;
import io.domicile.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reorders the requests with which {@code import --overwrite} writes records. */
class ConditionalPutsIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    private static final long OVERWRITE_ID = 1;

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
            client.asBlocking().put(customerId, "key", Contents.ofUtf8("stored"));
        }
        List<Supplier<TransactionResult>> requests = new ArrayList<>();
        assertThatThrownBy(() -> importValue(createInterruptedRun(requests, delayedRequestNumber), "old", "key"))
                .hasMessageContaining("timed out");
        client.asBlocking().put(customerId, "key", Contents.ofUtf8("new"));

        Throwable error = catchThrowable(requests.getLast()::get);

        assertValue("new", List.of("key"));
        assertThat(error).hasFieldOrPropertyWithValue("code", ErrorCode.CONDITION_FAILED);
    }

    /** After an earlier run, the first request only learns that run's id. */
    @ParameterizedTest
    @CsvSource({"false, 1", "true, 1", "true, 2"})
    void delayedRequestOfInterruptedRunRevivesNoDeletedRecord(boolean hasEarlierRun, int delayedRequestNumber) {
        if (hasEarlierRun) {
            importValue(new ImportRun(OVERWRITE_ID), "earlier", "other");
        }
        List<Supplier<TransactionResult>> requests = new ArrayList<>();
        ImportRun interruptedRun = createInterruptedRun(requests, delayedRequestNumber);
        assertThatThrownBy(() -> importValue(interruptedRun, "old", "key")).hasMessageContaining("timed out");
        importValue(new ImportRun(OVERWRITE_ID), "new", "key");
        client.asBlocking().delete(customerId, "key");

        assertThatThrownBy(requests.getLast()::get).hasFieldOrPropertyWithValue("code", ErrorCode.CONDITION_FAILED);

        assertThatThrownBy(() -> client.asBlocking().get(customerId, "key"))
                .hasFieldOrPropertyWithValue("code", ErrorCode.RECORD_NOT_FOUND);
    }

    @Test
    void alternatingRunsBothWrite() {
        List<ImportRun> runs = List.of(new ImportRun(OVERWRITE_ID), new ImportRun(OVERWRITE_ID));

        for (int index = 0; index < 4; index++) {
            importValue(runs.get(index % 2), "value " + index, "key");

            assertValue("value " + index, List.of("key"));
        }
    }

    @Test
    void refusesOnlyRecordThatChangesBeforeEveryRequest() {
        AtomicInteger requestCount = new AtomicInteger();

        ImportRun run = new ImportRun(OVERWRITE_ID, request -> {
            assertThat(requestCount.incrementAndGet()).isLessThan(100);
            client.asBlocking().put(customerId, "hot", Contents.ofUtf8("concurrent"));
            return request.get();
        });

        Outcome outcome = importValue(run, "imported", "cold", "hot", "idle");

        assertValue("concurrent", List.of("hot"));
        assertValue("imported", List.of("cold", "idle"));
        assertThat(outcome.conflictsByKey()).isEqualTo(Map.of("hot", Conflict.CONCURRENT_WRITER));
        assertThat(Conflict.CONCURRENT_WRITER).extracting("detail").asString().contains("during 8 attempts");
    }

    @Test
    void overwritesValuesThatExceedOneResponse() {
        for (String key : List.of("a", "c", "d")) {
            client.asBlocking().put(customerId, key, Contents.copyOf(new byte[Limits.MAX_VALUE_BYTES]));
        }

        importValue(new ImportRun(OVERWRITE_ID), "small", "a", "b", "c", "d");

        assertValue("small", List.of("a", "b", "c", "d"));
    }

    /** The run adds each request to {@code requests}, and fails instead of sending that with {@code delayedRequestNumber}. */
    private static ImportRun createInterruptedRun(
            List<Supplier<TransactionResult>> requests, int delayedRequestNumber) {
        return new ImportRun(OVERWRITE_ID, request -> {
            requests.add(request);
            if (requests.size() == delayedRequestNumber) {
                throw new DomicileException(ErrorCode.OUTCOME_UNKNOWN, "the request timed out");
            }
            return request.get();
        });
    }

    private Outcome importValue(ImportRun run, String value, String... keys) {
        List<Put> puts = Stream.of(keys)
                .map(key -> new Put(key, Contents.ofUtf8(value), null))
                .toList();
        return run.writeBatch(client, customerId, /* batchId= */ value.hashCode(), puts, /* mayCreateRecords= */ true);
    }

    private void assertValue(String expected, List<String> keys) {
        for (String key : keys) {
            assertThat(client.asBlocking().get(customerId, key).value()).isEqualTo(Contents.ofUtf8(expected));
        }
    }
}
