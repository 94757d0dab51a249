package io.domicile.testing.simulation;

/** The symptom of an open bug. A test that is expected to fail names this type, so that a failed set-up still fails it. */
final class KnownBugException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private KnownBugException(String symptom) {
        super(symptom);
    }

    static void throwIf(boolean hasSymptom, String symptom) {
        if (hasSymptom) {
            throw new KnownBugException(symptom);
        }
    }
}
