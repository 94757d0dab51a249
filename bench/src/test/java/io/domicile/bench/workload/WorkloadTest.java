package io.domicile.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.domicile.bench.FaultAction;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadTest {
    private static final String VALID = """
            {"format_version": 1, "name": "small", "customers": 10, "rate": 100, "duration_seconds": 10,
             "cohorts": [{"name": "all", "weight": 1, "jurisdictions": {"eu": 1},
                          "records": [{"name": "card", "count": 1, "bytes": 64}]}],
             "streams": [{"name": "reads", "cohort": "all", "weight": 2,
                          "ramp": [{"at_seconds": 2, "factor": 1}, {"at_seconds": 4, "factor": 3}],
                          "operations": [{"type": "get", "weight": 3, "records": ["card"]}]}],
             "faults": [{"at_seconds": 5, "action": "pause", "target": "eu-1"}]}
            """;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
    void acceptsByteOrderMarkAndCarriageReturns(String charset) throws IOException {
        Path file = directory.resolve("workload.json");
        Files.writeString(file, "\uFEFF" + VALID.replace("\n", "\r\n"), Charset.forName(charset));
        assertThat(WorkloadReader.readWorkload(file.toString()).name()).isEqualTo("small");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "rate": 100         | "rate": 100, "rat": 1           | at rat: unknown field
            "rate": 100         | "rate": 100, "rate": 1          | Duplicate field 'rate'
            "rate": 100         | "rate": -1                      | rate must be from 0
            "rate": 100         | "rate": 100, "concurrency": 1   | exactly one of rate and concurrency
            "rate": 100,        | "rate": 100                     | line 1
            "customers": 10     | "customers": 1.5                | at customers
            "format_version": 1 | "format_version": 2             | format_version must be 1, not 2
            "rate": 100         | "rate": 1, "limits": {"scale": {"merges": -1}} | scale.merges must be from 0
            "rate": 100         | "rate": 1, "limits": {"scale": {"merge": 1}}   | drain_seconds
            "bytes": 64         | "bytes": 8                      | at cohorts[0].records[0]: bytes must be from 16
            "bytes": 64         | "bytes": []                     | a distribution needs at least one element
            "count": 1,         | "count": null,                  | count is required
            "cohort": "all"     | "cohort": "none"                | no cohort is named 'none'
            ["card"]            | ["account"]                     | which cohort 'all' lacks
            ["card"]            | ["balance"]                     | has no ledger
            ["card"]            | [null]                          | at streams[0].operations[0].records[0]
            "type": "get"       | "type": "read"                  | conditional_put
            "at_seconds": 5     | "at_seconds": 11                | faults[0].at_seconds must be from 0 to 10
            "at_seconds": 4     | "at_seconds": 1                 | ramp must be in ascending order
            """)
    void namesCauseOfInvalidFile(String original, String replacement, String expectedMessage) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> readText(VALID.replace(original, replacement)))
                .withMessageContaining(expectedMessage)
                .withMessageNotContaining("io.domicile");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "null", "[]", "{}", "{} {}"})
    void rejectsFileWithoutWorkload(String text) {
        assertThatIllegalArgumentException().isThrownBy(() -> readText(text)).withMessageContaining("workload.json");
    }

    @Test
    void listsBuiltInNamesForUnknownWorkload() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> WorkloadReader.readWorkload("bnak"))
                .withMessageContaining("bank, bank-steady, kv");
    }

    @Test
    void scalesTimelineWithDurationAndDefaultsWithCores() throws IOException {
        Workload scaled = WorkloadReader.readWorkload("bank").applyOverrides(8, null, 1000.0, 30.0, null);
        assertThat(scaled.customers()).isEqualTo(125_000);
        assertThat(scaled.rate()).isEqualTo(1000);
        assertThat(scaled.computeCohortSizes()).containsExactly(124_990, 10);
        assertThat(scaled.faults()).extracting(Workload.Fault::atSeconds).containsExactly(12.0, 18.0, 18.0);
    }

    @Test
    void readsEveryBuiltInWorkload() throws IOException {
        for (String name : WorkloadReader.BUILT_IN_NAMES) {
            assertThat(WorkloadReader.readWorkload(name).name()).isEqualTo(name);
        }
    }

    @Test
    void rateOverrideOpensClosedLoop() throws IOException {
        Workload kv = WorkloadReader.readWorkload("kv");
        assertThat(kv.applyOverrides(2, null, null, null, null).concurrency()).isPositive();
        assertThat(kv.applyOverrides(2, null, 10.0, null, null).concurrency()).isZero();
    }

    @Test
    void steadyBankDiffersOnlyInNameAndFaults() throws IOException {
        Workload steady = WorkloadReader.readWorkload("bank-steady");
        assertThat(steady.faults()).isEmpty();
        assertThat(steady)
                .usingRecursiveComparison()
                .ignoringFields("name", "faults")
                .isEqualTo(WorkloadReader.readWorkload("bank"));
    }

    @Test
    void bankCustomerHas33RecordsOf10KibibytesOnAverage() throws IOException {
        Cohort cohort = WorkloadReader.readWorkload("bank").getCohort("retail");
        double recordCount = 1 + estimateMean(cohort.ledger().count());
        double byteCount = estimateMean(cohort.ledger().count())
                * estimateMean(cohort.ledger().bytes());
        for (Cohort.RecordKind kind : cohort.records()) {
            recordCount += estimateMean(kind.count());
            byteCount += estimateMean(kind.count()) * estimateMean(kind.bytes());
        }
        assertThat(recordCount).isBetween(32.5, 33.5);
        assertThat(byteCount / 1024).isBetween(9.0, 11.0);
    }

    @Test
    void bankHasDefinedOperationMix() throws IOException {
        Workload bank = WorkloadReader.readWorkload("bank");
        Map<String, Double> weights = new HashMap<>();
        for (RequestStream stream : bank.streams()) {
            double total = stream.operations().stream()
                    .mapToDouble(RequestStream.OperationMix::weight)
                    .sum();
            stream.operations()
                    .forEach(operation -> weights.put(
                            stream.cohort() + " " + operation.type() + " " + operation.count(),
                            stream.weight() * operation.weight() / total));
            assertThat(stream.entry()).isEqualTo(new RequestStream.Entry(95, 4.9, 0.1));
            assertThat(stream.zipf()).isEqualTo(stream.cohort().equals("retail") ? 0.7 : 0);
            assertThat(stream.ramp()).isEmpty();
        }
        // Of 600 operations, 100 are writes. Half of those are payments, and 2% of these go to merchants.
        assertThat(weights)
                .isEqualTo(Map.of(
                        "retail GET 1", 350.0,
                        "retail GET 4", 100.0,
                        "retail SCAN_LEDGER 10", 50.0,
                        "retail PAYMENT 1", 49.0,
                        "merchants PAYMENT 1", 1.0,
                        "retail CONDITIONAL_PUT 1", 44.0,
                        "retail CONDITIONAL_DELETE 1", 5.0,
                        "retail PUT 1", 1.0));
    }

    @Test
    void bankHasDefinedPopulationTimelineAndLimits() throws IOException {
        Workload bank = WorkloadReader.readWorkload("bank");
        assertThat(bank.computeCohortSizes()).containsExactly(499_990, 10);
        assertThat(bank.cohorts())
                .extracting(Cohort::jurisdictions)
                .containsOnly(Map.of("eu", 40.0, "us", 35.0, "br", 25.0));
        assertThat(bank.placement()).isEqualTo(new Workload.PlacementRates("retail", 500, 55));
        assertThat(bank.durationSeconds()).isEqualTo(300);
        assertThat(bank.faults())
                .containsExactly(
                        new Workload.Fault(120, FaultAction.PAUSE, "eu-1"),
                        new Workload.Fault(180, FaultAction.KILL, "eu-1"),
                        new Workload.Fault(180, FaultAction.RESTART, "eu-1"));
        assertThat(bank.limits()).isEqualTo(new RunLimits(5, 10, 50, 1500, 1500, 5000, 5000, 60, List.of(), Map.of()));
    }

    @Test
    void kvHasDefinedTraffic() throws IOException {
        Workload kv = WorkloadReader.readWorkload("kv");
        assertThat(kv.customers()).isEqualTo(500_000);
        assertThat(kv.getCohort("values").jurisdictions()).hasSize(1);
        assertThat(estimateMean(kv.getCohort("values").records().getFirst().bytes()))
                .isEqualTo(256);
        assertThat(kv.streams()).singleElement().extracting(RequestStream::zipf).isEqualTo(0.99);
        assertThat(kv.streams().getFirst().operations())
                .containsExactly(
                        new RequestStream.OperationMix(RequestStream.OperationType.GET, 5, List.of("value"), 1, null),
                        new RequestStream.OperationMix(RequestStream.OperationType.PUT, 1, List.of("value"), 1, null));
    }

    @Test
    void interpolatesRamp() throws IOException {
        RequestStream stream = readText(VALID).streams().getFirst();
        assertThat(IntStream.range(1, 6).mapToDouble(stream::getRateFactor)).containsExactly(1.0, 1.0, 2.0, 3.0, 3.0);
    }

    @Test
    void samplerFollowsWeights() {
        WeightedSampler sampler = new WeightedSampler(0, 700, 0, 1, 250, 49, 0);
        int[] counts = new int[7];
        for (int step = 0; step < 7000; step++) {
            counts[sampler.sampleIndex((step + 0.5) / 7000)]++;
        }
        assertThat(counts).containsExactly(0, 4900, 0, 7, 1750, 343, 0);
    }

    private Workload readText(String text) throws IOException {
        return WorkloadReader.readWorkload(
                Files.writeString(directory.resolve("workload.json"), text).toString());
    }

    private static double estimateMean(Distribution distribution) {
        return new SplittableRandom(1)
                .longs(200_000)
                .mapToInt(distribution::sampleValue)
                .average()
                .orElseThrow();
    }
}
