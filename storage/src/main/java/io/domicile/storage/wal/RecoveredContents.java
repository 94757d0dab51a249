package io.domicile.storage.wal;

import io.domicile.protocol.Digest;
import io.domicile.storage.WriteAheadLog.ContentsOwner;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;

/** Indexes the contents that a recovery reads, and collects their owners. */
final class RecoveredContents {
    /** Bounds the memory of a start. */
    private static final int MAX_OWNER_COUNT = 500_000;

    private final LogSettings settings;
    private final SegmentIndexes indexes = new SegmentIndexes();
    private final Set<ContentsOwner> owners = new LinkedHashSet<>();

    RecoveredContents(LogSettings settings) {
        this.settings = settings;
    }

    /** Adds the fragments after the cursor of {@code block}, which lies at {@code offset}. */
    void addBlock(Block block, long offset, boolean isStale) {
        long segmentOffset = settings.getSegmentStart(offset);
        OwnerIndex index =
                (isStale ? indexes.stale() : indexes.current()).computeIfAbsent(segmentOffset, _ -> new OwnerIndex());
        while (block.nextFragment()) {
            if (block.hasFlag(Block.CONTENTS) && !block.areContentsErased()) {
                Digest digest = new Digest(block.getDigestHigh(), block.getDigestLow());
                index.addContents(digest.high(), digest.low(), (int) (offset - segmentOffset) / settings.blockBytes());
                if (owners.size() <= MAX_OWNER_COUNT) {
                    owners.add(new ContentsOwner(digest, block.getGeneration()));
                }
            }
        }
    }

    SegmentIndexes getIndexes() {
        return indexes;
    }

    /** Returns nothing if there are too many. */
    Optional<Set<ContentsOwner>> getOwners() {
        return owners.size() <= MAX_OWNER_COUNT ? Optional.of(owners) : Optional.empty();
    }
}
