package io.domicile.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.storage.ByteSearch;
import io.domicile.storage.RecordStore;
import io.domicile.storage.RecordStoreContract;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.ShardThread;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the contract on real files and a real background thread. */
class SegmentStoreFileTest extends RecordStoreContract {
    private static final SegmentStoreSettings SETTINGS =
            new SegmentStoreSettings(16 << 10, 2048, 256, 4096, 4, 8192, 4 << 20);

    private final ShardThread shardThread = new ShardThread();

    @TempDir
    private Path parentDirectory;

    private Path directory;

    /** {@link Disk#reserveFile} takes a file of full size as allocated. */
    @Test
    void openAllocatesSpareThatCopyHasMadeSparse() throws Exception {
        RecordStore store = createStore(0);
        store.apply(new Digest(1, 1), CustomerHeader.newBuilder().setSequence(1).build(), false, List.of());
        AtomicBoolean saved = new AtomicBoolean();
        store.checkpoint(() -> saved.set(true));
        runUntil(saved::get);
        Path spare = directory.resolve("segment-1");
        store.close();
        try (RandomAccessFile file = new RandomAccessFile(spare.toFile(), "rw")) {
            file.setLength(0);
            file.setLength(SETTINGS.segmentBytes());
        }
        assertThat(readAllocatedBytes(spare)).isLessThan(SETTINGS.segmentBytes());

        SegmentStore.open(shardThread.openDisk(directory), SETTINGS).close();

        assertThat(readAllocatedBytes(spare)).isGreaterThanOrEqualTo(SETTINGS.segmentBytes());
    }

    private static long readAllocatedBytes(Path file) throws IOException {
        Process process = new ProcessBuilder("du", "--block-size=1", file.toString()).start();
        try (BufferedReader output = process.inputReader()) {
            return Long.parseLong(output.readLine().split("\t")[0]);
        }
    }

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
