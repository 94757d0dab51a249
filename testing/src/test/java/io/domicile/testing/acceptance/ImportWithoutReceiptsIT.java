package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Runs this version's {@code import} against nodes of release 0.5.0, which store no receipts. */
class ImportWithoutReceiptsIT {
    @RegisterExtension
    private static final ClusterExtension CLUSTER = new ClusterExtension("eu=1");

    private final Curl curl = new Curl(CLUSTER, "eu-1", "app");

    @TempDir
    private Path directory;

    @BeforeAll
    static void selectRelease() {
        CLUSTER.setCommandLine(Release.SIXTH::runCommand);
    }

    @Test
    void repeatedImportUndoesNoPutOrDelete() throws IOException {
        List<String> lines = new ArrayList<>(List.of(
                formatLine("eu:changed", "key"), formatLine("eu:deleted", "key"), formatLine("eu:untouched", "key")));
        runImport(lines).requireSuccess();
        curl.putRecord("eu:changed", "key", "new");
        curl.sendRequest("DELETE", "eu:deleted/records/key").requireStatus(204);
        curl.createCustomer("eu:only-created");
        lines.add(formatLine("eu:only-created", "key"));
        IntStream.range(0, 1_000).forEach(index -> lines.add(formatLine("eu:remaining", "key" + index)));

        assertThat(runImport(lines).stderr())
                .containsSubsequence(
                        "line 1: the record exists", "line 2: an earlier import", "2 of 1004 lines were rejected");

        assertThat(curl.getRecord("eu:changed", "key")).isEqualTo("new");
        curl.sendRequest("GET", "eu:deleted/records/key").requireStatus(404);
        assertThat(curl.getRecord("eu:only-created", "key")).isEqualTo("imported");
        assertThat(curl.getRecord("eu:remaining", "key999")).isEqualTo("imported");
    }

    private CommandResult runImport(List<String> lines) throws IOException {
        Path file = Files.write(directory.resolve("input.jsonl"), lines);
        return CommandResult.runInProcess("import", file.toString(), "--dir=" + CLUSTER.getDirectory());
    }

    private static String formatLine(String customerId, String key) {
        return "{\"customer\":\"%s\",\"key\":\"%s\",\"value\":\"imported\"}".formatted(customerId, key);
    }
}
