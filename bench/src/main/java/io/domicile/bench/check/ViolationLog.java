package io.domicile.bench.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Counts violations by kind and keeps the first few of each kind. Any thread may call it. */
public final class ViolationLog {
    private static final int MAX_EXAMPLES_PER_KIND = 5;

    private final Map<String, Long> counts = new TreeMap<>();
    private final List<String> examples = new ArrayList<>();

    /** Records the result of a check. A passed check is null and takes no lock. */
    public void addResult(int customerIndex, @Nullable Violation violation) {
        if (violation != null) {
            addViolation(customerIndex, violation);
        }
    }

    public synchronized Map<String, Long> getCounts() {
        return new TreeMap<>(counts);
    }

    public synchronized long getTotalCount() {
        return counts.values().stream().mapToLong(Long::longValue).sum();
    }

    public synchronized List<String> getExamples() {
        return List.copyOf(examples);
    }

    private synchronized void addViolation(int customerIndex, Violation violation) {
        String kind = violation.kind().name().toLowerCase(Locale.ROOT);
        if (counts.merge(kind, 1L, Long::sum) <= MAX_EXAMPLES_PER_KIND) {
            examples.add(kind + ", customer number " + customerIndex + ": " + violation.detail());
        }
    }
}
