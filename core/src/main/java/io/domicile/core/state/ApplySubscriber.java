package io.domicile.core.state;

import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.wire.CustomerHeader;

/**
 * Learns of everything that a {@link PartitionApplier} stores, on every replica, after the store has it. Each new header
 * is reported as either a change or a replacement, and then perhaps as an erasure and as a placement change.
 *
 * <p>The store can be ahead of the log after a restart, or behind what was reported before it. So a subscriber builds its
 * initial state from the store. It must not propose or apply a change during a call.
 */
public interface ApplySubscriber {
    /**
     * Reports a committed change, in its customer's order. Its header has the whole placement. Both views are valid only
     * during the call, which must not allocate for an ordinary write.
     */
    default void notifyChange(HeaderView previous, ChangeView change) {}

    /** Reports a copy or a repair. The changes between the two headers are never reported, and any record may differ. */
    default void notifyReplacement(Digest digest, CustomerHeader previous, CustomerHeader header) {}

    /**
     * Reports that any contents of the customer below the generation of {@code header} must be erased.
     *
     * @param mayHaveStoredContents false if neither the store nor the log ever had committed contents of the customer
     */
    default void notifyErasure(Digest digest, CustomerHeader header, boolean mayHaveStoredContents) {}

    /** Reports a change that carries a placement or follows a loss, and every replacement. The placements may be equal. */
    default void notifyPlacementChange(Digest digest, CustomerHeader previous, CustomerHeader header) {}
}
