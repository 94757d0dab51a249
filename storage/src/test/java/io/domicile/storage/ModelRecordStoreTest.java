package io.domicile.storage;

import io.domicile.storage.disk.ManualScheduler;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/** Checks that the contract's tests accept a store that is correct by construction. */
class ModelRecordStoreTest extends RecordStoreContract {
    private final ManualScheduler scheduler = new ManualScheduler();
    private final Executor executor = completion -> scheduler.schedule(0, completion);
    private ModelRecordStore model;

    @Override
    protected RecordStore createStore(long seed) {
        model = new ModelRecordStore(executor);
        return model;
    }

    @Override
    protected RecordStore reopenAfterCrash(RecordStore oldStore) {
        model = model.reopenAfterCrash(executor);
        return model;
    }

    @Override
    protected void runUntil(BooleanSupplier condition) {
        scheduler.runUntil(condition);
    }

    @Override
    protected boolean containsBytes(byte[] pattern) {
        return model.containsBytes(pattern);
    }

    @Override
    protected int getSeedCount() {
        return 10;
    }
}
