package io.domicile.server.net;

import static java.util.Objects.requireNonNull;

import io.domicile.protocol.codec.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Passes sections of connections of type {@code C} from one thread to one other. The consumer zeroes each section. */
final class SectionRing<C> {
    interface Receiver<C> {
        /** {@code body} is valid during the call. */
        void receiveSection(C connection, long header, Slice body);
    }

    static final int SLOT_COUNT = 1 << 13;
    private static final int FIELDS_PER_SLOT = 4;
    private static final int HEADER_FIELD = 0;
    private static final int POSITION_FIELD = 1;
    private static final int LENGTH_FIELD = 2;
    private static final int NANOS_FIELD = 3;

    private final int capacityBytes;

    /** Allocated for the first section, which also publishes it to the consumer. */
    private byte[] bytes = new byte[0];

    private final AtomicLong producedCount = new AtomicLong();
    private final long[] fields = new long[SLOT_COUNT * FIELDS_PER_SLOT];
    private final AtomicLong consumedCount = new AtomicLong();
    private final List<@Nullable C> connections = new ArrayList<>(Collections.<@Nullable C>nCopies(SLOT_COUNT, null));
    private final Slice body = new Slice();

    /** Only the producer uses it. It restarts at 0 when the ring is empty, so that few cache lines are in use. */
    private long writePosition;

    SectionRing(int capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Copies {@code section}, or returns false if the ring is full. */
    boolean tryAddSection(C connection, long header, Slice section) {
        long index = producedCount.getPlain();
        if (bytes.length == 0) {
            bytes = new byte[capacityBytes];
        }
        long oldestIndex = consumedCount.get();
        int length = section.getLength();
        long position = index == oldestIndex ? 0 : writePosition;
        int offset = (int) (position % bytes.length);
        if (offset + length > bytes.length) {
            position += bytes.length - offset;
            offset = 0;
        }
        long oldestPosition = index == oldestIndex ? 0 : fields[getFieldOffset(oldestIndex) + POSITION_FIELD];
        if (index - oldestIndex == SLOT_COUNT || position + length - oldestPosition > bytes.length) {
            return false;
        }
        section.copyTo(bytes, offset);
        int fieldOffset = getFieldOffset(index);
        fields[fieldOffset + HEADER_FIELD] = header;
        fields[fieldOffset + POSITION_FIELD] = position;
        fields[fieldOffset + LENGTH_FIELD] = length;
        fields[fieldOffset + NANOS_FIELD] = System.nanoTime();
        connections.set(fieldOffset / FIELDS_PER_SLOT, connection);
        writePosition = position + length;
        producedCount.set(index + 1);
        return true;
    }

    /** Consumes sections until they exceed {@code maxBytes}, and returns their number. */
    int drainSections(int maxBytes, Receiver<C> receiver) {
        long startIndex = consumedCount.getPlain();
        long endIndex = producedCount.get();
        long index = startIndex;
        for (int byteCount = 0; index < endIndex && byteCount < maxBytes; index++) {
            int fieldOffset = getFieldOffset(index);
            int offset = (int) (fields[fieldOffset + POSITION_FIELD] % bytes.length);
            int length = (int) fields[fieldOffset + LENGTH_FIELD];
            C connection = requireNonNull(connections.set(fieldOffset / FIELDS_PER_SLOT, null));
            receiver.receiveSection(connection, fields[fieldOffset + HEADER_FIELD], body.wrap(bytes, offset, length));
            Arrays.fill(bytes, offset, offset + length, (byte) 0);
            byteCount += length;
        }
        body.clear();
        consumedCount.set(index);
        return (int) (index - startIndex);
    }

    long getProducedCount() {
        return producedCount.get();
    }

    long getConsumedCount() {
        return consumedCount.get();
    }

    boolean isEmpty() {
        return consumedCount.get() == producedCount.get();
    }

    /** Returns the age of the oldest section, or 0. The producer or the consumer may call it. */
    long getPendingMillis() {
        long oldestIndex = consumedCount.get();
        return oldestIndex == producedCount.get()
                ? 0
                : TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - fields[getFieldOffset(oldestIndex) + NANOS_FIELD]);
    }

    private static int getFieldOffset(long index) {
        return (int) (index & (SLOT_COUNT - 1)) * FIELDS_PER_SLOT;
    }
}
