package io.domicile.server;

import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.DiskFile;
import io.domicile.storage.disk.WorkQueue;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Records the unsynced writes to a real directory, so that it can capture the files that a power cut would leave.
 * Creations, renames and deletions count as durable at once.
 */
final class RecordingDisk implements Disk {
    private static final int SECTOR_BYTES = 512;

    /** Long enough that most power cuts interrupt a sync. */
    private static final Duration MAX_SYNC_DURATION = Duration.ofMillis(10);

    /** The contents of a sector before the write with {@code writeNumber}. */
    private record UndoRecord(long writeNumber, int offset, byte[] oldBytes) {}

    private final Disk disk;
    private final Object syncLock;
    private final Object mutationLock;
    private final Map<String, List<UndoRecord>> undoLogsByFile = new HashMap<>();
    private final Map<String, ByteBuffer> imagesByFile = new HashMap<>();
    private long writeCount;

    /** The monitor of {@code syncLock} blocks the end of every sync, and that of {@code mutationLock} every change. */
    RecordingDisk(Disk disk, Object syncLock, Object mutationLock) {
        this.disk = disk;
        this.syncLock = syncLock;
        this.mutationLock = mutationLock;
    }

    /** Copies the files to memory, and reverts each unsynced write of a sector for which {@code losesSector} is true. */
    void captureImage(BooleanSupplier losesSector) {
        synchronized (mutationLock) {
            for (String name : disk.listFiles()) {
                try (DiskFile file = disk.openFile(name)) {
                    ByteBuffer image = ByteBuffer.allocate(Math.toIntExact(file.getSizeBytes()));
                    file.read(0, image);
                    for (UndoRecord record : getUndoLog(name).reversed()) {
                        if (losesSector.getAsBoolean()) {
                            image.put(record.offset(), record.oldBytes());
                        }
                    }
                    imagesByFile.put(name, image.clear());
                }
            }
        }
    }

    /** Replaces the files with the captured ones. The node must have stopped. */
    void restoreImage() {
        disk.listFiles().forEach(disk::deleteFile);
        imagesByFile.forEach((name, image) -> {
            if (!disk.reserveFile(name, image.capacity())) {
                throw new IllegalStateException("no space for " + image.capacity() + " bytes of file " + name);
            }
            try (DiskFile file = disk.openFile(name)) {
                file.write(0, image);
            }
        });
        imagesByFile.clear();
    }

    @Override
    public List<String> listFiles() {
        return disk.listFiles();
    }

    @Override
    public boolean allocateFile(String name, long sizeBytes) {
        synchronized (mutationLock) {
            // Both variants sync the file, and this one holds the lock for less time.
            getUndoLog(name).clear();
            return disk.reserveFile(name, sizeBytes);
        }
    }

    @Override
    public DiskFile openFile(String name) {
        return new RecordingFile(disk.openFile(name), getUndoLog(name));
    }

    /** Uses the page cache, so that no thread holds the lock while it waits for the device. */
    @Override
    public DiskFile openDirectFile(String name) {
        return openFile(name);
    }

    @Override
    public void deleteFile(String name) {
        synchronized (mutationLock) {
            disk.deleteFile(name);
            undoLogsByFile.remove(name);
        }
    }

    @Override
    public void renameFile(String oldName, String newName) {
        synchronized (mutationLock) {
            disk.renameFile(oldName, newName);
            undoLogsByFile.put(newName, getUndoLog(oldName));
            undoLogsByFile.remove(oldName);
        }
    }

    @Override
    public void syncDirectory() {
        disk.syncDirectory();
    }

    @Override
    public long getUsableBytes() {
        return disk.getUsableBytes();
    }

    @Override
    public int getBlockBytes() {
        return disk.getBlockBytes();
    }

    @Override
    public WorkQueue openQueue(String name) {
        return disk.openQueue(name);
    }

    private List<UndoRecord> getUndoLog(String name) {
        synchronized (mutationLock) {
            return undoLogsByFile.computeIfAbsent(name, _ -> new ArrayList<>());
        }
    }

    private final class RecordingFile implements DiskFile {
        private final DiskFile file;
        private final List<UndoRecord> undoLog;

        RecordingFile(DiskFile file, List<UndoRecord> undoLog) {
            this.file = file;
            this.undoLog = undoLog;
        }

        @Override
        public long getSizeBytes() {
            return file.getSizeBytes();
        }

        @Override
        public void read(long offset, ByteBuffer target) {
            file.read(offset, target);
        }

        @Override
        public void readFromDevice(long offset, ByteBuffer target) {
            file.read(offset, target);
        }

        @Override
        public void write(long offset, ByteBuffer source) {
            synchronized (mutationLock) {
                writeCount++;
                long sizeBytes = file.getSizeBytes();
                long endOffset = offset + source.remaining();
                for (long sectorOffset = offset - offset % SECTOR_BYTES;
                        sectorOffset < endOffset;
                        sectorOffset += SECTOR_BYTES) {
                    byte[] oldBytes = new byte[(int) Math.min(SECTOR_BYTES, sizeBytes - sectorOffset)];
                    file.read(sectorOffset, ByteBuffer.wrap(oldBytes));
                    undoLog.add(new UndoRecord(writeCount, Math.toIntExact(sectorOffset), oldBytes));
                }
                file.write(offset, source);
            }
        }

        @Override
        public void writeZeros(long offset, long lengthBytes) {
            write(offset, ByteBuffer.allocate(Math.toIntExact(lengthBytes)));
        }

        /** Covers only the writes that precede its start. */
        @Override
        public void sync() {
            long lastWriteNumber;
            synchronized (mutationLock) {
                lastWriteNumber = writeCount;
            }
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(MAX_SYNC_DURATION.toNanos()));
            synchronized (syncLock) {
                synchronized (mutationLock) {
                    undoLog.removeIf(record -> record.writeNumber() <= lastWriteNumber);
                }
            }
        }

        @Override
        public void close() {
            file.close();
        }
    }
}
