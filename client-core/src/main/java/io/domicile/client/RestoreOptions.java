package io.domicile.client;

import java.util.OptionalLong;

/**
 * Options of one part of a restore.
 *
 * @param previousEpoch 0 for the first part; otherwise the epoch of the placement that the previous part returned
 * @param hasMore another part follows, so the customer stays refused
 * @param acceptsLostKeys the restore proceeds even if idempotency keys are lost, whose writes a retry then repeats
 * @param exportVersion in the last part: the highest version that any of the records had when it was read, or 0 if one is unknown. The repeat of a later
 *     write then fails. Without it, the records count as including every write.
 */
public record RestoreOptions(long previousEpoch, boolean hasMore, boolean acceptsLostKeys, OptionalLong exportVersion) {
    /** A restore of one part that keeps every idempotency key, or fails. */
    public static final RestoreOptions DEFAULT = new RestoreOptions(0, false, false);

    public RestoreOptions(long previousEpoch, boolean hasMore, boolean acceptsLostKeys) {
        this(previousEpoch, hasMore, acceptsLostKeys, OptionalLong.empty());
    }
}
