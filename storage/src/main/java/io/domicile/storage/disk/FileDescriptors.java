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
    static final long BYTES_PER_DESCRIPTOR = 16 << 20;

    /** A measurement lists all open descriptors. Its cost and the reserves grow with the limit, and so does its validity. */
    private static final long VALIDITY_NANOS_PER_DESCRIPTOR = 10_000;

    private static final UnixOperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);

    /** Segments leave this fraction of the limit to handshakes, links and files that are open briefly. */
    private static final int SEGMENT_RESERVE_DIVISOR = 8;

    private static final int CLIENT_RESERVE_DIVISOR = 4;

    private static final AtomicBoolean IS_MEASURING = new AtomicBoolean();
    private static volatile Measurement latest = measureDescriptors(getLimit());

    private record Measurement(long limit, long freeCount, long expiryNanos) {}

    private FileDescriptors() {}

    /** Another process can change the limit at any time. */
    public static long getLimit() {
        return SYSTEM.getMaxFileDescriptorCount();
    }

    /** Returns how many connections of clients must close, so that further segments can be opened. */
    public static long getShortageCount() {
        Measurement measurement = getMeasurement();
        return Math.max(0, measurement.limit / CLIENT_RESERVE_DIVISOR - measurement.freeCount);
    }

    /** Returns the size of the further segments that the process may open. */
    static long getUsableBytes() {
        Measurement measurement = getMeasurement();
        return Math.max(0, measurement.freeCount - measurement.limit / SEGMENT_RESERVE_DIVISOR) * BYTES_PER_DESCRIPTOR;
    }

    private static Measurement getMeasurement() {
        long limit = getLimit();
        Measurement previous = latest;
        if ((limit != previous.limit || System.nanoTime() - previous.expiryNanos >= 0)
                && !IS_MEASURING.getAndSet(true)) {
            latest = measureDescriptors(limit);
            IS_MEASURING.set(false);
        }
        return latest;
    }

    private static Measurement measureDescriptors(long limit) {
        return new Measurement(
                limit, measureFreeCount(limit), System.nanoTime() + limit * VALIDITY_NANOS_PER_DESCRIPTOR);
    }

    private static long measureFreeCount(long limit) {
        try {
            return limit - SYSTEM.getOpenFileDescriptorCount();
        } catch (InternalError noDescriptorForListing) {
            return 0;
        }
    }
}
