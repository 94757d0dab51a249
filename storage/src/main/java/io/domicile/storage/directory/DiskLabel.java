package io.domicile.storage.directory;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.domicile.storage.directory.DataDirectory.Stamp;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Properties;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** The immutable identity of a data directory, stored as {@code key=value} lines that end with a checksum. */
record DiskLabel(Stamp stamp, long diskId, List<Long> retiredDiskIds, int shardsPerLog, Contents contents) {
    /** What a directory holds. */
    enum Contents {
        ALL,
        STORES,
        LOGS;

        static Contents selectForData(DiskPaths paths) {
            return paths.walDirectory() == null ? ALL : STORES;
        }
    }

    /** In version 1, each shard has its own log. Before version 3, a directory holds everything. */
    static final int FORMAT_VERSION = 3;

    /** One thread commits the records of this many shards, and one erases their contents. */
    private static final int DEFAULT_SHARDS_PER_LOG = 4;

    private static final String CHECKSUM_KEY = "checksum=";

    DiskLabel(Stamp stamp, long diskId, List<Long> retiredDiskIds, DiskPaths paths) {
        this(stamp, diskId, retiredDiskIds, DEFAULT_SHARDS_PER_LOG, Contents.selectForData(paths));
    }

    DiskLabel createWalLabel() {
        return new DiskLabel(stamp, diskId, retiredDiskIds, shardsPerLog, Contents.LOGS);
    }

    static DiskLabel readLabel(Path file) throws IOException {
        String text = new String(Files.readAllBytes(file), UTF_8);
        int checksumIndex = text.lastIndexOf(CHECKSUM_KEY);
        if (checksumIndex < 0 || !text.equals(appendChecksum(text.substring(0, checksumIndex)))) {
            throw new DataDirectoryException(file + " is corrupt: its checksum does not match");
        }
        Properties fields = new Properties();
        fields.load(new StringReader(text));
        String formatVersion = fields.getProperty("format_version");
        if (IntStream.rangeClosed(1, FORMAT_VERSION)
                .noneMatch(version -> String.valueOf(version).equals(formatVersion))) {
            throw new DataDirectoryException(file + " has format version " + formatVersion
                    + ", but this release reads only versions 1 to " + FORMAT_VERSION);
        }
        return new DiskLabel(
                new Stamp(
                        fields.getProperty("cluster_id"),
                        fields.getProperty("jurisdiction"),
                        fields.getProperty("node"),
                        Integer.parseInt(fields.getProperty("shard_count"))),
                HexFormat.fromHexDigitsToLong(fields.getProperty("disk_id")),
                Arrays.stream(fields.getProperty("retired_disk_ids").split(","))
                        .filter(id -> !id.isEmpty())
                        .map(HexFormat::fromHexDigitsToLong)
                        .toList(),
                Integer.parseInt(fields.getProperty("shards_per_log", "1")),
                Contents.valueOf(fields.getProperty("contents", Contents.ALL.name())));
    }

    List<LogDirectory> listLogDirectories(Path directory) {
        return IntStream.iterate(0, index -> index < stamp.shardCount(), index -> index + shardsPerLog)
                .mapToObj(index -> new LogDirectory(
                        directory.resolve("shard-" + index, "log"),
                        index,
                        Math.min(shardsPerLog, stamp.shardCount() - index)))
                .toList();
    }

    String encodeLabel() {
        HexFormat hex = HexFormat.of();
        return appendChecksum("format_version=" + FORMAT_VERSION
                + "\ncluster_id=" + stamp.clusterId()
                + "\njurisdiction=" + stamp.jurisdiction()
                + "\nnode=" + stamp.node()
                + "\nshard_count=" + stamp.shardCount()
                + "\nshards_per_log=" + shardsPerLog
                + "\ncontents=" + contents
                + "\ndisk_id=" + hex.toHexDigits(diskId)
                + "\nretired_disk_ids="
                + retiredDiskIds.stream().map(hex::toHexDigits).collect(Collectors.joining(","))
                + "\n");
    }

    static String appendChecksum(String body) {
        CRC32C checksum = new CRC32C();
        checksum.update(body.getBytes(UTF_8));
        return body + CHECKSUM_KEY + HexFormat.of().toHexDigits((int) checksum.getValue()) + "\n";
    }
}
