package io.domicile.storage.disk;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/** A virtual-time event queue for tests that drive a {@link SimulatedDisk} without the cluster simulator. */
public final class ManualScheduler implements SimulatedDisk.Scheduler {
    private record Event(long timeNanos, long sequence, Runnable action) {}

    private final Queue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
    private long nowNanos;
    private long nextSequence;

    @Override
    public void schedule(long delayNanos, Runnable event) {
        events.add(new Event(nowNanos + delayNanos, nextSequence++, event));
    }

    /** Runs the earliest event, and returns false if there is none. */
    public boolean runNextEvent() {
        Event event = events.poll();
        if (event == null) {
            return false;
        }
        nowNanos = event.timeNanos;
        event.action.run();
        return true;
    }

    public void runUntilIdle() {
        runUntil(events::isEmpty);
    }

    /** Runs events until {@code condition} holds, and fails if they run out first. */
    public void runUntil(BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            if (!runNextEvent()) {
                throw new AssertionError("No event is scheduled and the condition is still false");
            }
        }
    }
}
