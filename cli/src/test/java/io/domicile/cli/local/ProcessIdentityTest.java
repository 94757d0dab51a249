package io.domicile.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.cli.console.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProcessIdentityTest {
    private Process process;
    private ProcessIdentity identity;

    @BeforeEach
    void startProcess() throws IOException {
        process = new ProcessBuilder("cat").start();
        identity = ProcessIdentity.find(process.pid()).orElseThrow();
    }

    @AfterEach
    void killProcess() {
        process.destroyForcibly();
    }

    @Test
    void followsSignals() {
        assertThat(identity.readState()).isEqualTo(ProcessState.RUNNING);
        assertStateAfter(Signal.STOP, ProcessState.PAUSED);
        assertStateAfter(Signal.CONT, ProcessState.RUNNING);
        assertStateAfter(Signal.KILL, ProcessState.DOWN);
    }

    @Test
    void doesNotSignalProcessThatReusesPid() throws Exception {
        List<ProcessIdentity> earlierProcesses = List.of(
                new ProcessIdentity(identity.pid(), identity.startTicks() - 1, identity.bootId()),
                new ProcessIdentity(identity.pid(), identity.startTicks(), "an earlier boot"));

        Signal.KILL.send(earlierProcesses);

        process.getOutputStream().close();
        assertThat(process.waitFor()).isZero();
    }

    private void assertStateAfter(Signal signal, ProcessState expected) {
        signal.send(List.of(identity));
        Polling.waitUntil(Duration.ofSeconds(30), Duration.ofMillis(1), () -> identity.readState() == expected);
        assertThat(identity.readState()).isEqualTo(expected);
    }
}
