package io.domicile.storage.wal;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Packs appended records into frames and assigns their positions and offsets. Only the shard's thread calls it. */
final class PendingFrames {
    private final LogSettings settings;
    private final Queue<Frame> sealedFrames = new ArrayDeque<>();
    private List<FrameRecord> openRecords = new ArrayList<>();
    private int openPayloadBytes;
    private long sealedEndOffset;
    private long nextPosition;

    PendingFrames(LogSettings settings, long nextOffset, long nextPosition) {
        this.settings = settings;
        this.sealedEndOffset = nextOffset;
        this.nextPosition = nextPosition;
    }

    long addRecord(FrameRecord record) {
        int payloadBytes = record.getEncodedBytes();
        // Small frames let a backlog drain into whatever space is allocated.
        if (openPayloadBytes + payloadBytes > settings.getTransferBytes()) {
            sealFrame();
        }
        openRecords.add(record);
        openPayloadBytes += payloadBytes;
        return nextPosition++;
    }

    /** Makes the next record start a new frame. */
    void sealFrame() {
        if (!openRecords.isEmpty()) {
            sealedEndOffset = getEndOffset();
            sealedFrames.add(
                    new Frame(nextPosition - openRecords.size(), openRecords, openPayloadBytes, sealedEndOffset));
            openRecords = new ArrayList<>();
            openPayloadBytes = 0;
        }
    }

    /** Removes and returns the frames that end at or before {@code limitOffset}. */
    List<Frame> takeFrames(long limitOffset) {
        if (getEndOffset() <= limitOffset) {
            sealFrame();
        }
        if (sealedFrames.isEmpty()) {
            return List.of();
        }
        List<Frame> frames = new ArrayList<>();
        while (!sealedFrames.isEmpty() && sealedFrames.element().endOffset() <= limitOffset) {
            frames.add(sealedFrames.remove());
        }
        return frames;
    }

    /** Returns the offset at which the last appended record's frame ends. */
    long getEndOffset() {
        return sealedEndOffset + (openRecords.isEmpty() ? 0 : settings.getFrameBytes(openPayloadBytes));
    }

    long getNextPosition() {
        return nextPosition;
    }
}
