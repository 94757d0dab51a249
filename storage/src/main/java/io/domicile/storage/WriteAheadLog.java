package io.domicile.storage;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.Slice;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One shard's log of opaque records, shared by all its Raft groups, with one sync per batch.
 *
 * <p>Only the shard's thread calls it, and callbacks run later on that thread. Records have consecutive positions from
 * 1, which continue across truncations and restarts. A crash keeps a prefix that includes every durable record.
 */
public interface WriteAheadLog extends AutoCloseable {
    /** One generation of one customer. */
    record ContentsOwner(Digest digest, int generation) {}

    /** Passes every record that has not been truncated to {@code consumer}, in order. Called once, before any append. */
    void replay(Consumer<ByteString> consumer);

    /**
     * Returns, once, the owners of all contents that the open found, truncated ones included, with repetitions. It returns nothing if
     * they are too many to list, or have an older format. Then only {@link #truncateAndErase} covers those contents.
     */
    Optional<List<ContentsOwner>> takeRecoveredOwners();

    /**
     * Returns whether durable records are missing, as opposed to a torn tail. Replay yields the intact prefix. It stays
     * true, across restarts too, until a truncation has removed everything that was written before this open.
     */
    boolean isDamaged();

    /** Copies a record that has no contents, and returns its position. */
    long append(Slice record);

    /**
     * Copies a record and returns its position. Replay yields {@code record}, {@code contentsPrefix} and {@code
     * contents} in one piece, or {@code record} alone once {@link #eraseContents} has begun to overwrite the other two.
     * Those are data of one generation of one customer.
     */
    long append(Slice record, long digestHigh, long digestLow, int generation, Slice contentsPrefix, Slice contents);

    /**
     * Passes the appended records to the commit thread, and wakes it if it is idle. It never blocks.
     *
     * @param delayMillis how long the commit of these records may wait for further ones
     */
    void flush(int delayMillis);

    default void flush() {
        flush(0);
    }

    /** Returns the position of the last appended record. */
    long getLastPosition();

    /** Returns the position of the last durable record. It can advance at any time, and a flush follows then. */
    long getDurablePosition();

    /**
     * Starts to store where the durable records end. If they later read as unwritten space, which a torn tail does too,
     * the log then {@link #isDamaged}. It costs two syncs, unless nothing has become durable since the last call.
     */
    void recordDurableEnd();

    /** Marks a point at which the log can be truncated, and returns the position that the next record will have. */
    long roll();

    /**
     * Waits until every record appended so far is durable, then atomically removes the records before {@code position}.
     * Their bytes stay on the disk until their space is reused. The caller has at most one truncation in progress, and
     * keeps calling {@link #flush}.
     *
     * @param position a result of {@link #roll}
     */
    void truncate(long position, Runnable onTruncated);

    /**
     * Does the same as {@link #truncate}, then overwrites and reads back all contents that any truncation has removed,
     * before a restart too. It ends their retention at once.
     */
    void truncateAndErase(long position, Runnable onErased);

    /**
     * Keeps the records from {@code position} on readable by cursors after their truncation, but not after a restart. The
     * first call precedes all truncations. A position below an earlier one has no effect.
     *
     * @param position a result of {@link #roll}, or 0 for the start of the replay
     */
    void retainFrom(long position);

    /** Returns the lowest position that {@link #openCursor} accepts. */
    long getRetainedPosition();

    /** Returns the size of the truncated space that {@link #retainFrom} keeps from reuse, the other shards' records included. */
    long getRetainedBytes();

    /** Returns a cursor that starts at {@code position} or at an earlier roll. */
    LogCursor openCursor(long position);

    /** Overwrites the truncated contents of every generation of the owners from {@code first} to {@code last} inclusive. */
    void eraseTruncatedContents(Digest first, Digest last, Runnable onErased);

    /**
     * Waits until every record appended so far is durable, then overwrites the contents whose generation is below their
     * owner's in {@code generations}. It covers truncated records too. The caller no longer changes that map, and keeps
     * calling {@link #flush}.
     *
     * @param onPartlyErased receives the owners of many records that remain, once all others of this call are erased. It
     *     runs before {@code onErased}, and the next erasure may start from then on.
     */
    void eraseContents(Map<Digest, Integer> generations, Consumer<Set<Digest>> onPartlyErased, Runnable onErased);

    default void eraseContents(Map<Digest, Integer> generations, Runnable onErased) {
        eraseContents(generations, _ -> {}, onErased);
    }

    /**
     * Overwrites the contents of every generation of the owners from {@code first} to {@code last} inclusive, truncated ones
     * included. It needs no free space, but reads all blocks with contents, beside other erasures. All records of these owners
     * are durable, and the caller appends none until {@code onErased} runs. It keeps calling {@link #flush}.
     */
    void eraseOwnerRange(Digest first, Digest last, Runnable onErased);

    /** Runs {@code onErased} once the erasures of {@code owner} that were deferred until now are complete, perhaps at once. */
    void runAfterDeferredErasures(Digest owner, Runnable onErased);

    /** Returns the size of the durable records that have not been truncated, or the shard's share of the space that they keep from reuse if that is larger. */
    long getSizeBytes();

    /** Measures the free space on the log's disk, which need not be that of the store. */
    long queryUsableBytes();

    /** Returns false while the disk is too full for more than the records of a checkpoint. */
    default boolean hasCapacity() {
        return hasSpaceFor(LogPriority.ADMITTED_CHANGE);
    }

    default boolean hasSpaceFor(LogPriority priority) {
        return priority.compareTo(getMinPriority()) >= 0;
    }

    /** Returns the lowest priority for which the log has space. */
    LogPriority getMinPriority();

    /** Returns whether the disk is full, and a truncation would release nothing because another shard's records are older. */
    boolean isPinnedByOtherShard();

    /**
     * Returns whether records of {@code recordBytes} fit into the space that is preallocated. If not, later calls of
     * {@link #flush} preallocate it, if that leaves as much space free as it takes.
     */
    boolean reserveSpace(long recordBytes);

    /**
     * Changes the space that is preallocated for the commits of open intents by {@code deltaBytes}, which can be negative. Priorities
     * below {@link LogPriority#CATALOG_EDIT} do not use that space.
     */
    void addIntentBytes(long deltaBytes);

    /** Returns whether {@code recordBytes}, or three quarters of the usual headroom, are preallocated beyond all reserved space. */
    boolean hasHeadroomFor(long recordBytes);

    /** Releases resources without making anything durable. */
    @Override
    void close();
}
