package io.domicile.server.net;

import io.domicile.core.catalog.CatalogAgent;
import io.domicile.core.host.Responder;
import io.domicile.protocol.Requests;
import io.domicile.protocol.Role;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.BackupDisk;
import io.domicile.protocol.wire.CollectedRenewals;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.ShardLeases;
import io.domicile.protocol.wire.ShardStatus;
import io.domicile.server.audit.RequestAuditor;
import io.domicile.server.limits.PortLimits;
import io.domicile.server.metrics.NodeMetrics;
import io.domicile.server.metrics.WriteStage;
import io.domicile.server.metrics.WriteStageTimer;
import io.domicile.transport.Connection;
import io.domicile.transport.ConnectionListener;
import io.domicile.transport.Identity;
import io.domicile.transport.Sections;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the requests of a shard's clients round-robin, in bounded time slices. Between two slices the event loop polls
 * its sockets and timers, so no client load can starve heartbeats or replication.
 */
final class ClientSessions {
    private static final long TIME_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** After this many full slices, requests wait anyway. Slices then double, which halves the fixed cost of the cycles. */
    private static final int FULL_SLICES_BEFORE_DOUBLING = 8;

    /** A prime, so that the sample does not lock onto a periodic mix of requests. */
    private static final int LATENCY_SAMPLE_INTERVAL = 61;

    private final EventLoop loop;
    private final ShardInput shard;
    private final LeaseService leases;
    private final RequestBatch batch;
    private final RequestAuditor auditor;
    private final NodeMetrics metrics;
    private final int shardIndex;
    private final UnlistedJurisdictions unlistedJurisdictions;
    private final LatencyRecorder readLatency;
    private final LatencyRecorder writeLatency;
    private final List<ClientSession> sessions = new ArrayList<>();
    private final ArrayDeque<ClientSession> runQueue = new ArrayDeque<>();
    private final ArrayDeque<ClientSession> flushQueue = new ArrayDeque<>();
    private final ArrayDeque<Runnable> postedActions = new ArrayDeque<>();
    private final FrameIntervalPolicy frameIntervalPolicy = new FrameIntervalPolicy(System.nanoTime());
    private final SharingPolicy sharingPolicy;
    private final Map<Long, ClientSession> sessionsByNumber = new HashMap<>();
    private final SectionRing<SharedConnection> outboundRing;
    private long sharedFrameCount;
    private boolean awaitsPoll;
    private long requestCount;
    private long gatewayRequestCount;
    private long exhaustedSliceCount;
    private long queueDelayMillis;

    /** The total time during which requests waited for a later slice. */
    private long backlogNanos;

    private long previousRunEndNanos;
    private long successiveFullSliceCount;

    ClientSessions(LinkContext context, ShardInput shard, RequestAuditor auditor, NodeMetrics metrics) {
        this.auditor = auditor;
        this.metrics = metrics;
        this.shardIndex = context.shardIndex();
        this.loop = context.loop();
        this.leases = context.leases();
        this.unlistedJurisdictions = context.tls().unlistedJurisdictions();
        this.shard = shard;
        sharingPolicy = new SharingPolicy(context.io().getShardCount(), System.nanoTime());
        outboundRing = context.io().getRings(shardIndex).outbound;
        batch = new RequestBatch(shard);
        this.readLatency = new LatencyRecorder(metrics.getRequestLatency(shardIndex, false));
        this.writeLatency = new LatencyRecorder(metrics.getRequestLatency(shardIndex, true));
    }

    ConnectionListener acceptClient(Connection connection, PortLimits limits) {
        ClientSession session =
                new ClientSession(connection, this, limits, new SectionWriter(connection, outboundRing, shardIndex));
        sessions.add(session);
        sessionsByNumber.put(connection.getNumber(), session);
        return session;
    }

    /** Drops the requests if either connection has closed. The client then closes the other one too. */
    void receiveSection(SharedClientConnection source, long header, Slice frame) {
        ClientSession session = findSession(source, header);
        if (session != null && !source.isClosed()) {
            sharedFrameCount++;
            session.receiveSection(source, frame);
        }
    }

    /** Tells a client that requests of its shared connection were lost. */
    void resetSession(SharedClientConnection source, long header) {
        ClientSession session = findSession(source, header);
        if (session != null) {
            session.resetConnection();
        }
    }

    SharingPolicy getSharingPolicy() {
        return sharingPolicy;
    }

    /** Runs waiting requests for one time slice. */
    @SuppressWarnings("FutureReturnValueIgnored") // The scheduled task cannot fail.
    void runRequests() {
        while (!postedActions.isEmpty()) {
            postedActions.remove().run();
        }
        long nowNanos = System.nanoTime();
        long deadlineNanos =
                nowNanos + TIME_SLICE_NANOS * (successiveFullSliceCount < FULL_SLICES_BEFORE_DOUBLING ? 1 : 2);
        while (!awaitsPoll && !runQueue.isEmpty()) {
            batch.runSessions(runQueue, TimeUnit.NANOSECONDS.toMillis(nowNanos));
            nowNanos = System.nanoTime();
            if (!runQueue.isEmpty() && nowNanos - deadlineNanos >= 0) {
                awaitsPoll = true;
                exhaustedSliceCount++;
                runQueue.forEach(ClientSession::updateAutoRead);
                // Unlike execute, schedule puts the task after the loop's next poll.
                loop.schedule(this::resumeRequests, 0, TimeUnit.NANOSECONDS);
            }
        }
        backlogNanos += successiveFullSliceCount > 0 ? nowNanos - previousRunEndNanos : 0;
        previousRunEndNanos = nowNanos;
        successiveFullSliceCount = awaitsPoll ? successiveFullSliceCount + 1 : 0;
    }

    void flush() {
        while (!flushQueue.isEmpty()) {
            flushQueue.remove().flush();
        }
    }

    void tick(int utilizationPercent) {
        if (sessions.removeIf(ClientSession::isClosed)) {
            sessionsByNumber.values().removeIf(ClientSession::isClosed);
        }
        long nowNanos = System.nanoTime();
        long nowMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos);
        sharingPolicy.updateSharing(nowNanos, requestCount, sharedFrameCount, utilizationPercent);
        int intervalMicros = frameIntervalPolicy.updateInterval(nowNanos, utilizationPercent);
        queueDelayMillis = 0;
        for (int index = 0; index < sessions.size(); index++) {
            sessions.get(index).tick(nowMillis, intervalMicros, sharingPolicy.getIntervalMicros());
            queueDelayMillis = Math.max(queueDelayMillis, sessions.get(index).getQueueDelayMillis(nowMillis));
        }
    }

    long getQueueDelayMillis() {
        return queueDelayMillis;
    }

    int countConnections() {
        return sessions.size();
    }

    /** Sends the finished responses and closes every connection, so that the clients retry elsewhere at once. */
    void closeSessions() {
        flush();
        sessions.forEach(ClientSession::close);
    }

    void addCounters(Map<String, Long> counters) {
        counters.put("client_requests", requestCount);
        counters.put("shared_client_frames", sharedFrameCount);
        counters.put("client_time_slices_exhausted", exhaustedSliceCount);
        counters.put(CatalogAgent.BACKLOG_COUNTER, TimeUnit.NANOSECONDS.toMillis(backlogNanos));
    }

    void countFrame() {
        frameIntervalPolicy.countFrame();
        sharingPolicy.countFrame();
    }

    void queueToRun(ClientSession session) {
        runQueue.add(session);
        shard.requestFlush();
    }

    void queueToFlush(ClientSession session) {
        flushQueue.add(session);
        shard.requestFlush();
    }

    private static boolean namesOtherAgent(Request request, Identity user) {
        BackupDisk disk = request.hasExchangeErasures()
                ? request.getExchangeErasures().getDisk()
                : request.getReadChanges().getBackup();
        return (request.hasExchangeErasures() || request.getReadChanges().hasBackup())
                && !disk.getName().equals(user.name());
    }

    void submitRequest(RequestView request, Identity user, Responder responder) {
        if (!auditor.hasRevocations().getAsBoolean()
                && user.role() != Role.NODE
                && request.getCommandCase() != Request.CommandCase.GET_SHARD_STATUS
                && request.getCommandCase() != Request.CommandCase.FORCE_REBUILD) {
            sendResponse(
                    responder,
                    Response.newBuilder()
                            .setCallId(request.getCallId())
                            .setFailure(Requests.createFailure(
                                    FailureCode.FAILURE_CODE_UNAVAILABLE, RevocationFilter.UNINITIALIZED_DETAIL))
                            .build());
            return;
        }
        if (user.role() == Role.BACKUP && namesOtherAgent(request.toMessage(), user)) {
            sendResponse(
                    responder,
                    Response.newBuilder()
                            .setCallId(request.getCallId())
                            .setFailure(Requests.createFailure(
                                    FailureCode.FAILURE_CODE_INVALID_ARGUMENT,
                                    "the certificate of " + user.name()
                                            + " is not that of the backup agent in the request"))
                            .build());
            return;
        }
        Failure refusal = OldRequests.findRefusal(request);
        if (refusal != null) {
            sendResponse(
                    responder,
                    Response.newBuilder()
                            .setCallId(request.getCallId())
                            .setFailure(refusal)
                            .build());
            return;
        }
        gatewayRequestCount += user.role() == Role.NODE ? 1 : 0;
        boolean isSampled = requestCount++ % LATENCY_SAMPLE_INTERVAL == 0;
        if (RequestAuditor.needsAudit(request, user)) {
            auditRequest(request.copyRequest(), user, responder);
            return;
        }
        Responder observer = responder;
        if (request.getCommandCase() == Request.CommandCase.GET_SHARD_STATUS) {
            observer = createStatusResponder(responder);
        } else if (request.getCommandCase() == Request.CommandCase.RENEW_LEASES) {
            observer = createLeaseResponder(responder);
        } else if (isSampled && request.isDataOperation() && request.isWrite()) {
            traceWrite(request, user.role(), responder);
            return;
        } else if (isSampled && request.isDataOperation()) {
            long startNanos = System.nanoTime();
            observer = response -> {
                readLatency.recordDuration(System.nanoTime() - startNanos);
                responder.respond(response);
            };
        }
        shard.receiveRequest(request, user.role(), observer);
    }

    long getGatewayRequestCount() {
        return gatewayRequestCount;
    }

    private void traceWrite(RequestView request, Role role, Responder responder) {
        WriteStageTimer stageTimer = metrics.getShardMeter(shardIndex).getWriteStageTimer();
        long startNanos = System.nanoTime();
        shard.receiveRequest(request, role, response -> {
            long durationNanos = System.nanoTime() - startNanos;
            writeLatency.recordDuration(durationNanos);
            stageTimer.recordStage(WriteStage.UNTIL_RESPONSE, durationNanos, 1);
            responder.respond(response);
        });
        stageTimer.recordStage(WriteStage.EVALUATION, System.nanoTime() - startNanos, 1);
    }

    private void auditRequest(RequestView request, Identity user, Responder responder) {
        auditor.auditRequest(
                request.toMessage(),
                user,
                response -> sendResponse(responder, response),
                this::postAction,
                audited -> shard.receiveRequest(
                        request, user.role(), response -> audited.accept(response.parseMessage(Response.parser()))));
    }

    private static void sendResponse(Responder responder, Response response) {
        responder.respond(new Slice().wrap(response.toByteArray()));
    }

    private Responder createStatusResponder(Responder responder) {
        return new Responder() {
            @Override
            public void respond(Slice response) {
                responder.respond(response);
            }

            @Override
            public void addHostState(ShardStatus.Builder status) {
                status.getRecoveryBuilder().addAllUnlistedJurisdictions(unlistedJurisdictions.listNames());
                metrics.addCosts(shardIndex, status)
                        .addAllReadLatencyCounts(readLatency.listCounts())
                        .addAllWriteLatencyCounts(writeLatency.listCounts())
                        .setRelease(NodeMetrics.RELEASE)
                        .setRefusesClients(!auditor.hasRevocations().getAsBoolean())
                        .setDiskFull(status.getDiskFull() || metrics.isDiskFull());
            }
        };
    }

    private Responder createLeaseResponder(Responder responder) {
        return new Responder() {
            @Override
            public void respond(Slice response) {
                responder.respond(response);
            }

            @Override
            public void renewLeases(ShardLeases shardLeases, Consumer<CollectedRenewals> receiver) {
                leases.renewLeases(shardLeases, renewals -> postAction(() -> receiver.accept(renewals)));
            }
        };
    }

    /** Any thread may call it. */
    private void postAction(Runnable action) {
        loop.execute(() -> {
            postedActions.add(action);
            shard.requestFlush();
        });
    }

    private @Nullable ClientSession findSession(SharedClientConnection source, long header) {
        ClientSession session = sessionsByNumber.get(Sections.getValue(header));
        return session != null && session.getUser().equals(source.getPeer()) ? session : null;
    }

    private void resumeRequests() {
        awaitsPoll = false;
        shard.requestFlush();
    }
}
