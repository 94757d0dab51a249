package io.domicile.storage.segment.job;

import io.domicile.storage.schedule.BackgroundWork;
import io.domicile.storage.segment.index.ChangeBuffer;
import org.jspecify.annotations.Nullable;

/** Keeps a spare file in a store that has data, so that erasure and cleaning continue when others fill the disk. */
public final class SpareAllocator implements Job {
    private final Storage storage;
    private final ChangeBuffer buffer;
    /** Limits the attempts to one per segment, since a failed one would otherwise repeat at once. */
    private long attemptedHeadId = -1;

    public SpareAllocator(Storage storage, ChangeBuffer buffer) {
        this.buffer = buffer;
        this.storage = storage;
    }

    @Override
    public BackgroundWork getKind() {
        return BackgroundWork.IMPORT;
    }

    @Override
    public @Nullable Step planStep(int stepBytes) {
        boolean isEmpty = storage.log().getHeadId() == 0 && buffer.getUnwrittenBytes() == 0;
        if (isEmpty
                || storage.files().getSpareCount() > 0
                || storage.log().getHeadId() == attemptedHeadId
                || !storage.space().checkSegmentSpace(storage.settings().segmentBytes())) {
            return null;
        }
        attemptedHeadId = storage.log().getHeadId();
        return () -> {
            storage.log().allocateSpare();
            return () -> {};
        };
    }
}
