package io.domicile.core.feed;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.state.Customers;
import io.domicile.core.state.Damage;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.wire.ChangeEvent;
import io.domicile.protocol.wire.ChangeEventType;
import io.domicile.protocol.wire.ChangePage;
import io.domicile.protocol.wire.DigestHeader;
import io.domicile.protocol.wire.FeedWindow;
import io.domicile.protocol.wire.GapCause;
import io.domicile.protocol.wire.JournalKind;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.ReadChanges;
import io.domicile.protocol.wire.SnapshotPosition;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.RecordStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the events of customers to one page, and advances its window. The page is sent in the step that reads it.
 *
 * <p>Each journal record names the time of its predecessor. While that chain is intact, the reader gets changes. Where it is
 * broken, the reader gets a snapshot as of a change in the window, so the chain continues from there. A snapshot omits the
 * records that later changes have written, and those changes complete it. If no such change is known, the snapshot is
 * <em>postponed</em>: the reader gets only an empty page, and the next window finds the same break. A customer who is
 * damaged on every replica can become readable without a change, so the window lists it until its snapshot is complete.
 *
 * <p>A {@link FeedGap} precedes each snapshot or departure that replaces unread writes.
 */
final class PageWriter {
    /** Finding a customer's records takes about as long as copying this many bytes. */
    private static final int CUSTOMER_OVERHEAD_BYTES = 256;

    /** The journal does not show the size of stored results, which can be as large as transactions. */
    private static final int MAX_SYSTEM_BYTES = 1 << 20;

    private final Customers customers;
    private final JournalReader journal;
    private final long fromTime;
    private final long minEndTime;
    private final long endTime;
    private final ReadChanges command;
    private final boolean isForBackup;
    private final FeedGap.Handling gapHandling;
    private final @Nullable LinkWriter links;
    private final FeedWindow.Builder window;
    private final ChangePage.Builder page = ChangePage.newBuilder();
    private final HeaderView header = new HeaderView();
    private final List<Digest> postponedDigests;
    private long remainingBytes;
    private Digest digest;
    private @Nullable FeedGap refusedGap;

    PageWriter(
            Customers customers, ReadChanges command, FeedWindow window, FeedGap.Handling gapHandling, long maxBytes) {
        this.gapHandling = gapHandling;
        this.command = command;
        this.customers = customers;
        isForBackup = command.hasBackup();
        links = isForBackup && command.getIncludesLinks() ? new LinkWriter(customers.getStore(), header) : null;
        fromTime = command.getFromTime();
        minEndTime = command.getMinEndTime();
        this.window = window.toBuilder();
        journal = new JournalReader(customers.getStore());
        endTime = window.getEndTime();
        postponedDigests = new ArrayList<>(Digest.joinHalves(window.getPostponedDigestsList()));
        remainingBytes = maxBytes;
        digest = new Digest(window.getDigestHigh(), window.getDigestLow());
    }

    /** Returns a writer at the same position, whose page can be discarded. */
    PageWriter copyForTrial() {
        return new PageWriter(customers, command, buildWindow(), FeedGap.Handling.OMIT, remainingBytes);
    }

    /** Returns the first customer who is not finished. */
    Digest getDigest() {
        return digest;
    }

    List<Digest> getPostponedDigests() {
        return postponedDigests;
    }

    /** Returns the gap before which the page has ended, because the reader accepts none. */
    @Nullable
    FeedGap findRefusedGap() {
        return refusedGap;
    }

    boolean isFull() {
        return remainingBytes <= 0;
    }

    /** Declares the customers before {@code next} as finished. */
    void skipTo(Digest next) {
        if (!next.equals(digest)) {
            digest = next;
            window.clearCustomerTime().clearSnapshot();
        }
    }

    ChangePage.Builder finishPage() {
        return page.setWindow(buildWindow()).setHasEveryChange(isForBackup);
    }

    /**
     * Writes the remaining events of the customer at {@link #getDigest}. Returns false if the page is full before their end,
     * if the customer awaits a repair, or at a refused gap.
     */
    boolean writeCustomer() {
        customers.readHeader(digest.high(), digest.low(), header);
        boolean isPostponed = postponedDigests.contains(digest);
        if (fromTime != 0 && header.getCommitTime() <= fromTime && !(isPostponed && mayEndPostponement())) {
            return true;
        } else if (isForBackup) {
            writeHeader();
        }
        if (!Customers.isResident(header.getPlacement())) {
            long knownTime = Math.max(computeStartTime(), window.getCustomerTime());
            if (!tryPassGap(FeedGap.createForUnreadableCustomer(digest, header, knownTime))) {
                return false;
            }
            postponedDigests.remove(digest);
            writeDeparture();
            return true;
        }
        Damage damage = customers.findDamage(digest);
        // A snapshot replaces no history of a backup, so that needs the changes which precede a quarantine.
        boolean continuesHistory = isForBackup && fromTime != 0 && !isPostponed && !window.hasSnapshot();
        if (!(Customers.isServed(header.getPlacement()) || continuesHistory) || (damage != null && isPostponed)) {
            return tryPostponeCustomer();
        } else if (damage != null && damage.isUnrepairable()) {
            if (!tryPostponeCustomer()) {
                return false;
            } else if (postponedDigests.size() < Limits.MAX_POSTPONED_SNAPSHOTS) {
                postponedDigests.add(digest);
            } else {
                window.setOmitsPostponedDigests(true);
            }
            return true;
        }
        remainingBytes -= CUSTOMER_OVERHEAD_BYTES;
        try {
            return damage == null && writeResident();
        } catch (DamagedCustomerException _) {
            return false;
        }
    }

    /** Returns the time up to which the reader has the customer's changes, or 0 before its first snapshot. */
    private long computeKnownTime() {
        return Math.max(fromTime, window.getCustomerTime());
    }

    /** Returns the time after which the reader must learn of departures. Before its first snapshots, that is when it opened the feed. */
    private long computeStartTime() {
        long openingTime = minEndTime == 0 ? endTime : Math.min(minEndTime, endTime);
        return fromTime == 0 ? openingTime : fromTime;
    }

    /** Returns false if the page must end before {@code gap}. */
    private boolean tryPassGap(FeedGap gap) {
        if (gap.isEmpty() || gapHandling == FeedGap.Handling.OMIT) {
            return true;
        } else if (gapHandling == FeedGap.Handling.SEND_EVENT) {
            addEvent(gap.toEvent());
            return true;
        }
        refusedGap = gap;
        remainingBytes = 0;
        return false;
    }

    private boolean tryPostponeCustomer() {
        if (!tryPassGap(FeedGap.createForUnreadableCustomer(digest, header, computeKnownTime()))) {
            return false;
        }
        postponeSnapshot();
        return true;
    }

    private boolean mayEndPostponement() {
        return !Customers.isResident(header.getPlacement())
                || (Customers.isServed(header.getPlacement()) && customers.findDamage(digest) == null);
    }

    private void writeHeader() {
        DigestHeader entry = DigestHeader.newBuilder()
                .setDigestHigh(digest.high())
                .setDigestLow(digest.low())
                .setHeader(header.toMessage())
                .build();
        page.addHeaders(entry);
        remainingBytes -= entry.getSerializedSize();
    }

    /** For a backup, adds the present state of the system records that {@code entry} names, and returns their size. */
    private long addSystemRecords(ChangeEvent.Builder event, JournalReader.Entry entry) {
        long byteCount = 0;
        for (ByteString key : isForBackup ? entry.record().getSystemKeysList() : List.<ByteString>of()) {
            StoredRecord record = customers.getStore().getRecord(digest, key);
            event.addMutations(
                    record != null
                            ? record
                            : StoredRecord.newBuilder()
                                    .setKey(key)
                                    .setDeleted(true)
                                    .build());
            byteCount += record == null ? 0 : record.getSerializedSize();
        }
        remainingBytes -= byteCount;
        return byteCount;
    }

    private boolean writeResident() {
        do {
            long knownTime = computeKnownTime();
            if (window.hasSnapshot()) {
                writeSnapshotPage();
            } else if (knownTime == 0 || postponedDigests.contains(digest)) {
                if (tryPassGap(FeedGap.createForSnapshot(
                        digest, header, knownTime, endTime, GapCause.GAP_CAUSE_QUARANTINED))) {
                    startSnapshotAtEnd();
                }
            } else {
                writeChanges(knownTime);
            }
            if (!window.hasSnapshot() && window.getCustomerTime() >= Math.min(endTime, header.getCommitTime())) {
                return true;
            }
        } while (!isFull());
        return false;
    }

    /**
     * Follows the chain from {@code knownTime} to the end of the window or of the page, or to a break. Any read can find damage, so
     * the window passes a change only once the page has its event.
     */
    private void writeChanges(long knownTime) {
        ByteString customerId = journal.readCustomerId(digest, /* fillsCache= */ true);
        long[] scannedTime = {knownTime};
        List<JournalReader.Entry> breaks = new ArrayList<>(1);
        List<JournalReader.Entry> changes = new ArrayList<>(1);
        journal.visitRecentEntries(digest, knownTime, header.getCommitTime(), entry -> {
            if (entry.followsTime(scannedTime[0]) && entry.time() > endTime) {
                scannedTime[0] = endTime;
                return false;
            } else if (!entry.followsTime(scannedTime[0]) || entry.isExpired(header)) {
                return !breaks.add(entry);
            }
            if (entry.record().getMutationsCount() > 0
                    || (isForBackup && entry.record().getSystemKeysCount() > 0)) {
                changes.add(entry);
            }
            remainingBytes -= entry.sizeBytes();
            scannedTime[0] = entry.time();
            return entry.time() < header.getCommitTime() && !isFull();
        });
        long systemBytes = 0;
        for (JournalReader.Entry change : changes) {
            ChangeEvent.Builder event = change.toEvent(digest, customerId);
            systemBytes += addSystemRecords(event, change);
            if (links != null) {
                links.addLinkOfChange(digest, event);
            }
            page.addEvents(event);
            window.setCustomerTime(change.time());
            if (systemBytes >= MAX_SYSTEM_BYTES) {
                remainingBytes = 0;
                return;
            }
        }
        long time = scannedTime[0];
        window.setCustomerTime(time);
        if (time < Math.min(endTime, header.getCommitTime()) && (time == knownTime || !isFull())) {
            passBreak(time, breaks.isEmpty() ? null : breaks.getFirst(), customerId);
        }
    }

    /** The chain ends at {@code knownTime}, and {@code next} is the first entry after it. */
    private void passBreak(long knownTime, JournalReader.@Nullable Entry next, ByteString customerId) {
        long restoreTime =
                isForBackup ? new RestoreStepReader(customers.getStore(), digest).findStartTime(knownTime) : 0;
        if (restoreTime > endTime) {
            // A postponement would end the chain, which the next window continues with that restore.
            window.setCustomerTime(endTime);
        } else if ((next == null || !tryWriteRestore(next, knownTime, customerId))
                && tryPassGap(FeedGap.createForBreak(digest, header, knownTime, next, endTime))) {
            if (restoreTime > knownTime + 1) {
                // A restore starts without an open transaction. The event takes no room, so the snapshot starts in this
                // page.
                page.addEvents(createEvent(ChangeEventType.CHANGE_EVENT_TYPE_CHANGE)
                        .setCustomerId(customerId)
                        .setTime(restoreTime - 1)
                        .setEndsIdlePeriod(true));
            }
            startSnapshot(next, customerId);
        }
    }

    /** Returns whether {@code next} ends a restore that a backup can get as the one change after {@code knownTime}. */
    private boolean tryWriteRestore(JournalReader.Entry next, long knownTime, ByteString customerId) {
        if (!isForBackup || next.time() > endTime || next.isExpired(header)) {
            return false;
        }
        ChangeEvent.Builder event = next.toEvent(digest, customerId);
        if (!new RestoreStepReader(customers.getStore(), digest).tryAddRestore(event, knownTime)) {
            return false;
        }
        remainingBytes -= event.build().getSerializedSize();
        addEvent(event);
        window.setCustomerTime(next.time());
        return true;
    }

    /** {@code next} is the first entry after a break. */
    private void startSnapshot(JournalReader.@Nullable Entry next, ByteString customerId) {
        if (next == null
                || next.time() > endTime
                || next.isExpired(header)
                || next.record().getKind() == JournalKind.JOURNAL_KIND_CHANGE) {
            startSnapshotAtEnd();
        } else if (next.isCreation()) {
            ChangeEvent.Builder event = createSnapshotEvent(
                            next.time(), next.record().getVersion())
                    .setCustomerId(customerId)
                    .setFirst(true)
                    .setLast(true)
                    .setCompleteTime(next.time())
                    .setIsCreation(true);
            addSystemRecords(event, next);
            if (links != null) {
                event.setLinksAfterTime(0);
            }
            addEvent(event);
            window.setCustomerTime(next.time());
        } else {
            startSnapshotAt(next.time(), next.record().getVersion(), /* endsWindow= */ false);
        }
    }

    /** Starts a snapshot as of the customer's last change in the window, or finishes the customer without one. */
    private void startSnapshotAtEnd() {
        if (header.getCommitTime() <= endTime) {
            startSnapshotAt(header.getCommitTime(), header.getVersion(), /* endsWindow= */ true);
            return;
        }
        JournalReader.Entry next = journal.findEntry(digest, endTime);
        if (next != null && next.followsTime(endTime) && !next.isExpired(header)) {
            startSnapshotAt(next.record().getPreviousTime(), next.getPreviousVersion(), /* endsWindow= */ true);
            return;
        }
        if (next == null || !next.isCreation()) {
            postponeSnapshot();
        }
        window.setCustomerTime(endTime);
    }

    private void startSnapshotAt(long time, long version, boolean endsWindow) {
        if (!Customers.isServed(header.getPlacement())) {
            postponeSnapshot();
            window.setCustomerTime(endTime);
            return;
        }
        window.setSnapshot(SnapshotPosition.newBuilder()
                .setTime(time)
                .setVersion(version)
                .setCompleteTime(time)
                .setEndsWindow(endsWindow));
    }

    private void postponeSnapshot() {
        // A repair breaks no chain, so no snapshot would follow for a reader that repeats this page from its earlier
        // cursor.
        boolean discardsCopy = isForBackup || !customers.isDamaged(digest);
        addEvent(createSnapshotEvent(0, 0).setFirst(discardsCopy));
        window.setNextMinEndTime(Math.max(window.getNextMinEndTime(), header.getCommitTime()));
    }

    private void writeSnapshotPage() {
        SnapshotPosition snapshot = window.getSnapshot();
        ChangeEvent.Builder event = createSnapshotEvent(snapshot.getTime(), snapshot.getVersion())
                .setCustomerId(journal.readCustomerId(digest, /* fillsCache= */ false))
                .setFirst(snapshot.getNextKey().isEmpty());
        ByteString nextKey = scanRecords(snapshot.getNextKey(), snapshot.getVersion(), event);
        while (nextKey != null && SystemKeys.isSystemKey(nextKey) && !isFull()) {
            nextKey = scanRecords(nextKey, snapshot.getVersion(), event);
        }
        if (links != null
                && LinkWriter.precedesLastLink(snapshot.getNextKey())
                && !LinkWriter.precedesLastLink(nextKey)) {
            event.setLinksAfterTime(links.findLinksAfterTime(digest));
        }
        long completeTime = header.getVersion() == snapshot.getVersion()
                ? snapshot.getCompleteTime()
                : Math.max(snapshot.getCompleteTime(), header.getCommitTime());
        if (nextKey == null) {
            event.setLast(true).setCompleteTime(completeTime);
            postponedDigests.remove(digest);
            window.clearSnapshot().setCustomerTime(snapshot.getEndsWindow() ? endTime : snapshot.getTime());
        } else {
            window.setSnapshot(snapshot.toBuilder().setNextKey(nextKey).setCompleteTime(completeTime));
        }
        addEvent(event);
    }

    /** Adds the records of a snapshot of {@code version} up to the first omitted system key. Returns where it continues, or null. */
    private @Nullable ByteString scanRecords(ByteString fromKey, long version, ChangeEvent.Builder event) {
        List<ByteString> omittedKeys = new ArrayList<>(1);
        RecordStore.ScannedSlice slice = customers
                .getStore()
                .scanSlice(digest, fromKey, 0, Math.max(1, remainingBytes), record -> {
                    boolean isUserRecord = !SystemKeys.isSystemKey(record.getKey());
                    if (!isUserRecord && links != null && links.tryAddLink(record, event)) {
                        return true;
                    } else if (!isUserRecord && !(isForBackup && SystemKeys.isBackedUp(record.getKey()))) {
                        return !omittedKeys.add(record.getKey().toByteString());
                    } else if (!isUserRecord || record.getVersion() <= version) {
                        event.addMutations(record.toMessage());
                    }
                    return true;
                });
        remainingBytes -= slice.scannedBytes();
        ByteString nextKey = omittedKeys.isEmpty() ? slice.nextKey() : omittedKeys.getFirst();
        if (nextKey == null || !SystemKeys.isSystemKey(nextKey)) {
            return nextKey;
        }
        ByteString backedUpKey = isForBackup ? SystemKeys.findBackedUpKey(nextKey) : null;
        return links != null ? LinkWriter.findNextKey(nextKey, backedUpKey) : backedUpKey;
    }

    /** A departure beyond the window is reported too, because it has erased the changes within. */
    private void writeDeparture() {
        for (Move move : header.getPlacement().getMovesList().reversed()) {
            if (move.getDepartureTime() > computeStartTime()) {
                addEvent(createEvent(ChangeEventType.CHANGE_EVENT_TYPE_DEPARTED)
                        .setTime(move.getDepartureTime())
                        .setVersion(move.getDepartureVersion())
                        .setDestinationJurisdiction(move.getDestinationJurisdiction()));
                window.setNextMinEndTime(Math.max(window.getNextMinEndTime(), move.getDepartureTime()));
                return;
            }
        }
    }

    private ChangeEvent.Builder createSnapshotEvent(long time, long version) {
        return createEvent(ChangeEventType.CHANGE_EVENT_TYPE_SNAPSHOT)
                .setTime(time)
                .setVersion(version);
    }

    private ChangeEvent.Builder createEvent(ChangeEventType type) {
        return ChangeEvent.newBuilder()
                .setType(type)
                .setDigestHigh(digest.high())
                .setDigestLow(digest.low());
    }

    private void addEvent(ChangeEvent.Builder event) {
        page.addEvents(event);
        remainingBytes -= CUSTOMER_OVERHEAD_BYTES;
    }

    private FeedWindow buildWindow() {
        return window.setDigestHigh(digest.high())
                .setDigestLow(digest.low())
                .clearPostponedDigests()
                .addAllPostponedDigests(Digest.splitHalves(postponedDigests))
                .build();
    }
}
