package io.domicile.storage;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard's log of opaque records, shared by all its Raft groups, with one sync per batch.
 *
 * <p>Only the shard's thread calls it, and callbacks run later on that thread. Records have consecutive positions from
 * 1, which continue across truncations and restarts. A crash keeps a prefix that includes every durable record.
 */
public interface WriteAheadLog extends AutoCloseable {
    /** The part of a record that {@link #eraseContents} can overwrite: data of one generation of one customer. */
    record Contents(Digest owner, int generation, ByteString bytes) {}

    /** Passes every record that has not been truncated to {@code consumer}, in order. Called once, before any append. */
    void replay(Consumer<ByteString> consumer);

    /**
     * Returns whether durable records are missing, as opposed to a torn tail. Replay yields the intact prefix. It stays
     * true, across restarts too, until a truncation has removed everything that was written before this open.
     */
    boolean isDamaged();

    /** Buffers a record that has no contents, and returns its position. */
    default long append(ByteString record) {
        return append(record, null);
    }

    /**
     * Buffers a record and returns its position. Replay yields {@code record} followed by the bytes of {@code contents},
     * or {@code record} alone once their erasure has begun.
     */
    long append(ByteString record, @Nullable Contents contents);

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

    /**
     * Waits until every record appended so far is durable, then overwrites the contents whose generation is below their
     * owner's in {@code generations}. It covers only records that were appended since the log was opened. The caller
     * has at most one erasure in progress, and keeps calling {@link #flush}.
     */
    void eraseContents(Map<Digest, Integer> generations, Runnable onErased);

    /** Returns the size of the records that have not been truncated. */
    long getSizeBytes();

    /** Returns the size of the records that are not durable yet. */
    long getPendingBytes();

    /** Returns false while the disk is too full for more than the records of a checkpoint. */
    boolean hasCapacity();

    /**
     * Returns whether records of {@code recordBytes} fit into the space that is preallocated. If not, later calls of
     * {@link #flush} preallocate it, as far as the disk has room.
     */
    boolean reserveSpace(long recordBytes);

    /** Releases resources without making anything durable. */
    @Override
    void close();
}
