package io.domicile.testing.simulation;

import io.domicile.protocol.FeatureSet;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.io.PrintStream;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;

/** What all parts of one run share: time, random streams, counters, the trace and the hash of the events. */
final class Environment {
    /** How much a run prints. Each level includes the earlier ones. */
    enum TraceLevel {
        NONE,
        /** Faults, log lines and changes of placement. */
        EVENTS,
        /** Calls, attempts and applied entries. */
        REQUESTS,
        /** Decoded frames. */
        FRAMES
    }

    /** Each of the million seeds from here on draws all features at once, with values and deadlines near their limits. */
    static final long FIRST_COMBINED_SEED = 1_000_001;

    /** The million seeds from here on are like the first ones, in a cluster that has not run {@code upgrade finalize}. */
    static final long FIRST_UNFINALIZED_SEED = 2_000_001;

    /** The unfinalized seeds from here on run at the level of release 0.5.0, and the earlier ones at that of 0.4.0. */
    static final long FIRST_PREVIOUS_LEVEL_SEED = 2_500_001;

    /** From here on, each seed is a {@link LedgerSimulation}. */
    static final long FIRST_LEDGER_SEED = 3_000_001;

    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    final EventQueue events = new EventQueue();
    private final long seed;
    private final TraceLevel traceLevel;
    private final PrintStream traceOutput;
    private final Map<String, Long> counters = new TreeMap<>();
    private long eventHash;

    Environment(long seed, TraceLevel traceLevel, PrintStream traceOutput) {
        this.seed = seed;
        this.traceLevel = traceLevel;
        this.traceOutput = traceOutput;
    }

    /** Returns a stream that depends only on the seed and {@code component}. */
    SplittableRandom createRandom(String component) {
        return new SplittableRandom(new SplittableRandom(seed).nextLong() + component.hashCode()).split();
    }

    boolean combinesFeatures() {
        return seed >= FIRST_COMBINED_SEED && seed < FIRST_UNFINALIZED_SEED;
    }

    boolean runsLedger() {
        return seed >= FIRST_LEDGER_SEED;
    }

    int getFeatureLevel() {
        if (seed < FIRST_UNFINALIZED_SEED) {
            return FeatureSet.HIGHEST.level();
        }
        return seed < FIRST_PREVIOUS_LEVEL_SEED ? FeatureSet.ADDED_JURISDICTIONS_LEVEL : FeatureSet.RELEASE_0_5_LEVEL;
    }

    /** Returns whether this run has a feature that the share {@code probability} of the other than combined seeds has. */
    boolean drawFeature(SplittableRandom random, double probability) {
        return Draws.drawChance(random, probability) || combinesFeatures();
    }

    void addCount(String counter, long amount) {
        counters.merge(counter, amount, Long::sum);
    }

    Map<String, Long> getCounters() {
        return counters;
    }

    void hashEvent(int contentHash) {
        eventHash = Long.rotateLeft((eventHash + events.getNowNanos()) * HASH_MULTIPLIER, 31) + contentHash;
    }

    long getEventHash() {
        return eventHash;
    }

    /** Prints one line. {@code message} must have no side effects, since tracing must not change the run. */
    void trace(TraceLevel level, Supplier<String> message) {
        if (level.compareTo(traceLevel) <= 0) {
            traceOutput.printf(
                    "%10.3f %s%n", events.getNowNanos() / (double) EventQueue.NANOS_PER_MILLI, message.get());
        }
    }

    static void require(boolean condition, Invariant invariant, Supplier<String> detail) {
        if (!condition) {
            throw new InvariantViolation(invariant, detail.get());
        }
    }
}
