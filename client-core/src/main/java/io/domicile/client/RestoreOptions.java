package io.domicile.client;

/**
 * Options of one part of a restore.
 *
 * @param previousEpoch 0 for the first part; otherwise the epoch of the placement that the previous part returned
 * @param hasMore another part follows, so the customer stays refused
 * @param acceptsLostKeys the restore proceeds even if idempotency keys are lost, whose writes a retry then repeats
 */
public record RestoreOptions(long previousEpoch, boolean hasMore, boolean acceptsLostKeys) {
    /** A restore of one part that keeps every idempotency key, or fails. */
    public static final RestoreOptions DEFAULT = new RestoreOptions(0, false, false);
}
