package io.domicile.storage.segment.index;

import org.jspecify.annotations.Nullable;

/** Loads the customers of a checkpoint or a purge one at a time, on the shard's thread. It pins none of them. */
public interface CustomerCursor {
    boolean hasNext();

    /** Returns null for a customer that needs no work, so that the caller can bound the time of a step. */
    @Nullable
    Customer loadNext();
}
