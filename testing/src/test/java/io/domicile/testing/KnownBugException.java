package io.domicile.testing;

import org.jspecify.annotations.Nullable;

/** The symptom of an open bug. A test that is expected to fail names this type, so that a failed set-up still fails it. */
public final class KnownBugException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private KnownBugException(String symptom, @Nullable AssertionError cause) {
        super(symptom, cause);
    }

    public static void throwIf(boolean hasSymptom, String symptom) {
        if (hasSymptom) {
            throw new KnownBugException(symptom, null);
        }
    }

    /** Runs {@code assertion}, which must check only the broken promise, on values that the test has already read. */
    public static void checkPromise(Runnable assertion) {
        try {
            assertion.run();
        } catch (AssertionError e) {
            throw new KnownBugException(String.valueOf(e.getMessage()), e);
        }
    }
}
