package io.domicile.storage.wal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.Slice;
import io.domicile.storage.ByteSearch;
import io.domicile.storage.disk.ShardThread;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An erasure of many owners uses several threads, which only real files have. */
class ConcurrentErasureTest {
    private static final LogSettings SETTINGS = new LogSettings(512, 4096, 64 << 10, 128 << 10, 128 << 10, 4 << 20);
    private static final int OWNER_COUNT = 600;
    private static final String ERASED_CONTENTS = "<erased>".repeat(128);
    private static final String KEPT_CONTENTS = "<kept>".repeat(128);

    private final ShardThread shardThread = new ShardThread();

    @Test
    void erasesCurrentAndStaleBlocksBesideCommits(@TempDir Path directory) {
        SegmentedLog.format(shardThread.openDisk(directory), SETTINGS);
        Map<Digest, Integer> generations = new HashMap<>();
        for (int owner = 0; owner < OWNER_COUNT; owner += 2) {
            generations.put(new Digest(0, owner), 1);
        }
        try (SegmentedLog log = SegmentedLog.open(shardThread.openDisk(directory), SETTINGS)) {
            for (int round = 0; round < 3; round++) {
                appendRecords(log, 0);
            }
            runUntilCompleted(log, onTruncated -> log.truncate(log.roll(), onTruncated));
            appendRecords(log, 0);
            runUntilCompleted(log, onErased -> {
                log.eraseContents(generations, onErased);
                appendRecords(log, 1);
            });
            shardThread.runUntil(() -> {
                log.flush();
                return log.getDurablePosition() == log.getLastPosition();
            });
        }

        assertThat(ByteSearch.containsBytes(directory, "<erased>".getBytes(UTF_8)))
                .isFalse();
        try (SegmentedLog log = SegmentedLog.open(shardThread.openDisk(directory), SETTINGS)) {
            List<String> records = new ArrayList<>();
            log.replay(record -> records.add(record.toStringUtf8()));
            assertThat(log.isDamaged()).isFalse();
            assertThat(records).hasSize(2 * OWNER_COUNT);
            assertThat(Collections.frequency(records, "header" + KEPT_CONTENTS)).isEqualTo(OWNER_COUNT * 3 / 2);
        }
    }

    private static void appendRecords(SegmentedLog log, int generation) {
        for (int owner = 0; owner < OWNER_COUNT; owner++) {
            String contents = generation == 0 && owner % 2 == 0 ? ERASED_CONTENTS : KEPT_CONTENTS;
            log.append(encodeText("header"), 0, owner, generation, new Slice(), encodeText(contents));
        }
    }

    private static Slice encodeText(String text) {
        return new Slice().wrap(text.getBytes(UTF_8));
    }

    private void runUntilCompleted(SegmentedLog log, Consumer<Runnable> operation) {
        AtomicBoolean completed = new AtomicBoolean();
        operation.accept(() -> completed.set(true));
        shardThread.runUntil(() -> {
            log.flush();
            return completed.get();
        });
    }
}
