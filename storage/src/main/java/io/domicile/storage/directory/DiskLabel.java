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
import java.util.zip.CRC32C;

/** The immutable identity of a data directory, stored as {@code key=value} lines that end with a checksum. */
record DiskLabel(Stamp stamp, long diskId, List<Long> retiredDiskIds) {
    static final int FORMAT_VERSION = 1;

    private static final String CHECKSUM_KEY = "checksum=";

    static DiskLabel readLabel(Path file) throws IOException {
        String text = new String(Files.readAllBytes(file), UTF_8);
        int checksumIndex = text.lastIndexOf(CHECKSUM_KEY);
        if (checksumIndex < 0 || !text.equals(appendChecksum(text.substring(0, checksumIndex)))) {
            throw new DataDirectoryException(file + " is corrupt: its checksum does not match");
        }
        Properties fields = new Properties();
        fields.load(new StringReader(text));
        String formatVersion = fields.getProperty("format_version");
        if (!String.valueOf(FORMAT_VERSION).equals(formatVersion)) {
            throw new DataDirectoryException(file + " has format version " + formatVersion
                    + ", but this release reads only version " + FORMAT_VERSION);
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
                        .toList());
    }

    String encodeLabel() {
        HexFormat hex = HexFormat.of();
        return appendChecksum("format_version=" + FORMAT_VERSION
                + "\ncluster_id=" + stamp.clusterId()
                + "\njurisdiction=" + stamp.jurisdiction()
                + "\nnode=" + stamp.node()
                + "\nshard_count=" + stamp.shardCount()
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
