package io.domicile.testing.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@code bin/domicile} in environments that the JVM would mishandle. */
@Timeout(240)
class LauncherIT {
    private static final String LAUNCHER = System.getProperty("domicile.home") + "/bin/domicile";

    @Test
    void opensTheNullDeviceInPlaceOfClosedStandardStreams(@TempDir Path directory) {
        // Opening the pipe for writing returns once the JVM has opened it as its topology file.
        String script = """
        cd "$1" && mkfifo topology
        "$0" init --topology topology --dir bank <&- >&- 2>&- &
        exec 3>topology
        readlink /proc/$!/fd/0 /proc/$!/fd/1 /proc/$!/fd/2
        exec 3>&-
        wait
        """;

        assertThat(CommandResult.runCommand(List.of("bash", "-c", script, LAUNCHER, directory.toString()))
                        .stdout()
                        .lines())
                .containsExactly("/dev/null", "/dev/null", "/dev/null");
    }

    @ParameterizedTest
    @CsvSource({"LANG=xx_XX.UTF-8", "LC_CTYPE=UTF-8", "LANG=C.utf8 LC_TIME=xx_XX"})
    void decodesArgumentsAsUtf8IfALocaleIsNotInstalled(String variables) {
        String script = "env -u LC_ALL -u LC_CTYPE " + variables + " \"$0\" $'Jo\\xc3\\xa3o'";

        assertThat(CommandResult.runCommand(List.of("bash", "-c", script, LAUNCHER))
                        .stderr())
                .contains("João");
    }
}
