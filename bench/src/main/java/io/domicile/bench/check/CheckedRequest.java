package io.domicile.bench.check;

import io.domicile.client.DomicileClient;
import io.domicile.client.ResultListener;
import io.domicile.client.ResultView;
import org.jspecify.annotations.Nullable;

/**
 * One operation on a customer, with the check of each possible outcome. It takes its snapshot when it is created.
 *
 * <p>After any number of attempts, the caller ends it with one of {@link #checkResult}, {@link #checkFailedCondition}
 * and {@link #reject}. Several threads share a customer's model, so the caller holds the monitor of the {@link Customer}
 * for these calls, for {@link #noteUnknownOutcome} and for the constructor.
 */
public interface CheckedRequest {
    boolean isWrite();

    void sendAttempt(DomicileClient client, ResultListener listener);

    @Nullable
    Violation checkResult(ResultView result);

    default @Nullable Violation checkFailedCondition(int operationIndex) {
        return new Violation(Violation.Kind.WRONG_CONDITION, "a read failed with condition_failed");
    }

    /** Records that the latest attempt may take effect at any later time. */
    default void noteUnknownOutcome() {}

    /** Records that no further attempt follows a failed one. */
    default @Nullable Violation reject() {
        return null;
    }
}
