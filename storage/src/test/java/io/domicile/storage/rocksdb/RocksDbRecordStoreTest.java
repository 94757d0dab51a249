package io.domicile.storage.rocksdb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.ByteSearch;
import io.domicile.storage.RecordStore;
import io.domicile.storage.RecordStoreContract;
import io.domicile.storage.disk.ShardThread;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RocksDbRecordStoreTest extends RecordStoreContract {
    private static final long MEMORY_BUDGET_BYTES = 32 << 20;
    private static final Digest CUSTOMER = new Digest(1, 2);
    private static final CustomerHeader HEADER = CustomerHeader.getDefaultInstance();

    private final ShardThread shardThread = new ShardThread();
    private Path directory;

    @TempDir
    Path temporaryDirectory;

    @Override
    protected RecordStore createStore(long seed) {
        try {
            directory = Files.createTempDirectory(temporaryDirectory, "store");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return openStore();
    }

    @Override
    protected RecordStore reopenAfterCrash(RecordStore oldStore) {
        oldStore.close();
        return openStore();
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
        return Integer.getInteger("domicile.seedCount", 15);
    }

    @Test
    void purgeErasesCustomersThatSpanSeveralFiles() {
        try (RecordStore store = createStore(0)) {
            // Large enough for single-customer ranges, and for file boundaries inside the erased customers.
            for (int recordIndex = 0; recordIndex < 100; recordIndex++) {
                for (int index = 0; index < 6; index++) {
                    String marker = "<mark-" + index + ">";
                    StoredRecord record = createRecord(marker + recordIndex, marker.repeat(15_000));
                    store.apply(new Digest(index, 0), HEADER, false, List.of(record));
                }
            }
            awaitCallback(store::checkpoint);
            for (int index : List.of(2, 5, 0)) {
                byte[] marker = ("<mark-" + index + ">").getBytes(UTF_8);
                assertThat(containsBytes(marker)).isTrue();

                store.apply(
                        new Digest(index, 0),
                        HEADER.toBuilder().setGeneration(1).build(),
                        true,
                        List.of());
                awaitCallback(store::purge);

                assertThat(containsBytes(marker)).isFalse();
            }
            assertThat(store.getRecord(new Digest(3, 0), ByteString.copyFromUtf8("<mark-3>0")))
                    .isNotNull();
        }
    }

    @Test
    void sweepDeletesOnlyExpiredRecords() {
        try (RecordStore store = createStore(0)) {
            CustomerHeader header = HEADER.toBuilder().setWatermarkMillis(10).build();
            for (int index = 0; index < 200; index++) {
                StoredRecord record = createRecord("key-" + index, "value").toBuilder()
                        .setExpiresAtMillis(index == 0 ? 10 : 11)
                        .build();
                store.apply(CUSTOMER, header, false, List.of(record));
            }

            runUntil(() -> store.getRecord(CUSTOMER, ByteString.copyFromUtf8("key-0")) == null);

            assertThat(store.getRecord(CUSTOMER, ByteString.copyFromUtf8("key-1")))
                    .isNotNull();
        }
    }

    @Test
    void corruptReadThrowsAndDamageLastsUntilClearedAndCheckpointed() throws IOException {
        writeOneRecord();
        Path table = findFile("*.sst");
        byte[] bytes = Files.readAllBytes(table);
        bytes[bytes.length / 2] ^= 1;
        Files.write(table, bytes);
        try (RecordStore store = openStore()) {
            assertThatThrownBy(() -> store.getRecord(CUSTOMER, ByteString.copyFromUtf8("secret-key")))
                    .isInstanceOf(UncheckedIOException.class)
                    .hasMessageNotContaining("secret");
        }
        try (RecordStore store = openStore()) {
            assertThat(store.getHeader(CUSTOMER)).isNull();
            awaitCallback(store::checkpoint);
            store.clearDamage();
            assertThat(store.isDamaged()).isTrue();
        }
        try (RecordStore store = openStore()) {
            assertThat(store.isDamaged()).isTrue();
            store.clearDamage();
            awaitCallback(store::checkpoint);
            assertThat(store.isDamaged()).isFalse();
        }
        try (RecordStore store = openStore()) {
            assertThat(store.isDamaged()).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"*.sst", "MANIFEST-*", "CURRENT"})
    void missingFileIsDamage(String glob) throws IOException {
        writeOneRecord();
        Files.delete(findFile(glob));

        try (RecordStore store = openStore()) {
            assertThat(store.isDamaged()).isTrue();
            assertThat(store.getHeader(CUSTOMER)).isNull();
        }
    }

    @Test
    void truncatedManifestNeverLosesCheckpointSilently() throws IOException {
        int lossCount = 0;
        for (int removedBytes = 1; removedBytes < 180; removedBytes += 25) {
            writeOneRecord();
            Path manifest = findFile("MANIFEST-*");
            byte[] bytes = Files.readAllBytes(manifest);
            Files.write(manifest, Arrays.copyOf(bytes, bytes.length - removedBytes));

            try (RecordStore store = openStore()) {
                boolean lost = store.getHeader(CUSTOMER) == null;
                lossCount += lost ? 1 : 0;
                assertThat(store.isDamaged())
                        .as("%d bytes removed", removedBytes)
                        .isEqualTo(lost);
            }
        }
        assertThat(lossCount).isPositive();
    }

    @Test
    void lossOfAllDatabaseFilesIsDamage() throws IOException {
        writeOneRecord();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "{*.sst,*.log,MANIFEST-*,CURRENT}")) {
            for (Path file : files) {
                Files.delete(file);
            }
        }

        try (RecordStore store = openStore()) {
            assertThat(store.isDamaged()).isTrue();
        }
    }

    @Test
    void otherFormatVersionIsRefused() throws IOException {
        writeOneRecord();
        Files.move(directory.resolve("rocksdb-format-1"), directory.resolve("rocksdb-format-2"));

        assertThatThrownBy(this::openStore).hasMessageContaining("has format rocksdb-format-2");
    }

    private void writeOneRecord() {
        try (RecordStore store = createStore(0)) {
            store.apply(CUSTOMER, HEADER, false, List.of(createRecord("a", "value".repeat(2000))));
            store.apply(CUSTOMER, HEADER, false, List.of(createRecord("secret-key", "secret".repeat(10_000))));
            awaitCallback(store::checkpoint);
        }
    }

    private RecordStore openStore() {
        return RocksDbRecordStore.open(shardThread.openDisk(directory), MEMORY_BUDGET_BYTES);
    }

    private Path findFile(String glob) throws IOException {
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, glob)) {
            return files.iterator().next();
        }
    }
}
