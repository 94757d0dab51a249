package io.domicile.server.warmup;

import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.DiskFile;
import io.domicile.storage.disk.WorkQueue;
import io.domicile.storage.wal.LogSettings;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A bounded disk on the heap, whose queues run on the one thread that uses it. */
final class MemoryDisk implements Disk {
    private static final long CAPACITY_BYTES = 32 << 20;

    private final Map<String, MemoryFile> files = new TreeMap<>();
    private final Executor executor;

    MemoryDisk(Executor executor) {
        this.executor = executor;
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public boolean allocateFile(String name, long sizeBytes) {
        if (sizeBytes > getUsableBytes()) {
            return false;
        }
        MemoryFile file = files.computeIfAbsent(name, _ -> new MemoryFile());
        file.bytes = Arrays.copyOf(file.bytes, Math.max(file.bytes.length, (int) sizeBytes));
        return true;
    }

    @Override
    public DiskFile openFile(String name) {
        return Objects.requireNonNull(files.get(name), name);
    }

    @Override
    public DiskFile openDirectFile(String name) {
        return openFile(name);
    }

    @Override
    public void deleteFile(String name) {
        files.remove(name);
    }

    @Override
    public void renameFile(String oldName, String newName) {
        files.put(newName, Objects.requireNonNull(files.remove(oldName), oldName));
    }

    @Override
    public void syncDirectory() {}

    @Override
    public long getUsableBytes() {
        return CAPACITY_BYTES
                - files.values().stream().mapToLong(MemoryFile::getSizeBytes).sum();
    }

    @Override
    public int getBlockBytes() {
        return LogSettings.DEFAULT.blockBytes();
    }

    @Override
    public WorkQueue openQueue(String name) {
        return new WorkQueue() {
            @Override
            public <T> void submit(Supplier<T> task, Consumer<T> onCompleted) {
                executor.execute(() -> onCompleted.accept(task.get()));
            }

            @Override
            public void close() {}
        };
    }

    private static final class MemoryFile implements DiskFile {
        private byte[] bytes = new byte[0];

        @Override
        public long getSizeBytes() {
            return bytes.length;
        }

        @Override
        public void read(long offset, ByteBuffer target) {
            target.put(bytes, (int) offset, target.remaining());
        }

        @Override
        public void readFromDevice(long offset, ByteBuffer target) {
            read(offset, target);
        }

        @Override
        public void write(long offset, ByteBuffer source) {
            source.get(bytes, (int) offset, source.remaining());
        }

        @Override
        public void writeZeros(long offset, long lengthBytes) {
            Arrays.fill(bytes, (int) offset, (int) (offset + lengthBytes), (byte) 0);
        }

        @Override
        public void sync() {}

        @Override
        public void close() {}
    }
}
