package io.domicile.storage.wal;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.LogBase;
import io.domicile.protocol.wire.LogRecord;
import io.domicile.storage.disk.Disk;

/** Finds out whether a stream of a closed log has all changes of its shard, so that its replay repairs an older store. */
public final class LogCoverage implements LogScanner.Visitor {
    private final int inspectedStreamIndex;
    private boolean skipsEntries;

    private LogCoverage(int inspectedStreamIndex) {
        this.inspectedStreamIndex = inspectedStreamIndex;
    }

    /** Returns whether the stream was truncated, or a merge from another replica stands for entries. It changes nothing. */
    public static boolean dependsOnStore(Disk disk, LogSettings settings, int streamIndex) {
        Manifest manifest = new ManifestFiles(disk, settings).readManifest();
        if (manifest == null || manifest.starts().get(streamIndex).position() > 1) {
            return true;
        }
        LogCoverage coverage = new LogCoverage(streamIndex);
        new LogScanner(disk, settings, coverage).scanDirectory();
        return coverage.skipsEntries;
    }

    @Override
    public void visitRecord(int streamIndex, ByteString record, boolean isListed) {
        if (streamIndex == inspectedStreamIndex && isListed) {
            try {
                LogBase base = LogRecord.parseFrom(record).getBase();
                skipsEntries |= base.getIndex() > 0 && !base.getInitial();
            } catch (InvalidProtocolBufferException e) {
                skipsEntries = true;
            }
        }
    }

    @Override
    public void visitContents(int streamIndex, Digest owner, int generation) {}

    @Override
    public void visitUnattributed(String fileName, long offset, int lengthBytes) {}
}
