package io.domicile.storage.segment.job;

import io.domicile.storage.schedule.BackgroundWork;
import org.jspecify.annotations.Nullable;

/** Keeps a spare file in a store that has data, so that erasure and cleaning continue when others fill the disk. */
public final class SpareAllocator implements Job {
    private final Storage storage;
    /** Limits the attempts to one per segment, since a failed one would otherwise repeat at once. */
    private long attemptedHeadId;

    public SpareAllocator(Storage storage) {
        this.storage = storage;
    }

    @Override
    public BackgroundWork getKind() {
        return BackgroundWork.IMPORT;
    }

    @Override
    public @Nullable Step planStep(int stepBytes) {
        if (storage.files().getSpareCount() > 0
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
