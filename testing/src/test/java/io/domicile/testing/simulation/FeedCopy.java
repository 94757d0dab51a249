package io.domicile.testing.simulation;

import com.google.protobuf.ByteString;
import io.domicile.core.state.Customers;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.wire.ChangeEvent;
import io.domicile.protocol.wire.ChangeEventType;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** One customer as a consumer of the feed knows it. It compares each event and each cut with the {@link AppliedHistory}. */
final class FeedCopy {
    private static final long INCOMPLETE = Long.MAX_VALUE;

    private final Environment environment;
    private final AppliedHistory history;
    private final Customer customer;

    /** The records by the time at which they take effect; null while the customer is not resident. */
    private final NavigableMap<Long, Map<ByteString, StoredRecord>> recordsByTime = new TreeMap<>();

    private long eventTime;
    private boolean hasEvent;

    /** No earlier cut is exact for this customer. */
    private long completeTime;

    /** The last page of a snapshot or the last departure; null before the first. */
    private ChangeEvent lastReplacement;

    /** With a {@code startTime} other than 0, the consumer knows the state of that time from elsewhere. */
    FeedCopy(Environment environment, AppliedHistory history, Customer customer, long startTime) {
        this.environment = environment;
        this.history = history;
        this.customer = customer;
        eventTime = startTime;
        completeTime = startTime;
        recordsByTime.put(0L, findExpectedRecords(startTime));
    }

    /** {@code resolvedTime} is that of the previous page. */
    void applyEvent(ChangeEvent event, long resolvedTime) {
        requireFeed(
                event.getCustomerId().toStringUtf8().equals(customer.id())
                        || (event.getCustomerId().isEmpty() && event.getMutationsCount() == 0 && !event.getLast()),
                "has an event with another id");
        switch (event.getType()) {
            case CHANGE_EVENT_TYPE_CHANGE -> applyChange(event, resolvedTime);
            case CHANGE_EVENT_TYPE_SNAPSHOT -> applySnapshot(event);
            default -> applyDeparture(event);
        }
        hasEvent = true;
        lastReplacement = event.getType() == ChangeEventType.CHANGE_EVENT_TYPE_CHANGE ? lastReplacement : event;
    }

    boolean isExactAt(long time) {
        return completeTime <= time;
    }

    /** Returns null if the customer is not resident. */
    Map<ByteString, StoredRecord> findRecords(long time) {
        return recordsByTime.floorEntry(time).getValue();
    }

    void checkCut(long time) {
        environment.addCount(isExactAt(time) ? "feed_cuts_verified" : "feed_cuts_inexact", 1);
        requireFeed(
                !isExactAt(time) || Objects.equals(findRecords(time), findExpectedRecords(time)),
                "has other records than the history at cut " + time);
    }

    /** Requires that the copy is exact at a {@code time} that the feed reports as a cut, unless the customer cannot be read or is created later. */
    void checkReportedCut(long time) {
        environment.addCount("feed_reported_cuts_verified", 1);
        if (isExactAt(time)) {
            checkCut(time);
        } else if (lastReplacement != null && lastReplacement.getIsCreation()) {
            requireFeed(findExpectedRecords(time) == null, "has a creation after its residence at cut " + time);
        } else {
            boolean isPostponed = lastReplacement != null
                    && lastReplacement.getType() == ChangeEventType.CHANGE_EVENT_TYPE_SNAPSHOT
                    && lastReplacement.getCustomerId().isEmpty();
            boolean isDamaged = isPostponed && !lastReplacement.getFirst();
            boolean isQuarantined = isPostponed
                    && Quarantine.isQuarantined(
                            history.getState(customer.digest(), time).header().getPlacement());
            requireFeed(isDamaged || isQuarantined, "lacks changes at the reported cut " + time);
        }
    }

    /** Returns how much transfers have added to the customer's wallet at a cut, according to the feed. */
    long computeTransferredAmount(long time) {
        return readBalance(findRecords(time)) - history.sumOtherEffects(customer.digest(), time, this::readBalance);
    }

    private long readBalance(Map<ByteString, StoredRecord> records) {
        StoredRecord wallet = records == null ? null : records.get(TransferWorkload.getWalletKey(customer));
        return wallet == null ? 0 : Long.parseLong(wallet.getValue().toStringUtf8());
    }

    private void applyChange(ChangeEvent event, long resolvedTime) {
        environment.addCount("feed_changes", 1);
        List<StoredRecord> mutations = event.getMutationsList().stream()
                .map(mutation -> mutation.toBuilder()
                        .setVersion(mutation.getVersion() == 0 ? event.getVersion() : mutation.getVersion())
                        .build())
                .toList();
        Map<ByteString, StoredRecord> records = findRecords(Long.MAX_VALUE);
        requireFeed(records != null && completeTime != INCOMPLETE, "has a change without a whole snapshot");
        requireFeed(event.getTime() > eventTime, "has a repeated or reordered change at " + event.getTime());
        long effectiveTime = event.hasCommittedPart() ? event.getCommittedPart().getDecisionTime() : event.getTime();
        requireFeed(
                event.getCommittedPart()
                        .equals(history.getState(customer.digest(), event.getTime())
                                .part()),
                "names another transaction");
        requireFeed(effectiveTime > resolvedTime, "has a change before resolved time " + resolvedTime);
        List<List<StoredRecord>> expected = listStatesUpTo(event.getTime()).stream()
                .filter(state -> state.isClear() || !state.mutations().isEmpty())
                .map(AppliedHistory.State::mutations)
                .toList();
        requireFeed(expected.equals(List.of(mutations)), "lacks or alters a change up to " + event.getTime());
        eventTime = event.getTime();
        recordsByTime.put(effectiveTime, AppliedHistory.applyMutations(records, mutations));
    }

    private void applySnapshot(ChangeEvent event) {
        boolean isPostponed = event.getCustomerId().isEmpty();
        environment.addCount(
                isPostponed
                        ? "feed_snapshots_postponed"
                        : event.getFirst() ? "feed_snapshots" : "feed_snapshots_continued",
                1);
        requireFeed(isPostponed || event.getTime() >= eventTime, "has a snapshot from before its last event");
        if (event.getFirst() || isPostponed) {
            requireFeed(
                    isPostponed
                            || completeTime == INCOMPLETE
                            || findRecords(Long.MAX_VALUE) == null
                            || hasBreak(event.getTime()),
                    "has a snapshot in place of retained changes");
            replaceRecords(Map.of());
        } else {
            requireFeed(completeTime == INCOMPLETE, "continues a snapshot that has not begun");
        }
        Map<ByteString, StoredRecord> expected =
                history.getState(customer.digest(), event.getTime()).records();
        for (StoredRecord record : event.getMutationsList()) {
            requireFeed(record.equals(expected.get(record.getKey())), "has a snapshot with a record of another time");
        }
        replaceRecords(AppliedHistory.applyMutations(findRecords(0), event.getMutationsList()));
        eventTime = Math.max(eventTime, event.getTime());
        completeTime = event.getLast() ? event.getCompleteTime() : INCOMPLETE;
    }

    private void applyDeparture(ChangeEvent event) {
        environment.addCount("feed_departures", 1);
        CustomerHeader header =
                history.getState(customer.digest(), event.getTime()).header();
        requireFeed(
                event.getTime() >= eventTime
                        && header.getCommitTime() == event.getTime()
                        && header.getVersion() == event.getVersion()
                        && !Customers.isResident(header)
                        && header.getPlacement().getHintJurisdiction().equals(event.getDestinationJurisdiction()),
                "has a departure at " + event.getTime() + " that is late, or not in the history");
        replaceRecords(null);
        eventTime = event.getTime();
        completeTime = eventTime;
    }

    /** Returns whether the journal may lack a change between the last event and {@code time}. */
    private boolean hasBreak(long time) {
        long watermarkMillis = history.getStates(customer.digest()).tailMap(eventTime, true).values().stream()
                .mapToLong(state -> state.header().getWatermarkMillis())
                .max()
                .orElse(0);
        boolean hasBreak = listStatesUpTo(time).stream()
                .anyMatch(state -> state.isClear()
                        || !Customers.isServed(state.header().getPlacement())
                        || state.header().getWatermarkMillis() + state.retentionSeconds() * 1_000L <= watermarkMillis);
        environment.addCount("feed_breaks", 1);
        // A feed that starts during a quarantine has had no event for it.
        return hasBreak
                || (!hasEvent
                        && Quarantine.isQuarantined(history.getState(customer.digest(), eventTime)
                                .header()
                                .getPlacement()));
    }

    private Collection<AppliedHistory.State> listStatesUpTo(long time) {
        return history.getStates(customer.digest())
                .subMap(eventTime, false, time, true)
                .values();
    }

    private Map<ByteString, StoredRecord> findExpectedRecords(long time) {
        AppliedHistory.State state = history.getStateAtCut(customer.digest(), time);
        return Customers.isResident(state.header()) ? state.records() : null;
    }

    private void replaceRecords(Map<ByteString, StoredRecord> records) {
        recordsByTime.clear();
        recordsByTime.put(0L, records);
    }

    /** After a disaster, only the final records are compared. */
    private void requireFeed(boolean condition, String problem) {
        Environment.require(
                condition || history.hasLostChanges(), Invariant.FEED, () -> "the feed of " + customer + " " + problem);
    }
}
