package io.domicile.core.request;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.SystemKeys;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.ScanResult;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.RecordStore;
import java.util.Comparator;

/** Reads one page of a scan from applied state, in one step and therefore consistently. */
final class ScanPage {
    private static final Comparator<ByteString> KEY_ORDER = ByteString.unsignedLexicographicalComparator();
    private static final ByteString ZERO_BYTE = ByteString.copyFrom(new byte[1]);

    private final Scan scan;
    private final ScanResult.Builder result = ScanResult.newBuilder();
    private long byteCount;

    private ScanPage(Scan scan) {
        this.scan = scan;
    }

    static ScanResult.Builder read(RecordStore store, Digest digest, Scan scan) {
        ByteString fromKey = scan.getPrefix();
        // No user key contains 0xFF, so this bounds the keys with the prefix and excludes the system keys.
        ByteString toKey = scan.getPrefix().concat(SystemKeys.FIRST);
        ByteString afterKey = scan.getAfterKey();
        if (!afterKey.isEmpty() && scan.getReverse() && KEY_ORDER.compare(afterKey, toKey) < 0) {
            toKey = afterKey;
        } else if (!afterKey.isEmpty() && !scan.getReverse() && KEY_ORDER.compare(afterKey, fromKey) >= 0) {
            fromKey = afterKey.concat(ZERO_BYTE);
        }
        ScanPage page = new ScanPage(scan);
        if (KEY_ORDER.compare(fromKey, toKey) < 0) {
            store.scanRecords(digest, fromKey, toKey, scan.getReverse(), page::add);
        }
        return page.result;
    }

    private boolean add(StoredRecord record) {
        if (result.getRecordsCount() == scan.getLimit() || byteCount >= Limits.SCAN_PAGE_BYTES) {
            result.setHasMore(true);
            return false;
        }
        // Values count even when they are left out, because reading them occupies the shard.
        byteCount += record.getKey().size() + record.getValue().size();
        result.addRecords(scan.getKeysOnly() ? record.toBuilder().clearValue().build() : record);
        return true;
    }
}
