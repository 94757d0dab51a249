package io.domicile.core.raft;

import io.domicile.protocol.codec.Slice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * The entries of one group that some replica lacks, and that have left memory but not the {@link LogStorage}: those after
 * {@link #getBaseIndex}, up to the base of the {@link RaftLog}. A follower keeps them too, since it may become the leader.
 */
final class RetainedLog {
    /** From {@code position} on, the storage has every entry after {@code index}. */
    private record Mark(long position, long index) {}

    /** The leader's side of a {@link BacklogBuffer}. */
    final class Buffer implements BacklogBuffer, EntryRange {
        private final int nodeId;
        private final EntryRing entries = new EntryRing();
        private boolean paced;
        private boolean closed;

        private Buffer(int nodeId, long baseIndex) {
            this.nodeId = nodeId;
            entries.resetBase(baseIndex);
        }

        @Override
        public int getNodeId() {
            return nodeId;
        }

        @Override
        public long getPosition() {
            return findPosition(getLastIndex());
        }

        @Override
        public boolean isPaced() {
            return paced;
        }

        @Override
        public boolean isClosed() {
            return closed;
        }

        @Override
        public long getSizeBytes() {
            return countBytes(getBaseIndex(), getLastIndex());
        }

        @Override
        public boolean needsStoredEntry() {
            return !closed && getLastIndex() < log.getBaseIndex();
        }

        @Override
        public boolean isNextEntry(long index, long term) {
            return !closed && index == getLastIndex() + 1 && index <= log.getLastIndex() && getTerm(index) == term;
        }

        @Override
        public void addEntry(LogEntry entry) {
            entries.appendEntry(Objects.requireNonNullElse(stateMachine.filterEntry(entry), entry));
            if (!paced) {
                listener.requestFlush();
            }
        }

        @Override
        public void reportFailure() {
            if (!closed) {
                discardEntries();
            }
        }

        @Override
        public long getLastIndex() {
            return entries.getLastIndex();
        }

        @Override
        public long countBytes(long afterIndex, long throughIndex) {
            return entries.getEndOffset(throughIndex) - entries.getEndOffset(afterIndex);
        }

        @Override
        public Slice readEntry(long index, Slice target) {
            return entries.readEntry(index, target);
        }

        long getBaseIndex() {
            return entries.getBaseIndex();
        }

        void setPaced(boolean newPaced) {
            paced = newPaced;
        }

        void removeThrough(long index) {
            entries.removeThrough(Math.clamp(index, getBaseIndex(), getLastIndex()));
        }

        private void filterEntries(long ownerKey) {
            entries.forEachIndex(ownerKey, index -> {
                LogEntry filtered = stateMachine.filterEntry(storage.decodeEntry(readEntry(index, new Slice())));
                if (filtered != null) {
                    entries.replaceEntry(index, filtered);
                }
            });
        }

        void close() {
            closed = true;
            entries.removeThrough(getLastIndex());
            buffers.remove(this);
        }
    }

    private final RaftLog log;
    private final LogStorage storage;
    private final StateMachine stateMachine;
    private final RaftListener listener;

    /** Both fields ascend. */
    private final ArrayDeque<Mark> marks = new ArrayDeque<>(2);

    private final List<Buffer> buffers = new ArrayList<>(0);

    /** The entries up to this index are replicated or discarded. */
    private long releasedIndex;

    /** An estimate of the size of the entries after {@link #releasedIndex} that have left memory. */
    private long sizeBytes;

    RetainedLog(RaftLog log, LogStorage storage, StateMachine stateMachine, RaftListener listener) {
        this.log = log;
        this.storage = storage;
        this.stateMachine = stateMachine;
        this.listener = listener;
    }

    /** Returns the lowest index that a follower needs to catch up without a merge. An empty follower merges faster. */
    long getBaseIndex() {
        removeReleasedMarks();
        long firstMarkIndex = marks.isEmpty() ? Long.MAX_VALUE : marks.element().index;
        long minIndex = Math.max(Math.max(1, releasedIndex), log.getMinRereadIndex());
        return Math.min(log.getBaseIndex(), Math.max(firstMarkIndex, minIndex));
    }

    /** Returns the term at an index from {@link #getBaseIndex} to the last of the log. */
    long getTerm(long index) {
        long baseIndex = log.getBaseIndex();
        return index >= baseIndex ? log.getTerm(index) : log.getTermHistory().findTerm(index, log.getTerm(baseIndex));
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns the number of entries that {@link #getSizeBytes} covers. */
    long countEntries() {
        return Math.max(0, log.getBaseIndex() - releasedIndex);
    }

    /** Estimates the size of all entries after {@code index}, those in memory included. */
    long estimateBytesAfter(long index) {
        return estimateCompactedBytes(index) + log.countBytes(index, log.getLastIndex());
    }

    void addMark(long position, long index) {
        while (!marks.isEmpty() && marks.getLast().index >= index) {
            marks.removeLast();
        }
        marks.add(new Mark(position, index));
        releaseThrough(releasedIndex);
    }

    /** Returns the position from which this group needs the storage, or {@link Long#MAX_VALUE}. */
    long getFirstPosition() {
        removeReleasedMarks();
        return marks.isEmpty() ? Long.MAX_VALUE : marks.element().position;
    }

    /** Returns the last position from which the storage has every entry after {@code index}, or -1. */
    long findPosition(long index) {
        removeReleasedMarks();
        long position = -1;
        for (Mark mark : marks) {
            if (mark.index > index) {
                break;
            }
            position = mark.position;
        }
        return position;
    }

    /** Precedes the compaction of the log through {@code index}. */
    void addEntriesThrough(long index) {
        sizeBytes += log.countBytes(Math.min(releasedIndex, index), index);
    }

    /** Notes that no follower will get the entries up to {@code index} from the storage. */
    void releaseThrough(long index) {
        sizeBytes = estimateCompactedBytes(index);
        releasedIndex = Math.max(releasedIndex, index);
        while (marks.size() > 1) {
            Mark first = marks.remove();
            if (marks.element().index > releasedIndex) {
                marks.addFirst(first);
                break;
            }
        }
    }

    /** Releases all entries that have left memory, and the storage before the last mark. */
    void discardEntries() {
        closeBuffers();
        releaseThrough(log.getBaseIndex());
        while (marks.size() > 1) {
            marks.remove();
        }
    }

    /** Starts to read the entries after {@code baseIndex}, which is at least {@link #getBaseIndex}. */
    Buffer openBuffer(int nodeId, long baseIndex) {
        Buffer buffer = new Buffer(nodeId, baseIndex);
        buffers.add(buffer);
        storage.fillBuffer(buffer);
        return buffer;
    }

    void closeBuffers() {
        while (!buffers.isEmpty()) {
            buffers.getLast().close();
        }
    }

    /** Does the same as {@link RaftGroup#filterEntries} for the entries that were read back. */
    void filterEntries(long ownerKey) {
        buffers.forEach(buffer -> buffer.filterEntries(ownerKey));
    }

    private long estimateCompactedBytes(long afterIndex) {
        long entryCount = log.getBaseIndex() - Math.max(afterIndex, releasedIndex);
        return entryCount <= 0 ? 0 : Math.round((double) entryCount / (log.getBaseIndex() - releasedIndex) * sizeBytes);
    }

    private void removeReleasedMarks() {
        while (!marks.isEmpty() && marks.element().position < storage.getRetainedPosition()) {
            marks.remove();
        }
    }
}
