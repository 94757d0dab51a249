package io.domicile.core.stream;

import io.domicile.core.state.RecordLoad;
import io.domicile.core.time.LocalClock;
import io.domicile.storage.RecordStore;
import java.util.function.LongConsumer;

/** Loads the records of a sender's next batches in the background, so that its steps do not wait for the disk. */
public final class ReadAhead {
    private final RecordStore store;
    private final LocalClock clock;
    private final int loadBytes;
    private final Runnable onLoaded;
    private final RecordLoad recordLoad = new RecordLoad().forceTrials();
    private long loadedBytes;

    public ReadAhead(RecordStore store, LocalClock clock, int loadBytes, Runnable onLoaded) {
        this.store = store;
        this.clock = clock;
        this.loadBytes = loadBytes;
        this.onLoaded = onLoaded;
    }

    /**
     * Returns whether the next batch should be read now. Otherwise the caller asks again, as for {@link RecordLoad#isReady}.
     *
     * @param trial reads the given number of bytes, without advancing
     */
    public boolean isBatchLoaded(LongConsumer trial) {
        if (loadedBytes <= 0 && recordLoad.isReady(store, clock, () -> trial.accept(loadBytes), onLoaded)) {
            loadedBytes = loadBytes;
        }
        return loadedBytes > 0;
    }

    public void consumeBytes(long byteCount) {
        loadedBytes -= byteCount;
    }

    /** Notes that the next batch does not continue the previous one. */
    public void resetPosition() {
        loadedBytes = 0;
    }
}
