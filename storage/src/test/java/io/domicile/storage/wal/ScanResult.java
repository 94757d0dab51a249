package io.domicile.storage.wal;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.storage.disk.Disk;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Everything that a {@link LogScanner} reports. */
final class ScanResult implements LogScanner.Visitor {
    final List<ByteString> records = new ArrayList<>();
    final Set<Digest> owners = new HashSet<>();
    int listedRecordCount;
    long unattributedBytes;
    long scannedBytes;

    static ScanResult scanLog(Disk disk, LogSettings settings) {
        ScanResult result = new ScanResult();
        result.scannedBytes = new LogScanner(disk, settings, result).scanDirectory();
        return result;
    }

    @Override
    public void visitRecord(int streamIndex, ByteString record, boolean isListed) {
        listedRecordCount += isListed ? 1 : 0;
        records.add(record);
    }

    @Override
    public void visitContents(int streamIndex, Digest owner, int generation) {
        owners.add(owner);
    }

    @Override
    public void visitUnattributed(String fileName, long offset, int lengthBytes) {
        unattributedBytes += lengthBytes;
    }
}
