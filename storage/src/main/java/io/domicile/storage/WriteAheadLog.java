package io.domicile.storage;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;

/**
 * One shard's log of opaque records, shared by all its Raft groups, with one sync per batch.
 *
 * <p>Only the shard's thread calls it, and callbacks run later on that thread. Records have consecutive positions from
 * 1, which continue across truncations and restarts. A crash keeps a prefix that includes every durable record.
 */
public interface WriteAheadLog extends AutoCloseable {
    /** Passes every record that has not been truncated to {@code consumer}, in order. Called once, before any append. */
    void replay(Consumer<ByteString> consumer);

    /**
     * Returns whether durable records are missing, as opposed to a torn tail. Replay yields the intact prefix. It stays
     * true, across restarts too, until a truncation has removed everything that was written before this open.
     */
    boolean isDamaged();

    /** Buffers a record and returns its position. */
    long append(ByteString record);

    /** Starts to write and sync the buffered records, unless a batch is in progress. It never blocks. */
    void flush();

    /** Returns the position of the last appended record. */
    long getLastPosition();

    /** Returns the position of the last durable record. It advances in a task on the shard's thread. */
    long getDurablePosition();

    /** Starts a new segment, and returns the position that its first record will have. */
    long roll();

    /**
     * Waits until every record appended so far is durable, then atomically removes the records before {@code position}
     * and overwrites every byte of them, including the remains of torn writes and interrupted truncations. The caller
     * has at most one truncation in progress, and keeps calling {@link #flush}.
     *
     * @param position a result of {@link #roll}
     */
    void truncate(long position, Runnable onErased);

    /** Returns the size of the records that have not been truncated. */
    long getSizeBytes();

    /** Returns the size of the records that are not durable yet. */
    long getPendingBytes();

    /** Returns false while the disk is too full for more than the records of a checkpoint. */
    boolean hasCapacity();

    /** Releases resources without making anything durable. */
    @Override
    void close();
}
