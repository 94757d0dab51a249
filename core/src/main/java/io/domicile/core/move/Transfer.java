package io.domicile.core.move;

import io.domicile.core.customer.Moves;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.state.Completion;
import io.domicile.core.state.Export;
import io.domicile.core.stream.ReadAhead;
import io.domicile.core.stream.StreamSender;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.wire.BorderMessage;
import io.domicile.protocol.wire.FinalState;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.MoveChunk;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.StreamAcknowledgement;
import io.domicile.protocol.wire.StreamChunk;
import io.domicile.storage.LogPriority;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One leader's stream for an undecided move: pre-copy, freeze, last delta, commit.
 *
 * <p>A cutover that takes too long is thawed instead of aborted, so a move outlasts the loss of a region on either side.
 * It commits only on the acknowledgement of a final chunk that was read during the freeze still in force.
 */
final class Transfer {
    private static final long POLL_MILLIS = 100;
    private static final long DRAIN_POLL_MILLIS = 10;

    /**
     * If a round of this many times {@link ShardSettings#chunkBytes} barely shrinks the delta, the writer is too fast for
     * the copy, and freezes throttle it.
     */
    private static final int DELTA_ROUND_CHUNKS = 16;

    /** A round must shrink the delta by this fraction of what it read. */
    private static final int DELTA_GAIN_DIVISOR = 4;

    /** After this long without a reply, a stream is given up once its delta has grown by a round. */
    private static final long SILENCE_TIMEOUT_MILLIS = 10_000;

    /** A full export refuses writes. A stream that has had no reply loses nothing by a restart, so it waits less than a request. */
    private static final long FIRST_REPLY_TIMEOUT_MILLIS = 2_000;

    /** A destination that was rebuilt from one survivor can lack acknowledged chunks, and then never answers the next. */
    private static final long STREAM_TIMEOUT_MILLIS = 60_000;

    /** The changed keys may take this fraction of {@link ShardSettings#checkpointBytes}. */
    private static final int KEY_MEMORY_DIVISOR = 16;

    private static final long MIN_KEY_MEMORY_BYTES = 64 << 10;

    /** While the log cannot grow, this limits the commits that have been admitted but have yet to take their space. */
    private static final int MAX_FULL_DISK_FREEZES = 4;

    private final ShardSettings settings;
    private final LocalClock clock;
    private final Counters counters;
    private final Border border;
    private final Move begunMove;
    private final Export export;
    private final ResumePoints resumePoints;
    private final ReadAhead readAhead;
    private final Predicate<OwnedCustomer> hasNoLinks;
    private final StreamSender<MoveChunk> stream;
    private final FreezeTimer freezeTimer = new FreezeTimer();

    /** The node that acknowledged last, or -1. */
    private int receiverNodeId = -1;

    private long roundReadBytes;
    private long roundStartChangedBytes;
    private boolean throttlesWriter;

    /** The stream's last progress as of the previous step, and the size of the delta then. */
    private long progressMillis;

    private long progressChangedBytes;

    private boolean hasFreeze;
    private boolean finalChunkRead;
    private boolean hasReply;

    /** The last batch has interrupted the scan with changed keys. */
    private boolean isScanInterrupted;

    /** The customer's version when the last batch was read. */
    private long batchVersion;

    Transfer(
            ShardSettings settings,
            LocalClock clock,
            Counters counters,
            Border border,
            Move move,
            long streamId,
            Export export,
            ResumePoints resumePoints,
            ReadAhead readAhead,
            Predicate<OwnedCustomer> hasNoLinks) {
        this.hasNoLinks = hasNoLinks;
        this.settings = settings;
        this.clock = clock;
        this.counters = counters;
        this.border = border;
        this.begunMove = move;
        this.export = export;
        this.resumePoints = resumePoints;
        this.readAhead = readAhead;
        stream = new StreamSender<>(clock, settings.chunkBytes(), settings.getMoveWindowBytes());
        stream.openStream(streamId);
        export.setMaxMemoryBytes(getMaxKeyMemoryBytes());
    }

    String getDestination() {
        return begunMove.getDestinationJurisdiction();
    }

    boolean isFor(@Nullable Move move) {
        return move != null && move.getAttempt() == begunMove.getAttempt() && export.isOpen();
    }

    long getUnacknowledgedBytes() {
        return stream.getUnacknowledgedBytes();
    }

    void close() {
        export.close();
        stream.discardChunks();
    }

    /** Returns false if the destination lacks the records from which this stream resumes. */
    boolean receiveReply(BorderMessage reply) {
        StreamAcknowledgement acknowledgement = reply.getChunkReply();
        if (reply.getAttempt() != begunMove.getAttempt() || acknowledgement.getStream() != stream.getStreamId()) {
            return true;
        }
        hasReply = true;
        if (stream.acknowledgeChunks(acknowledgement)) {
            receiverNodeId = reply.getOriginNodeId();
        }
        return !acknowledgement.getClosed();
    }

    /** Returns whether the customer is frozen, or its freeze is proposed. */
    boolean hasFreeze() {
        return hasFreeze;
    }

    /**
     * Takes the next step. Returns the delay until the one after it, or {@link MoveDriver#PROPOSED}.
     *
     * @param slots those of the destination, which contain this transfer
     * @param maxWindowBytes the unacknowledged bytes from which no batch is read; one batch is always allowed
     * @param batch an empty buffer, which the caller clears
     */
    long advance(OwnedCustomer customer, Move move, TransferSlots slots, long maxWindowBytes, ProtoWriter batch) {
        boolean frozen = move.getState() == MoveState.MOVE_STATE_CUTTING_OVER;
        hasFreeze = frozen;
        finalChunkRead &= frozen && customer.getHeader().getVersion() == batchVersion;
        checkProgress(customer.getDigest());
        long nowMillis = clock.getNowMillis();
        if (frozen && freezeTimer.isThawDue(nowMillis, progressMillis)) {
            counters.count(Counter.MOVES_THAWED);
            finalChunkRead = false;
            long remainingBytes = export.getChangedBytes() + stream.getUnacknowledgedBytes();
            freezeTimer.recordThaw(nowMillis, progressMillis, remainingBytes, settings.chunkBytes());
            return proposeFrozen(customer, move, false);
        }
        if (!frozen && (isOutgrown(nowMillis) || nowMillis - progressMillis > STREAM_TIMEOUT_MILLIS)) {
            // The driver starts a new stream, which has no changed keys.
            counters.count(Counter.MOVE_STREAMS_RESTARTED);
            close();
            return POLL_MILLIS;
        }
        if (stream.isDrained() && finalChunkRead) {
            Move committed =
                    move.toBuilder().setHasNoLinks(hasNoLinks.test(customer)).build();
            counters.count(Counter.MOVES_COMMITTED);
            customer.propose(
                    Moves.commit(customer.createChange(), customer.getPlacement(), committed), Completion.IGNORE);
            return MoveDriver.PROPOSED;
        }
        if (stream.isDrained() && !frozen && isFreezeDue(nowMillis)) {
            // The freeze starts the erasure at the source. Its commit or thaw is always admitted.
            if (!customer.admitsErasure()
                    || (!customer.admitsChange(LogPriority.PERIODIC)
                            && slots.countFreezes() >= MAX_FULL_DISK_FREEZES)) {
                return POLL_MILLIS;
            }
            if (!customer.tryDrainTransactions()) {
                return DRAIN_POLL_MILLIS;
            }
            freezeTimer.recordFreeze(nowMillis);
            hasFreeze = true;
            return proposeFrozen(customer, move, true);
        }
        if (!frozen && resumePoints.tryProposePoint(customer, stream, export)) {
            return MoveDriver.PROPOSED;
        }
        if (!stream.hasDueChunk() && mayReadBatch(frozen, nowMillis, maxWindowBytes)) {
            if (!readAhead.isBatchLoaded(export::tryScan)) {
                return POLL_MILLIS;
            }
            readBatch(customer.getHeader(), frozen, batch);
        }
        boolean isRepeat = stream.sendDueChunk(
                (chunk, retryCount) -> border.sendChunk(customer, chunk, receiverNodeId, retryCount));
        counters.count(Counter.MOVE_CHUNKS_REPEATED, isRepeat ? 1 : 0);
        return stream.hasDueChunk() || mayReadBatch(frozen, nowMillis, maxWindowBytes) ? 0 : POLL_MILLIS;
    }

    private void checkProgress(Digest digest) {
        if (!stream.isDrained()) {
            stream.checkTimeout(border.getBacklogMillis(getDestination(), digest));
        }
        if (stream.getProgressMillis() > progressMillis) {
            progressMillis = stream.getProgressMillis();
            progressChangedBytes = export.getChangedBytes();
        }
    }

    /** The window drains before a freeze, so that writes wait only for the last delta. */
    private boolean mayReadBatch(boolean frozen, long nowMillis, long maxWindowBytes) {
        return (frozen ? !finalChunkRead : !export.isComplete() && !isFreezeDue(nowMillis))
                && (stream.isDrained()
                        || (stream.hasRoom() && (frozen || stream.getUnacknowledgedBytes() < maxWindowBytes)));
    }

    private boolean isOutgrown(long nowMillis) {
        long silentMillis = nowMillis - progressMillis;
        if (export.isFull()) {
            return silentMillis > (hasReply ? SILENCE_TIMEOUT_MILLIS : FIRST_REPLY_TIMEOUT_MILLIS);
        }
        return silentMillis > SILENCE_TIMEOUT_MILLIS
                && export.getChangedBytes() - progressChangedBytes > getRoundBytes();
    }

    private long getMaxKeyMemoryBytes() {
        return Math.max(MIN_KEY_MEMORY_BYTES, settings.checkpointBytes() / KEY_MEMORY_DIVISOR);
    }

    private boolean isFreezeDue(long nowMillis) {
        return export.isScanned()
                && (export.getChangedBytes() <= settings.chunkBytes() || throttlesWriter)
                && freezeTimer.mayFreeze(nowMillis);
    }

    private long getRoundBytes() {
        return (long) DELTA_ROUND_CHUNKS * settings.chunkBytes();
    }

    /** Each round that does not end in throttling shrinks the delta by a share of what it read, so the rounds end. */
    private void advanceDeltaRound() {
        if (roundReadBytes >= getRoundBytes()) {
            throttlesWriter |= roundStartChangedBytes - export.getChangedBytes() < roundReadBytes / DELTA_GAIN_DIVISOR;
            roundReadBytes = 0;
        }
        if (roundReadBytes == 0) {
            roundStartChangedBytes = export.getChangedBytes();
        }
    }

    private void readBatch(HeaderView header, boolean frozen, ProtoWriter batch) {
        boolean readsDelta = export.isScanned();
        advanceDeltaRound();
        // The scan keeps every second batch, so that it ends however fast the writer is.
        isScanInterrupted = !readsDelta && !isScanInterrupted && export.getMemoryBytes() > getMaxKeyMemoryBytes() / 2;
        if (isScanInterrupted) {
            export.readChangedRecords(batch, stream.getBatchBytes());
        } else {
            readAhead.consumeBytes(export.readRecords(batch, stream.getBatchBytes()));
        }
        roundReadBytes += readsDelta ? batch.getLength() : 0;
        batchVersion = header.getVersion();
        finalChunkRead = frozen && export.isComplete();
        // The first chunk shows that the destination is available, before any freeze.
        if (batch.getLength() > 0 || finalChunkRead || stream.getNextIndex() == 0) {
            stream.addBatch(batch.getSlice(), data -> createChunk(data, header));
        }
    }

    private MoveChunk createChunk(StreamChunk data, HeaderView header) {
        MoveChunk.Builder chunk = MoveChunk.newBuilder()
                .setData(data)
                .setEpoch(header.getPlacement().getEpoch());
        if (data.getIndex() == 0) {
            resumePoints.markFirstChunk(chunk);
        }
        if (finalChunkRead && !data.getIncomplete()) {
            chunk.setFinalState(FinalState.newBuilder()
                    .setVersion(header.getVersion())
                    .setWatermarkMillis(header.getWatermarkMillis())
                    .setLatestRequestMillis(header.getLatestRequestMillis())
                    .setRequestOffsetMillis(header.getRequestOffsetMillis())
                    .setHasHolds(header.getPlacement().getHasHolds())
                    .setFirstDeadlineMillis(header.getFirstDeadlineMillis())
                    .setCommitTime(header.getCommitTime()));
            if (header.getPlacement().hasMissingEvidence()) {
                chunk.getFinalStateBuilder()
                        .setMissingEvidence(header.getPlacement().getMissingEvidence());
            }
        }
        return chunk.build();
    }

    private static long proposeFrozen(OwnedCustomer customer, Move move, boolean frozen) {
        customer.propose(
                Moves.setFrozen(customer.createChange(), customer.getPlacement(), move, frozen), Completion.IGNORE);
        return MoveDriver.PROPOSED;
    }
}
