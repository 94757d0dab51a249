package io.domicile.bench.check;

import io.domicile.bench.check.Violation.Kind;
import io.domicile.bench.workload.Cohort;
import io.domicile.bench.workload.Distribution;
import io.domicile.client.Contents;
import io.domicile.client.Operation;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One customer's keys, values and model. A <i>slot</i> is the index of a mutable record among all of the customer's
 * mutable records, which are ordered by kind.
 */
public final class Customer {
    public static final String LEDGER_PREFIX = Cohort.LEDGER + "/";

    private static final int LEDGER_SLOT = -1;
    private static final int SHAPE_SLOT = -3;
    private static final int SHARED_READ_COUNT = 64;

    /** By the name of the record kind. */
    private static final Map<String, Operation[]> SHARED_READS = new ConcurrentHashMap<>();

    private final ContentGenerator contents;
    private final int index;
    private final Cohort cohort;
    private final int issuer;
    private final String id;
    private final Residence residence;

    /** The first slot of each record kind, then the slot count. */
    private final int[] firstSlots;

    private final RecordHistory[] histories;
    private @Nullable Account account;

    public Customer(ContentGenerator contents, int index, Cohort cohort, String issuerName, Residence residence) {
        this.contents = contents;
        this.index = index;
        this.cohort = cohort;
        this.residence = residence;
        issuer = residence.getJurisdiction();
        id = issuerName + ":" + contents.createMarker(index);
        firstSlots = new int[cohort.records().size() + 1];
        for (int kind = 0; kind < cohort.records().size(); kind++) {
            long bits = contents.deriveBits(index, SHAPE_SLOT, kind + 1);
            firstSlots[kind + 1] =
                    firstSlots[kind] + cohort.records().get(kind).count().sampleValue(bits);
        }
        histories = new RecordHistory[firstSlots[firstSlots.length - 1]];
    }

    public int getIndex() {
        return index;
    }

    public String getId() {
        return id;
    }

    public int getIssuer() {
        return issuer;
    }

    public Residence getResidence() {
        return residence;
    }

    public boolean hasLedger() {
        return cohort.ledger() != null;
    }

    public int getInitialEntryCount() {
        Cohort.Ledger ledger = cohort.ledger();
        return ledger == null ? 0 : ledger.count().sampleValue(contents.deriveBits(index, SHAPE_SLOT, 0));
    }

    /** Starts the model of a record that the loader has written. */
    public void initializeRecord(int slot, long version) {
        histories[slot] = new RecordHistory(version);
    }

    /** Starts the model of the balance that the loader has written. */
    public void initializeAccount(long version) {
        account = new Account(contents, index, getInitialEntryCount(), version);
    }

    public Account getAccount() {
        return Objects.requireNonNull(account);
    }

    public RecordHistory getHistory(int slot) {
        return histories[slot];
    }

    public int getSlotCount() {
        return histories.length;
    }

    /** Loads the objects that every request needs into the CPU cache. The result has no meaning. */
    public long prefetchFields() {
        return (long) id.length() + residence.getHome() + firstSlots.length + histories.length;
    }

    /** The same for the models of {@code slots}, or without any, for the account. */
    public long prefetchRecords(int[] slots) {
        long sum = slots.length == 0 ? getAccount().prefetchFields() : 0;
        for (int slot : slots) {
            sum += slot == GetRequest.BALANCE_SLOT ? getAccount().prefetchFields() : histories[slot].getLatestVersion();
        }
        return sum;
    }

    /** Returns the slot of a kind's record that {@code uniform}, in [0, 1), selects. */
    public int selectSlot(int kind, double uniform) {
        return firstSlots[kind] + (int) (uniform * (firstSlots[kind + 1] - firstSlots[kind]));
    }

    public String formatRecordKey(int slot) {
        int kind = findKind(slot);
        return cohort.records().get(kind).name() + "/" + (slot - firstSlots[kind]);
    }

    /** Returns the get of a record. Like an application's constants, those of the first records of a kind are shared. */
    Operation getReadOperation(int slot) {
        int kind = findKind(slot);
        int number = slot - firstSlots[kind];
        if (number >= SHARED_READ_COUNT) {
            return Operation.get(formatRecordKey(slot));
        }
        Operation[] reads =
                SHARED_READS.computeIfAbsent(cohort.records().get(kind).name(), _ -> new Operation[SHARED_READ_COUNT]);
        // An operation has only final fields, so threads may race to set an element.
        Operation read = reads[number];
        if (read == null) {
            read = Operation.get(formatRecordKey(slot));
            reads[number] = read;
        }
        return read;
    }

    public String formatLedgerKey(int sequence) {
        return LEDGER_PREFIX + HexFormat.of().toHexDigits(sequence) + "/" + contents.createMarker(index);
    }

    /** Returns an idempotency key that is unique for each {@code purpose} and {@code number}. */
    public String formatIdempotencyKey(char purpose, int number) {
        return contents.createMarker(index) + purpose + number;
    }

    public byte[] createRecordValue(int slot, int writeId) {
        return contents.createValue(index, slot, writeId, getRecordSizes(slot));
    }

    public byte[] createLedgerValue(int sequence) {
        return contents.createValue(index, LEDGER_SLOT, sequence, getLedgerSizes());
    }

    /** Checks a read of a mutable record. {@code version} is 0 if the record is absent. */
    public @Nullable Violation checkRecord(RecordHistory.Snapshot snapshot, int slot, long version, Contents value) {
        if (version == 0) {
            return histories[slot].checkAbsent(snapshot);
        }
        int writeId = contents.parseWriteId(index, slot, value, getRecordSizes(slot));
        return writeId == ContentGenerator.INVALID
                ? new Violation(Kind.CORRUPT_VALUE, "version " + version + " has a value that was never written there")
                : histories[slot].checkPresent(snapshot, writeId, version);
    }

    /** Returns the sequence number of a ledger entry, or {@link ContentGenerator#INVALID} for a wrong key or value. */
    public int parseLedgerEntry(Contents key, Contents value) {
        int sequence = contents.parseWriteId(index, LEDGER_SLOT, value, getLedgerSizes());
        return isLedgerKey(key.asReadOnlyByteBuffer(), sequence) ? sequence : ContentGenerator.INVALID;
    }

    /** Returns whether {@code key} has the bytes of {@link #formatLedgerKey}, without creating that string. */
    private boolean isLedgerKey(ByteBuffer key, int sequence) {
        if (key.remaining() != LEDGER_PREFIX.length() + 2 * Integer.BYTES + 1 + ContentGenerator.MARKER_BYTES) {
            return false;
        }
        int difference = 0;
        for (int position = 0; position < LEDGER_PREFIX.length(); position++) {
            difference |= key.get() ^ LEDGER_PREFIX.charAt(position);
        }
        for (int shift = Integer.SIZE - 4; shift >= 0; shift -= 4) {
            difference |= key.get() ^ HexFormat.of().toLowHexDigit(sequence >>> shift);
        }
        return difference == 0 && key.get() == '/' && contents.readMarker(key, index);
    }

    /** Returns the balance in {@code value}, or -1 if it is not a non-negative decimal integer. */
    public static long parseBalance(Contents value) {
        try {
            return Math.max(-1, value.parseLong());
        } catch (NumberFormatException exception) {
            return -1;
        }
    }

    private int findKind(int slot) {
        int kind = 0;
        // It counts the kinds that end at or before the slot. A branch would be mispredicted.
        for (int next = 1; next < firstSlots.length; next++) {
            kind += (firstSlots[next] - slot - 1) >>> 31;
        }
        return kind;
    }

    private Distribution getRecordSizes(int slot) {
        return cohort.records().get(findKind(slot)).bytes();
    }

    private Distribution getLedgerSizes() {
        return Objects.requireNonNull(cohort.ledger()).bytes();
    }
}
