package io.domicile.core.backup;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.ResultKeys;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.customer.UndoneWrites;
import io.domicile.core.runtime.Floors;
import io.domicile.core.state.Customers;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.BackupChain;
import io.domicile.protocol.wire.BackupGap;
import io.domicile.protocol.wire.ChangeEvent;
import io.domicile.protocol.wire.ChangeEventType;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.DigestHeader;
import io.domicile.protocol.wire.FeedWindow;
import io.domicile.protocol.wire.PartitionProgress;
import io.domicile.protocol.wire.ReplacedRecords;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.DamagedCustomerException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Turns the events of one customer in one page into one change of the repository. After a crash the feed repeats events, perhaps
 * with other snapshots. That is harmless, because every version is a fact about its time.
 */
final class CustomerUpdate {
    private final Repository repository;
    private final Digest digest;
    private final CustomerHeader presentHeader;
    private final PartitionProgress progress;
    private final int incarnation;
    private final StoredHeader previous;
    private final List<StoredRecord> mutations = new ArrayList<>();
    private StoredHeader header;
    private @Nullable List<BackupChain> chains;
    private long lastChangeTime;

    /** The events prove that every cut up to it is whole. */
    private long lastCutTime;

    private CustomerUpdate(Repository repository, DigestHeader source, PartitionProgress progress) {
        this.repository = repository;
        digest = getDigest(source);
        presentHeader = source.getHeader();
        this.progress = progress;
        incarnation = progress.getPosition().getIncarnation();
        previous = repository.readHeader(digest);
        header = previous;
    }

    /**
     * Stores {@code events}, which the nodes have read together with {@code source} in the window that follows {@code progress}.
     * Returns whether the customer then lacks a snapshot.
     *
     * @param replacesHistory the events are of a snapshot that replaces a damaged history
     */
    static boolean applyEvents(
            Repository repository,
            PartitionProgress progress,
            DigestHeader source,
            List<ChangeEvent> events,
            boolean replacesHistory) {
        CustomerUpdate update = new CustomerUpdate(repository, source, progress);
        if (update.previous.fences(update.incarnation, source.getHeader())) {
            return false;
        }
        update.header =
                update.previous.adoptHeader(update.incarnation, source.getHeader(), repository.retainsDepartures());
        if (replacesHistory) {
            update.header = update.header.eraseHistory();
        }
        update.addArrivalPeriod();
        update.addEvents(events);
        repository.writeCustomer(update.digest, update.previous, update.header, update.mutations);
        return update.header.needsSnapshot();
    }

    static Digest getDigest(DigestHeader customer) {
        return new Digest(customer.getDigestHigh(), customer.getDigestLow());
    }

    /** A customer who did not reside here at the feed's position has no earlier part of this stay. */
    private void addArrivalPeriod() {
        long fromTime = progress.getPosition().getFromTime();
        boolean wasAway = !Customers.isResident(previous.source())
                && !previous.source().getPlacement().getLost();
        if (fromTime != 0 && wasAway && Customers.isResident(header.source())) {
            addPeriod(PartRecords.WRITE_PERIODS, incarnation, 0, fromTime);
        }
    }

    private void addPeriod(ByteString prefix, int periodIncarnation, long afterTime, long endTime) {
        if (afterTime < endTime) {
            mutations.add(
                    PartRecords.encodePeriod(prefix, periodIncarnation, new PartRecords.Period(afterTime, endTime)));
        }
    }

    private void addEvents(List<ChangeEvent> events) {
        if (!isErased() && repository.getStore().isCustomerDamaged(digest)) {
            dropEvents();
            return;
        }
        try {
            if (header.hasDepartedHistory()) {
                endDepartedChain();
            }
            for (ChangeEvent event : events) {
                if (event.getType() == ChangeEventType.CHANGE_EVENT_TYPE_CHANGE) {
                    addChange(event);
                } else if (event.getType() == ChangeEventType.CHANGE_EVENT_TYPE_SNAPSHOT) {
                    addSnapshotPage(event);
                }
            }
        } catch (DamagedCustomerException _) {
            dropEvents();
            return;
        }
        if (chains != null) {
            mutations.add(Repository.encodeChains(chains));
        }
    }

    /** The store has marked the customer, so a repair follows. The {@link HistorySalvager} needs a history without holes. */
    private void dropEvents() {
        mutations.clear();
        header = header.withOpenChain(false);
    }

    private void addChange(ChangeEvent change) {
        ReplacedRecords replaced = null;
        for (StoredRecord mutation : change.getMutationsList()) {
            if (!SystemKeys.isReplacedRecordsKey(Slice.copyOf(mutation.getKey()))) {
                addVersion(
                        change,
                        Objects.requireNonNullElse(findEarlierRestores(change, mutation), mutation),
                        change.getTime());
            } else if (!mutation.getDeleted()) {
                replaced = Slice.copyOf(mutation.getValue()).parseMessage(ReplacedRecords.parser());
            }
        }
        // The complete_time of a stored snapshot is the commit time of a stored header at most.
        if (chains != null || change.getTime() <= previous.source().getCommitTime()) {
            fillSnapshot(change, replaced);
        }
        if (change.getGapStartTime() != 0) {
            addGap(BackupGap.newBuilder()
                    .setStartTime(change.getGapStartTime())
                    .setEndTime(change.getTime())
                    .build());
        }
        lastChangeTime = change.getTime();
        if (Versions.isWrite(change)) {
            mutations.add(PartRecords.encodeWrite(change, new Stamp(incarnation, change.getTime()), presentHeader));
        }
        if (Versions.isWrite(change) || change.getEndsIdlePeriod()) {
            lastCutTime = change.getTime();
        }
    }

    /** After a crash, the feed can repeat the change of {@code gap}, whose chain may have ended since. */
    private void addGap(BackupGap gap) {
        loadChains()
                .replaceAll(chain -> chain.getIncarnation() == incarnation
                                && chain.getTime() < gap.getStartTime()
                                && (!chain.hasEndTime() || chain.getEndTime() >= gap.getStartTime())
                                && !chain.getGapsList().contains(gap)
                        ? chain.toBuilder().addGaps(gap).build()
                        : chain);
    }

    /** Stores the records that the last snapshot has omitted because {@code change} had replaced them, or notes that they are unknown. */
    private void fillSnapshot(ChangeEvent change, @Nullable ReplacedRecords replaced) {
        List<BackupChain> list = chains != null || isErased() ? loadChains() : repository.readChains(digest);
        BackupChain chain = list.isEmpty() ? BackupChain.getDefaultInstance() : list.getLast();
        if (chain.getIncarnation() != incarnation
                || change.getTime() <= chain.getTime()
                || change.getTime() > chain.getCompleteTime()) {
            return;
        }
        BackupChain.Builder filled = loadChains().removeLast().toBuilder();
        if (replaced != null) {
            filled.setIsFilled(true);
            replaced.getRecordsList().stream()
                    .filter(record -> record.getVersion() <= chain.getVersion())
                    .forEach(record ->
                            mutations.add(Versions.encodeMutation(record, record.getVersion(), Stamp.forStart(chain))));
        } else if (change.getMutationsList().stream().anyMatch(record -> !SystemKeys.isSystemKey(record.getKey()))) {
            filled.setUnfilledTime(Math.max(chain.getUnfilledTime(), change.getTime()));
        }
        loadChains().add(filled.build());
    }

    private void addSnapshotPage(ChangeEvent page) {
        List<BackupChain> list = loadChains();
        Stamp stamp = new Stamp(incarnation, page.getTime());
        if (page.getFirst()) {
            endLastChain(list);
            if (page.getCustomerId().isEmpty()) {
                return;
            }
            startChain(list, page, stamp);
        } else if (list.isEmpty() || !Stamp.forStart(list.getLast()).equals(stamp)) {
            // An erasure has removed the earlier pages.
            return;
        }
        addSnapshotVersions(page);
        addSnapshotParts(page, list);
        if (page.getLast()) {
            BackupChain chain = list.removeLast();
            list.add(chain.toBuilder()
                    .setCompleteTime(chain.hasCompleteTime() ? chain.getCompleteTime() : page.getCompleteTime())
                    .clearEndTime()
                    .clearResolvedTime()
                    .build());
            header = header.withOpenChain(true);
        }
    }

    /**
     * A snapshot has the present system records, and its time can be inside the previous chain, whose states must not get the
     * idempotency keys of later writes. A record that may be later than the snapshot therefore gets the time of the present header,
     * which the snapshot's {@code complete_time} includes. It cannot be omitted: an earlier result without a write has such a version too.
     */
    private void addSnapshotVersions(ChangeEvent page) {
        boolean hasLaterWrite =
                presentHeader.getVersion() > page.getVersion() || page.getCompleteTime() > page.getTime();
        for (StoredRecord record : page.getMutationsList()) {
            boolean mayBeLater = hasLaterWrite && record.getVersion() > page.getVersion();
            addVersion(page, record, mayBeLater ? presentHeader.getCommitTime() : page.getTime());
            StoredRecord earlierRestores = mayBeLater ? findEarlierRestores(page, record) : null;
            if (earlierRestores != null) {
                addVersion(page, earlierRestores, page.getTime());
            }
        }
    }

    /** The feed sends the present list of restores. Returns that of {@code event} if {@code record} is a later one, and otherwise null. */
    private static @Nullable StoredRecord findEarlierRestores(ChangeEvent event, StoredRecord record) {
        return record.getVersion() > event.getVersion() && record.getKey().equals(SystemKeys.RESTORES)
                ? UndoneWrites.truncateHistory(record, event.getVersion())
                : null;
    }

    private void addSnapshotParts(ChangeEvent page, List<BackupChain> list) {
        page.getLinksList()
                .forEach(each -> mutations.add(PartRecords.encodeLink(each.getLink(), each.getVersion(), incarnation)));
        if (page.hasLinksAfterTime()) {
            addPeriod(PartRecords.LINK_PERIODS, incarnation, page.getLinksAfterTime(), page.getTime());
        }
        // The other system records can have the version of the next write.
        long inheritedVersion = page.getMutationsList().stream()
                .filter(record -> Floors.getIncarnation(record.getVersion()) < incarnation)
                .filter(record -> !SystemKeys.isSystemKey(record.getKey()) || ResultKeys.isKeyedResult(record))
                .mapToLong(StoredRecord::getVersion)
                .reduce(list.getLast().getInheritedVersion(), Math::max);
        list.add(list.removeLast().toBuilder()
                .setInheritedVersion(inheritedVersion)
                .build());
    }

    /** A later chain is from before a crash, and the feed will send its successor. One of the same time is continued. */
    private void startChain(List<BackupChain> list, ChangeEvent page, Stamp stamp) {
        list.removeIf(chain -> !chain.hasCompleteTime() || stamp.isBefore(Stamp.forStart(chain)));
        if (list.isEmpty() || Stamp.forStart(list.getLast()).isBefore(stamp)) {
            list.add(BackupChain.newBuilder()
                    .setIncarnation(incarnation)
                    .setTime(page.getTime())
                    .setVersion(page.getVersion())
                    .setIsCreation(page.getIsCreation())
                    .build());
        }
        mutations.add(StoredRecord.newBuilder()
                .setKey(SystemKeys.CUSTOMER_ID)
                .setValue(page.getCustomerId())
                .build());
    }

    /** The nodes have erased the changes that the feed has yet to send, so the position must not extend the chain. */
    private void endDepartedChain() {
        List<BackupChain> list = loadChains();
        if (!list.isEmpty() && header.precedesDeparture(list.getLast())) {
            endLastChain(list);
        }
    }

    private void endLastChain(List<BackupChain> list) {
        header = header.withOpenChain(false);
        if (!list.isEmpty()
                && list.getLast().hasCompleteTime()
                && !list.getLast().hasEndTime()) {
            BackupChain chain = ChainSelector.boundChain(list.removeLast(), progress);
            boolean isCurrent = chain.getIncarnation() == incarnation;
            long endTime = Math.max(chain.getEndTime(), isCurrent ? computeReadTime() : 0);
            StoredRecord write = repository.findLastWrite(digest, chain, endTime);
            long writeTime = Math.max(
                    isCurrent ? lastCutTime : 0,
                    write == null ? 0 : Versions.getStamp(write).time());
            // The customer's next part is prepared after its last write, so every cut up to that write is whole.
            list.add(chain.toBuilder()
                    .setEndTime(endTime)
                    .setResolvedTime(Math.max(chain.getResolvedTime(), writeTime))
                    .build());
            // A purge drops the chain, and keeps its writes.
            addPeriod(
                    PartRecords.WRITE_PERIODS,
                    chain.getIncarnation(),
                    chain.getTime(),
                    list.getLast().getResolvedTime());
        }
    }

    /** Returns the time up to which the open window has brought the customer's changes, or 0. */
    private long computeReadTime() {
        FeedWindow window = progress.getPosition().getWindow();
        boolean continuesCustomer = new Digest(window.getDigestHigh(), window.getDigestLow()).equals(digest);
        return Math.max(lastChangeTime, continuesCustomer ? window.getCustomerTime() : 0);
    }

    private void addVersion(ChangeEvent event, StoredRecord mutation, long time) {
        long version = mutation.getVersion() != 0 ? mutation.getVersion() : event.getVersion();
        mutations.add(Versions.encodeMutation(mutation, version, new Stamp(incarnation, time)));
    }

    private List<BackupChain> loadChains() {
        if (chains == null) {
            chains = new ArrayList<>(isErased() ? List.of() : repository.readChains(digest));
        }
        return chains;
    }

    private boolean isErased() {
        return header.storeGeneration() != previous.storeGeneration();
    }
}
