package io.domicile.client.internal;

import java.util.HashMap;
import java.util.Map;

/** Applies one frame interval to all shards of a node, so that their frames leave in the same flush and share a packet. */
final class NodeFramePacer {
    private static final class LastFrame {
        long sendNanos;
        long flushCount;
    }

    private final Map<Integer, LastFrame> lastFramesByNodeId = new HashMap<>();
    private long flushCount;

    void beginFlush() {
        flushCount++;
    }

    /** Returns how long the next frame to {@code nodeId} should wait. */
    long getDelayNanos(int nodeId, long intervalNanos, long nowNanos) {
        LastFrame last = lastFramesByNodeId.get(nodeId);
        return last == null || last.flushCount == flushCount
                ? 0
                : Math.max(0, intervalNanos - (nowNanos - last.sendNanos));
    }

    void recordFrame(int nodeId, long nowNanos) {
        LastFrame last = lastFramesByNodeId.computeIfAbsent(nodeId, id -> new LastFrame());
        last.sendNanos = nowNanos;
        last.flushCount = flushCount;
    }
}
