package io.domicile.core.backup;

import com.google.protobuf.ByteString;
import io.domicile.core.backup.PartRecords.Period;
import io.domicile.core.customer.UndoneWrites;
import io.domicile.core.runtime.Floors;
import io.domicile.core.state.Customers;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.BackupChain;
import io.domicile.protocol.wire.BackupCustomer;
import io.domicile.protocol.wire.BackupPart;
import io.domicile.protocol.wire.PartPresence;
import io.domicile.protocol.wire.PartQuery;
import io.domicile.protocol.wire.PartitionProgress;
import io.domicile.protocol.wire.StoredRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Answers a {@link PartQuery} for one customer, from its {@link PartRecords}. Its methods throw {@code DamagedCustomerException}. */
final class PartReader {
    private final Repository repository;
    private final Digest digest;
    private final StoredHeader header;
    private final PartitionProgress progress;
    private final PartQuery query;
    private final long time;
    private final Stamp state;
    private final Period range;

    /** Those that are complete, oldest first. */
    private final List<BackupChain> chains;

    private final List<Period> writePeriods;
    private final @Nullable StoredRecord restoresOfState;
    private final @Nullable StoredRecord newestRestores;

    private int visitedCount;

    /** {@code state} is the cut of the state that the repository has for {@code time}. */
    PartReader(
            Repository repository, Digest digest, PartitionProgress progress, PartQuery query, long time, Stamp state) {
        this.repository = repository;
        this.digest = digest;
        this.progress = progress;
        this.query = query;
        this.time = time;
        this.state = state;
        header = repository.readHeader(digest);
        range = query.hasAfterTime()
                ? new Period(query.getAfterTime(), query.getEndTime())
                : new Period(Math.min(time, state.time()), Math.max(query.getEndTime(), Math.max(time, state.time())));
        chains = repository.readCurrentChains(digest, header).stream()
                .filter(BackupChain::hasCompleteTime)
                .toList();
        writePeriods = readPeriods(PartRecords.WRITE_PERIODS, PartRecords::decodePeriod);
        chains.forEach(chain -> writePeriods.add(new Period(chain.getTime(), findLastCut(chain))));
        restoresOfState = findRestores(Versions.createKey(Versions.RESTORES, state));
        newestRestores = findRestores(Versions.RESTORES);
    }

    /** Adds the periods of the range in which the customer was written, and of which the repository may lack parts. */
    void addUnknownPeriods(BackupCustomer.Builder customer) {
        List<Period> periods = readPeriods(PartRecords.LINK_PERIODS, this::decodeLinkPeriod);
        periods.addAll(writePeriods);
        // The nodes have no writes after the header, and none at all of a customer whom a recovery has lost or
        // forgotten.
        periods.add(new Period(
                isKeptByNodes() ? header.source().getCommitTime() : findLastCut(chains.getLast()), Long.MAX_VALUE));
        periods.sort(Comparator.comparingLong(Period::afterTime));
        long coveredTime = range.afterTime();
        for (Period period : periods) {
            long endTime = Math.min(period.afterTime(), range.endTime());
            if (coveredTime < endTime && !isUnwritten(new Period(coveredTime, endTime))) {
                customer.addPartsBuilder()
                        .setIsUnknown(true)
                        .setAfterTime(coveredTime)
                        .setDecisionTime(endTime);
            }
            coveredTime = Math.max(coveredTime, period.endTime());
        }
        if (query.getOnlyChanged()) {
            addDroppedPart(customer);
        }
    }

    /** A snapshot after a recovery lacks the links of the lost parts, which the cut at {@link #time} may have and {@link #state} lacks. */
    private Period decodeLinkPeriod(StoredRecord record) {
        Period period = PartRecords.decodePeriod(record);
        return state.time() < time && Versions.getStamp(record).incarnation() > state.incarnation()
                ? new Period(Math.max(period.afterTime(), time), period.endTime())
                : period;
    }

    /** Adds one unknown part if a restore has changed the presence of writes that the retention has dropped since. */
    private void addDroppedPart(BackupCustomer.Builder customer) {
        BackupChain oldest = chains.getFirst();
        long droppedTime = Math.max(oldest.getTime(), oldest.getCleanedTime());
        long droppedVersion = findVersion(oldest, droppedTime);
        if (findAncestorVersion(restoresOfState, droppedVersion)
                != findAncestorVersion(newestRestores, droppedVersion)) {
            customer.addPartsBuilder().setIsUnknown(true).setDecisionTime(droppedTime);
        }
    }

    private static long findAncestorVersion(@Nullable StoredRecord restores, long maxVersion) {
        return restores == null
                ? maxVersion
                : UndoneWrites.findAncestorVersion(Slice.copyOf(restores.getValue()), maxVersion);
    }

    /** Returns the customer's version up to which it lists all parts or unknown periods. */
    long findListedVersion() {
        boolean mayAwaitChanges = isOpen(chains.getLast())
                && header.source().getCommitTime() > progress.getPosition().getFromTime();
        return mayAwaitChanges
                ? findVersion(chains.getLast(), Long.MAX_VALUE)
                : header.source().getVersion();
    }

    /** Adds the parts among at most {@code maxCount} records from {@code fromKey} on. Returns where to continue, or null. */
    @Nullable
    ByteString addParts(ByteString fromKey, int maxCount, BackupCustomer.Builder customer) {
        List<StoredRecord> records = new ArrayList<>();
        ByteString key = fromKey;
        while (key != null && records.size() <= maxCount) {
            key = scanIncarnation(key, maxCount + 1, records);
        }
        ByteString nextKey = records.size() > maxCount ? records.removeLast().getKey() : null;
        visitedCount += records.size();
        for (StoredRecord record : records) {
            BackupPart.Builder part = decodeRecord(record);
            if (part != null && range.containsTime(part.getDecisionTime())) {
                addPart(part, record, customer);
            }
        }
        return nextKey;
    }

    int getVisitedCount() {
        return visitedCount;
    }

    /** Scans the range in the incarnation and under the prefix of the next record. Returns the key that follows those, or null. */
    private @Nullable ByteString scanIncarnation(ByteString fromKey, int maxCount, List<StoredRecord> records) {
        StoredRecord first =
                repository.findFirstRecord(digest, fromKey, PartRecords.LINK_PERIODS, /* reverse= */ false);
        if (first == null) {
            return null;
        }
        ByteString prefix = Versions.getPrefix(Slice.copyOf(first.getKey()));
        int incarnation = Versions.getStamp(first).incarnation();
        Stamp end = new Stamp(incarnation, range.endTime());
        ByteString startKey = first.getKey();
        if (end.isBefore(Versions.getStamp(first))) {
            // Only the first write after a time can have been decided before it.
            StoredRecord next = prefix.equals(Versions.WRITES) ? repository.findNextWrite(digest, end) : null;
            startKey = next != null ? next.getKey() : Versions.createKey(prefix, end);
        }
        ByteString endKey = Versions.createKey(prefix, new Stamp(incarnation, range.afterTime()));
        if (Versions.isBefore(startKey, endKey)) {
            repository
                    .getStore()
                    .scanRecords(
                            digest,
                            startKey,
                            endKey,
                            false,
                            record -> records.add(record) && records.size() < maxCount);
        }
        return incarnation == 0
                ? Versions.skipVersions(prefix)
                : Versions.createKey(prefix, new Stamp(incarnation - 1, Long.MAX_VALUE));
    }

    /** Returns null for a write that is no part, and for a link that repeats a write or whose part has only read. */
    private BackupPart.@Nullable Builder decodeRecord(StoredRecord record) {
        Stamp stamp = Versions.getStamp(record);
        if (record.getKey().startsWith(PartRecords.LINKS)) {
            return writePeriods.stream().anyMatch(period -> period.containsTime(stamp.time()))
                    ? null
                    : PartRecords.decodePart(record.getValue()).toBuilder();
        } else if (record.getValue().isEmpty()) {
            return null;
        }
        BackupPart part = PartRecords.decodeWrite(record);
        if (part != null) {
            return part.getCounterpartDigestsCount() == 0 ? null : part.toBuilder();
        }
        long decisionTime = Versions.getEffectiveTime(record);
        StoredRecord link = repository
                .getStore()
                .getRecord(digest, Versions.createKey(PartRecords.LINKS, new Stamp(stamp.incarnation(), decisionTime)));
        return link != null
                ? PartRecords.decodePart(link.getValue()).toBuilder()
                : BackupPart.newBuilder().setDecisionTime(decisionTime).setIsUnknown(true);
    }

    private void addPart(BackupPart.Builder part, StoredRecord record, BackupCustomer.Builder customer) {
        int incarnation = Versions.getStamp(record).incarnation();
        long version = Versions.getCustomerVersion(record);
        PartPresence inState = incarnation > state.incarnation() || part.getDecisionTime() > state.time()
                ? PartPresence.PART_PRESENCE_ABSENT
                : findPresence(version, incarnation, state.incarnation(), restoresOfState);
        PartPresence onNodes = isKeptByNodes()
                ? findPresence(version, incarnation, header.incarnation(), newestRestores)
                : PartPresence.PART_PRESENCE_UNCERTAIN;
        if (!query.getOnlyChanged() || inState != onNodes || inState == PartPresence.PART_PRESENCE_UNCERTAIN) {
            customer.addParts(part.setPresenceInState(inState).setPresenceOnNodes(onNodes));
        }
    }

    /** Evaluates the write of {@code version} in a state of {@code stateIncarnation} that has {@code restores}. */
    private PartPresence findPresence(
            long version, int incarnation, int stateIncarnation, @Nullable StoredRecord restores) {
        if (!hasSurvivedRecoveries(version, incarnation, stateIncarnation)) {
            return PartPresence.PART_PRESENCE_UNCERTAIN;
        } else if (restores == null || !UndoneWrites.isUndone(Slice.copyOf(restores.getValue()), version)) {
            return PartPresence.PART_PRESENCE_APPLIED;
        }
        return UndoneWrites.isUndoneByBackup(Slice.copyOf(restores.getValue()), version)
                ? PartPresence.PART_PRESENCE_ABSENT
                : PartPresence.PART_PRESENCE_UNCERTAIN;
    }

    /** The first snapshot after each recovery must have had a record of that write, or of a later one. A record from an incarnation without a snapshot proves nothing. */
    private boolean hasSurvivedRecoveries(long version, int incarnation, int stateIncarnation) {
        int provenIncarnation = incarnation;
        for (BackupChain chain : chains) {
            if (chain.getIncarnation() > provenIncarnation && chain.getIncarnation() <= stateIncarnation) {
                if (chain.getInheritedVersion() < version
                        || Floors.getIncarnation(chain.getInheritedVersion()) > provenIncarnation) {
                    return false;
                }
                provenIncarnation = chain.getIncarnation();
            }
        }
        return provenIncarnation >= stateIncarnation;
    }

    /** Compares the versions before and after {@code period}, which no chain covers. */
    private boolean isUnwritten(Period period) {
        long laterVersion = chains.stream()
                .filter(chain -> chain.getTime() >= period.endTime())
                .mapToLong(BackupChain::getVersion)
                .findFirst()
                .orElse(header.source().getVersion());
        return Floors.isInitialVersion(laterVersion)
                || chains.stream()
                        .anyMatch(chain -> chain.getTime() <= period.afterTime()
                                && findVersion(chain, period.afterTime()) == laterVersion);
    }

    private long findVersion(BackupChain chain, long time) {
        StoredRecord write = repository.findLastWrite(digest, chain, time);
        return write == null ? chain.getVersion() : Versions.getCustomerVersion(write);
    }

    private boolean isKeptByNodes() {
        return Customers.isResident(header.source())
                && header.incarnation() >= progress.getPosition().getIncarnation();
    }

    private boolean isOpen(BackupChain chain) {
        return !chain.hasEndTime()
                && chain.getIncarnation() >= progress.getPosition().getIncarnation();
    }

    private long findLastCut(BackupChain chain) {
        return isOpen(chain) ? Long.MAX_VALUE : ChainSelector.getLastCut(ChainSelector.boundChain(chain, progress));
    }

    private @Nullable StoredRecord findRestores(ByteString fromKey) {
        return repository.findFirstRecord(
                digest, fromKey, Versions.skipVersions(Versions.RESTORES), /* reverse= */ false);
    }

    private List<Period> readPeriods(ByteString prefix, Function<StoredRecord, Period> decoder) {
        List<Period> periods = new ArrayList<>();
        repository
                .getStore()
                .scanRecords(
                        digest,
                        prefix,
                        Versions.skipVersions(prefix),
                        false,
                        record -> periods.add(decoder.apply(record)));
        return periods;
    }
}
