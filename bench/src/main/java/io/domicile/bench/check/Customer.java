package io.domicile.bench.check;

import com.google.protobuf.UnsafeByteOperations;
import io.domicile.bench.check.Violation.Kind;
import io.domicile.bench.workload.Cohort;
import io.domicile.bench.workload.Distribution;
import io.domicile.client.Contents;
import io.domicile.client.Operation;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One customer's keys, values and model. A <i>slot</i> is the index of a mutable record among all of the customer's
 * mutable records, which are ordered by kind.
 */
public final class Customer {
    public static final String LEDGER_PREFIX = Cohort.LEDGER + "/";

    private static final int LEDGER_SLOT = -1;
    private static final int SHAPE_SLOT = -3;
    private static final int MAX_BALANCE_DIGITS = 18;
    /** A ledger key has the prefix, 8 hexadecimal digits, a slash and the marker. */
    private static final int KEY_MARKER_OFFSET = LEDGER_PREFIX.length() + Long.BYTES + 1;

    /** The 7 bytes of the prefix and then the second slash, in little-endian order. */
    private static final long KEY_FIXED_BYTES = ByteBuffer.wrap(
                    (LEDGER_PREFIX + "/").getBytes(StandardCharsets.US_ASCII))
            .order(ByteOrder.LITTLE_ENDIAN)
            .getLong();

    private final ContentGenerator contents;
    private final int index;
    private final Cohort cohort;
    private final int issuer;
    private final long markerDigits;
    private final RecordKeys[] kinds;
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
        markerDigits = ContentGenerator.encodeDigits(index);
        kinds = contents.getRecordKeys(cohort);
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
    public void initializeAccount(long version, long initialBalance) {
        account = new Account(contents, index, getInitialEntryCount(), version, initialBalance);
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
        return kinds[kind].getKey(slot - firstSlots[kind]);
    }

    Operation getReadOperation(int slot) {
        int kind = findKind(slot);
        return kinds[kind].getRead(slot - firstSlots[kind]);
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

    /** Wraps a created value without a copy. */
    public static Contents wrapValue(byte[] value) {
        return Contents.wrap(UnsafeByteOperations.unsafeWrap(value));
    }

    /** Checks a read of a mutable record. {@code version} is 0 if the record is absent. */
    public @Nullable Violation checkRecord(RecordHistory.Snapshot snapshot, int slot, long version, ByteBuffer value) {
        if (version == 0) {
            return histories[slot].checkAbsent(snapshot);
        }
        int writeId = contents.parseWriteId(index, markerDigits, slot, value, getRecordSizes(slot));
        return writeId == ContentGenerator.INVALID
                ? new Violation(Kind.CORRUPT_VALUE, "version " + version + " has a value that was never written there")
                : histories[slot].checkPresent(snapshot, writeId, version);
    }

    /** Returns the sequence number of a ledger entry, or {@link ContentGenerator#INVALID} for a wrong key or value. */
    public int parseLedgerEntry(ByteBuffer key, ByteBuffer value) {
        int sequence = contents.parseWriteId(index, markerDigits, LEDGER_SLOT, value, getLedgerSizes());
        return isLedgerKey(key.order(ByteOrder.LITTLE_ENDIAN), sequence) ? sequence : ContentGenerator.INVALID;
    }

    /** Returns whether {@code key} has the bytes of {@link #formatLedgerKey}, without creating that string. */
    private boolean isLedgerKey(ByteBuffer key, int sequence) {
        int start = key.position();
        return key.remaining() == KEY_MARKER_OFFSET + ContentGenerator.MARKER_BYTES
                && ((key.getLong(start) & (-1L >>> Byte.SIZE))
                                | ((long) key.get(start + KEY_MARKER_OFFSET - 1) << (Long.SIZE - Byte.SIZE)))
                        == KEY_FIXED_BYTES
                && key.getLong(start + LEDGER_PREFIX.length()) == encodeHexDigits(sequence)
                && contents.hasMarker(key, start + KEY_MARKER_OFFSET, markerDigits);
    }

    /** Returns the 8 lowercase hexadecimal digits of {@code number}, with the first one in the lowest byte. */
    private static long encodeHexDigits(int number) {
        long digits = Long.reverseBytes(Long.expand(number, 0x0F0F_0F0F_0F0F_0F0FL));
        long letterFlags = ((digits + 0x0606_0606_0606_0606L) >>> 4) & 0x0101_0101_0101_0101L;
        return digits + 0x3030_3030_3030_3030L + letterFlags * ('a' - '9' - 1);
    }

    /** Returns the balance in {@code value}, or -1 if it is not a non-negative decimal integer. */
    public static long parseBalance(ByteBuffer value) {
        if (!value.hasRemaining() || value.remaining() > MAX_BALANCE_DIGITS) {
            return -1;
        }
        long balance = 0;
        for (int offset = value.position(); offset < value.limit(); offset++) {
            int digit = value.get(offset) - '0';
            if (digit < 0 || digit > 9) {
                return -1;
            }
            balance = 10 * balance + digit;
        }
        return balance;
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
        return kinds[findKind(slot)].getSizes();
    }

    private Distribution getLedgerSizes() {
        return Objects.requireNonNull(cohort.ledger()).bytes();
    }
}
