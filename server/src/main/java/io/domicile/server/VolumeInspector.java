package io.domicile.server;

import io.domicile.protocol.wire.Volume;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Finds out from the kernel's mount table whether a write to a directory's files replaces the previous bytes. */
public final class VolumeInspector {
    private static final Set<String> IN_PLACE_TYPES = Set.of("ext2", "ext3", "ext4", "xfs", "tmpfs", "ramfs");
    private static final Set<String> OUT_OF_PLACE_TYPES =
            Set.of("btrfs", "zfs", "bcachefs", "f2fs", "nilfs2", "jffs2", "ubifs", "ceph");

    /** Ext4 also writes file contents to its journal; XFS on a zoned device always writes out of place. */
    private static final Pattern OUT_OF_PLACE_OPTION = Pattern.compile("data=journal|max_open_zones=\\d+");

    private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");
    private static final int DEVICE_FIELD = 2;
    private static final int MOUNT_POINT_FIELD = 4;

    /** What a file system does with the previous contents of an overwritten block. */
    public enum Overwrite {
        IN_PLACE,
        OUT_OF_PLACE,
        /** It depends on storage that the mount table does not show, as with overlay, FUSE and NFS. */
        UNKNOWN
    }

    /** {@code fileSystem} is the type, with the mount option if that decides. */
    public record Inspection(String fileSystem, Overwrite overwrite) {
        /** Returns what the node's statements say. */
        public Volume createVolume() {
            return Volume.newBuilder()
                    .setFileSystem(fileSystem)
                    .setOverwritesInPlace(overwrite == Overwrite.IN_PLACE)
                    .build();
        }
    }

    private VolumeInspector() {}

    /** Inspects the volume that holds {@code directory}, or would hold it once it is created. */
    public static Inspection inspectVolume(Path directory) throws IOException {
        Path existing = directory.toAbsolutePath();
        while (!Files.exists(existing)) {
            existing = existing.resolve("..").normalize();
        }
        return inspectVolume(existing.toRealPath(), Path.of("/"));
    }

    /** {@code systemRoot} holds the directories {@code proc} and {@code sys}. */
    static Inspection inspectVolume(Path realPath, Path systemRoot) throws IOException {
        List<String> mount = List.of();
        String mountPoint = "";
        String table =
                new String(Files.readAllBytes(systemRoot.resolve("proc/self/mountinfo")), StandardCharsets.UTF_8);
        for (String line : table.lines().toList()) {
            List<String> fields = List.of(line.split(" ", -1));
            String candidate = OCTAL_ESCAPE
                    .matcher(fields.get(MOUNT_POINT_FIELD))
                    .replaceAll(escape -> "\\" + (char) Integer.parseInt(escape.group(1), 8));
            // Of two mounts at one point, the later one is visible.
            if (isBelow(realPath, candidate) && candidate.length() >= mountPoint.length()) {
                mount = fields;
                mountPoint = candidate;
            }
        }
        return mount.isEmpty() ? new Inspection("unknown", Overwrite.UNKNOWN) : classifyMount(mount, systemRoot);
    }

    /** Compares text, since an unrelated mount point need not be a valid {@link Path} in this locale. */
    private static boolean isBelow(Path path, String mountPoint) {
        return mountPoint.equals("/") || (path + "/").startsWith(mountPoint + "/");
    }

    /** The fields after the separator are the type, the source and the file system's options. */
    private static Inspection classifyMount(List<String> fields, Path systemRoot) throws IOException {
        String type = fields.get(fields.indexOf("-") + 1);
        if (!IN_PLACE_TYPES.contains(type)) {
            return new Inspection(type, OUT_OF_PLACE_TYPES.contains(type) ? Overwrite.OUT_OF_PLACE : Overwrite.UNKNOWN);
        }
        List<String> options = new ArrayList<>(List.of(fields.getLast().split(",", -1)));
        // The mount table omits an option that tune2fs has made the default. The driver's own list has all.
        Path device = systemRoot.resolve("sys/dev/block").resolve(fields.get(DEVICE_FIELD));
        if (Files.exists(device)) {
            Path optionsFile =
                    systemRoot.resolve("proc/fs/ext4/" + device.toRealPath().getFileName() + "/options");
            if (Files.exists(optionsFile)) {
                options.addAll(Files.readAllLines(optionsFile));
            }
        }
        return options.stream()
                .filter(OUT_OF_PLACE_OPTION.asMatchPredicate())
                .findFirst()
                .map(option -> new Inspection(type + " with " + option, Overwrite.OUT_OF_PLACE))
                .orElse(new Inspection(type, Overwrite.IN_PLACE));
    }
}
