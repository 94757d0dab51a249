package io.domicile.testing.harness;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The violations, counters and events of one run. Thread-safe. */
final class RunLog {
    private static final int MAX_DETAILS_PER_CHECK = 10;

    /** A property that the harness checks. */
    enum Check {
        /** Histories are linearizable, writes apply at most once, and money is conserved. */
        HISTORY,
        /** No node receives a marker outside the allowed set. */
        TRAFFIC_RESIDENCY,
        /** No data directory holds a marker outside the allowed set. */
        FILE_RESIDENCY,
        /** No file outside the data directory holds any marker. */
        LOG_CONTENTS,
        /** The files of two regions hold each customer. It also shows that the search can find markers. */
        DURABILITY,
        /** A drained node's files hold no marker. */
        DRAINED_NODE,
        /** {@code audit} sees stored customers, and has no finding. */
        AUDIT,
        RECEIPT,
        /** Copied disks in two regions need {@code region recover}, which reports no loss if they are complete. */
        RECOVERY,
        /** The transfer example neither loses nor doubles money. */
        TRANSFER,
        /** At a purge's {@code done}, no file holds a deleted, overwritten or expired record. */
        PURGE,
        /** No record is absent before its deadline. */
        EARLY_EXPIRY,
        /** No record is served after its deadline. */
        LATE_EXPIRY,
        /** A feed reader's copy equals the final records. */
        FEED,
        /** A backup's export equals the final records, its files hold markers, and {@code backup verify} passes. */
        BACKUP,
        /** A move's attempt number rises, and its decision never changes. */
        MOVE_STATE,
        /** A write gets its answer within 5 s, or a retryable error. */
        WRITE_STALL,
        /** A jurisdiction with two regions down acknowledges no new write. */
        WRITE_WITHOUT_QUORUM,
        /** Replicas recover and moves finish once the faults are healed. */
        LIVENESS,
        /** No node exits unless a fault stops it. */
        PROCESS_EXIT,
        /** Valid requests get no error that implies bad input, and the harness throws nothing. */
        UNEXPECTED_ERROR
    }

    /** A failed check. */
    record Violation(Check check, String detail) {}

    private final long startNanos = System.nanoTime();
    private final Consumer<String> output;
    private final List<Violation> violations = new ArrayList<>();
    private final Map<String, Long> counters = new TreeMap<>();

    RunLog(Consumer<String> output) {
        this.output = output;
    }

    synchronized void printEvent(String event) {
        output.accept(formatTime(System.nanoTime()) + " " + event);
    }

    /** Returns a {@link System#nanoTime} value as seconds since the start of the run. */
    String formatTime(long nanos) {
        return String.format(Locale.ROOT, "%.3fs", (nanos - startNanos) / 1e9);
    }

    /** Counts every violation, and keeps the details of the first few of each check. */
    synchronized void reportViolation(Check check, String detail) {
        if (counters.merge("violations_" + toLowerCase(check), 1L, Long::sum) <= MAX_DETAILS_PER_CHECK) {
            violations.add(new Violation(check, detail));
            printEvent("VIOLATION " + toLowerCase(check) + ": " + detail);
        }
    }

    synchronized void incrementCounter(String name) {
        counters.merge(name, 1L, Long::sum);
    }

    synchronized void recordMaximum(String name, long value) {
        counters.merge(name, value, Math::max);
    }

    synchronized List<Violation> listViolations() {
        return List.copyOf(violations);
    }

    synchronized Map<String, Long> getCounters() {
        return new TreeMap<>(counters);
    }

    static String toLowerCase(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
