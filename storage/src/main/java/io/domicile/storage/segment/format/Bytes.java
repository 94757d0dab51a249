package io.domicile.storage.segment.format;

import io.domicile.protocol.Digest;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** Big-endian access to byte arrays without a buffer object, and the checksum that all formats use. */
public final class Bytes {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private Bytes() {}

    public static int getInt(byte[] bytes, int offset) {
        return (int) INTS.get(bytes, offset);
    }

    public static void putInt(byte[] bytes, int offset, int value) {
        INTS.set(bytes, offset, value);
    }

    public static long getLong(byte[] bytes, int offset) {
        return (long) LONGS.get(bytes, offset);
    }

    public static void putLong(byte[] bytes, int offset, long value) {
        LONGS.set(bytes, offset, value);
    }

    public static int computeChecksum(byte[] bytes, int fromOffset, int toOffset) {
        return computeChecksum(new CRC32C(), bytes, fromOffset, toOffset);
    }

    /** Reuses {@code checksum}, and so allocates nothing even before the optimizing compiler has run. */
    public static int computeChecksum(CRC32C checksum, byte[] bytes, int fromOffset, int toOffset) {
        checksum.reset();
        checksum.update(bytes, fromOffset, toOffset - fromOffset);
        return (int) checksum.getValue();
    }

    public static boolean isZero(byte[] bytes, int fromOffset, int toOffset) {
        // The range is all zero exactly if it starts with zero and equals itself shifted by one byte.
        return fromOffset == toOffset
                || (bytes[fromOffset] == 0
                        && Arrays.equals(bytes, fromOffset, toOffset - 1, bytes, fromOffset + 1, toOffset));
    }

    static void putDigest(byte[] bytes, int offset, Digest digest) {
        putLong(bytes, offset, digest.high());
        putLong(bytes, offset + Long.BYTES, digest.low());
    }
}
