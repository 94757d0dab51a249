package io.domicile.cli.audit;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.cli.audit.ResidenceRules.Generation;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Entry;
import io.domicile.protocol.wire.LogRecord;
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
import java.util.function.Predicate;

/** Scans the record store and the write-ahead log of one shard, and checks each customer's data in them. */
final class ShardAudit {
    record Result(long scannedBytes, long customerCount, List<Finding> findings) {}

    private final Path root;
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

    private ShardAudit(Path root, ResidenceRules rules) {
        this.root = root;
        this.rules = rules;
    }

    static Result auditShard(ReadOnlyDataDirectory directory, int shardIndex, Predicate<Digest> isHeldByShard) {
        Path storeDirectory = directory.getStoreDirectory(shardIndex);
        SegmentScanner.Report store = SegmentScanner.scanDirectory(FileDisk.openReadOnly(storeDirectory));
        ShardAudit audit = new ShardAudit(directory.getPath(), new ResidenceRules(isHeldByShard, store.headers()));
        long logBytes = audit.checkLog(directory.getLogDirectory(shardIndex));
        audit.checkStore(storeDirectory, store);
        audit.unattributedByFile.forEach((file, bytes) -> audit.addUnattributedFinding(
                file, "%d bytes, the first at offset %d".formatted(bytes.byteCount(), bytes.firstOffset())));
        return new Result(store.scannedBytes() + logBytes, audit.allowedCustomers.size(), audit.findings);
    }

    private long checkLog(Path logDirectory) {
        LogScanner.Visitor visitor = new LogScanner.Visitor() {
            @Override
            public void visitRecord(ByteString record, boolean isListed) {
                try {
                    addChange(
                            Entry.parseFrom(LogRecord.parseFrom(record)
                                            .getEntry()
                                            .getEntry())
                                    .getChange(),
                            isListed);
                } catch (InvalidProtocolBufferException e) {
                    addUnattributedFinding(logDirectory, "a record of " + record.size() + " bytes does not decode");
                }
            }

            @Override
            public void visitContents(Digest owner, int generation) {
                loggedData.add(new Generation(owner, generation));
            }

            @Override
            public void visitUnattributed(String fileName, long offset, int lengthBytes) {
                addUnattributedBytes(logDirectory.resolve(fileName), offset, lengthBytes);
            }
        };
        long scannedBytes =
                new LogScanner(FileDisk.openReadOnly(logDirectory), LogSettings.DEFAULT, visitor).scanDirectory();
        loggedData.forEach(generation -> checkGeneration(logDirectory, generation));
        return scannedBytes;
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

    private void checkStore(Path storeDirectory, SegmentScanner.Report store) {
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
