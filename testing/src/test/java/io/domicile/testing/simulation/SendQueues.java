package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.EventQueue.NANOS_PER_MILLI;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * One shard's connections over links of limited bandwidth, with the rules of the server's {@code OutboundLink}. The
 * busy connections to one node share the bandwidth equally. A connection delivers its frames in order, however long that
 * takes, and discards them all after 1.5 s without progress.
 */
final class SendQueues {
    private static final int STEP_MILLIS = 10;
    private static final int PROGRESS_TIMEOUT_MILLIS = 1_500;
    private static final long MAX_QUEUED_BYTES = 16 << 20;

    /** The server's threshold, plus half of the interval between acknowledgements. */
    private static final int BACKLOG_THRESHOLD_MILLIS = 250;

    private record Route(SimulatedNode target, int lane) {}

    private record Frame(int byteCount, long submittedNanos, Runnable delivery) {}

    private record TransmittedFrame(long submittedNanos, long lastArrivalNanos) {}

    private static final class Queue {
        final ArrayDeque<Frame> frames = new ArrayDeque<>();
        long queuedBytes;

        /** The transmitted part of the first frame. */
        double transmittedBytes;

        int stalledMillis;
        boolean isSlow;
    }

    private final Cluster cluster;
    private final EventQueue events;
    private final Machine machine;
    private final Map<Route, Queue> busyQueues = new LinkedHashMap<>();

    /** The frames that have left a queue, and that the network may still delay or repeat. */
    private final ArrayDeque<TransmittedFrame> transmittedFrames = new ArrayDeque<>();

    SendQueues(Cluster cluster, Machine machine) {
        this.cluster = cluster;
        this.machine = machine;
        events = cluster.environment.events;
    }

    void sendFrame(SimulatedNode target, int lane, int byteCount, Runnable delivery) {
        Route route = new Route(target, lane);
        Queue queue = busyQueues.get(route);
        if (queue == null) {
            if (Double.isInfinite(cluster.network.getBytesPerSecond(machine, target.machine))) {
                cluster.network.sendFrame(machine, target.machine, lane, delivery);
                return;
            }
            queue = new Queue();
            busyQueues.put(route, queue);
            scheduleStep(route, queue);
        }
        if (queue.queuedBytes < MAX_QUEUED_BYTES) {
            queue.queuedBytes += byteCount;
            queue.frames.add(new Frame(byteCount, machine.clock.getMonotonicNanos(), delivery));
        }
    }

    /** The process has ended. */
    void discardFrames() {
        busyQueues.values().forEach(queue -> queue.frames.clear());
        busyQueues.clear();
    }

    long getPendingMillis() {
        discardArrivedFrames();
        long ageMillis = 0;
        for (TransmittedFrame frame : transmittedFrames) {
            ageMillis = Math.max(ageMillis, getMillisSince(frame.submittedNanos()));
        }
        for (Queue queue : busyQueues.values()) {
            ageMillis = Math.max(ageMillis, getAgeMillis(queue));
        }
        return ageMillis;
    }

    long getBacklogMillis(int nodeId) {
        long ageMillis = 0;
        for (Map.Entry<Route, Queue> entry : busyQueues.entrySet()) {
            if (entry.getKey().target().nodeId == nodeId && entry.getValue().isSlow) {
                ageMillis = Math.max(ageMillis, getAgeMillis(entry.getValue()));
            }
        }
        return ageMillis;
    }

    boolean hasBacklog(int nodeId, int lane) {
        return busyQueues.entrySet().stream()
                .anyMatch(entry -> entry.getKey().target().nodeId == nodeId
                        && entry.getKey().lane() == lane
                        && entry.getValue().isSlow);
    }

    private void scheduleStep(Route route, Queue queue) {
        events.scheduleMillis(STEP_MILLIS, () -> {
            Machine to = route.target().machine;
            if (cluster.network.isConnected(machine, to) && route.target().isRunning() && !to.isPaused()) {
                transmitBytes(route, queue);
            } else if ((queue.stalledMillis += STEP_MILLIS) >= PROGRESS_TIMEOUT_MILLIS) {
                queue.frames.clear();
            }
            if (queue.frames.isEmpty()) {
                busyQueues.remove(route);
            } else {
                scheduleStep(route, queue);
            }
        });
    }

    private void transmitBytes(Route route, Queue queue) {
        Machine to = route.target().machine;
        long sharingCount = busyQueues.keySet().stream()
                .filter(other -> other.target() == route.target())
                .count();
        queue.stalledMillis = 0;
        queue.transmittedBytes += cluster.network.getBytesPerSecond(machine, to) * STEP_MILLIS / 1_000 / sharingCount;
        discardArrivedFrames();
        while (!queue.frames.isEmpty() && queue.frames.element().byteCount() <= queue.transmittedBytes) {
            Frame frame = queue.frames.remove();
            queue.transmittedBytes -= frame.byteCount();
            queue.queuedBytes -= frame.byteCount();
            transmittedFrames.add(new TransmittedFrame(
                    frame.submittedNanos(), events.getNowNanos() + SimulatedNetwork.MAX_FRAME_DELAY_NANOS));
            cluster.network.sendFrame(machine, to, route.lane(), frame.delivery());
        }
        queue.isSlow = !queue.frames.isEmpty() && getAgeMillis(queue) >= BACKLOG_THRESHOLD_MILLIS;
        cluster.environment.addCount("backlogged_link_millis", queue.isSlow ? STEP_MILLIS : 0);
    }

    private void discardArrivedFrames() {
        while (!transmittedFrames.isEmpty() && transmittedFrames.element().lastArrivalNanos() < events.getNowNanos()) {
            transmittedFrames.remove();
        }
    }

    private long getAgeMillis(Queue queue) {
        return getMillisSince(queue.frames.element().submittedNanos());
    }

    private long getMillisSince(long nanos) {
        return (machine.clock.getMonotonicNanos() - nanos) / NANOS_PER_MILLI;
    }
}
