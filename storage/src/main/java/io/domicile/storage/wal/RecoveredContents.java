package io.domicile.storage.wal;

import io.domicile.protocol.Digest;
import io.domicile.storage.WriteAheadLog.ContentsOwner;
import java.util.List;
import java.util.stream.Stream;

/** Collects what a recovery reads: the indexes of contents, and the records and owners of each stream. */
final class RecoveredContents {
    private final LogSettings settings;
    private final SegmentIndexes indexes = new SegmentIndexes();
    private final List<RecoveredStream> streams;

    RecoveredContents(LogSettings settings, int streamCount) {
        this.settings = settings;
        streams = Stream.generate(RecoveredStream::new).limit(streamCount).toList();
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
                if (block.getStreamIndex() < streams.size()) {
                    streams.get(block.getStreamIndex()).addOwner(new ContentsOwner(digest, block.getGeneration()));
                }
            }
        }
    }

    SegmentIndexes getIndexes() {
        return indexes;
    }

    List<RecoveredStream> getStreams() {
        return streams;
    }
}
