package io.domicile.storage.segment;

import io.domicile.storage.ByteSearch;
import io.domicile.storage.RecordStore;
import io.domicile.storage.RecordStoreContract;
import io.domicile.storage.disk.ShardThread;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.io.TempDir;

/** Runs the contract on real files and a real background thread. */
class SegmentStoreFileTest extends RecordStoreContract {
    private static final SegmentStoreSettings SETTINGS =
            new SegmentStoreSettings(16 << 10, 2048, 256, 4096, 4, 8192, 4 << 20);

    private final ShardThread shardThread = new ShardThread();

    @TempDir
    private Path parentDirectory;

    private Path directory;

    @Override
    protected RecordStore createStore(long seed) {
        try {
            directory = Files.createTempDirectory(parentDirectory, "store");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return SegmentStore.open(shardThread.openDisk(directory), SETTINGS);
    }

    @Override
    protected RecordStore reopenAfterCrash(RecordStore oldStore) {
        oldStore.close();
        return SegmentStore.open(shardThread.openDisk(directory), SETTINGS);
    }

    @Override
    protected void runUntil(BooleanSupplier condition) {
        shardThread.runUntil(condition);
    }

    @Override
    protected boolean containsBytes(byte[] pattern) {
        return ByteSearch.containsBytes(directory, pattern);
    }

    @Override
    protected int getSeedCount() {
        return 5;
    }
}
