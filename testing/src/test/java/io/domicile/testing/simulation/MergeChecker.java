package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Environment.require;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Entry;
import io.domicile.protocol.wire.GroupStatus;
import io.domicile.protocol.wire.LogRecord;
import io.domicile.storage.RecordStore;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Checks that a replica has the effect of every entry that a merge lets it skip. A later write of a missed customer would repair
 * it through a gap, and so hide it from the final comparison of the replicas.
 *
 * <p>The first leader of a recovery may have lost its store, and cannot merge the others before they vote, for which they may have
 * to merge it. The customers that it lacks are therefore checked when the replica has applied the end of the reconciliation.
 */
final class MergeChecker {
    private record EntryId(int jurisdiction, int partition, int home, long index, long term) {
        EntryId toPosition(long positionIndex) {
            return new EntryId(jurisdiction, partition, home, positionIndex, 0);
        }
    }

    /** The customers that a recovery's first leader lacks, until the entry at {@code endIndex}. */
    private record Reconciliation(Set<Digest> missingDigests, long endIndex) {}

    private final Monitor monitor;

    /** The last reconciliation of each group, by its position 0. */
    private final Map<EntryId, Reconciliation> reconciliations = new HashMap<>();

    /** The highest sequence number of each customer in the log that ends with an entry. */
    private final Map<EntryId, Map<Digest, Long>> sequencesByEntry = new HashMap<>();

    /** The checks that wait for the end of a reconciliation, by position 0 of its group. They outlast restarts. */
    private final Map<Machine, Map<EntryId, Map<Digest, Long>>> deferredSequences = new HashMap<>();

    MergeChecker(Monitor monitor) {
        this.monitor = monitor;
    }

    /** Observes the records that one process of a shard replays and appends. */
    final class ShardLog {
        private final Machine machine;
        private final Set<EntryId> loggedEntries = new HashSet<>();
        private final Map<EntryId, Map<Digest, Long>> sequencesByPosition = new HashMap<>();
        private final Map<Digest, Long> detachedSequences = new HashMap<>();

        ShardLog(Machine machine) {
            this.machine = machine;
        }

        void observeRecord(LogRecord record, Entry entry, boolean isReplayed, RecordStore store) {
            if (record.hasBase()) {
                EntryId id = createId(
                        record, record.getBase().getIndex(), record.getBase().getTerm());
                Map<Digest, Long> sequences = sequencesByEntry.getOrDefault(id, Map.of());
                sequencesByPosition.put(id.toPosition(id.index()), sequences);
                if (loggedEntries.add(id) && !isReplayed && !monitor.allowsSequenceGaps(machine.jurisdiction)) {
                    checkBase(id, sequences, store);
                }
            } else if (record.hasEntry()) {
                EntryId id = createId(record, record.getEntry().getIndex(), entry.getTerm());
                boolean isNew = !sequencesByEntry.containsKey(id);
                observeEntry(id, entry);
                if (isNew && entry.hasMembership()) {
                    observeMembership(id, entry.getMembership().getReconciling(), store);
                }
            }
        }

        private void observeEntry(EntryId id, Entry entry) {
            Change change = entry.getChange();
            Digest digest = new Digest(change.getDigestHigh(), change.getDigestLow());
            if (id.index() == 0) {
                detachedSequences.merge(digest, change.getHeader().getSequence(), Math::max);
                return;
            }
            loggedEntries.add(id);
            sequencesByPosition.put(id.toPosition(id.index()), sequencesByEntry.computeIfAbsent(id, _ -> {
                Map<Digest, Long> sequences = sequencesByPosition.getOrDefault(id.toPosition(id.index() - 1), Map.of());
                if (entry.hasChange() && !monitor.unmarkedDigests.contains(digest)) {
                    sequences = new TreeMap<>(sequences);
                    sequences.put(digest, change.getHeader().getSequence());
                }
                return sequences;
            }));
        }

        private void observeMembership(EntryId id, boolean isReconciling, RecordStore store) {
            Reconciliation last = reconciliations.get(id.toPosition(0));
            boolean isOpen = last != null && last.endIndex() == Long.MAX_VALUE;
            if (isReconciling) {
                Set<Digest> missingDigests = isOpen ? last.missingDigests() : new HashSet<>();
                sequencesByEntry.get(id).forEach((digest, sequence) -> {
                    if (getStoredSequence(digest, store) < sequence) {
                        missingDigests.add(digest);
                    }
                });
                reconciliations.put(id.toPosition(0), new Reconciliation(missingDigests, Long.MAX_VALUE));
            } else if (isOpen) {
                reconciliations.put(id.toPosition(0), new Reconciliation(last.missingDigests(), id.index()));
            }
        }

        private void checkBase(EntryId base, Map<Digest, Long> adoptedSequences, RecordStore store) {
            Reconciliation reconciliation = reconciliations.get(base.toPosition(0));
            Set<Digest> missingDigests = reconciliation != null && base.index() < reconciliation.endIndex()
                    ? reconciliation.missingDigests()
                    : Set.of();
            adoptedSequences.forEach((digest, sequence) -> {
                if (missingDigests.contains(digest)) {
                    deferredSequences
                            .computeIfAbsent(machine, _ -> new HashMap<>())
                            .computeIfAbsent(base.toPosition(0), _ -> new TreeMap<>())
                            .merge(digest, sequence, Math::max);
                } else {
                    checkCustomer(" adopts the base " + base, digest, sequence, store);
                }
            });
        }

        /** Runs the deferred checks of the trusted groups that have applied the end of their reconciliation. It precedes every tick. */
        void checkReconciledGroups(Supplier<List<GroupStatus>> groups, RecordStore store) {
            Map<EntryId, Map<Digest, Long>> deferred = deferredSequences.getOrDefault(machine, Map.of());
            if (deferred.isEmpty() || monitor.allowsSequenceGaps(machine.jurisdiction)) {
                return;
            }
            for (GroupStatus group : groups.get()) {
                EntryId id = new EntryId(machine.jurisdiction, group.getPartition(), group.getHome(), 0, 0);
                if (deferred.containsKey(id)
                        && !group.getRecovering()
                        && group.getAppliedIndex() >= reconciliations.get(id).endIndex()) {
                    deferred.remove(id)
                            .forEach((digest, sequence) ->
                                    checkCustomer(" ends the reconciliation of " + id, digest, sequence, store));
                }
            }
        }

        private static long getStoredSequence(Digest digest, RecordStore store) {
            return store.listCustomers(digest, digest, 1).stream()
                    .mapToLong(RecordStore.IndexEntry::sequence)
                    .sum();
        }

        private void checkCustomer(String event, Digest digest, long expectedSequence, RecordStore store) {
            long storedSequence = getStoredSequence(digest, store);
            require(
                    Math.max(storedSequence, detachedSequences.getOrDefault(digest, 0L)) >= expectedSequence,
                    Invariant.MERGE,
                    () -> machine + event + " with sequence " + storedSequence + " of " + digest + ", expected "
                            + expectedSequence);
        }

        private EntryId createId(LogRecord record, long index, long term) {
            return new EntryId(machine.jurisdiction, record.getPartition(), record.getHome(), index, term);
        }
    }
}
