package io.domicile.core.host;

import java.util.concurrent.atomic.AtomicLong;

/** The space on a node's data volume that the running rewrites and copies of purged customers of all its shards have reserved. It is thread-safe. */
public final class SpaceReservations {
    private final AtomicLong reservedBytes = new AtomicLong();

    public long getReservedBytes() {
        return reservedBytes.get();
    }

    /** Reserves {@code byteCount}, unless all reservations together would exceed {@code spareBytes}. */
    public boolean tryReserveBytes(long byteCount, long spareBytes) {
        long previousBytes =
                reservedBytes.getAndUpdate(bytes -> bytes + byteCount <= spareBytes ? bytes + byteCount : bytes);
        return byteCount == 0 || previousBytes + byteCount <= spareBytes;
    }

    public void releaseBytes(long byteCount) {
        reservedBytes.addAndGet(-byteCount);
    }
}
