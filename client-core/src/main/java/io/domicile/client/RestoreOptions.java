package io.domicile.client;

import java.util.List;
import java.util.OptionalLong;

/**
 * Options of one part of a restore.
 *
 * @param previousEpoch 0 for the first part; otherwise the epoch of the placement that the previous part returned
 * @param hasMore another part follows, so the customer stays refused
 * @param acceptsLostKeys the restore proceeds even if idempotency keys are lost, after which the customer refuses new keys until those have expired, or until
 *     {@code releaseCustomer}
 * @param exportVersion in the last part: the highest version that any of the records had when it was read, or 0 if one is unknown. The repeat of a later
 *     write then fails. Without it, the records count as including every write.
 * @param exportDigest field {@code digest} of the export. Unless it is the customer's digest in this cluster, {@code exportVersion} counts as 0.
 * @param idempotencyKeys up to 500 of the export. The repeat of one that the customer has lost gets {@code outcome_unknown}.
 */
public record RestoreOptions(
        long previousEpoch,
        boolean hasMore,
        boolean acceptsLostKeys,
        OptionalLong exportVersion,
        String exportDigest,
        List<Contents> idempotencyKeys) {
    /** A restore of one part that keeps every idempotency key, or fails. */
    public static final RestoreOptions DEFAULT = new RestoreOptions(0, false, false);

    public RestoreOptions(long previousEpoch, boolean hasMore, boolean acceptsLostKeys) {
        this(previousEpoch, hasMore, acceptsLostKeys, OptionalLong.empty(), "", List.of());
    }

    public RestoreOptions {
        idempotencyKeys = List.copyOf(idempotencyKeys);
    }

    /** Omits the idempotency keys, which are contents. */
    @Override
    public String toString() {
        return "RestoreOptions[previousEpoch=" + previousEpoch + ", hasMore=" + hasMore + "]";
    }
}
