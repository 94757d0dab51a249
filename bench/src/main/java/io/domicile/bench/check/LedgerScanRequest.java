package io.domicile.bench.check;

import io.domicile.bench.check.Violation.Kind;
import io.domicile.client.DomicileClient;
import io.domicile.client.RequestOptions;
import io.domicile.client.ResultListener;
import io.domicile.client.ResultView;
import io.domicile.client.ScanQuery;
import io.domicile.protocol.Limits;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Reads the newest ledger entries of a customer. */
public final class LedgerScanRequest implements CheckedRequest {
    private static final ScanQuery NEWEST_FIRST =
            ScanQuery.ofPrefix(Customer.LEDGER_PREFIX).withReverse(true);

    private final Customer customer;
    private final int limit;
    private final Account.Snapshot snapshot;

    public LedgerScanRequest(Customer customer, int limit) {
        this.customer = customer;
        this.limit = limit;
        snapshot = customer.getAccount().takeSnapshot();
    }

    @Override
    public boolean isWrite() {
        return false;
    }

    @Override
    public void sendAttempt(DomicileClient client, ResultListener listener) {
        client.scan(customer.getId(), NEWEST_FIRST.withLimit(limit), RequestOptions.DEFAULT, listener);
    }

    @Override
    public @Nullable Violation checkResult(ResultView page) {
        int[] sequences = new int[page.getRecordCount()];
        long byteCount = 0;
        for (int index = 0; index < sequences.length; index++) {
            ByteBuffer key = page.getKey(index);
            ByteBuffer value = page.getValue(index);
            byteCount += key.remaining() + value.remaining();
            sequences[index] = customer.parseLedgerEntry(key, value);
            if (sequences[index] == ContentGenerator.INVALID) {
                return new Violation(Kind.CORRUPT_VALUE, "a scan returned a ledger entry that was never written");
            }
        }
        boolean isComplete = !page.hasMore();
        boolean isShort = sequences.length < limit && !isComplete && byteCount < Limits.SCAN_PAGE_BYTES;
        return isShort || sequences.length > limit
                ? new Violation(Kind.WRONG_SCAN, "a scan with limit " + limit + " has " + sequences.length + " entries")
                : customer.getAccount().checkNewestEntries(snapshot, sequences, isComplete);
    }
}
