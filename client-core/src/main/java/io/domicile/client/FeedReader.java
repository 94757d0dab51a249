package io.domicile.client;

import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.client.internal.FeedCollector;
import io.domicile.client.internal.FeedPosition;
import io.domicile.protocol.Deadlines;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ChangeEvent;
import io.domicile.protocol.wire.CommittedPart;
import io.domicile.protocol.wire.CustomerChangePage;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.FeedCursor;
import io.domicile.protocol.wire.ReadCustomerChanges;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.TransactionId;
import io.domicile.transport.TimerThread;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Implements the calls of the change feed. A cursor is a format version (1 byte) and a {@link FeedCursor}. Thread-safe. */
final class FeedReader implements FeedCollector.Sender {
    /** It differs from that of a listing's cursor. */
    private static final byte CURSOR_FORMAT_VERSION = 65;

    private final Topology topology;
    private final RequestSender sender;
    private final RequestEncoder encoder;
    private final CursorCodec cursors;

    FeedReader(Topology topology, String jurisdiction, RequestSender sender, RequestEncoder encoder) {
        this.topology = topology;
        this.sender = sender;
        this.encoder = encoder;
        cursors = new CursorCodec(topology.clusterId(), jurisdiction);
    }

    int getMinRangeCount() {
        return (topology.partitionCount() - 1) / Limits.MAX_PARTITIONS_PER_FEED_RANGE + 1;
    }

    CompletableFuture<List<String>> openFeed(FeedStart start, int rangeCount, GapPolicy gaps) {
        if (rangeCount < getMinRangeCount() || rangeCount > topology.partitionCount()) {
            return CompletableFuture.failedFuture(new DomicileException(
                    ErrorCode.INVALID_ARGUMENT,
                    "range_count must be from " + getMinRangeCount() + " to the number of partitions, "
                            + topology.partitionCount() + ", not " + rangeCount));
        }
        return sender.unwrapFailure(FeedCollector.openFeed(topology, this, start.equals(FeedStart.SNAPSHOT), rangeCount)
                .thenApply(starts -> starts.stream()
                        .map(cursor -> encodeCursor(cursor.toBuilder()
                                .setAcceptsGaps(gaps == GapPolicy.ACCEPT)
                                .build()))
                        .toList()));
    }

    CompletableFuture<FeedPage> readPage(String cursor, GapPolicy gaps) {
        FeedCursor start = decodeCursor(cursor);
        if (start == null || !FeedPosition.isValid(start, topology)) {
            return CompletableFuture.failedFuture(cursors.reportMalformed("the change feed"));
        }
        FeedCollector collector = new FeedCollector(topology, this, start, gaps == GapPolicy.ACCEPT);
        TimerThread.scheduleTask(TimeUnit.MILLISECONDS.toNanos(FeedCollector.POLL_MILLIS), collector::expirePage);
        return sender.unwrapFailure(collector
                .collectPage()
                .thenApply(page -> new FeedPage(
                        page.events().stream().map(FeedReader::decodeEvent).toList(),
                        encodeCursor(page.cursor()),
                        FeedPosition.getEarliestCutTime(page.cursor()),
                        page.cursor().getResolvedTime())));
    }

    CompletableFuture<CustomerChanges> readCustomerChanges(String customerId, long afterVersion) {
        Request.Builder request = Request.newBuilder()
                .setReadCustomerChanges(ReadCustomerChanges.newBuilder().setAfterVersion(afterVersion));
        return sender.sendRequest(
                () -> encoder.encodeCommand(customerId, request, RequestOptions.DEFAULT), (response, trace) -> {
                    CustomerChangePage page = response.toMessage().getCustomerChangePage();
                    return new CustomerChanges(
                            page.getEventsList().stream()
                                    .map(FeedReader::decodeChange)
                                    .toList(),
                            page.getHasGap(),
                            page.getVersion(),
                            page.getHasMore());
                });
    }

    @Override
    public CompletableFuture<Response> sendRequest(Request.Builder request) {
        return sender.sendMessage(request.setIssuer(cursors.jurisdiction()).build());
    }

    @Override
    public FailureCode getFailureCode(Throwable error) {
        return error instanceof DomicileException failure
                ? failure.getWireCode()
                : FailureCode.FAILURE_CODE_UNAVAILABLE;
    }

    private String encodeCursor(FeedCursor cursor) {
        return cursors.encodeCursor(ByteBuffer.allocate(1 + cursor.getSerializedSize())
                .put(CURSOR_FORMAT_VERSION)
                .put(cursor.toByteArray())
                .array());
    }

    private @Nullable FeedCursor decodeCursor(String cursor) {
        ByteBuffer position = cursors.decodeCursor(cursor);
        try {
            return position != null && position.get() == CURSOR_FORMAT_VERSION ? FeedCursor.parseFrom(position) : null;
        } catch (InvalidProtocolBufferException e) {
            return null;
        }
    }

    private static FeedEvent decodeEvent(ChangeEvent event) {
        Digest digest = new Digest(event.getDigestHigh(), event.getDigestLow());
        return switch (event.getType()) {
            case CHANGE_EVENT_TYPE_CHANGE -> decodeChange(event);
            case CHANGE_EVENT_TYPE_SNAPSHOT ->
                new FeedEvent.Snapshot(
                        digest,
                        omitEmpty(event.getCustomerId().toStringUtf8()),
                        event.getVersion(),
                        event.getTime(),
                        decodeMutations(event),
                        event.getFirst(),
                        event.getLast(),
                        event.getCompleteTime());
            case CHANGE_EVENT_TYPE_DEPARTED ->
                new FeedEvent.Departure(
                        digest, event.getVersion(), event.getTime(), omitEmpty(event.getDestinationJurisdiction()));
            case CHANGE_EVENT_TYPE_GAP ->
                new FeedEvent.Gap(digest, event.getAfterTime(), event.getTime(), decodeCause(event));
            case UNRECOGNIZED -> throw new IllegalStateException("unknown event type " + event.getTypeValue());
        };
    }

    private static FeedEvent.Gap.Cause decodeCause(ChangeEvent gap) {
        return switch (gap.getGapCause()) {
            case GAP_CAUSE_EXPIRED -> FeedEvent.Gap.Cause.EXPIRED;
            case GAP_CAUSE_MOVED -> FeedEvent.Gap.Cause.MOVED;
            case GAP_CAUSE_ERASED -> FeedEvent.Gap.Cause.ERASED;
            case GAP_CAUSE_PURGED -> FeedEvent.Gap.Cause.PURGED;
            case GAP_CAUSE_QUARANTINED -> FeedEvent.Gap.Cause.QUARANTINED;
            case UNRECOGNIZED -> throw new IllegalStateException("unknown gap cause " + gap.getGapCauseValue());
        };
    }

    private static FeedEvent.Change decodeChange(ChangeEvent event) {
        return new FeedEvent.Change(
                new Digest(event.getDigestHigh(), event.getDigestLow()),
                event.getCustomerId().toStringUtf8(),
                event.getVersion(),
                event.getTime(),
                decodeMutations(event),
                event.hasCommittedPart() ? Optional.of(decodeTransaction(event.getCommittedPart())) : Optional.empty());
    }

    private static FeedEvent.Transaction decodeTransaction(CommittedPart part) {
        TransactionId id = part.getTransactionId();
        return new FeedEvent.Transaction(
                HexFormat.of().toHexDigits(id.getStartTime()) + HexFormat.of().toHexDigits(id.getNonce()),
                part.getPartCount(),
                part.getDecisionTime());
    }

    private static List<FeedEvent.Mutation> decodeMutations(ChangeEvent event) {
        return event.getMutationsList().stream()
                .map(mutation -> new FeedEvent.Mutation(
                        Contents.wrap(mutation.getKey()),
                        mutation.getDeleted() ? Optional.empty() : Optional.of(Contents.wrap(mutation.getValue())),
                        mutation.getVersion() != 0 ? mutation.getVersion() : event.getVersion(),
                        Deadlines.findDeadline(mutation.getExpiresAtMillis())))
                .toList();
    }

    private static Optional<String> omitEmpty(String text) {
        return text.isEmpty() ? Optional.empty() : Optional.of(text);
    }
}
