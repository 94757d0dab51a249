package io.domicile.storage.rocksdb;

import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.storage.disk.DiskFile;
import io.domicile.storage.disk.FileDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * An open RocksDB instance that never uses its own write-ahead log, and the marker files that track its damage. Any
 * thread may call it. RocksDB cannot tell which customers a corrupt file held, so damage drops them all.
 */
final class Database implements AutoCloseable {
    private static final String FORMAT_PREFIX = "rocksdb-format-";
    /** Names the format version, and holds the number of the last completed flush. */
    private static final String FLUSH_FILE = FORMAT_PREFIX + 1;
    /** The files must be dropped at the next open. */
    private static final String CORRUPT_MARKER = "corrupt";
    /** The files were dropped, and the shard has not yet repaired that. */
    private static final String DAMAGED_MARKER = "damaged";

    private static final Pattern DATABASE_FILE_PATTERN =
            Pattern.compile(FLUSH_FILE + "|CURRENT|MANIFEST-\\d+|\\d+\\.(sst|log)");

    interface Operation<T> {
        T run(RocksDB rocks) throws RocksDBException, InvalidProtocolBufferException;
    }

    interface BatchBuilder {
        void addChanges(WriteBatch batch) throws RocksDBException;
    }

    interface EntryVisitor {
        /** Returns false to end the scan. */
        boolean visitEntry(byte[] key, byte[] value) throws InvalidProtocolBufferException;
    }

    private final FileDisk disk;
    private final DatabaseOptions options;
    private final RocksDB rocks;
    private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
    private long flushNumber;

    private Database(FileDisk disk, DatabaseOptions options, RocksDB rocks, long flushNumber) {
        this.flushNumber = flushNumber;
        this.disk = disk;
        this.options = options;
        this.rocks = rocks;
    }

    static Database open(FileDisk disk, long memtableBytes, long blockCacheBytes) {
        List<String> fileNames = disk.listFiles();
        for (String name : fileNames) {
            if (name.startsWith(FORMAT_PREFIX) && !name.equals(FLUSH_FILE)) {
                throw new IllegalStateException("The record store in " + disk.getDirectory() + " has format " + name
                        + ", but this release reads only " + FLUSH_FILE);
            }
        }
        if (fileNames.contains(CORRUPT_MARKER)) {
            dropFiles(disk);
        }
        RocksDB.loadLibrary();
        DatabaseOptions options = new DatabaseOptions(memtableBytes, blockCacheBytes);
        try {
            return openOrRecreate(disk, options);
        } catch (RocksDBException e) {
            options.close();
            throw describeFailure(disk, e);
        }
    }

    private static Database openOrRecreate(FileDisk disk, DatabaseOptions options) throws RocksDBException {
        try {
            return openIntact(disk, options);
        } catch (RocksDBException e) {
            if (!isDataLoss(e)) {
                throw e;
            }
            dropFiles(disk);
            return openIntact(disk, options);
        }
    }

    /** RocksDB opens an empty or older set of files without an error. The flush number exposes that. */
    private static Database openIntact(FileDisk disk, DatabaseOptions options) throws RocksDBException {
        createFile(disk, FLUSH_FILE, Long.BYTES);
        ByteBuffer expectedNumber = ByteBuffer.allocate(Long.BYTES);
        try (DiskFile file = disk.openFile(FLUSH_FILE)) {
            file.read(0, expectedNumber);
        }
        RocksDB rocks = RocksDB.open(options.getOptions(), disk.getDirectory().toString());
        try {
            byte[] value = rocks.get(Keys.FLUSH_NUMBER);
            long flushNumber = value == null ? 0 : ByteBuffer.wrap(value).getLong();
            if (flushNumber < expectedNumber.getLong(0)) {
                throw new RocksDBException(
                        "flush " + expectedNumber.getLong(0) + " is missing",
                        new Status(Status.Code.Corruption, Status.SubCode.None, null));
            }
            return new Database(disk, options, rocks, flushNumber);
        } catch (RocksDBException e) {
            rocks.close();
            throw e;
        }
    }

    private static void dropFiles(FileDisk disk) {
        createFile(disk, CORRUPT_MARKER, 0);
        disk.listFiles().stream()
                .filter(DATABASE_FILE_PATTERN.asMatchPredicate())
                .forEach(disk::deleteFile);
        disk.syncDirectory();
        disk.renameFile(CORRUPT_MARKER, DAMAGED_MARKER);
        disk.syncDirectory();
    }

    private static void createFile(FileDisk disk, String name, long sizeBytes) {
        if (!disk.allocateFile(name, sizeBytes)) {
            throw new UncheckedIOException(new IOException(
                    "No space is left for " + disk.getDirectory().resolve(name)));
        }
        disk.syncDirectory();
    }

    boolean hasDamageMarker() {
        return disk.listFiles().contains(DAMAGED_MARKER);
    }

    void removeDamageMarker() {
        disk.deleteFile(DAMAGED_MARKER);
        disk.syncDirectory();
    }

    /** Runs an operation. If it meets corrupt data, the next open reports damage. */
    <T> T runOperation(Operation<T> operation) {
        try {
            return operation.run(rocks);
        } catch (RocksDBException | InvalidProtocolBufferException e) {
            if (!(e instanceof RocksDBException rocksFailure) || isDataLoss(rocksFailure)) {
                createFile(disk, CORRUPT_MARKER, 0);
            }
            throw describeFailure(disk, e);
        }
    }

    byte @Nullable [] getValue(byte[] key) {
        return runOperation(_ -> rocks.get(key));
    }

    /** Applies changes atomically, and returns their size. */
    long writeBatch(BatchBuilder builder) {
        return runOperation(_ -> {
            try (WriteBatch batch = new WriteBatch()) {
                builder.addChanges(batch);
                rocks.write(writeOptions, batch);
                return batch.getDataSize();
            }
        });
    }

    /** Visits the entries from {@code startKey} inclusive to {@code endKey} exclusive. */
    void scanRange(byte[] startKey, byte[] endKey, boolean reverse, EntryVisitor visitor) {
        runOperation(_ -> {
            try (Slice lowerBound = new Slice(startKey);
                    Slice upperBound = new Slice(endKey);
                    ReadOptions readOptions =
                            new ReadOptions().setIterateLowerBound(lowerBound).setIterateUpperBound(upperBound);
                    RocksIterator iterator = rocks.newIterator(readOptions)) {
                Runnable seek = reverse ? iterator::seekToLast : iterator::seekToFirst;
                Runnable advance = reverse ? iterator::prev : iterator::next;
                seek.run();
                while (iterator.isValid() && visitor.visitEntry(iterator.key(), iterator.value())) {
                    advance.run();
                }
                iterator.status();
                return true;
            }
        });
    }

    void scanTable(byte table, EntryVisitor visitor) {
        scanRange(new byte[] {table}, Keys.getPrefixEnd(table), false, visitor);
    }

    /** Makes every earlier write durable, blocking, and always edits the MANIFEST. Only one thread calls it. */
    void flushMemtables() {
        byte[] number = ByteBuffer.allocate(Long.BYTES).putLong(++flushNumber).array();
        writeBatch(batch -> batch.put(Keys.FLUSH_NUMBER, number));
        runOperation(_ -> {
            try (FlushOptions flushOptions = new FlushOptions()) {
                rocks.flush(flushOptions.setWaitForFlush(true).setAllowWriteStall(true));
                return true;
            }
        });
        try (DiskFile file = disk.openFile(FLUSH_FILE)) {
            file.write(0, ByteBuffer.wrap(number));
            file.sync();
        }
    }

    /** Makes a flush or compaction that is in progress fail soon. */
    void cancelBackgroundWork() {
        rocks.cancelAllBackgroundWork(false);
    }

    @Override
    public void close() {
        rocks.close();
        writeOptions.close();
        options.close();
    }

    private static boolean isDataLoss(RocksDBException failure) {
        Status status = failure.getStatus();
        // The Java binding has no code for a missing file.
        return (status != null && status.getCode() == Status.Code.Corruption)
                || String.valueOf(failure.getMessage()).contains("No such file or directory");
    }

    private static UncheckedIOException describeFailure(FileDisk disk, Exception cause) {
        return new UncheckedIOException(new IOException(
                "The record store in " + disk.getDirectory() + " failed: " + cause.getMessage(), cause));
    }
}
