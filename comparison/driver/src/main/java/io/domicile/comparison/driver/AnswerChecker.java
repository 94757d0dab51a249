package io.domicile.comparison.driver;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Generates values and checks every read, without version numbers from the store. Not thread-safe.
 *
 * <p>Write ids increase in start order. A read is stale if the write that it returns had completed before the start of
 * another write of the key that was acknowledged or observed before the read started. This is a necessary condition of
 * linearizability; the order of overlapping writes is not checked.
 */
final class AnswerChecker {
    static final int VALUE_BYTES = 256;

    private static final int PENDING = Integer.MAX_VALUE;

    /** By key index: the highest write id that was acknowledged or observed. */
    private final int[] visibleWriteIds;

    /** By write id: the value of {@link #nextWriteId} at its completion, or {@link #PENDING}. */
    private int[] completionTimes = new int[1024];

    private int nextWriteId;

    AnswerChecker(int keyCount) {
        visibleWriteIds = new int[keyCount];
    }

    /** Returns the incompressible value that write {@code writeId} stores under {@code keyIndex}. */
    static byte[] createValue(int keyIndex, int writeId) {
        ByteBuffer value = ByteBuffer.allocate(VALUE_BYTES).putInt(writeId).putInt(keyIndex);
        SplittableRandom random = new SplittableRandom(value.getLong(0));
        while (value.hasRemaining()) {
            value.putLong(random.nextLong());
        }
        return value.array();
    }

    /** Returns the id of a new write. */
    int startWrite() {
        if (nextWriteId == completionTimes.length) {
            completionTimes = Arrays.copyOf(completionTimes, 2 * nextWriteId);
        }
        completionTimes[nextWriteId] = PENDING;
        return nextWriteId++;
    }

    void completeWrite(int keyIndex, int writeId) {
        completionTimes[writeId] = nextWriteId;
        markVisible(keyIndex, writeId);
    }

    /** Returns the {@code visibleWriteId} to pass to {@link #checkRead} for a read that starts now. */
    int startRead(int keyIndex) {
        return visibleWriteIds[keyIndex];
    }

    /** Throws {@link IllegalStateException} if {@code value} is corrupt, belongs to another key or is stale. */
    void checkRead(int keyIndex, int visibleWriteId, byte[] value) {
        int writeId = value.length == VALUE_BYTES ? ByteBuffer.wrap(value).getInt() : -1;
        if (writeId < 0 || writeId >= nextWriteId || !Arrays.equals(value, createValue(keyIndex, writeId))) {
            throw new IllegalStateException("key index %d has a value that was never written".formatted(keyIndex));
        }
        if (completionTimes[writeId] <= visibleWriteId) {
            throw new IllegalStateException("stale read of key index %d: write %d was overwritten by write %d"
                    .formatted(keyIndex, writeId, visibleWriteId));
        }
        markVisible(keyIndex, writeId);
    }

    private void markVisible(int keyIndex, int writeId) {
        visibleWriteIds[keyIndex] = Math.max(visibleWriteIds[keyIndex], writeId);
    }
}
