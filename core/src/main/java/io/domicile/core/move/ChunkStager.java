package io.domicile.core.move;

import io.domicile.core.customer.EvidenceHorizons;
import io.domicile.core.customer.PlacementTransition;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.state.Customers;
import io.domicile.core.stream.Batches;
import io.domicile.core.stream.StreamSender;
import io.domicile.protocol.Deadlines;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.BorderMessage;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.FinalState;
import io.domicile.protocol.wire.MoveChunk;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Residence;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.StreamAcknowledgement;
import io.domicile.protocol.wire.StreamChunk;

/**
 * The receiving end of a move's stream. Its position and its fragments are replicated state, so a new leader continues it,
 * and it acknowledges only what it has committed. Only the first and the final chunk change the placement, so the others
 * are pipelined like writes.
 */
final class ChunkStager {
    /** In multiples of {@link ShardSettings#chunkBytes}. It leaves room in a follower's window for other customers' writes. */
    private static final int MAX_UNCOMMITTED_CHUNKS = 6;

    private final LocalShard localShard;
    private final Counters counters;
    private final ShardHealth health;
    private final Incarnations incarnations;
    private final Border border;
    private final Runnable onCommitted;
    private final long maxUncommittedBytes;
    private final ProtoWriter encodedChange = new ProtoWriter();
    private long uncommittedBytes;

    /** {@code onCommitted} runs whenever a chunk is committed or abandoned. */
    ChunkStager(
            LocalShard localShard,
            ShardSettings settings,
            Counters counters,
            ShardHealth health,
            Incarnations incarnations,
            Border border,
            Runnable onCommitted) {
        this.localShard = localShard;
        this.counters = counters;
        this.health = health;
        this.incarnations = incarnations;
        this.border = border;
        this.onCommitted = onCommitted;
        maxUncommittedBytes = (long) MAX_UNCOMMITTED_CHUNKS * settings.chunkBytes();
    }

    /** Returns whether all but the first and the final chunks of moves must wait for a commit or a checkpoint. */
    boolean isSaturated() {
        return uncommittedBytes >= maxUncommittedBytes || health.isCheckpointLagging();
    }

    /** Returns false if the chunk must wait for a checkpoint, or for an earlier chunk to arrive or to commit. */
    boolean receiveChunk(OwnedCustomer customer, BorderMessage message) {
        StreamChunk data = message.getChunk().getData();
        Placement placement = customer.getPlacement();
        int generation = customer.getHeader().getGeneration();
        long stagedStream =
                Destination.isStaging(placement) && generation == message.getAttempt() ? placement.getStream() : 0;
        boolean continues = data.getStream() == stagedStream;
        long committedCount = continues ? countChunks(placement, customer.getHeader()) : 0;
        long proposedCount = continues ? countChunks(placement, customer.getNextHeader()) : 0;
        if (message.getAttempt() < generation
                || Customers.isResident(placement)
                || placement.getErased()
                || placement.getLost()
                || Quarantine.isDuplicate(placement)
                || data.getStream() < stagedStream
                || data.getIndex() >= proposedCount + StreamSender.MAX_WINDOW_CHUNKS) {
            counters.count(Counter.MOVE_CHUNKS_REFUSED);
        } else if (data.getIndex() < proposedCount) {
            sendAcknowledgement(message, createAcknowledgement(data, committedCount));
        } else if (data.getIndex() > proposedCount
                || (data.getIndex() > 0 && !message.getChunk().hasFinalState() && isSaturated())) {
            return false;
        } else if (data.getIndex() == 0 && !hasResumedChunks(customer, stagedStream, message.getChunk())) {
            counters.count(Counter.MOVE_RESUMPTIONS_REFUSED);
            sendAcknowledgement(message, createAcknowledgement(data, 0).setClosed(true));
        } else if (incarnations.isSearchPending()) {
            // The customer's links can have expired abroad since the search's start, which would look like lost parts.
            counters.count(Counter.MOVE_CHUNKS_REFUSED);
        } else if (customer.admitsContents() && !health.isBacklogged() && !customer.exceedsIndex()) {
            counters.count(Counter.MOVE_CHUNKS_PIPELINED, proposedCount > committedCount ? 1 : 0);
            stageChunk(customer, message);
        }
        return true;
    }

    /** Returns the number of chunks of the staged stream as of {@code header}. */
    private static long countChunks(Placement placement, HeaderView header) {
        return placement.getResidence() == Residence.RESIDENCE_STAGING
                ? header.getLatestRequestMillis()
                : placement.getNextChunk();
    }

    /** Returns whether the committed records include all that {@code firstChunk} relies on. */
    private static boolean hasResumedChunks(OwnedCustomer customer, long stagedStream, MoveChunk firstChunk) {
        long resumedStream = firstChunk.getResumedStream();
        if (resumedStream == 0 || stagedStream == 0) {
            return resumedStream == 0;
        }
        // A stream that has committed no resume point leaves its successor the point at which it began.
        return resumedStream == stagedStream
                ? countChunks(customer.getPlacement(), customer.getHeader()) >= firstChunk.getResumedChunkCount()
                : resumedStream == customer.getPlacement().getResumedStream();
    }

    private void stageChunk(OwnedCustomer customer, BorderMessage message) {
        StreamChunk data = message.getChunk().getData();
        // The proposal outlives this call, and must not retain the contents.
        BorderMessage address = message.toBuilder().clearBody().build();
        StreamAcknowledgement.Builder acknowledgement = createAcknowledgement(data, data.getIndex() + 1);
        try {
            encodedChange.writeFields(createChange(customer, message));
            if (data.getIndex() == 0 && message.getChunk().getResumedStream() != 0) {
                deleteAbandonedFragments(customer, data.getIncomplete() ? 1 : 0);
            }
            if (data.getIncomplete()) {
                writeFragment(data.getFragmentIndex(), StoredRecord.newBuilder().setValue(data.getMutations()));
            } else if (!tryWriteBatch(customer, data)) {
                counters.count(Counter.MOVE_CHUNKS_REFUSED);
                return;
            }
            int byteCount = encodedChange.getLength();
            uncommittedBytes += byteCount;
            customer.propose(encodedChange.getSlice(), committed -> {
                uncommittedBytes -= byteCount;
                onCommitted.run();
                if (committed) {
                    sendAcknowledgement(address, acknowledgement);
                }
            });
        } finally {
            encodedChange.clear();
        }
    }

    /** Returns the change that stages a chunk, without its mutations. */
    private Change createChange(OwnedCustomer customer, BorderMessage message) {
        MoveChunk chunk = message.getChunk();
        long chunkCount = chunk.getData().getIndex() + 1;
        FinalState finalState = chunk.getFinalState();
        Change.Builder change = customer.createChange().setClear(chunkCount == 1 && chunk.getResumedStream() == 0);
        // Replicas may have dropped the records that expired by the final state of a cancelled freeze.
        long stagedWatermarkMillis = change.getClear() ? 0 : change.getHeader().getWatermarkMillis();
        change.getHeaderBuilder()
                .setGeneration(message.getAttempt())
                .setVersion(finalState.getVersion())
                .setCommitTime(Math.max(change.getHeader().getCommitTime(), finalState.getCommitTime() + 1))
                .setWatermarkMillis(Math.max(stagedWatermarkMillis, finalState.getWatermarkMillis()))
                .setFirstDeadlineMillis(Deadlines.decodeFirstDeadline(finalState.getFirstDeadlineMillis()))
                .setRequestOffsetMillis(finalState.getRequestOffsetMillis())
                .setLatestRequestMillis(chunk.hasFinalState() ? finalState.getLatestRequestMillis() : chunkCount);
        Placement placement = customer.getPlacement();
        if (chunkCount == 1 || chunk.hasFinalState() || placement.getResidence() != Residence.RESIDENCE_STAGING) {
            PlacementTransition transition =
                    chunk.hasFinalState() ? PlacementTransition.PREPARE : PlacementTransition.STAGE;
            change.getHeaderBuilder()
                    .setPlacement(transition
                            .applyTo(placement.toBuilder())
                            .setHintJurisdiction(border.getJurisdiction(message.getOriginNodeId()))
                            .setEpoch(chunk.getEpoch())
                            .setHasHolds(finalState.getHasHolds())
                            .clearBlocksMove()
                            .setStream(chunk.getData().getStream())
                            .setResumedStream(chunk.hasFinalState() ? 0 : chunk.getResumedStream())
                            .setNextChunk(chunk.hasFinalState() ? chunkCount : 0));
            Placement.Builder staged =
                    change.getHeaderBuilder().getPlacementBuilder().clearRecopiedVersion();
            if (customer.getHeader().getGeneration() == message.getAttempt()
                    && (placement.getResidence() == Residence.RESIDENCE_PREPARED || placement.hasRecopiedVersion())
                    && localShard.isLevelActive(FeatureSet.RELEASE_0_5_LEVEL)) {
                staged.setRecopiedVersion(finalState.getVersion());
            }
            if (chunk.hasFinalState() && localShard.isLevelActive(FeatureSet.RELEASE_0_6_LEVEL)) {
                EvidenceHorizons.recordArrival(staged, finalState.getMissingEvidence());
            }
        }
        return change.build();
    }

    /**
     * Writes the batch that {@code lastFragment} completes, and deletes its earlier fragments. Returns false if it is
     * invalid, since a change that was committed but cannot be stored or replicated would stop every replica.
     */
    private boolean tryWriteBatch(OwnedCustomer customer, StreamChunk lastFragment) {
        int batchOffset = encodedChange.getLength();
        int maxEndOffset = batchOffset
                + Batches.MAX_BATCH_BYTES
                - lastFragment.getMutations().size();
        RecordView fragment = new RecordView();
        for (int index = 0; index < lastFragment.getFragmentIndex(); index++) {
            if (!readFragment(customer, index, fragment)
                    || encodedChange.getLength() + fragment.getValue().getLength() > maxEndOffset) {
                return false;
            }
            encodedChange.writeRawBytes(fragment.getValue());
        }
        encodedChange.writeRawBytes(lastFragment.getMutations());
        Slice encoded = encodedChange.getSlice();
        if (!Batches.isValidBatch(
                new Slice().wrap(encoded.getArray(), batchOffset, encoded.getLength() - batchOffset))) {
            return false;
        }
        for (int index = 0; index < lastFragment.getFragmentIndex(); index++) {
            writeFragment(index, StoredRecord.newBuilder().setDeleted(true));
        }
        return true;
    }

    /** Deletes what the previous stream has staged of an incomplete batch. */
    private void deleteAbandonedFragments(OwnedCustomer customer, int firstIndex) {
        RecordView fragment = new RecordView();
        for (int index = firstIndex; readFragment(customer, index, fragment); index++) {
            writeFragment(index, StoredRecord.newBuilder().setDeleted(true));
        }
    }

    private static boolean readFragment(OwnedCustomer customer, int index, RecordView target) {
        return customer.readLatestRecord(Slice.copyOf(SystemKeys.forFragment(index)), target);
    }

    private void writeFragment(int index, StoredRecord.Builder mutation) {
        encodedChange.writeMessage(
                Change.MUTATIONS_FIELD_NUMBER,
                mutation.setKey(SystemKeys.forFragment(index)).build());
    }

    private static StreamAcknowledgement.Builder createAcknowledgement(StreamChunk data, long nextIndex) {
        return StreamAcknowledgement.newBuilder().setStream(data.getStream()).setNextIndex(nextIndex);
    }

    private void sendAcknowledgement(BorderMessage message, StreamAcknowledgement.Builder acknowledgement) {
        border.sendReply(message, BorderMessage.newBuilder().setChunkReply(acknowledgement));
    }
}
