package io.domicile.bench.check;

import io.domicile.bench.check.Violation.Kind;
import io.domicile.bench.workload.Cohort;
import io.domicile.client.Contents;
import io.domicile.client.ScanPage;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Compares all records of a customer, read after the last request, with the model. */
public final class FinalStateCheck {
    private final Customer customer;
    private final ViolationLog violations;
    private final Map<String, Integer> unseenSlots = new HashMap<>();
    private final BitSet ledgerEntries = new BitSet();
    private long balance = -1;

    public FinalStateCheck(Customer customer, ViolationLog violations) {
        this.customer = customer;
        this.violations = violations;
        for (int slot = 0; slot < customer.getSlotCount(); slot++) {
            unseenSlots.put(customer.formatRecordKey(slot), slot);
        }
    }

    public void checkEntry(ScanPage.Entry entry) {
        violations.addResult(
                customer.getIndex(),
                checkRecord(entry.key(), entry.version(), entry.value().asReadOnlyByteBuffer()));
    }

    /** Checks the records that the scan lacked, and the balance against the ledger. */
    public void finishCheck() {
        for (int slot : unseenSlots.values()) {
            RecordHistory history = customer.getHistory(slot);
            violations.addResult(customer.getIndex(), history.checkAbsent(history.takeSnapshot()));
        }
        if (customer.hasLedger()) {
            violations.addResult(customer.getIndex(), customer.getAccount().checkLedger(ledgerEntries, balance));
        }
    }

    /** Returns the sum of the customer's parts of transfers that the scan has found. */
    public long sumTransfers() {
        return customer.hasLedger() ? customer.getAccount().sumTransfers(ledgerEntries) : 0;
    }

    private @Nullable Violation checkRecord(Contents encodedKey, long version, ByteBuffer value) {
        String key = encodedKey.decodeUtf8();
        Integer slot = unseenSlots.remove(key);
        if (slot != null) {
            return customer.checkRecord(customer.getHistory(slot).takeSnapshot(), slot, version, value);
        }
        if (customer.hasLedger() && key.equals(Cohort.BALANCE)) {
            balance = Customer.parseBalance(value);
            return customer.getAccount().checkBalance(customer.getAccount().takeSnapshot(), version, balance);
        }
        int sequence = customer.hasLedger()
                ? customer.parseLedgerEntry(encodedKey.asReadOnlyByteBuffer(), value)
                : ContentGenerator.INVALID;
        if (sequence == ContentGenerator.INVALID || ledgerEntries.get(sequence)) {
            return new Violation(Kind.CORRUPT_VALUE, "the record of version " + version + " is unknown or repeated");
        }
        ledgerEntries.set(sequence);
        return null;
    }
}
