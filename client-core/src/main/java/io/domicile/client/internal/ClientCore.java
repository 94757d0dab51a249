package io.domicile.client.internal;

import io.domicile.protocol.Clock;
import io.domicile.protocol.Requests;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.MalformedMessageException;
import io.domicile.protocol.codec.ProtoReader;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.PlacementChange;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.ResponseFrame;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The client's logic for one thread. The host delivers events, calls {@link #tick} every {@link #TICK_MILLIS}, and calls
 * {@link #flush} after each batch of events, ticks included. Everything that was queued since the last flush goes out
 * in one frame per connection, so batches grow with the load and add no delay.
 */
public final class ClientCore {
    public static final long TICK_MILLIS = 10;

    /** The failure of calls that a closed client holds or receives. */
    public static final Failure CLOSED =
            Requests.createFailure(FailureCode.FAILURE_CODE_UNAVAILABLE, "the client is closed");

    /** A longer interval between ticks means that this thread did not run. */
    private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(5 * TICK_MILLIS);

    /** The number of calls whose cache misses overlap. */
    private static final int PREFETCH_COUNT = 16;

    /** With fewer outstanding calls, a shared connection would add its delay and join few frames. */
    static final int MIN_CALLS_FOR_SHARED_FRAMES = 16;

    private static final int RESPONSE_TAG = (ResponseFrame.RESPONSES_FIELD_NUMBER << 3) | ProtoReader.LENGTH_DELIMITED;
    private static final int FRAME_INTERVAL_TAG =
            (ResponseFrame.FRAME_INTERVAL_MICROS_FIELD_NUMBER << 3) | ProtoReader.VARINT;
    private static final int SHARED_INTERVAL_TAG =
            (ResponseFrame.SHARED_INTERVAL_MICROS_FIELD_NUMBER << 3) | ProtoReader.VARINT;
    private static final int MAX_CALL_ID_TAG = (ResponseFrame.MAX_CALL_ID_FIELD_NUMBER << 3) | ProtoReader.VARINT;

    private final SharedTopology sharedTopology;
    private final int regionIndex;
    private final String jurisdiction;
    private final Clock clock;
    private final ClientNetwork network;
    private final NodeFramePacer nodePacer = new NodeFramePacer();
    private final SharingTrial sharingTrial;
    private final CallTable calls;
    private final CustomerCache cache;
    private final Router router;
    private final LinkTable links;
    private final ArrayDeque<Call> submittedCalls = new ArrayDeque<>();
    private final RequestIds requestIds;
    private final ProtoReader frameReader = new ProtoReader();
    private final Slice encodedResponse = new Slice();
    private final RecordTable.Buffers recordBuffers = new RecordTable.Buffers();
    private final ResponseView[] responses = Stream.generate(() -> new ResponseView(recordBuffers))
            .limit(PREFETCH_COUNT)
            .toArray(ResponseView[]::new);
    private final @Nullable Call[] answeredCalls = new Call[PREFETCH_COUNT];
    private Topology topology;

    private long lastTickNanos;
    private long flushDelayNanos;
    private int incarnation;
    private boolean isClosed;

    /**
     * Creates the core of a client in {@code region}.
     *
     * @param random gives jitter and the client id, which must differ from that of every other client
     */
    public ClientCore(
            Topology topology,
            String region,
            ClientSettings settings,
            Clock clock,
            RandomGenerator random,
            ClientNetwork network) {
        this(new SharedTopology(topology), region, settings, clock, random, network);
    }

    /** Creates a core that routes by {@code sharedTopology}, and adds the maps that it fetches to it. */
    public ClientCore(
            SharedTopology sharedTopology,
            String region,
            ClientSettings settings,
            Clock clock,
            RandomGenerator random,
            ClientNetwork network) {
        this.sharedTopology = sharedTopology;
        this.topology = sharedTopology.getTopology();
        Topology.Location location = topology.findRegion(region)
                .orElseThrow(() -> new IllegalArgumentException("the topology has no region " + region));
        this.jurisdiction = location.jurisdiction().name();
        this.regionIndex = location.regionIndex();
        this.clock = clock;
        this.network = network;
        this.requestIds = new RequestIds(random);
        this.calls = new CallTable(settings, requestIds, topology.getCatalogPartition() + 1, network);
        this.lastTickNanos = clock.getMonotonicNanos();
        this.sharingTrial = new SharingTrial(random, lastTickNanos);
        this.cache = new CustomerCache(settings.maxCachedCustomers());
        this.router = new Router(sharedTopology, location, cache, clock, random, network, calls, lastTickNanos);
        this.links = router.getLinks();
    }

    /** Adopts the maps in {@code update} that are newer than the known ones, at the next {@link #flush}. */
    public void updateTopology(Topology update) {
        sharedTopology.mergeTopology(update);
    }

    /** While the host knows that it is cut off, calls that reach no other region fail at once. */
    public void setHostIsolated(boolean isolated) {
        router.setHostIsolated(isolated);
    }

    /** Queues a call, which starts at the next {@link #flush}. Its request has a digest, an issuer and a command. */
    public void submit(Call call) {
        submittedCalls.add(call);
        sharingTrial.countCall();
    }

    /** Returns the number of calls that have not completed. */
    public int getOutstandingCount() {
        return calls.getCallCount() + submittedCalls.size();
    }

    /** Returns whether calls wait for the next {@link #flush}. */
    public boolean hasSubmittedCalls() {
        return !submittedCalls.isEmpty();
    }

    /** Returns whether the host may write a further fragment of the large frame for {@code address} now. */
    public boolean mayContinueUpload(ShardAddress address) {
        return links.getConnectedLink(address).mayContinueUpload(clock.getMonotonicNanos());
    }

    /**
     * Starts the submitted calls, and writes queued attempts to every writable connection. Calls that callbacks submit
     * meanwhile wait for the next flush, because only a response or a timeout can end the cause of a rejection.
     */
    public void flush() {
        adoptSharedTopology();
        if (!submittedCalls.isEmpty()) {
            long nowNanos = readClock();
            long wallMillis = clock.getWallMillis();
            Call[] batch = new Call[Math.min(PREFETCH_COUNT, submittedCalls.size())];
            for (int remaining = submittedCalls.size(); remaining > 0; remaining -= batch.length) {
                int count = Math.min(batch.length, remaining);
                for (int index = 0; index < count; index++) {
                    batch[index] = submittedCalls.remove();
                }
                cache.prefetchEntries(batch, count);
                for (int index = 0; index < count; index++) {
                    startCall(batch[index], nowNanos, wallMillis);
                }
            }
        }
        sendFrames();
    }

    /** Returns the time after the last {@link #flush} at which a delayed frame needs another, or 0. */
    public long getFlushDelayNanos() {
        return flushDelayNanos;
    }

    /** Runs timeouts, pings, reconnects and retries. */
    public void tick() {
        if (isClosed) {
            return;
        }
        long nowNanos = readClock();
        long intervalNanos = nowNanos - lastTickNanos;
        lastTickNanos = nowNanos;
        calls.expireCalls(nowNanos);
        List<Link> allLinks = links.getLinks();
        for (int index = 0; index < allLinks.size(); index++) {
            allLinks.get(index).tick(nowNanos, Math.max(0, intervalNanos - STALL_NANOS));
        }
        router.tick();
        links.closeUnneededLinks(nowNanos);
    }

    public void handleConnect(ShardAddress address) {
        links.getConnectedLink(address).handleConnect(readClock());
    }

    /** Reports that a connect failed or a connection closed. */
    public void handleDisconnect(ShardAddress address) {
        links.getConnectedLink(address).handleDisconnect(readClock());
    }

    /** Reports each read of the socket, after its frames, so that a large response is not mistaken for silence. */
    public void handleReceivedBytes(ShardAddress address) {
        links.getConnectedLink(address).handleReceivedBytes(readClock());
    }

    /**
     * Handles an encoded {@link ResponseFrame}, and keeps no reference to it.
     *
     * @throws MalformedMessageException if a response is malformed; the host must close the connection
     */
    public void receiveFrame(ShardAddress address, Slice frame) {
        long nowNanos = readClock();
        Link link = links.getConnectedLink(address);
        link.handleFrame(nowNanos);
        frameReader.wrap(frame);
        while (frameReader.hasRemaining()) {
            receiveBatch(link, nowNanos);
        }
        frameReader.clear();
        encodedResponse.clear();
        recordBuffers.dropLargeArray();
    }

    /** Fails all unfinished and future calls. The host closes the connections. */
    public void close() {
        isClosed = true;
        calls.failAllCalls(CLOSED);
        flush();
    }

    private void sendFrames() {
        boolean isBusy = calls.getCallCount() >= MIN_CALLS_FOR_SHARED_FRAMES;
        nodePacer.beginFlush();
        // Sending can reroute a call whose confirmation has expired to a link that was already visited.
        for (boolean hasSent = !isClosed; hasSent; ) {
            hasSent = false;
            flushDelayNanos = 0;
            List<Link> allLinks = links.getLinks();
            for (int index = 0; index < allLinks.size(); index++) {
                Link link = allLinks.get(index);
                while (link.canSendFrame() && trySendFrame(link, isBusy && link.hasSharingRequest())) {
                    hasSent = true;
                }
            }
        }
        network.flushSharedFrames();
    }

    /** Returns false if the frame waits for its interval. */
    private boolean trySendFrame(Link link, boolean mayShare) {
        long nowNanos = readClock();
        boolean isShared = mayShare && sharingTrial.shouldShare(nowNanos);
        long delayNanos = isShared
                ? nodePacer.getDelayNanos(link.address.nodeId(), link.getSharedIntervalNanos(), nowNanos)
                : link.getFrameDelayNanos(nowNanos);
        if (delayNanos > 0) {
            flushDelayNanos = flushDelayNanos == 0 ? delayNanos : Math.min(flushDelayNanos, delayNanos);
            return false;
        }
        link.sendFrame(isShared, nowNanos);
        if (isShared) {
            nodePacer.recordFrame(link.address.nodeId(), nowNanos);
        }
        return true;
    }

    /** Handles the next responses of {@link #frameReader}. */
    private void receiveBatch(Link link, long nowNanos) {

        int count = 0;
        for (; count < PREFETCH_COUNT && frameReader.hasRemaining(); count++) {
            int tag = frameReader.readTag();
            if (tag == MAX_CALL_ID_TAG) {
                link.setMaxCallId(frameReader.readVarint());
                break;
            }
            if (tag == FRAME_INTERVAL_TAG) {
                link.setFrameInterval(frameReader.readVarint());
                break;
            }
            if (tag == SHARED_INTERVAL_TAG) {
                link.setSharedInterval(frameReader.readVarint());
                break;
            }
            if (tag != RESPONSE_TAG) {
                throw new MalformedMessageException("a frame has a field that is no response");
            }
            requireWellFormed(responses[count].wrap(frameReader.readBytes(encodedResponse)));
            answeredCalls[count] = link.findAttempt(responses[count].getCallId());
        }
        cache.prefetchEntries(answeredCalls, count);
        for (int index = 0; index < count; index++) {
            answeredCalls[index] = null;
            ResponseView response = responses[index];
            Call call = link.finishAttempt(response.getCallId(), nowNanos);
            if (call != null) {
                router.handleResponse(call, link, filterObsolete(call, response));
            }
            response.clear();
        }
    }

    @SuppressWarnings("ReferenceEquality") // The instance changes with the maps, and equals would compare every node.
    private void adoptSharedTopology() {
        Topology latest = sharedTopology.getTopology();
        if (latest != topology && !isClosed) {
            topology = latest;
            readClock();
            router.adoptMap(latest);
        }
    }

    private void startCall(Call call, long nowNanos, long wallMillis) {
        call.partition = call.getPartition(topology);
        Failure failure = isClosed ? CLOSED : validateCall(call);
        if (failure != null) {
            call.reject(failure);
        } else if (calls.admitCall(call)) {
            call.startNanos = call instanceof StepCall ? call.startNanos : nowNanos;
            if (call instanceof ResidenceCheck check) {
                check.incarnationSource = () -> incarnation;
            }
            if (call.accessesRecords() && call.partition != topology.getCatalogPartition()) {
                call.clientRegion = regionIndex;
            }
            if (call.isWrite) {
                call.requestId = requestIds.createId(call, wallMillis);
            }
            if (call.command == Request.CommandCase.CREATE_CUSTOMER) {
                call.home = call.getDigest().getInitialHome();
            }
            router.routeCall(call);
        }
    }

    private @Nullable Failure validateCall(Call call) {
        if (call.validationFailure != null || call.command != Request.CommandCase.CREATE_CUSTOMER) {
            return call.validationFailure;
        }
        String issuer = call.getIssuer().toStringUtf8();
        return issuer.equals(jurisdiction)
                ? null
                : Failure.newBuilder()
                        .setCode(FailureCode.FAILURE_CODE_WRONG_JURISDICTION)
                        .setDetail("only the issuing jurisdiction " + issuer + " can create this customer")
                        .setHintJurisdiction(issuer)
                        .build();
    }

    /** Nodes on disks from before a recovery can form a quorum of their own, until another node reveals them. */
    private ResponseView filterObsolete(Call call, ResponseView response) {
        if (response.getIncarnation() > incarnation) {
            incarnation = response.getIncarnation();
            links.getLinks().forEach(link -> link.lease.dropConfirmations());
        }
        if (call.incarnation < incarnation) {
            // A recovery can lower a customer's sequence number.
            call.incarnation = incarnation;
            call.minSequence = 0;
        }
        if (response.getIncarnation() == incarnation || response.hasRedirect() || call.target != null) {
            return response;
        }
        return ResponseView.of(Requests.createFailure(
                call.canChangeState() ? FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN : FailureCode.FAILURE_CODE_UNAVAILABLE,
                "the node's disk is from before the last recovery of " + jurisdiction));
    }

    private long readClock() {
        long nowNanos = clock.getMonotonicNanos();
        router.setTime(nowNanos);
        return nowNanos;
    }

    private static void requireWellFormed(ResponseView response) {
        if (!isRegionIndex(response.getHome()) || !(response.hasRecords() || hasValidResult(response.toMessage()))) {
            throw new MalformedMessageException(
                    "response " + response.getCallId() + " has no known result or an invalid region index");
        }
    }

    private static boolean hasValidResult(Response response) {
        return response.getResultCase() != Response.ResultCase.RESULT_NOT_SET
                && response.getFailure().getCode() != FailureCode.UNRECOGNIZED
                && haveValidHomes(response.getLeaseRenewal().getChangesList())
                && response.getCollectedRenewals().getRenewalsList().stream()
                        .allMatch(collected ->
                                haveValidHomes(collected.getRenewal().getChangesList()))
                && isRegionIndex(response.getRedirect().getHome())
                && isRegionIndex(response.getRedirect().getLeaderRegion());
    }

    private static boolean haveValidHomes(List<PlacementChange> changes) {
        return changes.isEmpty() || changes.stream().allMatch(change -> isRegionIndex(change.getHome()));
    }

    private static boolean isRegionIndex(int index) {
        return index >= 0 && index < Topology.REGION_COUNT;
    }
}
