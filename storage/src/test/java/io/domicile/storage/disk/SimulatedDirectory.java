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
        if (sizeBytes - (existingFile == null ? 0 : existingFile.getSizeBytes()) > getUsableBytes()
                || (existingFile == null && !device.hasFreeInode())) {
            return false;
        }
        device.beginMutation();
        if (existingFile == null) {
            fileSystem.changeEntry(directory, null, directory + name);
        }
        SimulatedFile file = fileSystem.getFile(directory + name);
        file.extend(Math.toIntExact(sizeBytes));
        device.syncFile(file, false);
        return true;
    }

    @Override
    public DiskFile openFile(String name) {
        return new FileHandle(directory + name, false);
    }

    @Override
    public DiskFile openDirectFile(String name) {
        return new FileHandle(directory + name, true);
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
        device.beginDirectorySync();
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
        return new SimulatedWorkQueue(name, device, completionExecutor, fatalErrorHandler);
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

    private final class FileHandle extends RetryingReader implements DiskFile {
        private final String path;
        private final SimulatedFile file;
        private final boolean direct;
        private boolean closed;
        private int checkCount;

        FileHandle(String path, boolean direct) {
            this.path = path;
            this.file = getFileSystem().getFile(path);
            this.direct = direct;
        }

        @Override
        public long getSizeBytes() {
            return file.getSizeBytes();
        }

        @Override
        public void read(long offset, ByteBuffer target) {
            checkRead(offset, target.remaining());
            if (direct) {
                file.readFromDevice((int) offset, target);
            } else {
                file.read((int) offset, target);
            }
        }

        @Override
        public void readFromDevice(long offset, ByteBuffer target) {
            checkRead(offset, target.remaining());
            file.readFromDevice((int) offset, target);
        }

        /** Misses at a fixed interval, so that the seed's random numbers do not depend on it. */
        @Override
        public boolean isCached(long offset, int lengthBytes) {
            return ++checkCount % CHECKS_PER_CACHE_MISS != 0;
        }

        @Override
        public void write(long offset, ByteBuffer source) {
            checkOpen();
            int sectorBytes = device.getSectorBytes();
            if (direct && (offset % sectorBytes != 0 || source.remaining() % sectorBytes != 0)) {
                throw new IllegalArgumentException("Offset " + offset + " or length " + source.remaining()
                        + " is not a multiple of " + sectorBytes);
            }
            Objects.checkFromIndexSize(offset, source.remaining(), file.getSizeBytes());
            device.beginMutation();
            file.write((int) offset, source, sectorBytes);
        }

        @Override
        public void writeZeros(long offset, long lengthBytes) {
            write(offset, ByteBuffer.allocate(Math.toIntExact(lengthBytes)));
        }

        @Override
        public void sync() {
            checkOpen();
            device.syncFile(file, direct);
        }

        @Override
        public void close() {
            closed = true;
        }

        private void checkRead(long offset, int lengthBytes) {
            checkOpen();
            if (offset + lengthBytes > file.getSizeBytes()) {
                throw new UncheckedIOException(new EOFException("Read at offset " + offset + " passes the file's end"));
            }
            try {
                attemptRead(offset, lengthBytes);
            } catch (IOException _) {
                retryRead(path, offset, lengthBytes, () -> attemptRead(offset, lengthBytes));
            }
        }

        private void attemptRead(long offset, int lengthBytes) throws IOException {
            device.beginRead();
            if (!file.isReadable((int) offset, (int) offset + lengthBytes)) {
                throw new IOException(Errno.EIO.getMessage());
            }
        }

        @Override
        int getBlockBytes() {
            return device.getSectorBytes();
        }

        @Override
        boolean probeBlock(long blockOffset) {
            try {
                attemptRead(blockOffset, getBlockBytes());
                // A real probe opens the file again, by the path that it had when it was first opened.
                return getFileSystem().getFiles().containsKey(path);
            } catch (IOException _) {
                return false;
            }
        }

        /** A simulated file operation takes no time. */
        @Override
        void delayRetry(long delayMillis) {}

        private void checkOpen() {
            checkProcessAlive();
            if (closed) {
                throw new IllegalStateException("The file is closed");
            }
        }
    }
}
