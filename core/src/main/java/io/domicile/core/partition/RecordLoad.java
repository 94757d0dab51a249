package io.domicile.core.partition;

import io.domicile.storage.RecordStore;
import io.domicile.storage.RecordStore.LoadStatus;

/** Lets one task wait in the background for the records that it is about to read, so that the shard does not. */
public final class RecordLoad {
    /** A task whose data keeps leaving memory finally reads it on the shard's thread, so that it ends. */
    private static final int MAX_ROUND_COUNT = 32;

    private int roundCount;
    private boolean loading;

    /**
     * Returns whether {@code reads} should run now. Otherwise the caller asks again: after {@code onLoaded}, and
     * periodically, since an overloaded store starts no load.
     *
     * @param reads see {@link RecordStore#loadRecords}
     */
    public boolean isReady(RecordStore store, Runnable reads, Runnable onLoaded) {
        if (loading) {
            return false;
        }
        LoadStatus status = roundCount == MAX_ROUND_COUNT
                ? LoadStatus.READY
                : store.loadRecords(reads, () -> {
                    loading = false;
                    onLoaded.run();
                });
        loading = status == LoadStatus.LOADING;
        roundCount = status == LoadStatus.READY ? 0 : roundCount + (loading ? 1 : 0);
        return status == LoadStatus.READY;
    }
}
