package io.domicile.core.move;

import io.domicile.protocol.Digest;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Customers by the time of their next step. The most overdue come first, so a backlog delays all and starves none. */
final class StepQueue {
    private record Step(long dueMillis, Digest digest) {}

    private final TreeSet<Step> steps =
            new TreeSet<>(Comparator.comparingLong(Step::dueMillis).thenComparing(Step::digest));
    private final Map<Digest, Step> stepsByCustomer = new HashMap<>();

    /** Sets the customer's next step, replacing an earlier one. */
    void scheduleStep(Digest digest, long dueMillis) {
        cancelStep(digest);
        Step step = new Step(dueMillis, digest);
        steps.add(step);
        stepsByCustomer.put(digest, step);
    }

    void cancelStep(Digest digest) {
        Step step = stepsByCustomer.remove(digest);
        if (step != null) {
            steps.remove(step);
        }
    }

    /** Removes at most {@code maxCount} customers that are due, and passes them to {@code consumer}. */
    void drainDueSteps(long nowMillis, int maxCount, Consumer<Digest> consumer) {
        for (int count = 0;
                count < maxCount && !steps.isEmpty() && steps.first().dueMillis() <= nowMillis;
                count++) {
            Digest digest = steps.removeFirst().digest();
            stepsByCustomer.remove(digest);
            consumer.accept(digest);
        }
    }
}
