package io.domicile.protocol;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Names block devices as {@code /sys/dev/block} does. */
public final class DeviceNumbers {
    private DeviceNumbers() {}

    /** Returns {@code MAJOR:MINOR} of the device that holds {@code path}, decoded like glibc's {@code makedev}. */
    public static String readDeviceNumber(Path path) throws IOException {
        long device = (Long) Files.getAttribute(path, "unix:dev");
        long major = (device >>> 8 & 0xFFF) | (device >>> 32 & 0xFFFF_F000L);
        long minor = (device & 0xFF) | (device >>> 12 & 0xFFFF_FF00L);
        return major + ":" + minor;
    }
}
