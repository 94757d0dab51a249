package io.domicile.client.internal;

import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Request;

/**
 * The confirmation of residence for an attempt that is written in fragments, which can take longer than one confirmation
 * lasts. Probes on the same connection renew it. It holds no contents.
 */
final class Upload {
    private static final long PROBE_AHEAD_NANOS = ResidenceChecker.WINDOW_NANOS * 3 / 4;

    final long callId;
    private final Request probeRequest;
    private long expiryNanos;
    private boolean isProbing;
    private boolean isRefused;

    /** Tracks the attempt of {@code call} that has just started. */
    Upload(Call call) {
        callId = call.callId;
        probeRequest = Probe.encodeRequest(call).parseMessage(Request.parser()).toBuilder()
                .clearQuorumRead()
                .build();
        expiryNanos = call.getResidenceExpiryNanos();
    }

    boolean isConfirmed(long nowNanos) {
        return !isRefused && nowNanos - expiryNanos < 0;
    }

    /** Returns whether the node has answered a probe without confirming residence. */
    boolean isRefused() {
        return isRefused;
    }

    void probeIfDue(Link link, long nowNanos) {
        if (!isProbing && expiryNanos - nowNanos <= PROBE_AHEAD_NANOS) {
            isProbing = true;
            link.enqueueCall(new UploadProbe(link.address), nowNanos);
        }
    }

    private final class UploadProbe extends LinkCall {
        UploadProbe(ShardAddress address) {
            super(probeRequest, address);
        }

        @Override
        protected void complete(ResponseView response) {
            isProbing = false;
            if (response.getResident() && response.getIncarnation() == incarnation) {
                expiryNanos = sentNanos + ResidenceChecker.WINDOW_NANOS;
            } else {
                // Behind fragments, a probe can expire in the link, which marks it as done, or in the shard.
                isRefused = !isDone && response.getFailure().getCode() != FailureCode.FAILURE_CODE_OVERLOADED;
            }
        }
    }
}
