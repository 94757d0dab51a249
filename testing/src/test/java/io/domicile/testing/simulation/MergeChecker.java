package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Environment.require;

import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.EntryRecordView;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Entry;
import io.domicile.protocol.wire.LogRecord;
import io.domicile.storage.RecordStore;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Checks that a replica has the effect of every entry that a merge lets it skip. A later write of a missed customer would repair
 * it through a gap, and so hide it from the final comparison of the replicas.
 */
final class MergeChecker {
    private record EntryId(int jurisdiction, int partition, int home, long index, long term) {
        EntryId toPosition(long positionIndex) {
            return new EntryId(jurisdiction, partition, home, positionIndex, 0);
        }
    }

    private final Monitor monitor;

    /** The highest sequence number of each customer in the log that ends with an entry. */
    private final Map<EntryId, Map<Digest, Long>> sequencesByEntry = new HashMap<>();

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

        void observeRecord(LogRecord record, boolean isReplayed, RecordStore store) {
            if (record.hasBase()) {
                EntryId id = createId(
                        record, record.getBase().getIndex(), record.getBase().getTerm());
                Map<Digest, Long> sequences = sequencesByEntry.getOrDefault(id, Map.of());
                sequencesByPosition.put(id.toPosition(id.index()), sequences);
                if (loggedEntries.add(id) && !isReplayed && !monitor.allowsSequenceGaps(machine.jurisdiction)) {
                    sequences.forEach((digest, sequence) -> checkCustomer(id, digest, sequence, store));
                }
            } else if (record.hasEntry()) {
                Entry entry = EntryRecordView.copyEntry(record).parseMessage(Entry.parser());
                observeEntry(createId(record, record.getEntry().getIndex(), entry.getTerm()), entry);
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

        private void checkCustomer(EntryId base, Digest digest, long expectedSequence, RecordStore store) {
            long storedSequence = store.listCustomers(digest, digest, 1).stream()
                    .mapToLong(RecordStore.IndexEntry::sequence)
                    .sum();
            require(
                    Math.max(storedSequence, detachedSequences.getOrDefault(digest, 0L)) >= expectedSequence,
                    Invariant.MERGE,
                    () -> machine + " adopts the base " + base + " with sequence " + storedSequence + " of " + digest
                            + ", expected " + expectedSequence);
        }

        private EntryId createId(LogRecord record, long index, long term) {
            return new EntryId(machine.jurisdiction, record.getPartition(), record.getHome(), index, term);
        }
    }
}
