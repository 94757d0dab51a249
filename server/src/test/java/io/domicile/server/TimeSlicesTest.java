package io.domicile.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.lang.module.ModuleDescriptor.Version;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class TimeSlicesTest {
    private static final Path STATISTICS = Path.of("/proc/thread-self/sched");
    private static final String SHORT_SLICE_PATTERN = "se\\.slice\\s*:\\s*123000\\n";

    @Test
    void changesTheSliceOfTheCallingThreadOnly() throws Exception {
        Version kernelVersion = Version.parse(System.getProperty("os.version").replaceFirst("[^0-9.].*", ""));
        assumeTrue(kernelVersion.compareTo(Version.parse("6.12")) >= 0 && Files.exists(STATISTICS));
        FutureTask<String> child = new FutureTask<>(() -> Files.readString(STATISTICS));
        FutureTask<String> caller = new FutureTask<>(() -> {
            assertThat(TimeSlices.requestTimeSlice(Duration.ofNanos(123_000))).isTrue();
            Thread.ofPlatform().start(child);
            return Files.readString(STATISTICS);
        });

        Thread.ofPlatform().start(caller);

        assertThat(caller.get()).containsPattern(SHORT_SLICE_PATTERN);
        assertThat(child.get()).doesNotContainPattern(SHORT_SLICE_PATTERN);
    }
}
