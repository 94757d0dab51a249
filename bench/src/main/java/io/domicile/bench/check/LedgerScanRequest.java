package io.domicile.bench.check;

import io.domicile.bench.check.Violation.Kind;
import io.domicile.client.DomicileClient;
import io.domicile.client.RequestTrace;
import io.domicile.client.ScanPage;
import io.domicile.client.ScanQuery;
import io.domicile.protocol.Limits;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads the newest ledger entries of a customer. */
public final class LedgerScanRequest implements CheckedRequest<ScanPage> {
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
    public CompletableFuture<ScanPage> sendAttempt(DomicileClient client) {
        return client.scan(customer.getId(), NEWEST_FIRST.withLimit(limit));
    }

    @Override
    public RequestTrace getTrace(ScanPage page) {
        return page.trace();
    }

    @Override
    public String getJurisdiction(ScanPage page) {
        return page.jurisdiction();
    }

    @Override
    public @Nullable Violation checkResult(ScanPage page) {
        int[] sequences = new int[page.records().size()];
        long byteCount = 0;
        for (int index = 0; index < sequences.length; index++) {
            ScanPage.Entry entry = page.records().get(index);
            byteCount += entry.key().size() + entry.value().size();
            sequences[index] = customer.parseLedgerEntry(entry.key(), entry.value());
            if (sequences[index] == ContentGenerator.INVALID) {
                return new Violation(Kind.CORRUPT_VALUE, "a scan returned a ledger entry that was never written");
            }
        }
        boolean isComplete = page.nextQuery().isEmpty();
        boolean isShort = sequences.length < limit && !isComplete && byteCount < Limits.SCAN_PAGE_BYTES;
        return isShort || sequences.length > limit
                ? new Violation(Kind.WRONG_SCAN, "a scan with limit " + limit + " has " + sequences.length + " entries")
                : customer.getAccount().checkNewestEntries(snapshot, sequences, isComplete);
    }
}
