package io.domicile.storage.segment.read;

import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.storage.ExtentBatch;
import io.domicile.storage.disk.WorkQueue;
import io.domicile.storage.segment.file.CorruptDataException;
import io.domicile.storage.segment.file.SegmentFiles;
import io.domicile.storage.segment.format.Address;
import io.domicile.storage.segment.format.Runs;
import io.domicile.storage.segment.index.ChangeBuffer;
import io.domicile.storage.segment.index.Customer;
import io.domicile.storage.segment.index.CustomerIndex;
import io.domicile.storage.segment.memtable.ExtentImage;
import io.domicile.storage.segment.run.ExtentSource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads and verifies the {@link ExtentImage}s of {@link ExtentBatch}es, on a thread of its own. */
public final class ExtentExporter implements AutoCloseable {
    /** One state of the extents of a customer, who is pinned. */
    private static final class Image {
        final Customer customer;
        final long[] addresses;
        final int lengthBytes;

        /** Empty unless the extents were read, and are intact. */
        final Slice bytes = new Slice();

        Image(Customer customer, int lengthBytes) {
            this.customer = customer;
            this.lengthBytes = lengthBytes;
            addresses = customer.extents;
        }
    }

    private final WorkQueue queue;
    private final SegmentFiles files;
    private final ExtentSource source;
    private final CustomerIndex index;
    private final ChangeBuffer buffer;
    private int runningReadCount;

    /** Takes ownership of {@code queue}. */
    public ExtentExporter(WorkQueue queue, SegmentFiles files, CustomerIndex index, ChangeBuffer buffer) {
        this.queue = queue;
        this.files = files;
        this.index = index;
        this.buffer = buffer;
        source = new ExtentSource(files);
    }

    public ExtentBatch createBatch() {
        return new Batch();
    }

    /** Runs {@code action} once the batches that are closed by now hold no contents. */
    public void runAfterReads(Runnable action) {
        if (runningReadCount == 0) {
            action.run();
        } else {
            queue.execute(() -> {}, action);
        }
    }

    @Override
    public void close() {
        queue.close();
    }

    private final class Batch implements ExtentBatch {
        private final List<@Nullable Image> imagesByIndex = new ArrayList<>();
        private final List<Image> images = new ArrayList<>();
        private int totalBytes;
        private boolean isClosed;

        @Override
        public int addCustomer(Digest digest, int maxBytes) {
            Customer customer = index.findVisible(digest);
            long lengthBytes = customer == null
                    ? 0
                    : Runs.sumBytes(customer.extents) + (long) ExtentImage.PREFIX_BYTES * customer.extents.length;
            if (customer == null || lengthBytes == 0 || lengthBytes > maxBytes) {
                imagesByIndex.add(null);
                return 0;
            }
            customer.addPin();
            images.add(new Image(customer, (int) lengthBytes));
            imagesByIndex.add(images.getLast());
            totalBytes += (int) lengthBytes;
            return (int) lengthBytes;
        }

        @Override
        public void startRead(Runnable onRead) {
            runningReadCount++;
            queue.execute(this::readImages, () -> {
                runningReadCount--;
                if (!isClosed) {
                    onRead.run();
                }
            });
        }

        /** An extent is overwritten only after its customer has dropped it, so unchanged addresses prove that the read was valid. */
        @Override
        @SuppressWarnings("ReferenceEquality") // Each change of the runs replaces the array, and addresses are reused.
        public int tryWriteRecords(int customerIndex, ProtoWriter target) {
            Image image = imagesByIndex.get(customerIndex);
            if (image == null
                    || image.bytes.isEmpty()
                    || image.customer.extents != image.addresses
                    || image.customer.isDamaged()
                    || !buffer.hasFewChanges(image.customer)) {
                return 0;
            }
            target.writeRawBytes(image.bytes);
            buffer.visitChanges(image.customer, mutation -> mutation.writeTo(target, Change.MUTATIONS_FIELD_NUMBER));
            return image.lengthBytes;
        }

        @Override
        public void close() {
            isClosed = true;
            images.forEach(image -> index.removePin(image.customer));
        }

        private void readImages() {
            if (source.hasMissed()) {
                for (Image image : images) {
                    for (long address : image.addresses) {
                        files.startLoad(address, 0, Address.getLength(address));
                    }
                }
            }
            byte[] array = new byte[totalBytes];
            int offset = 0;
            for (Image image : images) {
                Slice target = new Slice().wrap(array, offset, image.lengthBytes);
                files.runIfReadable(image.addresses, () -> readImage(image, target));
                offset += image.lengthBytes;
            }
        }

        private void readImage(Image image, Slice target) {
            Slice extent = new Slice().wrap(target.getArray(), target.getOffset(), 0);
            try {
                for (long address : image.addresses) {
                    int offset = extent.getEndOffset();
                    ExtentImage.writePrefix(address, target.getArray(), offset);
                    extent.wrap(target.getArray(), offset + ExtentImage.PREFIX_BYTES, Address.getLength(address));
                    source.readBytes(address, 0, extent);
                }
            } catch (CorruptDataException _) {
                // The scan that replaces this read fails too, and marks the customer.
                return;
            }
            if (ExtentImage.isIntact(target, image.customer.getDigest())) {
                image.bytes.wrap(target);
            }
        }
    }
}
