package io.domicile.cli.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Identifies one process for all time. A pid alone is reused after the process exits and after a reboot, so a signal
 * sent by pid could reach an unrelated process.
 *
 * @param startTicks the start time in clock ticks since boot, which no adjustment of the wall clock changes
 */
record ProcessIdentity(long pid, long startTicks, String bootId) {
    private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

    /** The fields of {@code /proc/<pid>/stat} that matter here; see proc_pid_stat(5). */
    private record Stat(char state, int threadCount, long startTicks) {}

    /** Returns the identity of the process that has {@code pid} now, if there is one. */
    static Optional<ProcessIdentity> find(long pid) {
        return readStat(pid).map(stat -> new ProcessIdentity(pid, stat.startTicks(), readBootId()));
    }

    ProcessState readState() {
        Stat stat = readStat(pid).orElse(null);
        if (stat == null || stat.startTicks() != startTicks || !bootId.equals(readBootId())) {
            return ProcessState.DOWN;
        }
        // The main thread becomes a zombie first. The ports and file locks stay open until the last thread exits.
        if ((stat.state() == 'Z' || stat.state() == 'X') && stat.threadCount() <= 1) {
            return ProcessState.DOWN;
        }
        return stat.state() == 'T' ? ProcessState.PAUSED : ProcessState.RUNNING;
    }

    private static Optional<Stat> readStat(long pid) {
        String line;
        try {
            line = Files.readString(Path.of("/proc", Long.toString(pid), "stat"), StandardCharsets.ISO_8859_1);
        } catch (IOException processExited) {
            return Optional.empty();
        }
        // Field 2 is the command name in parentheses, and may contain spaces. Index 0 below is field 3.
        String[] fields = line.substring(line.lastIndexOf(')') + 2).split(" ", -1);
        return Optional.of(new Stat(fields[0].charAt(0), Integer.parseInt(fields[17]), Long.parseLong(fields[19])));
    }

    private static String readBootId() {
        try {
            return Files.readString(BOOT_ID_FILE).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
