package io.domicile.core.request;

import io.domicile.core.customer.Failures;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.peer.Peer;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.time.LocalClock;
import io.domicile.core.time.ReplyTimer;
import io.domicile.protocol.Role;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.protocol.wire.RelayedRequest;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Carries requests to a leader that the client cannot reach itself, inside the jurisdiction and for one hop. */
public final class Relay {
    private static final long TIMEOUT_MILLIS = 1_500;

    private record Call(RemoteReplica leader, ReplyTimer timer, Consumer<Response.Builder> responder) {}

    private record LastCall(long session, long callId) {}

    private final ShardSettings settings;
    private final LocalClock clock;
    private final Counters counters;
    private final Map<Long, Call> calls = new LinkedHashMap<>();
    private final Map<Peer, LastCall> lastReceivedCalls = new HashMap<>();
    private long lastCallId;

    public Relay(ShardSettings settings, LocalClock clock, Counters counters) {
        this.settings = settings;
        this.clock = clock;
        this.counters = counters;
    }

    boolean isFull() {
        return calls.size() >= settings.maxPendingRequests();
    }

    void send(RemoteReplica leader, Request request, Role role, Consumer<Response.Builder> responder) {
        counters.count(Counter.REQUESTS_RELAYED);
        ReplyTimer timer = new ReplyTimer();
        timer.start(clock.getNowMillis(), TIMEOUT_MILLIS);
        calls.put(++lastCallId, new Call(leader, timer, responder));
        RelayedRequest.Builder relayed = RelayedRequest.newBuilder()
                .setRequest(request.toBuilder().setCallId(lastCallId).setRelay(false))
                .setRole(role.getRoleName());
        leader.sendBulk(PeerMessage.newBuilder().setRelayedRequest(relayed));
    }

    /** Returns false for a repeated message. A second execution could follow a failure that was reported as definite. */
    boolean acceptOnce(Peer from, Request request) {
        LastCall last = lastReceivedCalls.get(from);
        if (last != null && last.session() == from.getSession() && request.getCallId() <= last.callId()) {
            return false;
        }
        lastReceivedCalls.put(from, new LastCall(from.getSession(), request.getCallId()));
        return true;
    }

    void receiveResponse(Response response) {
        Call call = calls.remove(response.getCallId());
        if (call != null) {
            call.responder().accept(response.toBuilder().clearCallId().clearIncarnation());
        }
    }

    void tick() {
        calls.values().removeIf(call -> {
            boolean lost = call.timer()
                            .isExpired(
                                    clock.getNowMillis(), call.leader().peer().getBacklogMillis())
                    || !call.leader().isReachable();
            if (lost) {
                call.responder()
                        .accept(Failures.create(FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN, "the leader did not answer"));
            }
            return lost;
        });
    }
}
