package io.domicile.testing.simulation;

import java.util.PriorityQueue;

/** Simulated time. Events with equal times run in the order in which they were scheduled. */
final class EventQueue {
    static final long NANOS_PER_MILLI = 1_000_000;

    private record Event(long timeNanos, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeNanos != other.timeNanos
                    ? Long.compare(timeNanos, other.timeNanos)
                    : Long.compare(sequence, other.sequence);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowNanos;
    private long eventCount;

    long getNowNanos() {
        return nowNanos;
    }

    long getNowMillis() {
        return nowNanos / NANOS_PER_MILLI;
    }

    long getEventCount() {
        return eventCount;
    }

    void scheduleNanos(long delayNanos, Runnable action) {
        events.add(new Event(nowNanos + delayNanos, eventCount++, action));
    }

    void scheduleMillis(long delayMillis, Runnable action) {
        scheduleNanos(delayMillis * NANOS_PER_MILLI, action);
    }

    void runForMillis(long durationMillis) {
        long endNanos = nowNanos + durationMillis * NANOS_PER_MILLI;
        while (!events.isEmpty() && events.peek().timeNanos <= endNanos) {
            Event event = events.remove();
            nowNanos = event.timeNanos;
            event.action.run();
        }
        nowNanos = endNanos;
    }
}
