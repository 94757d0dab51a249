package io.domicile.core.state;

import io.domicile.core.customer.Moves;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.DeltaBase;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Residence;
import io.domicile.storage.RecordStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * The only path from a partition's logs, copies and repairs into the store. It reports all that it stores to its {@link
 * ApplySubscriber}s.
 *
 * <p>Each change carries its customer's sequence number. One that is next is applied, one that is old is skipped, and one
 * that follows a gap is held until another log or a copy from a peer fills the gap.
 */
public final class PartitionApplier {
    /** Copies the live records of a customer into the generation of a purge. */
    public interface RewritePreparer {
        /** Starts or continues the copy, and returns whether it is complete. */
        boolean prepareRewrite(Digest digest, int generation);
    }

    private final LocalClock clock;
    private final Counters counters;
    private final Customers customers;
    private final WaitList waitList;
    private final RewritePreparer rewritePreparer;
    private final HeldChanges heldChanges = new HeldChanges();
    private final DetachedChanges detachedChanges;
    private final List<ApplySubscriber> subscribers = new ArrayList<>();
    private final HeaderView storedHeader = new HeaderView();
    private long appliedCount;

    /** {@code detachedEntryWriter} appends an entry of the given home to the write-ahead log. */
    public PartitionApplier(
            LocalClock clock,
            Counters counters,
            Customers customers,
            WaitList waitList,
            RewritePreparer rewritePreparer,
            ObjIntConsumer<PartitionEntry> detachedEntryWriter) {
        this.rewritePreparer = rewritePreparer;
        this.clock = clock;
        this.counters = counters;
        this.customers = customers;
        this.waitList = waitList;
        detachedChanges = new DetachedChanges(clock, counters, customers, heldChanges, detachedEntryWriter);
    }

    public void addSubscriber(ApplySubscriber subscriber) {
        subscribers.add(subscriber);
    }

    /** Starts an import, which stays invisible until {@link #installImport}. Returns false if a tombstone covers {@code generation}. */
    public boolean beginImport(Digest digest, int generation) {
        return customers.beginImport(digest, generation);
    }

    /** Starts to import a delta from an earlier result of {@link Customers#findDeltaBase}, or returns false if it no longer fits. */
    public boolean beginDeltaImport(Digest digest, DeltaBase base) {
        return customers.beginDeltaImport(digest, base);
    }

    /** Returns false if the customer has no import, because an erasure has discarded it, or a delta for damaged records. */
    public boolean addToImport(Digest digest, RecordStore.SortedMutations mutations) {
        return customers.addToImport(digest, mutations);
    }

    public void discardImport(Digest digest) {
        customers.discardImport(digest);
    }

    /** Installs the customer's open import if it is newer than this replica's state, or can repair that. */
    public void installImport(Digest digest, CustomerHeader header) {
        CustomerHeader previous = customers.getHeader(digest);
        if (header.getSequence() > previous.getSequence()) {
            counters.count(Counter.CUSTOMERS_REPAIRED, customers.isDamaged(digest) ? 1 : 0);
            customers.installImport(digest, header);
            counters.count(Counter.CUSTOMERS_COPIED);
            reportReplacement(digest, previous, header);
            applyHeldChanges(digest);
        } else if (customers.tryInstallRepair(digest, header)) {
            counters.count(Counter.CUSTOMERS_REPAIRED);
            counters.count(Counter.REPAIRS_ROLLED_FORWARD, header.getSequence() < previous.getSequence() ? 1 : 0);
            reportReplacement(digest, previous, customers.getHeader(digest));
            applyHeldChanges(digest);
        } else {
            customers.discardImport(digest);
        }
    }

    /** Advances the customer to {@code header}, which is newer and which only damaged replicas have, as damaged. */
    public void adoptDamagedHeader(Digest digest, CustomerHeader header) {
        CustomerHeader previous = customers.getHeader(digest);
        counters.count(Counter.DAMAGED_HEADERS_ADOPTED);
        customers.adoptDamagedHeader(digest, header);
        reportReplacement(digest, previous, header);
        applyHeldChanges(digest);
    }

    /** Advances the customer to {@code header}, which only damaged replicas have, and keeps its older, intact records. */
    public void rollBackRecords(Digest digest, CustomerHeader header) {
        CustomerHeader previous = customers.getHeader(digest);
        CustomerHeader marked = header.toBuilder()
                .setPlacement(LossMarks.markLoss(previous, header.getPlacement()))
                .build();
        Change change = Change.newBuilder()
                .setDigestHigh(digest.high())
                .setDigestLow(digest.low())
                .setHeader(marked)
                .setLostChangeCount(header.getSequence() - previous.getSequence() - 1)
                .setRewritesRecords(header.getGeneration() > previous.getGeneration())
                .build();
        if (change.getRewritesRecords()) {
            // A purge is among the lost changes, so the change is held until the records are in its generation.
            heldChanges.drain(digest, held -> held.getSequence() <= header.getSequence());
            detachedChanges.adoptChange(change, previous.getPlacement().getHome());
        } else {
            customers.apply(ChangeView.copyOf(change));
            reportReplacement(digest, previous, marked);
        }
        applyHeldChanges(digest);
    }

    /** Returns whether this replica is copying the customer's intact records into the generation of a purge. */
    public boolean isRewriting(Digest digest) {
        return customers.findRewrite(digest) != null && !customers.isDamaged(digest);
    }

    public WaitList getWaitList() {
        return waitList;
    }

    public HeldChanges getHeldChanges() {
        return heldChanges;
    }

    public DetachedChanges getDetachedChanges() {
        return detachedChanges;
    }

    public long getAppliedCount() {
        return appliedCount;
    }

    /** Applies, skips or holds the committed change at {@code entryIndex} in the log of {@code home}. */
    public void processChange(ChangeView change, int home, long entryIndex) {
        Digest digest = change.getDigest();
        if (tryApply(change, home)) {
            applyHeldChanges(digest);
        } else {
            counters.count(Counter.ENTRIES_HELD);
            heldChanges.add(digest, change.toMessage(), home, entryIndex, clock.getNowMillis());
        }
    }

    /** Applies the detached changes from the write-ahead log or from a peer that follow no gap. */
    public void applyRestoredChanges() {
        detachedChanges.applyRestoredChanges(this::applyHeldChanges);
    }

    /** Applies the customer's held changes that no longer follow a gap, or wait for a rewrite or a repair. */
    public void applyHeldChanges(Digest digest) {
        if (heldChanges.contains(digest)) {
            heldChanges.drain(digest, held -> tryApply(ChangeView.copyOf(held.change()), held.home()));
        }
        waitList.wake(digest);
    }

    private static boolean followsGap(ChangeView change, HeaderView previous) {
        return change.getHeader().getSequence()
                != previous.getSequence() + change.getSequenceOffset() + change.getLostChangeCount() + 1;
    }

    /** Returns false if {@code change}, from the log of {@code home}, must be held. */
    private boolean tryApply(ChangeView change, int home) {
        HeaderView previous = storedHeader;
        customers.readHeader(change.getDigestHigh(), change.getDigestLow(), previous);
        HeaderView header = change.getHeader();
        if (header.getSequence() <= previous.getSequence()) {
            counters.count(Counter.ENTRIES_SKIPPED);
            return true;
        }
        if (change.isScrubbed() || (followsGap(change, previous) && !change.isClear())) {
            return false;
        }
        if (change.rewritesRecords() && !rewritePreparer.prepareRewrite(change.getDigest(), header.getGeneration())) {
            return false;
        }
        counters.count(Counter.ENTRIES_APPLIED);
        appliedCount++;
        if (header.getCommitTime() <= previous.getCommitTime() && previous.getCommitTime() != 0 && !change.isClear()) {
            // A GapRepair is later than the held changes that it releases. Every replica has the same predecessor.
            header.setCommitTime(previous.getCommitTime() + 1);
        }
        // Versions before 0.3.0 had no sequence offsets, so their discarded entries can have the numbers of a lost
        // release.
        boolean followsLostRelease = home != previous.getPlacement().getHome() && !change.isClear();
        boolean followsLoss = followsLostRelease || previous.getPlacement().hasIntactSequence();
        boolean changesPlacement = followsLoss || header.hasPlacement();
        if (followsLoss) {
            applyAfterLoss(change, previous.toMessage());
        } else {
            if (!changesPlacement) {
                header.setPlacement(previous.getPlacement()).setHasUnfinishedMoves(previous.hasUnfinishedMoves());
            }
            customers.applyWithJournal(previous, change);
        }
        for (int index = 0; index < subscribers.size(); index++) {
            subscribers.get(index).notifyChange(previous, change);
        }
        if (changesPlacement) {
            reportPlacement(change.getDigest(), previous.toMessage(), header.toMessage(), change.getSequenceOffset());
        }
        return true;
    }

    private void applyAfterLoss(ChangeView view, CustomerHeader previous) {
        Change change = view.toMessage();
        Placement marked = LossMarks.markLoss(previous, previous.getPlacement());
        Placement placement = LossMarks.applyChange(marked, change);
        view.getHeader().setPlacement(placement).setHasUnfinishedMoves(Moves.hasUnfinishedMoves(placement));
        customers.apply(view);
        if (LossMarks.acceptsOtherRecords(marked, change)) {
            customers.getStore().markCustomerDamaged(view.getDigest());
        }
    }

    private void reportReplacement(Digest digest, CustomerHeader previous, CustomerHeader header) {
        subscribers.forEach(subscriber -> subscriber.notifyReplacement(digest, previous, header));
        reportPlacement(digest, previous, header, 0);
    }

    private void reportPlacement(Digest digest, CustomerHeader previous, CustomerHeader header, long sequenceOffset) {
        if (header.getGeneration() > previous.getGeneration()) {
            // The log may hold contents of the changes that were skipped.
            boolean mayHaveStoredContents = header.getSequence() > previous.getSequence() + sequenceOffset + 1
                    || previous.getPlacement().getResidence() != Residence.RESIDENCE_ABSENT;
            subscribers.forEach(subscriber -> subscriber.notifyErasure(digest, header, mayHaveStoredContents));
        }
        subscribers.forEach(subscriber -> subscriber.notifyPlacementChange(digest, previous, header));
    }
}
