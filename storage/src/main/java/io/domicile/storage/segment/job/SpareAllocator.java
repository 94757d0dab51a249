package io.domicile.storage.segment.job;

import io.domicile.storage.schedule.BackgroundWork;
import io.domicile.storage.segment.index.CustomerIndex;
import org.jspecify.annotations.Nullable;

/** Keeps spare files in a store that has data, so that erasure and cleaning continue when others fill the disk. */
public final class SpareAllocator implements Job {
    private final Storage storage;
    private final CustomerIndex index;
    private int announcedSpareCount;

    /** Limits the failed attempts to one per segment, since they would otherwise repeat at once. */
    private long failedHeadId = -1;

    public SpareAllocator(Storage storage, CustomerIndex index) {
        this.index = index;
        this.storage = storage;
    }

    /** Returns whether more spares are required than at the last call. The disk may fill before the next checkpoint. */
    public boolean pollNewDemand() {
        int previousCount = announcedSpareCount;
        announcedSpareCount = updateRequiredCount();
        return announcedSpareCount > previousCount;
    }

    @Override
    public BackgroundWork getKind() {
        return BackgroundWork.IMPORT;
    }

    @Override
    public @Nullable Step planStep(int stepBytes) {
        int spareCount = storage.files().getSpareCount();
        if (spareCount >= updateRequiredCount()
                || storage.log().getHeadId() == failedHeadId
                || !storage.space().checkFreeBytes(storage.settings().segmentBytes())) {
            return null;
        }
        return () -> {
            if (!storage.log().allocateSpare()) {
                failedHeadId = storage.log().getHeadId();
            }
            return () -> {};
        };
    }

    private int updateRequiredCount() {
        storage.space().setCustomerCount(index.getEntryCount());
        storage.space().setMaxDescriptorBytes(storage.log().getMaxDescriptorBytes());
        storage.log().setIndexDepth(index.getTypicalDepth());
        return storage.files().getRequiredSpareCount();
    }
}
