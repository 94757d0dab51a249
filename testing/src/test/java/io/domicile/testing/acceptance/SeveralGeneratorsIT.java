package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Two {@code bench} processes that drive one run. */
class SeveralGeneratorsIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension();

    @Test
    void bothStartTogetherAndPrintSameMergedReport() throws IOException {
        List<CommandResult> results = runTwoGenerators("merged", 400, 400);
        assertThat(results.get(0).stdout())
                .as(results.get(0).stderr())
                .isNotEmpty()
                .isEqualTo(results.get(1).stdout());
        assertThat(findStartLine(results.get(0))).isEqualTo(findStartLine(results.get(1)));
        JsonNode report = ClusterExtension.MAPPER.readTree(results.get(0).stdout());
        assertThat(report.required("violation_count").asLong()).isZero();
        assertThat(report.requiredAt("/byte_search/residents_found").asInt()).isEqualTo(400);
        // The 200 expected arrivals are Poisson distributed. A late generator adds some from the warm-up.
        assertThat(report.requiredAt("/traffic/generator_lag/count").asInt()).isBetween(120, 1000);

        assertThat(runGenerator("merged", 1, 400).stderr()).contains("generator index 1 was already used");
    }

    @Test
    void refusesDifferentSettingsBeforeLoading() {
        for (CommandResult result : runTwoGenerators("mismatch", 400, 500)) {
            assertThat(result.exitCode()).isNotZero();
            assertThat(result.stderr()).contains("has different settings").doesNotContain("loaded");
        }
    }

    private static String findStartLine(CommandResult result) {
        return result.stderr()
                .lines()
                .filter(line -> line.contains("starts at"))
                .findFirst()
                .orElseThrow();
    }

    private static List<CommandResult> runTwoGenerators(
            String runName, int firstCustomerCount, int secondCustomerCount) {
        CompletableFuture<CommandResult> first =
                CompletableFuture.supplyAsync(() -> runGenerator(runName, 0, firstCustomerCount));
        CommandResult second = runGenerator(runName, 1, secondCustomerCount);
        return List.of(first.join(), second);
    }

    private static CommandResult runGenerator(String runName, int index, int customerCount) {
        return CommandResult.runDomicile(
                "bench",
                "--dir=" + CLUSTER.getDirectory(),
                "--workload=kv",
                "--customers=" + customerCount,
                "--rate=100",
                "--duration=2",
                "--run-name=" + runName,
                "--generator-count=2",
                "--generator-index=" + index,
                "--output=json");
    }
}
