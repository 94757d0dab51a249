package io.domicile.bench.check;

import io.domicile.bench.check.Violation.Kind;
import io.domicile.bench.workload.RequestStream;
import io.domicile.bench.workload.Workload;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A customer's balance and ledger. A payment adds its amount to the balance and inserts the ledger entry with its
 * sequence number.
 *
 * <p>A balance is checked against the range that concurrent payments allow. Without any, the range is a single value.
 */
public final class Account {
    public static final long INITIAL_BALANCE = 10_000;

    /** No run can spend it. A payer without money would turn its transfers into failed conditions, which cost less. */
    private static final long TRANSFER_INITIAL_BALANCE = 1_000_000_000_000L;

    private static final int MAX_AMOUNT = 5_000;
    private static final int AMOUNT_SLOT = -2;
    private static final byte[] NO_AMOUNTS = {};

    private final ContentGenerator contents;
    private final int customerIndex;
    private final int initialEntryCount;
    private final long initialBalance;
    private final BitSet acknowledgedEntries = new BitSet(0);
    private final BitSet rejectedEntries = new BitSet(0);
    private final BitSet observedEntries = new BitSet(0);
    /** By sequence number: the amounts of the payments that are parts of transfers, and otherwise 0. */
    private byte[] transferAmounts = NO_AMOUNTS;

    private int nextSequence;
    private int newestAcknowledged;

    /** Bit {@code n} is set if the entry {@code n} below the newest acknowledged entry is acknowledged. */
    private long recentEntryMask;

    private long latestVersion;
    private long latestBalance;
    private long acknowledgedCredits;
    private long acknowledgedDebits;

    /** These two include every payment that was not definitely rejected. */
    private long issuedCredits;

    private long issuedDebits;

    /** The state of the account before a request is sent. */
    public record Snapshot(long version, long credits, long debits, int newestSequence, long recentEntryMask) {}

    public Account(
            ContentGenerator contents,
            int customerIndex,
            int initialEntryCount,
            long initialVersion,
            long initialBalance) {
        this.initialBalance = initialBalance;
        latestBalance = initialBalance;
        this.contents = contents;
        this.customerIndex = customerIndex;
        this.initialEntryCount = initialEntryCount;
        latestVersion = initialVersion;
        nextSequence = initialEntryCount;
        newestAcknowledged = initialEntryCount - 1;
        acknowledgedEntries.set(0, initialEntryCount);
        recentEntryMask = initialEntryCount >= Long.SIZE ? -1 : (1L << initialEntryCount) - 1;
    }

    public static long selectInitialBalance(Workload workload) {
        boolean hasTransfers = workload.streams().stream()
                .flatMap(stream -> stream.operations().stream())
                .anyMatch(operation -> operation.type() == RequestStream.OperationType.TRANSFER);
        return hasTransfers ? TRANSFER_INITIAL_BALANCE : INITIAL_BALANCE;
    }

    public Snapshot takeSnapshot() {
        return new Snapshot(
                latestVersion, acknowledgedCredits, acknowledgedDebits, newestAcknowledged, recentEntryMask);
    }

    /** Loads the account into the CPU cache. The result has no meaning. */
    long prefetchFields() {
        return customerIndex + issuedDebits + newestAcknowledged;
    }

    /** Returns the amount of a payment. It is never 0, so that a lost or repeated payment changes the balance. */
    public long getAmount(int sequence) {
        if (sequence < transferAmounts.length && transferAmounts[sequence] != 0) {
            return transferAmounts[sequence];
        }
        long bits = contents.deriveBits(customerIndex, AMOUNT_SLOT, sequence);
        long magnitude = 1 + (bits >>> 1) % MAX_AMOUNT;
        return (bits & 1) == 0 ? magnitude : -magnitude;
    }

    /** Issues a payment and returns its sequence number. */
    public int beginPayment() {
        long amount = getAmount(nextSequence);
        issuedCredits += Math.max(amount, 0);
        issuedDebits += Math.max(-amount, 0);
        return nextSequence++;
    }

    /** Makes the next payment one part of a transfer. The magnitude of {@code amount} is at most {@link TransferRequest#MAX_AMOUNT}. */
    void setNextAmount(int amount) {
        if (nextSequence >= transferAmounts.length) {
            transferAmounts = Arrays.copyOf(transferAmounts, 2 * nextSequence + 1);
        }
        transferAmounts[nextSequence] = (byte) amount;
    }

    /** Returns the sum of the parts of transfers among {@code entries}. Over all accounts, it must be 0. */
    long sumTransfers(BitSet entries) {
        return entries.stream()
                .takeWhile(entry -> entry < transferAmounts.length)
                .mapToLong(entry -> transferAmounts[entry])
                .sum();
    }

    /** Checks a payment that succeeded with {@code version} and left {@code balance}. */
    public @Nullable Violation acknowledgePayment(Snapshot snapshot, int sequence, long version, long balance) {
        long credit = Math.max(getAmount(sequence), 0);
        long debit = Math.max(-getAmount(sequence), 0);
        acknowledgedCredits += credit;
        acknowledgedDebits += debit;
        int distance = sequence - newestAcknowledged;
        if (distance > 0) {
            newestAcknowledged = sequence;
            recentEntryMask = (distance < Long.SIZE ? recentEntryMask << distance : 0) | 1;
        } else if (-distance < Long.SIZE) {
            recentEntryMask |= 1L << -distance;
        }
        acknowledgedEntries.set(sequence);
        if (version <= snapshot.version) {
            return new Violation(
                    Kind.VERSION_REGRESSION, "a payment got version " + version + " after version " + snapshot.version);
        }
        return checkRange(version, balance, getMinBalance(snapshot) + credit, getMaxBalance(snapshot) - debit);
    }

    /** Checks a {@code condition_failed} of a pending payment. Only its {@code add}, at index 0, may fail. */
    public @Nullable Violation checkFailedPayment(Snapshot snapshot, int sequence, int operationIndex) {
        if (operationIndex != 0) {
            return new Violation(
                    Kind.REPEATED_WRITE, "payment " + sequence + " failed at operation_index " + operationIndex);
        }
        return getAmount(sequence) < 0 && getMinBalance(snapshot) < 0
                ? null
                : new Violation(Kind.WRONG_CONDITION, "payment " + sequence + " failed although the balance covers it");
    }

    /** Records that the payment definitely has no effect. A payment with an unknown outcome stays pending. */
    public @Nullable Violation rejectPayment(int sequence) {
        long amount = getAmount(sequence);
        issuedCredits -= Math.max(amount, 0);
        issuedDebits -= Math.max(-amount, 0);
        rejectedEntries.set(sequence);
        return observedEntries.get(sequence)
                ? new Violation(Kind.UNCOMMITTED_READ, "payment " + sequence + " failed after a scan saw its entry")
                : null;
    }

    /** Checks a read of the balance. */
    public @Nullable Violation checkBalance(Snapshot snapshot, long version, long balance) {
        return version < snapshot.version
                ? new Violation(
                        Kind.STALE_READ, "the balance has version " + version + " after version " + snapshot.version)
                : checkRange(version, balance, getMinBalance(snapshot), getMaxBalance(snapshot));
    }

    /**
     * Checks a scan of the newest entries. It must hold each of the 64 newest sequence numbers that was acknowledged
     * before the snapshot, unless the page ended above it.
     *
     * @param isComplete the scan reached the oldest entry
     */
    public @Nullable Violation checkNewestEntries(Snapshot snapshot, int[] sequences, boolean isComplete) {
        long missingMask = snapshot.recentEntryMask;
        int previous = Integer.MAX_VALUE;
        for (int sequence : sequences) {
            if (sequence >= previous) {
                return new Violation(Kind.WRONG_SCAN, "ledger entry " + sequence + " follows entry " + previous);
            }
            Violation violation = observeEntry(sequence);
            if (violation != null) {
                return violation;
            }
            int distance = snapshot.newestSequence - sequence;
            if (distance >= 0 && distance < Long.SIZE) {
                missingMask &= ~(1L << distance);
            }
            previous = sequence;
        }
        int newestMissing = snapshot.newestSequence - Long.numberOfTrailingZeros(missingMask);
        return missingMask != 0 && (isComplete || newestMissing > previous)
                ? new Violation(Kind.WRONG_SCAN, "a scan lacks acknowledged ledger entry " + newestMissing)
                : null;
    }

    /** Checks the whole ledger, and that the balance is the sum of its payments. */
    public @Nullable Violation checkLedger(BitSet entries, long balance) {
        BitSet missing = (BitSet) acknowledgedEntries.clone();
        missing.or(observedEntries);
        missing.andNot(entries);
        if (!missing.isEmpty()) {
            return new Violation(
                    Kind.LOST_WRITE,
                    "the ledger lacks " + missing.cardinality() + " entries, first number " + missing.nextSetBit(0));
        }
        long expectedBalance = initialBalance;
        for (int entry = entries.nextSetBit(initialEntryCount); entry >= 0; entry = entries.nextSetBit(entry + 1)) {
            Violation violation = observeEntry(entry);
            if (violation != null) {
                return violation;
            }
            expectedBalance += getAmount(entry);
        }
        return balance == expectedBalance
                ? null
                : new Violation(Kind.WRONG_BALANCE, "the final balance is not the sum of the ledger's payments");
    }

    private @Nullable Violation observeEntry(int sequence) {
        int distance = newestAcknowledged - sequence;
        if (distance >= 0 && distance < Long.SIZE && (recentEntryMask & 1L << distance) != 0) {
            // It was acknowledged, so the bit sets need not be loaded.
            return null;
        }
        if (sequence >= nextSequence || rejectedEntries.get(sequence)) {
            return new Violation(Kind.UNCOMMITTED_READ, "ledger entry " + sequence + " was rejected or never sent");
        }
        if (!acknowledgedEntries.get(sequence)) {
            observedEntries.set(sequence);
        }
        return null;
    }

    private long getMinBalance(Snapshot snapshot) {
        return initialBalance + snapshot.credits - issuedDebits;
    }

    private long getMaxBalance(Snapshot snapshot) {
        return initialBalance + issuedCredits - snapshot.debits;
    }

    private @Nullable Violation checkRange(long version, long balance, long minBalance, long maxBalance) {
        if (balance < Math.max(0, minBalance)
                || balance > maxBalance
                || (version == latestVersion && balance != latestBalance)) {
            return new Violation(
                    Kind.WRONG_BALANCE, "no order of the payments gives the balance of version " + version);
        }
        if (version > latestVersion) {
            latestVersion = version;
            latestBalance = balance;
        }
        return null;
    }
}
