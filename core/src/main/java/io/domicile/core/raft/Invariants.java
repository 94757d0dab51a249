package io.domicile.core.raft;

/** Safety checks that stay on in production. A violation stops the process before it can spread to other replicas. */
final class Invariants {
    private Invariants() {}

    /**
     * Throws an {@link IllegalStateException} unless {@code condition} holds. It allocates nothing if it does.
     *
     * @param violation a format string with a {@code %d} for each of the two values
     */
    static void checkInvariant(
            boolean condition, GroupIdentity identity, String violation, long firstValue, long secondValue) {
        if (!condition) {
            throw new IllegalStateException(
                    identity + " violates a Raft invariant: " + violation.formatted(firstValue, secondValue));
        }
    }
}
