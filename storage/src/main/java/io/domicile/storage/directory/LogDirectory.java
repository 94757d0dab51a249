package io.domicile.storage.directory;

import java.nio.file.Path;

/** The directory of the write-ahead log that {@code shardCount} shards from {@code firstShardIndex} on share. */
public record LogDirectory(Path path, int firstShardIndex, int shardCount) {}
