package io.domicile.server;

import io.domicile.protocol.wire.Volume;
import io.domicile.storage.directory.DiskPaths;
import io.domicile.storage.disk.PathChecks;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Finds out from the kernel's mount table whether a write to a directory's files replaces the previous bytes. */
public final class VolumeInspector {
    private static final Set<String> IN_PLACE_TYPES = Set.of("ext2", "ext3", "ext4", "xfs", "tmpfs", "ramfs");
    private static final Set<String> OUT_OF_PLACE_TYPES =
            Set.of("btrfs", "zfs", "bcachefs", "f2fs", "nilfs2", "jffs2", "ubifs", "ceph");

    /** Ext4 also writes file contents to its journal; XFS on a zoned device always writes out of place. */
    private static final Pattern OUT_OF_PLACE_OPTION = Pattern.compile("data=journal|max_open_zones=\\d+");

    private static final int DEVICE_FIELD = 2;

    /** What a file system does with the previous contents of an overwritten block, from best to worst. */
    public enum Overwrite {
        IN_PLACE,
        /** It depends on storage that the mount table does not show, as with overlay, FUSE and NFS. */
        UNKNOWN,
        OUT_OF_PLACE
    }

    /** {@code fileSystem} is the type, with the mount option if that decides. */
    public record Inspection(String fileSystem, Overwrite overwrite) {
        public boolean isVolatile() {
            return fileSystem.equals("tmpfs") || fileSystem.equals("ramfs");
        }

        /** Returns what the node's statements say. */
        public Volume createVolume() {
            return Volume.newBuilder()
                    .setFileSystem(fileSystem)
                    .setOverwritesInPlace(overwrite == Overwrite.IN_PLACE)
                    .build();
        }
    }

    private VolumeInspector() {}

    /** Returns the worst result of {@link #inspectVolume}. */
    static Inspection inspectVolumes(DiskPaths paths) throws IOException {
        Inspection data = inspectVolume(paths.dataDirectory());
        Inspection logs = inspectVolume(paths.listDirectories().getLast());
        return logs.overwrite.compareTo(data.overwrite) > 0 ? logs : data;
    }

    /** Inspects the volumes of a data directory, or the one that would hold it. The worst one counts. */
    public static Inspection inspectVolume(Path dataDirectory) throws IOException {
        List<Path> directories = new ArrayList<>(List.of(PathChecks.findExistingAncestor(dataDirectory)));
        for (int index = 0; PathChecks.isPresent(dataDirectory.resolve("shard-" + index)); index++) {
            for (String name : List.of("log", "store")) {
                directories.add(PathChecks.findExistingAncestor(dataDirectory.resolve("shard-" + index, name)));
            }
        }
        List<Inspection> inspections = new ArrayList<>();
        for (Path directory : directories) {
            inspections.add(inspectDirectory(directory));
        }
        return Collections.max(inspections, Comparator.comparing(Inspection::overwrite));
    }

    private static Inspection inspectDirectory(Path directory) throws IOException {
        // The encoding of makedev(3).
        long device = (Long) Files.getAttribute(directory, "unix:dev");
        long major = (device >>> 8 & 0xFFF) | (device >>> 32 & 0xFFFF_F000L);
        long minor = (device & 0xFF) | (device >>> 12 & 0xFFFF_FF00L);
        Optional<Inspection> inspection = inspectDevice(major + ":" + minor, Path.of("/"));
        if (inspection.isPresent()) {
            return inspection.get();
        }
        // A btrfs subvolume has a device number of its own, which no mount has.
        try {
            return classifyOtherType(Files.getFileStore(directory).type());
        } catch (IOException mountPointOutsideChroot) {
            return new Inspection("unknown", Overwrite.UNKNOWN);
        }
    }

    /** {@code device} is {@code MAJOR:MINOR}, and {@code systemRoot} holds {@code proc} and {@code sys}. */
    static Optional<Inspection> inspectDevice(String device, Path systemRoot) throws IOException {
        for (String line : Files.readAllLines(systemRoot.resolve("proc/self/mountinfo"), StandardCharsets.ISO_8859_1)) {
            List<String> fields = List.of(line.split(" ", -1));
            if (fields.get(DEVICE_FIELD).equals(device)) {
                return Optional.of(classifyMount(fields, systemRoot));
            }
        }
        return Optional.empty();
    }

    private static Inspection classifyOtherType(String type) {
        return new Inspection(type, OUT_OF_PLACE_TYPES.contains(type) ? Overwrite.OUT_OF_PLACE : Overwrite.UNKNOWN);
    }

    /** The fields after the separator are the type, the source and the file system's options. */
    private static Inspection classifyMount(List<String> fields, Path systemRoot) throws IOException {
        String type = fields.get(fields.indexOf("-") + 1);
        if (!IN_PLACE_TYPES.contains(type)) {
            return classifyOtherType(type);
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
