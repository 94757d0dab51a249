package io.domicile.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class CpuAffinityTest {
    @Test
    void givesEachThreadOtherCpus() throws Exception {
        int partCount = Runtime.getRuntime().availableProcessors();
        List<String> cpuLists = new ArrayList<>();
        for (int index = 0; index < partCount; index++) {
            int partIndex = index;
            FutureTask<List<String>> task = new FutureTask<>(() -> {
                assertThat(CpuAffinity.confineThread(partIndex, partCount)).isTrue();
                return Files.readAllLines(Path.of("/proc/thread-self/status"));
            });
            Thread.ofPlatform().start(task);
            task.get().stream()
                    .filter(line -> line.startsWith("Cpus_allowed_list"))
                    .forEach(cpuLists::add);
        }

        assertThat(cpuLists).hasSize(partCount).doesNotHaveDuplicates();
    }
}
