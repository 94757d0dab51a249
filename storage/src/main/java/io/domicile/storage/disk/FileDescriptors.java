package io.domicile.storage.disk;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The free file descriptors of this process. Every segment keeps one, so their number falls as the data grows. First
 * clients lose connections, and then the disks count as full. Thread-safe.
 */
public final class FileDescriptors {
    /** The size of a store segment. */
    private static final long BYTES_PER_DESCRIPTOR = 16 << 20;

    /** A measurement lists all open descriptors. Its cost and the reserves grow with the limit, and so does its validity. */
    private static final long VALIDITY_NANOS_PER_DESCRIPTOR = 10_000;

    private static final UnixOperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);
    private static final long LIMIT = SYSTEM.getMaxFileDescriptorCount();

    /** Segments leave these to handshakes, links and files that are open briefly. */
    private static final long RESERVED_FROM_SEGMENTS = LIMIT / 8;

    private static final long RESERVED_FROM_CLIENTS = LIMIT / 4;

    private static final AtomicBoolean IS_MEASURING = new AtomicBoolean();
    private static volatile long freeCount = LIMIT;
    private static volatile long expiryNanos = System.nanoTime();

    private FileDescriptors() {}

    public static long getLimit() {
        return LIMIT;
    }

    /** Returns how many connections of clients must close, so that further segments can be opened. */
    public static long getShortageCount() {
        return Math.max(0, RESERVED_FROM_CLIENTS - getFreeCount());
    }

    /** Returns the size of the further segments that the process may open. */
    static long getUsableBytes() {
        return Math.max(0, getFreeCount() - RESERVED_FROM_SEGMENTS) * BYTES_PER_DESCRIPTOR;
    }

    private static long getFreeCount() {
        long startNanos = System.nanoTime();
        if (startNanos - expiryNanos >= 0 && !IS_MEASURING.getAndSet(true)) {
            freeCount = measureFreeCount();
            expiryNanos = startNanos + LIMIT * VALIDITY_NANOS_PER_DESCRIPTOR;
            IS_MEASURING.set(false);
        }
        return freeCount;
    }

    private static long measureFreeCount() {
        try {
            return LIMIT - SYSTEM.getOpenFileDescriptorCount();
        } catch (InternalError noDescriptorForListing) {
            return 0;
        }
    }
}
