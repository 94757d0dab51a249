package io.domicile.cli.audit;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.cli.audit.ResidenceRules.Generation;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.EntryRecordView;
import io.domicile.protocol.codec.MalformedMessageException;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Entry;
import io.domicile.protocol.wire.LogRecord;
import io.domicile.storage.directory.LogDirectory;
import io.domicile.storage.directory.ReadOnlyDataDirectory;
import io.domicile.storage.disk.FileDisk;
import io.domicile.storage.segment.SegmentScanner;
import io.domicile.storage.wal.LogScanner;
import io.domicile.storage.wal.LogSettings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Scans the record store and the write-ahead log of one shard, and checks each customer's data in them. */
final class ShardAudit {
    record Result(long scannedBytes, long customerCount, List<Finding> findings) {}

    private final Path root;
    private final Path storeDirectory;
    private final SegmentScanner.Report store;
    private final ResidenceRules rules;
    private final Set<Digest> allowedCustomers = new HashSet<>();
    private final Set<Generation> loggedData = new LinkedHashSet<>();
    private final List<Finding> findings = new ArrayList<>();
    private final Map<Path, UnattributedBytes> unattributedByFile = new TreeMap<>();

    private record UnattributedBytes(long firstOffset, long byteCount) {
        UnattributedBytes add(UnattributedBytes other) {
            return new UnattributedBytes(Math.min(firstOffset, other.firstOffset), byteCount + other.byteCount);
        }
    }

    private ShardAudit(Path root, Path storeDirectory, Predicate<Digest> isHeldByShard) {
        this.root = root;
        this.storeDirectory = storeDirectory;
        store = SegmentScanner.scanDirectory(FileDisk.openReadOnly(storeDirectory));
        rules = new ResidenceRules(isHeldByShard, store.headers());
    }

    /** Audits the shards that share {@code log}. {@code holdingTests} returns the test for a shard index. */
    static List<Result> auditShards(
            ReadOnlyDataDirectory directory, LogDirectory log, IntFunction<Predicate<Digest>> holdingTests) {
        List<ShardAudit> audits = IntStream.range(log.firstShardIndex(), log.firstShardIndex() + log.shardCount())
                .mapToObj(index -> new ShardAudit(
                        directory.getPath(), directory.getStoreDirectory(index), holdingTests.apply(index)))
                .toList();
        long logBytes = scanLog(log.path(), audits);
        return IntStream.range(0, audits.size())
                .mapToObj(index -> audits.get(index).finishAudit(log.path(), index == 0 ? logBytes : 0))
                .toList();
    }

    /** Audits a store that has no log. */
    static Result auditStore(Path root, Path storeDirectory, Predicate<Digest> isHeldByShard) {
        return new ShardAudit(root, storeDirectory, isHeldByShard).finishAudit(storeDirectory, 0);
    }

    private static long scanLog(Path logDirectory, List<ShardAudit> audits) {
        LogScanner.Visitor visitor = new LogScanner.Visitor() {
            @Override
            public void visitRecord(int streamIndex, ByteString record, boolean isListed) {
                selectAudit(streamIndex).addRecord(logDirectory, record, isListed);
            }

            @Override
            public void visitContents(int streamIndex, Digest owner, int generation) {
                selectAudit(streamIndex).loggedData.add(new Generation(owner, generation));
            }

            @Override
            public void visitUnattributed(String fileName, long offset, int lengthBytes) {
                audits.getFirst().addUnattributedBytes(logDirectory.resolve(fileName), offset, lengthBytes);
            }

            /** A segment of another log can have more streams, whose data must not escape the checks. */
            private ShardAudit selectAudit(int streamIndex) {
                return audits.get(Math.min(streamIndex, audits.size() - 1));
            }
        };
        return new LogScanner(FileDisk.openReadOnly(logDirectory), LogSettings.DEFAULT, visitor).scanDirectory();
    }

    private Result finishAudit(Path logDirectory, long logBytes) {
        loggedData.forEach(generation -> checkGeneration(logDirectory, generation));
        checkStore();
        unattributedByFile.forEach((file, bytes) -> addUnattributedFinding(
                file, "%d bytes, the first at offset %d".formatted(bytes.byteCount(), bytes.firstOffset())));
        return new Result(store.scannedBytes() + logBytes, allowedCustomers.size(), findings);
    }

    private void addRecord(Path logDirectory, ByteString record, boolean isListed) {
        try {
            addChange(
                    Entry.parseFrom(EntryRecordView.copyEntry(LogRecord.parseFrom(record))
                                    .toByteArray())
                            .getChange(),
                    isListed);
        } catch (InvalidProtocolBufferException | MalformedMessageException e) {
            addUnattributedFinding(logDirectory, "a record of " + record.size() + " bytes does not decode");
        }
    }

    private void addChange(Change change, boolean isListed) {
        Digest digest = new Digest(change.getDigestHigh(), change.getDigestLow());
        if (isListed) {
            rules.addLoggedHeader(digest, change.getHeader());
        }
        if (change.getMutationsCount() > 0) {
            loggedData.add(new Generation(digest, change.getHeader().getGeneration()));
        }
    }

    private void checkStore() {
        store.findings().stream()
                .filter(SegmentScanner.Finding::hasRecordData)
                .forEach(data -> checkGeneration(storeDirectory, new Generation(data.digest(), data.generation())));
        long unlistedBytes = store.unattributedBytes();
        for (SegmentScanner.UnattributedRange range : store.unattributedRanges()) {
            addUnattributedBytes(storeDirectory.resolve(range.fileName()), range.offset(), range.lengthBytes());
            unlistedBytes -= range.lengthBytes();
        }
        if (unlistedBytes > 0) {
            addUnattributedFinding(storeDirectory, unlistedBytes + " more bytes");
        }
    }

    private void checkGeneration(Path directory, Generation generation) {
        rules.findViolation(generation)
                .ifPresentOrElse(
                        kind -> findings.add(new Finding(
                                kind,
                                root.relativize(directory).toString(),
                                generation.digest().toString(),
                                "records of generation " + generation.number())),
                        () -> allowedCustomers.add(generation.digest()));
    }

    private void addUnattributedBytes(Path file, long offset, long byteCount) {
        unattributedByFile.merge(file, new UnattributedBytes(offset, byteCount), UnattributedBytes::add);
    }

    private void addUnattributedFinding(Path path, String detail) {
        findings.add(new Finding(
                Finding.Kind.UNATTRIBUTED_BYTES, root.relativize(path).toString(), null, detail));
    }
}
