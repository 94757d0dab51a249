package io.domicile.testing.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.LogRecord;
import io.domicile.protocol.wire.StoreCommit;
import io.domicile.storage.LogCursor;
import io.domicile.storage.LogPriority;
import io.domicile.storage.WriteAheadLog;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** Reports each appended or replayed record, and the numbers of the writes that a log holds durably. */
final class ObservedLog implements WriteAheadLog {
    private record PendingWrite(long position, int writeNumber) {}

    private final WriteAheadLog delegate;
    private final IntConsumer durableWriteObserver;
    private final Consumer<ByteString> appendObserver;
    private final Consumer<ByteString> replayObserver;
    private final Queue<PendingWrite> pendingWrites = new ArrayDeque<>();

    /** The replay names no commit of the store, like that of an earlier release's log. */
    private final boolean omitsStoreCommits;

    private long maxUsableBytes = Long.MAX_VALUE;

    ObservedLog(
            WriteAheadLog delegate,
            IntConsumer durableWriteObserver,
            Consumer<ByteString> appendObserver,
            Consumer<ByteString> replayObserver,
            boolean omitsStoreCommits) {
        this.omitsStoreCommits = omitsStoreCommits;
        this.replayObserver = replayObserver;
        this.appendObserver = appendObserver;
        this.delegate = delegate;
        this.durableWriteObserver = durableWriteObserver;
    }

    @Override
    public void replay(Consumer<ByteString> consumer) {
        delegate.replay(record -> {
            Markers.visitWriteNumbers(record.toString(StandardCharsets.ISO_8859_1), durableWriteObserver);
            replayObserver.accept(record);
            consumer.accept(omitsStoreCommits ? clearStoreCommit(record) : record);
        });
    }

    private static ByteString clearStoreCommit(ByteString encoded) {
        try {
            LogRecord record = LogRecord.parseFrom(encoded);
            return record.hasStoreCommit()
                    ? record.toBuilder()
                            .setStoreCommit(StoreCommit.getDefaultInstance())
                            .build()
                            .toByteString()
                    : encoded;
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a replayed record does not decode", e);
        }
    }

    @Override
    public long append(Slice record) {
        return observeAppend(record.toByteString(), delegate.append(record));
    }

    @Override
    public long append(
            Slice record, long digestHigh, long digestLow, int generation, Slice contentsPrefix, Slice contents) {
        return observeAppend(
                record.toByteString().concat(contentsPrefix.toByteString()).concat(contents.toByteString()),
                delegate.append(record, digestHigh, digestLow, generation, contentsPrefix, contents));
    }

    private long observeAppend(ByteString record, long position) {
        appendObserver.accept(record);
        Markers.visitWriteNumbers(
                record.toString(StandardCharsets.ISO_8859_1),
                writeNumber -> pendingWrites.add(new PendingWrite(position, writeNumber)));
        return position;
    }

    /** A shard can act on durability only after this call, so the report is never late. */
    @Override
    public long getDurablePosition() {
        long position = delegate.getDurablePosition();
        while (!pendingWrites.isEmpty() && pendingWrites.element().position <= position) {
            durableWriteObserver.accept(pendingWrites.remove().writeNumber);
        }
        return position;
    }

    @Override
    public Optional<List<ContentsOwner>> takeRecoveredOwners() {
        return delegate.takeRecoveredOwners();
    }

    @Override
    public boolean isDamaged() {
        return delegate.isDamaged();
    }

    @Override
    public void flush(int delayMillis) {
        delegate.flush(delayMillis);
    }

    @Override
    public long getLastPosition() {
        return delegate.getLastPosition();
    }

    @Override
    public void recordDurableEnd() {
        delegate.recordDurableEnd();
    }

    @Override
    public long roll() {
        return delegate.roll();
    }

    @Override
    public void truncate(long position, Runnable onTruncated) {
        delegate.truncate(position, onTruncated);
    }

    @Override
    public void truncateAndErase(long position, Runnable onErased) {
        delegate.truncateAndErase(position, onErased);
    }

    @Override
    public void eraseContents(
            Map<Digest, Integer> generations, Consumer<Set<Digest>> onPartlyErased, Runnable onErased) {
        delegate.eraseContents(generations, onPartlyErased, onErased);
    }

    @Override
    public void eraseOwnerRange(Digest first, Digest last, Runnable onErased) {
        delegate.eraseOwnerRange(first, last, onErased);
    }

    @Override
    public void retainFrom(long position) {
        delegate.retainFrom(position);
    }

    @Override
    public long getRetainedPosition() {
        return delegate.getRetainedPosition();
    }

    @Override
    public long getRetainedBytes() {
        return delegate.getRetainedBytes();
    }

    @Override
    public LogCursor openCursor(long position) {
        return delegate.openCursor(position);
    }

    @Override
    public void eraseTruncatedContents(Digest first, Digest last, Runnable onErased) {
        delegate.eraseTruncatedContents(first, last, onErased);
    }

    @Override
    public void runAfterDeferredErasures(Digest owner, Runnable onErased) {
        delegate.runAfterDeferredErasures(owner, onErased);
    }

    /** Makes the log report at most {@code byteCount} of free space, as if it had a volume of its own. */
    void limitUsableBytes(long byteCount) {
        maxUsableBytes = byteCount;
    }

    @Override
    public long queryUsableBytes() {
        return Math.min(maxUsableBytes, delegate.queryUsableBytes());
    }

    @Override
    public long getSizeBytes() {
        return delegate.getSizeBytes();
    }

    @Override
    public boolean reserveSpace(long recordBytes) {
        return delegate.reserveSpace(recordBytes);
    }

    @Override
    public void addIntentBytes(long deltaBytes) {
        delegate.addIntentBytes(deltaBytes);
    }

    @Override
    public boolean hasHeadroomFor(long recordBytes) {
        return delegate.hasHeadroomFor(recordBytes);
    }

    @Override
    public LogPriority getMinPriority() {
        return delegate.getMinPriority();
    }

    @Override
    public boolean isPinnedByOtherShard() {
        return delegate.isPinnedByOtherShard();
    }

    @Override
    public void close() {
        delegate.close();
    }
}
