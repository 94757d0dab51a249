package io.domicile.core.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.domicile.core.raft.GroupIdentity;
import io.domicile.core.runtime.Durability;
import io.domicile.core.state.PartitionEntry;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Topology.Replica;
import io.domicile.protocol.codec.EntryRecordView;
import io.domicile.protocol.codec.MalformedMessageException;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Entry;
import io.domicile.protocol.wire.IndexedEntry;
import io.domicile.protocol.wire.LogRecord;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.FileDisk;
import io.domicile.storage.wal.LogSettings;
import io.domicile.storage.wal.SegmentedLog;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EntryRecordWriterTest {
    private static final LogSettings SETTINGS = new LogSettings(512, 4096, 65_536, 0, 65_536, 65_536);
    private static final Change CHANGE = Change.newBuilder()
            .setDigestHigh(1)
            .setDigestLow(2)
            .setHeader(
                    CustomerHeader.newBuilder().setSequence(9).setCommitTime(77).setGeneration(1))
            .addMutations(StoredRecord.newBuilder().setKey(ByteString.copyFromUtf8("a")))
            .addMutations(StoredRecord.newBuilder().setValue(ByteString.copyFromUtf8("v".repeat(300))))
            .setSequenceOffset(5)
            .build();
    private static final Entry ENTRY =
            Entry.newBuilder().setTerm(3).setChange(CHANGE).build();
    private static final Entry SCRUBBED_ENTRY = ENTRY.toBuilder()
            .setChange(CHANGE.toBuilder().clearMutations().setScrubbed(true))
            .build();

    @TempDir
    private Path directory;

    @Test
    void storesEachFieldOnceAndReplaysWholeEntry() throws InterruptedException {
        Slice record = writeAndReplayRecord(PartitionEntry.encode(ENTRY), 1);
        EntryRecordView view = new EntryRecordView().wrap(record);

        assertThat(record.getLength()).isLessThan(ENTRY.getSerializedSize() + 24);
        assertThat(List.of(view.getPartition(), view.getHome(), view.getReplicaId(), (int) view.getIndex()))
                .containsExactly(17, 2, 4, 100);
        assertThat(view.readEntry().parseMessage(Entry.parser())).isEqualTo(ENTRY);
        assertThat(EntryRecordView.copyEntry(record.parseMessage(LogRecord.parser()))
                        .toByteArray())
                .isEqualTo(view.readEntry().toByteArray())
                .hasSize(ENTRY.getSerializedSize());
    }

    @Test
    void replaysFieldsThatTheLeaderHasPrefixed() throws InterruptedException {
        PartitionEntry proposal = new PartitionEntry().wrapChange(3, Slice.copyOf(CHANGE.toByteString()), 600);

        assertThat(readEntry(writeAndReplayRecord(proposal, 1)))
                .isEqualTo(ENTRY.toBuilder()
                        .setChange(CHANGE.toBuilder().setJournalRetentionSeconds(600))
                        .build());
    }

    @Test
    void replaysErasedEntryAsScrubbed() throws InterruptedException {
        assertThat(readEntry(writeAndReplayRecord(PartitionEntry.encode(ENTRY), 2)))
                .isEqualTo(SCRUBBED_ENTRY);
    }

    @Test
    void readsRepeatedEntryOfEarlierFormats() {
        ByteString record = encodeRecord(IndexedEntry.newBuilder().setEntry(SCRUBBED_ENTRY.toByteString()))
                .concat(encodeRecord(IndexedEntry.newBuilder().setEntry(ENTRY.toByteString())));

        assertThat(readEntry(Slice.copyOf(record))).isEqualTo(ENTRY);
    }

    @Test
    void refusesMutationsAfterEntryThatIsNotScrubbed() {
        Slice record = Slice.copyOf(encodeRecord(
                IndexedEntry.newBuilder().setEntry(ENTRY.toByteString()).setMutations(CHANGE.toByteString())));

        assertThatThrownBy(() -> readEntry(record)).isInstanceOf(MalformedMessageException.class);
    }

    private static ByteString encodeRecord(IndexedEntry.Builder entry) {
        return LogRecord.newBuilder().setEntry(entry).build().toByteString();
    }

    private static Entry readEntry(Slice record) {
        return new EntryRecordView().wrap(record).readEntry().parseMessage(Entry.parser());
    }

    /** Erases the generations below {@code minGeneration} before the replay. */
    private Slice writeAndReplayRecord(PartitionEntry entry, int minGeneration) throws InterruptedException {
        BlockingQueue<Runnable> completions = new LinkedBlockingQueue<>();
        Disk disk =
                new FileDisk(directory, completions::add, failure -> completions.add(() -> Assertions.fail(failure)));
        SegmentedLog.format(disk, SETTINGS);
        try (SegmentedLog log = SegmentedLog.open(disk, SETTINGS)) {
            new EntryRecordWriter(new Durability(log, () -> {}))
                    .appendEntry(new GroupIdentity(17, 2, new Replica(4, 1, 0), true), 100, entry);
            AtomicBoolean isErased = new AtomicBoolean();
            log.eraseContents(Map.of(new Digest(1, 2), minGeneration), () -> isErased.set(true));
            while (!isErased.get()) {
                log.flush();
                completions.take().run();
            }
        }
        List<ByteString> records = new ArrayList<>();
        try (SegmentedLog log = SegmentedLog.open(disk, SETTINGS)) {
            log.replay(records::add);
        }
        return Slice.copyOf(records.getFirst());
    }
}
