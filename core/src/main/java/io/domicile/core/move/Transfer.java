package io.domicile.core.move;

import io.domicile.core.customer.Moves;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.partition.Completion;
import io.domicile.core.partition.Export;
import io.domicile.core.partition.OwnedCustomer;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.wire.ChunkReply;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.FinalState;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.MoveChunk;
import io.domicile.protocol.wire.MoveState;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * One leader's stream of chunks for an undecided move: pre-copy, freeze, last delta, commit. A {@link ChunkWindow}
 * paces a large customer.
 *
 * <p>A cutover that takes too long is thawed instead of aborted, so a move outlasts the loss of a region on either side.
 * It commits only on the acknowledgement of a final chunk that was read during the freeze still in force.
 */
final class Transfer {
    private static final long POLL_MILLIS = 100;
    private static final long LOAD_POLL_MILLIS = 1;

    /** If this many delta chunks barely shrink the delta, the writer is too fast for the copy, and freezes throttle it. */
    private static final int DELTA_ROUND_CHUNKS = 16;

    private static final int DELTA_CHUNK_FACTOR = 4;

    /** After this long without a reply, a stream is given up once its delta has grown by {@link #DELTA_ROUND_CHUNKS}. */
    private static final long SILENCE_TIMEOUT_MILLIS = 10_000;

    /** A destination that was rebuilt from one survivor can lack acknowledged chunks, and then never answers the next. */
    private static final long STREAM_TIMEOUT_MILLIS = 60_000;

    private final ShardSettings settings;
    private final LocalClock clock;
    private final Counters counters;
    private final Border border;
    private final Move begunMove;
    private final long stream;
    private final Export export;
    private final ChunkWindow window = new ChunkWindow();
    private final FreezeTimer freezeTimer = new FreezeTimer();

    /** The chunks of the export's last read that are not in the window yet. */
    private final ArrayDeque<MoveChunk.Builder> splitChunks = new ArrayDeque<>();

    private long nextIndex;
    private int roundChunkCount;
    private long roundReadBytes;
    private long roundStartChangedBytes;
    private boolean throttlesWriter;

    /** When a chunk was last acknowledged, first sent or carried by a slow link, and the size of the delta then. */
    private long progressMillis;

    private long progressChangedBytes;

    private boolean finalChunkSent;

    Transfer(
            ShardSettings settings,
            LocalClock clock,
            Counters counters,
            Border border,
            Move move,
            long stream,
            Export export) {
        this.settings = settings;
        this.clock = clock;
        this.counters = counters;
        this.border = border;
        this.begunMove = move;
        this.stream = stream;
        this.export = export;
    }

    String getDestination() {
        return begunMove.getDestinationJurisdiction();
    }

    boolean isFor(@Nullable Move move) {
        return move != null && move.getAttempt() == begunMove.getAttempt() && export.isOpen();
    }

    long getUnacknowledgedBytes() {
        return window.getByteCount();
    }

    void close() {
        export.close();
    }

    void receiveReply(int attempt, ChunkReply reply) {
        if (attempt == begunMove.getAttempt()
                && reply.getStream() == stream
                && reply.getNextIndex() <= nextIndex
                && window.acknowledgeChunks(reply.getNextIndex(), clock.getNowMillis())) {
            recordProgress();
        }
    }

    /**
     * Takes the next step. Returns the delay until the one after it, or {@link MoveDriver#PROPOSED}.
     *
     * @param maxWindowBytes the unacknowledged bytes from which no chunk is added; one chunk is always allowed
     */
    long advance(OwnedCustomer customer, Move move, long maxWindowBytes) {
        long nowMillis = clock.getNowMillis();
        boolean frozen = move.getState() == MoveState.MOVE_STATE_CUTTING_OVER;
        long backlogMillis = window.isEmpty() ? 0 : border.getBacklogMillis(getDestination(), customer.getDigest());
        if (window.isInTransit(nowMillis, backlogMillis)) {
            recordProgress();
        }
        if (frozen && freezeTimer.isThawDue(nowMillis, progressMillis)) {
            counters.count(Counter.MOVES_THAWED);
            finalChunkSent = false;
            freezeTimer.recordThaw(nowMillis, progressMillis, countRemainingBytes(), settings.chunkBytes());
            return proposeFrozen(customer, move, false);
        }
        if (!window.isEmpty() && !frozen && (isOutgrown(nowMillis) || hasTimedOut(nowMillis))) {
            // The driver starts a new stream, which depends on no earlier chunk and has no changed keys.
            counters.count(Counter.MOVE_STREAMS_RESTARTED);
            export.close();
            return POLL_MILLIS;
        }
        if (window.isEmpty()) {
            if (finalChunkSent) {
                counters.count(Counter.MOVES_COMMITTED);
                customer.propose(
                        Moves.commit(customer.createChange(), customer.getPlacement(), move), Completion.IGNORE);
                return MoveDriver.PROPOSED;
            }
            recordProgress();
            if (!frozen && isFreezeDue(nowMillis)) {
                freezeTimer.recordFreeze(nowMillis);
                return proposeFrozen(customer, move, true);
            }
        }
        long delayMillis = POLL_MILLIS;
        while (hasNextChunk(frozen, nowMillis) && hasRoom(maxWindowBytes)) {
            if (splitChunks.isEmpty() && !export.isChunkLoaded(clock, settings.chunkBytes())) {
                delayMillis = LOAD_POLL_MILLIS;
                break;
            }
            window.addChunk(readChunk(customer.getAppliedHeader(), frozen));
        }
        counters.count(
                Counter.MOVE_CHUNKS_REPEATED,
                window.sendDueChunks(
                        nowMillis,
                        backlogMillis,
                        (chunk, retryCount) -> border.sendChunk(customer, chunk, retryCount)));
        return delayMillis;
    }

    /** The window drains before a freeze, so that writes wait only for the last delta. */
    private boolean hasNextChunk(boolean frozen, long nowMillis) {
        return frozen ? !finalChunkSent : !isReadCompletely() && !isFreezeDue(nowMillis);
    }

    private boolean isReadCompletely() {
        return export.isComplete() && splitChunks.isEmpty();
    }

    private long countRemainingBytes() {
        return export.getChangedBytes() + window.getByteCount() + (long) splitChunks.size() * settings.chunkBytes();
    }

    private boolean hasRoom(long maxWindowBytes) {
        return window.isEmpty() || (window.hasRoom(settings.chunkBytes()) && window.getByteCount() < maxWindowBytes);
    }

    private void recordProgress() {
        progressMillis = clock.getNowMillis();
        progressChangedBytes = export.getChangedBytes();
    }

    private boolean isOutgrown(long nowMillis) {
        return nowMillis - progressMillis > SILENCE_TIMEOUT_MILLIS
                && export.getChangedBytes() - progressChangedBytes > (long) DELTA_ROUND_CHUNKS * settings.chunkBytes();
    }

    private boolean hasTimedOut(long nowMillis) {
        return nowMillis - progressMillis > STREAM_TIMEOUT_MILLIS;
    }

    private boolean isFreezeDue(long nowMillis) {
        return isNearlyCopied() && freezeTimer.mayFreeze(nowMillis);
    }

    private boolean isNearlyCopied() {
        return export.isScanned()
                && splitChunks.isEmpty()
                && (export.getChangedBytes() <= settings.chunkBytes() || throttlesWriter);
    }

    /** Each round that does not end in throttling shrinks the delta by a share of what it read, so the rounds end. */
    private void readDelta(int chunkBytes) {
        long changedBytes = export.getChangedBytes();
        if (roundChunkCount >= DELTA_ROUND_CHUNKS) {
            throttlesWriter |= roundStartChangedBytes - changedBytes < roundReadBytes / DELTA_CHUNK_FACTOR;
            roundChunkCount = 0;
        }
        if (roundChunkCount == 0) {
            roundStartChangedBytes = changedBytes;
            roundReadBytes = 0;
        }
        readExport((long) chunkBytes * DELTA_CHUNK_FACTOR);
        roundChunkCount += splitChunks.size();
        roundReadBytes += changedBytes - export.getChangedBytes();
    }

    private void readExport(long maxBytes) {
        splitChunks.addAll(RecordFragments.splitRecords(export.readChunk(maxBytes), settings.chunkBytes()));
    }

    private MoveChunk readChunk(CustomerHeader header, boolean frozen) {
        int chunkBytes = settings.chunkBytes();
        if (splitChunks.isEmpty() && export.isScanned()) {
            readDelta(chunkBytes);
        } else if (splitChunks.isEmpty()) {
            readExport(chunkBytes);
        }
        MoveChunk.Builder chunk = splitChunks
                .remove()
                .setStream(stream)
                .setIndex(nextIndex++)
                .setEpoch(header.getPlacement().getEpoch());
        finalChunkSent = frozen && isReadCompletely();
        if (finalChunkSent) {
            chunk.setFinalState(FinalState.newBuilder()
                    .setVersion(header.getVersion())
                    .setWatermarkMillis(header.getWatermarkMillis())
                    .setLatestRequestMillis(header.getLatestRequestMillis()));
        }
        return chunk.build();
    }

    private static long proposeFrozen(OwnedCustomer customer, Move move, boolean frozen) {
        customer.propose(
                Moves.setFrozen(customer.createChange(), customer.getPlacement(), move, frozen), Completion.IGNORE);
        return MoveDriver.PROPOSED;
    }
}
