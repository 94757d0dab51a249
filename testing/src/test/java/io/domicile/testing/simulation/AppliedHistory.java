package io.domicile.testing.simulation;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.Moves;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.state.Customers;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.wire.CommittedPart;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.StoredRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;

/** Every state of the customers of one jurisdiction, from the changes that its replicas apply. It reads no journal record. */
final class AppliedHistory {
    /**
     * One change, and the user records after it.
     *
     * @param mutations those of user keys
     * @param retentionSeconds 0 if the leader has not asked for a journal record
     */
    record State(
            CustomerHeader header,
            boolean isClear,
            int retentionSeconds,
            CommittedPart part,
            List<StoredRecord> mutations,
            Map<ByteString, StoredRecord> records) {
        static final State UNKNOWN = new State(
                CustomerHeader.getDefaultInstance(), false, 0, CommittedPart.getDefaultInstance(), List.of(), Map.of());
    }

    private final Map<Digest, NavigableMap<Long, State>> statesByCustomer = new HashMap<>();

    private final BooleanSupplier hasLostChanges;

    AppliedHistory(BooleanSupplier hasLostChanges) {
        this.hasLostChanges = hasLostChanges;
    }

    /** Returns whether a disaster may have undone some of these states. */
    boolean hasLostChanges() {
        return hasLostChanges.getAsBoolean();
    }

    static Map<ByteString, StoredRecord> applyMutations(
            Map<ByteString, StoredRecord> records, List<StoredRecord> mutations) {
        Map<ByteString, StoredRecord> result = new HashMap<>(records);
        mutations.forEach(
                mutation -> result.compute(mutation.getKey(), (_, _) -> mutation.getDeleted() ? null : mutation));
        return result;
    }

    void observeChange(ChangeView change) {
        long time = change.getHeader().getCommitTime();
        if (change.getDigest().isCatalog() || getStates(change.getDigest()).containsKey(time)) {
            return;
        }
        List<StoredRecord> mutations = change.toMessage().getMutationsList().stream()
                .filter(mutation -> !SystemKeys.isSystemKey(mutation.getKey()))
                .toList();
        Map<ByteString, StoredRecord> previous =
                change.isClear() ? Map.of() : getState(change.getDigest(), time).records();
        getStates(change.getDigest())
                .put(
                        time,
                        new State(
                                change.getHeader().toMessage(),
                                change.isClear(),
                                change.getJournalRetentionSeconds(),
                                change.toMessage().getCommittedPart(),
                                mutations,
                                applyMutations(previous, mutations)));
    }

    /** The commit of a purge reaches the store as an import. It keeps the records, and breaks the journal. */
    void observeHeader(Digest digest, CustomerHeader header) {
        Move purge = Moves.find(header.getPlacement(), header.getGeneration());
        if (purge != null && purge.getPurge() && purge.getDecisionSequence() == header.getSequence()) {
            Map<ByteString, StoredRecord> records =
                    getState(digest, header.getCommitTime()).records();
            getStates(digest)
                    .putIfAbsent(
                            header.getCommitTime(),
                            new State(header, true, 0, CommittedPart.getDefaultInstance(), List.of(), records));
        }
    }

    /** Returns the customer's states by commit time. */
    NavigableMap<Long, State> getStates(Digest digest) {
        return statesByCustomer.computeIfAbsent(digest, _ -> new TreeMap<>(Map.of(0L, State.UNKNOWN)));
    }

    State getState(Digest digest, long time) {
        return getStates(digest).floorEntry(time).getValue();
    }

    /** Like {@link #getState}, with the part of any transaction that was decided by {@code time}. */
    State getStateAtCut(Digest digest, long time) {
        return getStates(digest).tailMap(time, false).values().stream()
                .filter(state -> !state.mutations().isEmpty())
                .findFirst()
                .filter(state -> state.part().hasTransactionId() && state.part().getDecisionTime() <= time)
                .orElse(getState(digest, time));
    }

    /** Sums the effects on a balance of the changes up to {@code time} that are no transfers, such as arrivals and departures. */
    long sumOtherEffects(Digest digest, long time, ToLongFunction<Map<ByteString, StoredRecord>> balanceReader) {
        long sum = 0;
        long previousBalance = 0;
        for (State state : getStates(digest).headMap(time, true).values()) {
            long balance = Customers.isResident(state.header()) ? balanceReader.applyAsLong(state.records()) : 0;
            sum += state.part().hasTransactionId() ? 0 : balance - previousBalance;
            previousBalance = balance;
        }
        return sum;
    }
}
