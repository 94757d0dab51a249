package io.domicile.core.host;

/**
 * Sizes and times of a shard. The simulator lowers them to reach rare paths.
 *
 * @param supportMillis how long a follower refuses other candidates after a heartbeat; equal on all nodes
 * @param checkpointBytes log size, or size of unsaved changes, that starts a checkpoint
 * @param retainedLogBytes entries of backlogs in memory: received ones that are not applied yet, or applied ones for
 *     followers that are behind
 * @param chunkBytes size of one message of replication, catch-up or a move
 * @param maxPendingRequests waiting and uncommitted requests above which new ones are shed
 * @param maxTransfers moves that are copied at once to one jurisdiction; twice as many may wait
 * @param homeFollowMillis how long all requests must come from one other region before the home moves there
 * @param scrubIntervalMillis the longest pause between two slices of a scrubbing pass
 * @param busyRequestRate requests per second from which the shard paces the catch-up of other replicas
 * @param maxBacklogBytes further applied entries that the write-ahead log keeps for followers that are behind
 */
public record ShardSettings(
        long supportMillis,
        long checkpointBytes,
        long retainedLogBytes,
        int chunkBytes,
        int maxPendingRequests,
        int maxTransfers,
        long idempotencyRetentionMillis,
        long homeFollowMillis,
        long scrubIntervalMillis,
        int busyRequestRate,
        long maxBacklogBytes) {
    public static final ShardSettings DEFAULT = new ShardSettings(
            400, 256 << 20, 64 << 20, 512 << 10, 20_000, 64, 24 * 3_600_000L, 30_000, 1_000, 5_000, 4L << 30);

    /** A start holds a log of up to twice the checkpoint size in memory, and unsaved changes may reach thrice that size. */
    private static final int MEMORY_BYTES_PER_CHECKPOINT_BYTE = 8;

    /** Holds several values of the largest size. */
    private static final long MIN_CHECKPOINT_BYTES = 16 << 20;

    /** A received backlog may take a quarter of a shard's heap above this size. */
    private static final long RESERVED_HEAP_BYTES = 768 << 20;

    private static final int HEAP_BYTES_PER_RETAINED_BYTE = 4;

    /** A small heap needs the rest for unsaved changes, frames and the collector. */
    private static final int SMALL_HEAP_BYTES_PER_RETAINED_BYTE = 12;

    private static final int MIN_MOVE_WINDOW_CHUNKS = 16;

    /** By default 32 MiB, which allows 200 MB/s at a round trip of 160 ms. */
    private static final int MAX_MOVE_WINDOW_CHUNKS = 64;

    /** The retained log stands for the size of the heap. */
    private static final int RETAINED_BYTES_PER_WINDOW_BYTE = 3;

    /** A leader keeps about this much for an unfinished move, including its holders' statements. */
    private static final int HEAP_BYTES_PER_UNFINISHED_MOVE = 4 << 10;

    private static final int MIN_UNFINISHED_MOVE_LIMIT = 256;

    /**
     * A new leader skips 65,536 sequence numbers and versions, which must exceed the uncommitted changes of its
     * predecessor.
     */
    private static final int MAX_PENDING_REQUESTS = 65_535;

    private static final int REQUEST_RATE_PER_BUSY_PROPOSAL = 1_000;

    public ShardSettings {
        if (maxPendingRequests > MAX_PENDING_REQUESTS) {
            throw new IllegalArgumentException(
                    "maxPendingRequests is " + maxPendingRequests + ", above the limit of " + MAX_PENDING_REQUESTS);
        }
    }

    /** Returns for how many customers a shard drives moves and erasures before it refuses new ones. */
    public long getUnfinishedMoveLimit() {
        return Math.max(retainedLogBytes / HEAP_BYTES_PER_UNFINISHED_MOVE, MIN_UNFINISHED_MOVE_LIMIT);
    }

    /** Returns how many unacknowledged bytes the moves to one jurisdiction may have together. */
    public long getMoveWindowBytes() {
        return Math.clamp(
                retainedLogBytes / RETAINED_BYTES_PER_WINDOW_BYTE,
                (long) MIN_MOVE_WINDOW_CHUNKS * chunkBytes,
                (long) MAX_MOVE_WINDOW_CHUNKS * chunkBytes);
    }

    /** Returns how much one step reads for the change feed. */
    public long getFeedPageBytes() {
        return chunkBytes / 2;
    }

    /** Returns the size of the responses that await a commit, from which writes with a large result are refused. */
    public long getDeferredResponseBytes() {
        return Math.max(checkpointBytes, MIN_CHECKPOINT_BYTES) / 4;
    }

    /** Returns the part of the retained log that is kept even if it is too short for the follower furthest behind. */
    public long getRecentLogBytes() {
        return Math.min(retainedLogBytes, DEFAULT.retainedLogBytes);
    }

    /** Returns the default settings, with checkpoints and a retained log that fit into the memory and heap of one shard. */
    public static ShardSettings fitToMemory(long memoryBytes, long heapBytes) {
        return DEFAULT.withBufferBytes(
                Math.clamp(
                        Math.min(memoryBytes, heapBytes) / MEMORY_BYTES_PER_CHECKPOINT_BYTE,
                        MIN_CHECKPOINT_BYTES,
                        DEFAULT.checkpointBytes),
                Math.max(
                        Math.clamp(
                                heapBytes / SMALL_HEAP_BYTES_PER_RETAINED_BYTE,
                                MIN_CHECKPOINT_BYTES,
                                DEFAULT.retainedLogBytes),
                        (heapBytes - RESERVED_HEAP_BYTES) / HEAP_BYTES_PER_RETAINED_BYTE),
                DEFAULT.maxBacklogBytes);
    }

    /** Also limits the backlogs on disk to {@code newRetainedLogBytes}. */
    public ShardSettings withBufferBytes(long newCheckpointBytes, long newRetainedLogBytes) {
        return withBufferBytes(newCheckpointBytes, newRetainedLogBytes, newRetainedLogBytes);
    }

    public ShardSettings withBufferBytes(long newCheckpointBytes, long newRetainedLogBytes, long newMaxBacklogBytes) {
        return new ShardSettings(
                supportMillis,
                newCheckpointBytes,
                newRetainedLogBytes,
                chunkBytes,
                maxPendingRequests,
                maxTransfers,
                idempotencyRetentionMillis,
                homeFollowMillis,
                scrubIntervalMillis,
                busyRequestRate,
                newMaxBacklogBytes);
    }

    /** Returns the number of a group's proposals in flight from which the next one is expected well within a round trip. */
    public int getBusyProposalCount() {
        return Math.max(1, busyRequestRate / REQUEST_RATE_PER_BUSY_PROPOSAL);
    }
}
