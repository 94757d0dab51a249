package io.domicile.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the alert rules and the documented metrics with what a running node exports. */
class MonitoringFilesTest extends ClusterFixture {
    @Test
    void namesOnlyExportedMetricsAndDocumentsAllOfThem() throws IOException, InterruptedException {
        nodes.formatDirectory("eu-1-0", "eu-1-0");
        nodes.startNode("eu-1-0");
        nodes.sendRequest("eu-app", "GET", "/healthz", "");
        String metrics = nodes.pollUntil(
                        "eu-app", "/metrics", response -> response.body().contains("certificate="))
                .body();
        String expressions = String.join(
                "\n",
                new YAMLMapper().readTree(new File("../deploy/alerts.yml")).findValuesAsText("expr"));

        assertThat(findMatches("(domicile_\\w+)", expressions))
                .isNotEmpty()
                .isSubsetOf(findMatches("(?m)^(domicile_\\w+)", metrics));
        assertThat(findMatches("(?:event|state|kind)=~?\"([\\w|]+)\"", expressions).stream()
                        .flatMap(values -> Stream.of(values.split("\\|"))))
                .isNotEmpty()
                .isSubsetOf(findMatches("=\"(\\w+)\"", metrics));
        assertThat(findMatches("`(domicile_\\w+)`", Files.readString(Path.of("../docs/monitoring.md"))))
                .containsExactlyInAnyOrderElementsOf(findMatches("# TYPE (\\w+)", metrics));
    }

    private static List<String> findMatches(String regex, String text) {
        return Pattern.compile(regex)
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .distinct()
                .toList();
    }
}
