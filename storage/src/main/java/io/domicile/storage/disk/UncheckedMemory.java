package io.domicile.storage.disk;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.lang.ref.Reference;
import java.nio.ByteOrder;

/**
 * Little-endian access by address to the native memory that a subclass owns. Addresses are not checked against that memory,
 * because those checks cost more than the accesses, and keep the processor from overlapping cache misses. The owner stays
 * reachable during an access, so the garbage collector may free the memory with it.
 */
// An access that throws has touched no memory, so the fences need no finally block.
@SuppressWarnings("ReachabilityFenceUsage")
public abstract class UncheckedMemory {
    @SuppressWarnings("restricted") // Every address comes from the subclass.
    private static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private static final VarHandle BYTES = ValueLayout.JAVA_BYTE.varHandle();
    private static final VarHandle SHORTS =
            ValueLayout.JAVA_SHORT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN).varHandle();
    private static final VarHandle INTS =
            ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN).varHandle();
    private static final VarHandle LONGS =
            ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN).varHandle();

    /** Keeps the compiler from removing the loads of {@link #prefetchAddresses}. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSink;

    protected UncheckedMemory() {}

    public final int getByte(long address) {
        byte value = (byte) BYTES.get(ADDRESS_SPACE, address);
        Reference.reachabilityFence(this);
        return value;
    }

    public final void putByte(long address, int value) {
        BYTES.set(ADDRESS_SPACE, address, (byte) value);
        Reference.reachabilityFence(this);
    }

    public final int getShort(long address) {
        short value = (short) SHORTS.get(ADDRESS_SPACE, address);
        Reference.reachabilityFence(this);
        return value;
    }

    public final void putShort(long address, int value) {
        SHORTS.set(ADDRESS_SPACE, address, (short) value);
        Reference.reachabilityFence(this);
    }

    public final int getInt(long address) {
        int value = (int) INTS.get(ADDRESS_SPACE, address);
        Reference.reachabilityFence(this);
        return value;
    }

    public final void putInt(long address, int value) {
        INTS.set(ADDRESS_SPACE, address, value);
        Reference.reachabilityFence(this);
    }

    public final long getLong(long address) {
        long value = (long) LONGS.get(ADDRESS_SPACE, address);
        Reference.reachabilityFence(this);
        return value;
    }

    public final void putLong(long address, long value) {
        LONGS.set(ADDRESS_SPACE, address, value);
        Reference.reachabilityFence(this);
    }

    public final void getBytes(long address, byte[] target, int targetOffset, int byteCount) {
        MemorySegment.copy(ADDRESS_SPACE, ValueLayout.JAVA_BYTE, address, target, targetOffset, byteCount);
        Reference.reachabilityFence(this);
    }

    public final void putBytes(long address, byte[] source, int sourceOffset, int byteCount) {
        MemorySegment.copy(source, sourceOffset, ADDRESS_SPACE, ValueLayout.JAVA_BYTE, address, byteCount);
        Reference.reachabilityFence(this);
    }

    /** The two ranges may overlap. */
    public final void copyBytes(long sourceAddress, long targetAddress, int byteCount) {
        MemorySegment.copy(ADDRESS_SPACE, sourceAddress, ADDRESS_SPACE, targetAddress, byteCount);
        Reference.reachabilityFence(this);
    }

    /**
     * Loads the first {@code count} addresses into the CPU cache. The shorter this loop is, the more of its misses the
     * processor overlaps.
     */
    public final void prefetchAddresses(long[] addresses, int count) {
        int sum = 0;
        for (int index = 0; index < count; index++) {
            sum += getByte(addresses[index]);
        }
        prefetchSink = sum;
    }
}
