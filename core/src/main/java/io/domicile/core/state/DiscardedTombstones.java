package io.domicile.core.state;

import io.domicile.core.customer.Moves;
import io.domicile.core.raft.RaftGroup;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.CustomerHeader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds a logged erasure or departure that the lost history has discarded, before a recovery commits it and so removes the
 * records. Committed generations never decrease, so the proof is a later change of the customer with a lower generation.
 */
public final class DiscardedTombstones {
    private record Tombstone(long index, CustomerHeader header) {}

    private final Map<Digest, Tombstone> tombstones = new HashMap<>();
    private final PartitionEntry entry = new PartitionEntry();
    private final Slice entryBytes = new Slice();
    private long discardedIndex = Long.MAX_VALUE;

    private DiscardedTombstones() {}

    /** A marker has neither a version nor a generation, and proves nothing. */
    static boolean disprovesTombstone(CustomerHeader later, CustomerHeader tombstone) {
        return later.getVersion() > 0
                && later.getGeneration() < tombstone.getGeneration()
                && SequenceOffsets.followsOffset(later.getSequence(), tombstone.getSequence());
    }

    /** Returns the index of the first disproved tombstone of {@code group} from {@code firstIndex} on, or {@link Long#MAX_VALUE}. */
    public static long findFirstIndex(
            RaftGroup group, long firstIndex, List<RaftGroup> groups, HeldChanges heldChanges) {
        DiscardedTombstones search = new DiscardedTombstones();
        search.collectTombstones(group, firstIndex);
        if (!search.tombstones.isEmpty()) {
            groups.stream().filter(other -> !other.equals(group)).forEach(search::checkUncommittedChanges);
            heldChanges
                    .getAll()
                    .forEach((digest, changes) -> changes.forEach(
                            held -> search.checkChange(digest, held.change().getHeader())));
        }
        return search.discardedIndex;
    }

    private void collectTombstones(RaftGroup group, long firstIndex) {
        for (long index = firstIndex; index <= group.getLastIndex(); index++) {
            entry.wrap(group.readEntry(index, entryBytes));
            if (entry.hasChange() && (entry.getChange().isClear() || Moves.isDeferredCutover(entry.getChange()))) {
                tombstones.put(
                        entry.getChange().getDigest(),
                        new Tombstone(index, entry.getChange().getHeader().toMessage()));
            }
        }
    }

    private void checkUncommittedChanges(RaftGroup group) {
        for (long index = group.getCommitIndex() + 1; index <= group.getLastIndex(); index++) {
            entry.wrap(group.readEntry(index, entryBytes));
            if (entry.hasChange() && tombstones.containsKey(entry.getChange().getDigest())) {
                checkChange(
                        entry.getChange().getDigest(),
                        entry.getChange().getHeader().toMessage());
            }
        }
    }

    private void checkChange(Digest digest, CustomerHeader header) {
        Tombstone tombstone = tombstones.get(digest);
        if (tombstone != null && disprovesTombstone(header, tombstone.header())) {
            discardedIndex = Math.min(discardedIndex, tombstone.index());
        }
    }
}
