package io.domicile.storage.disk;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** One process's view of a directory of a {@link SimulatedDisk}. It is unusable once that process has ended. */
final class SimulatedDirectory implements Disk {
    private static final int CHECKS_PER_CACHE_MISS = 37;

    private final SimulatedDisk device;
    private final String directory;
    private final int processId;
    private final Executor completionExecutor;
    private final Consumer<Throwable> fatalErrorHandler;

    SimulatedDirectory(
            SimulatedDisk device,
            String directory,
            Executor completionExecutor,
            Consumer<Throwable> fatalErrorHandler) {
        this.device = device;
        this.directory = directory + "/";
        this.processId = device.getProcessId();
        this.completionExecutor = completionExecutor;
        this.fatalErrorHandler = fatalErrorHandler;
    }

    @Override
    public List<String> listFiles() {
        return getFileSystem().getFiles().keySet().stream()
                .filter(path -> path.startsWith(directory))
                .map(path -> path.substring(directory.length()))
                .toList();
    }

    @Override
    public boolean allocateFile(String name, long sizeBytes) {
        SimulatedFileSystem fileSystem = getFileSystem();
        SimulatedFile existingFile = fileSystem.getFiles().get(directory + name);
        if (sizeBytes - (existingFile == null ? 0 : existingFile.getSizeBytes()) > getUsableBytes()) {
            return false;
        }
        device.beginMutation();
        if (existingFile == null) {
            fileSystem.changeEntry(directory, null, directory + name);
        }
        SimulatedFile file = fileSystem.getFile(directory + name);
        file.extend(Math.toIntExact(sizeBytes));
        device.beginSync();
        file.sync();
        return true;
    }

    @Override
    public DiskFile openFile(String name) {
        return new FileHandle(directory + name, 1);
    }

    @Override
    public DiskFile openDirectFile(String name) {
        return new FileHandle(directory + name, device.getSectorBytes());
    }

    @Override
    public void deleteFile(String name) {
        device.beginMutation();
        getFileSystem().changeEntry(directory, directory + name, null);
    }

    @Override
    public void renameFile(String oldName, String newName) {
        device.beginMutation();
        getFileSystem().changeEntry(directory, directory + oldName, directory + newName);
    }

    @Override
    public void syncDirectory() {
        device.beginSync();
        getFileSystem().syncDirectory(directory);
    }

    @Override
    public long getUsableBytes() {
        return device.getUsableBytes();
    }

    @Override
    public int getBlockBytes() {
        return device.getSectorBytes();
    }

    @Override
    public WorkQueue openQueue(String name) {
        return new SimulatedWorkQueue(device, completionExecutor, fatalErrorHandler);
    }

    private SimulatedFileSystem getFileSystem() {
        checkProcessAlive();
        return device.getFileSystem();
    }

    private void checkProcessAlive() {
        if (processId != device.getProcessId()) {
            throw new IllegalStateException("Directory " + directory + " was opened by a process that has ended");
        }
    }

    private final class FileHandle implements DiskFile {
        private final String path;
        private final SimulatedFile file;
        private final int alignmentBytes;
        private boolean closed;
        private int checkCount;

        FileHandle(String path, int alignmentBytes) {
            this.path = path;
            this.file = getFileSystem().getFile(path);
            this.alignmentBytes = alignmentBytes;
        }

        @Override
        public long getSizeBytes() {
            return file.getSizeBytes();
        }

        @Override
        public void read(long offset, ByteBuffer target) {
            checkAccess(offset, target.remaining());
            if (offset + target.remaining() > file.getSizeBytes()) {
                throw new UncheckedIOException(new EOFException("Read at offset " + offset + " passes the file's end"));
            }
            if (!file.isReadable((int) offset, (int) offset + target.remaining())) {
                throw new UnreadableRangeException(
                        path, offset, target.remaining(), new IOException("Simulated read error"));
            }
            file.read((int) offset, target);
        }

        @Override
        public void readFromDevice(long offset, ByteBuffer target) {
            read(offset, target);
        }

        /** Misses at a fixed interval, so that the seed's random numbers do not depend on it. */
        @Override
        public boolean isCached(long offset, int lengthBytes) {
            return ++checkCount % CHECKS_PER_CACHE_MISS != 0;
        }

        @Override
        public void write(long offset, ByteBuffer source) {
            checkAccess(offset, source.remaining());
            Objects.checkFromIndexSize(offset, source.remaining(), file.getSizeBytes());
            checkPartialSectorsReadable((int) offset, (int) offset + source.remaining());
            device.beginMutation();
            file.write((int) offset, source);
        }

        @Override
        public void writeZeros(long offset, long lengthBytes) {
            write(offset, ByteBuffer.allocate(Math.toIntExact(lengthBytes)));
        }

        @Override
        public void sync() {
            checkAccess(0, 0);
            device.beginSync();
            file.sync();
        }

        @Override
        public void close() {
            closed = true;
        }

        /** The page cache has to read a sector of which a write covers only a part. */
        private void checkPartialSectorsReadable(int fromOffset, int toOffset) {
            int sectorBytes = device.getSectorBytes();
            if (fromOffset < toOffset
                    && (!file.isReadable(fromOffset / sectorBytes * sectorBytes, fromOffset)
                            || !file.isReadable(toOffset, Math.ceilDiv(toOffset, sectorBytes) * sectorBytes))) {
                throw new UncheckedIOException(
                        new IOException("Simulated failure of a write to a part of an unreadable sector of " + path));
            }
        }

        private void checkAccess(long offset, int lengthBytes) {
            checkProcessAlive();
            if (closed) {
                throw new IllegalStateException("The file is closed");
            }
            if (offset % alignmentBytes != 0 || lengthBytes % alignmentBytes != 0) {
                throw new IllegalArgumentException(
                        "Offset " + offset + " or length " + lengthBytes + " is not a multiple of " + alignmentBytes);
            }
        }
    }
}
