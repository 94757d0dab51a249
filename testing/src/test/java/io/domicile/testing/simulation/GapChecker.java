package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Environment.require;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Checks that a recovery refuses a customer for a gap only if no disk has one of its committed changes, and a later write
 * has survived.
 */
final class GapChecker {
    private static final long NO_LOSS = Long.MAX_VALUE;

    private record Key(int jurisdiction, Digest digest) {}

    /** One customer's changes in one jurisdiction. */
    private static final class History {
        final NavigableMap<Long, LoggedChange.Id> committedIds = new TreeMap<>();
        long firstLostSequence = NO_LOSS;
        long lastSurvivingWriteSequence;
    }

    private final Map<Key, History> histories = new HashMap<>();
    private final Set<Integer> jurisdictionsWithLoss = new HashSet<>();

    /**
     * Notes what the disks of {@code jurisdiction} hold after a disaster.
     *
     * @param storedSequences each customer's highest sequence number in any store
     */
    void beginLoss(int jurisdiction, Map<Digest, Long> storedSequences, List<LoggedChange> loggedChanges) {
        jurisdictionsWithLoss.add(jurisdiction);
        for (LoggedChange change : loggedChanges) {
            getHistory(jurisdiction, change.digest())
                    .committedIds
                    .remove(change.getId().sequence(), change.getId());
            observeLoggedChange(jurisdiction, change);
        }
        histories.forEach((key, history) -> {
            Long lostSequence = history.committedIds.higherKey(storedSequences.getOrDefault(key.digest(), 0L));
            if (key.jurisdiction() == jurisdiction && lostSequence != null) {
                history.firstLostSequence = lostSequence;
            }
        });
    }

    /** A process that survives a disaster has writes that its disk lacks, and the recovery replicates them. */
    void observeLoggedChange(int jurisdiction, LoggedChange change) {
        if (jurisdictionsWithLoss.contains(jurisdiction)
                && !change.listUserMutations().isEmpty()) {
            History history = getHistory(jurisdiction, change.digest());
            history.lastSurvivingWriteSequence =
                    Math.max(history.lastSurvivingWriteSequence, change.getId().sequence());
        }
    }

    void observeHeader(int jurisdiction, Digest digest, CustomerHeader header) {
        History history = getHistory(jurisdiction, digest);
        if (!jurisdictionsWithLoss.contains(jurisdiction)) {
            history.committedIds.putIfAbsent(header.getSequence(), new LoggedChange.Id(header));
        } else if (header.getPlacement().getHasGap()) {
            require(
                    history.lastSurvivingWriteSequence > history.firstLostSequence,
                    Invariant.RECOVERY,
                    () -> "customer " + digest + " has a needless gap at sequence " + header.getSequence() + ": "
                            + (history.firstLostSequence == NO_LOSS
                                    ? "every committed change has survived"
                                    : "no write after the lost sequence " + history.firstLostSequence
                                            + " has survived"));
        }
    }

    private History getHistory(int jurisdiction, Digest digest) {
        return histories.computeIfAbsent(new Key(jurisdiction, digest), _ -> new History());
    }
}
