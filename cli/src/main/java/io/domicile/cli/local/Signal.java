package io.domicile.cli.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.List;

/** The POSIX signals that control nodes. {@link ProcessHandle} cannot send STOP or CONT. */
enum Signal {
    TERM,
    KILL,
    STOP,
    CONT;

    /** Signals those of {@code processes} that still exist, in one call so that a region fails at one instant. */
    void send(List<ProcessIdentity> processes) {
        List<String> pids = processes.stream()
                .filter(process -> process.readState() != ProcessState.DOWN)
                .map(process -> Long.toString(process.pid()))
                .toList();
        if (pids.isEmpty()) {
            return;
        }
        List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\"", name()));
        command.addAll(pids);
        try {
            // A process may exit at any time, so callers check the resulting state instead of the exit code.
            new ProcessBuilder(command)
                    .redirectError(Redirect.DISCARD)
                    .start()
                    .onExit()
                    .join();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
