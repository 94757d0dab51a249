package io.domicile.testing.simulation;

import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.DiskFile;
import io.domicile.storage.disk.WorkQueue;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;

/** Shows the bytes of every write, decoded as ISO 8859-1, to {@code observer}, and runs {@code onRead} at each read. */
record ObservedDisk(Disk delegate, Consumer<String> observer, Runnable onRead) implements Disk {
    private record ObservedFile(DiskFile delegate, Consumer<String> observer, Runnable onRead) implements DiskFile {
        @Override
        public void write(long offset, ByteBuffer source) {
            byte[] bytes = new byte[source.remaining()];
            source.get(source.position(), bytes);
            observer.accept(new String(bytes, StandardCharsets.ISO_8859_1));
            delegate.write(offset, source);
        }

        @Override
        public long getSizeBytes() {
            return delegate.getSizeBytes();
        }

        @Override
        public void read(long offset, ByteBuffer target) {
            onRead.run();
            delegate.read(offset, target);
        }

        @Override
        public void readFromDevice(long offset, ByteBuffer target) {
            onRead.run();
            delegate.readFromDevice(offset, target);
        }

        @Override
        public boolean isCached(long offset, int lengthBytes) {
            return delegate.isCached(offset, lengthBytes);
        }

        @Override
        public void writeZeros(long offset, long lengthBytes) {
            delegate.writeZeros(offset, lengthBytes);
        }

        @Override
        public void sync() {
            delegate.sync();
        }

        @Override
        public void close() {
            delegate.close();
        }
    }

    @Override
    public DiskFile openFile(String name) {
        return new ObservedFile(delegate.openFile(name), observer, onRead);
    }

    @Override
    public DiskFile openDirectFile(String name) {
        return new ObservedFile(delegate.openDirectFile(name), observer, onRead);
    }

    @Override
    public List<String> listFiles() {
        return delegate.listFiles();
    }

    @Override
    public boolean allocateFile(String name, long sizeBytes) {
        return delegate.allocateFile(name, sizeBytes);
    }

    @Override
    public void deleteFile(String name) {
        delegate.deleteFile(name);
    }

    @Override
    public void renameFile(String oldName, String newName) {
        delegate.renameFile(oldName, newName);
    }

    @Override
    public void syncDirectory() {
        delegate.syncDirectory();
    }

    @Override
    public long getUsableBytes() {
        return delegate.getUsableBytes();
    }

    @Override
    public int getBlockBytes() {
        return delegate.getBlockBytes();
    }

    @Override
    public WorkQueue openQueue(String name) {
        return delegate.openQueue(name);
    }
}
