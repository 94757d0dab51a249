package io.domicile.bench.load;

import java.util.ArrayDeque;
import java.util.PriorityQueue;
import java.util.Queue;
import org.jctools.queues.MpscUnboundedArrayQueue;
import org.jspecify.annotations.Nullable;

/** The arrivals that one worker will send, by their scheduled time. The worker drops late ones, which bounds it. */
final class ArrivalQueue {
    private static final int CHUNK_SIZE = 1024;

    private final ArrayDeque<Arrival> ownArrivals = new ArrayDeque<>();
    private final Queue<Arrival> inbox = new MpscUnboundedArrayQueue<>(CHUNK_SIZE);
    private final PriorityQueue<Arrival> foreignArrivals =
            new PriorityQueue<>((first, second) -> Long.compare(first.scheduledNanos(), second.scheduledNanos()));

    /** Adds an arrival that the worker has drawn itself. Their scheduled times must not decrease. */
    void addOwnArrival(Arrival arrival) {
        ownArrivals.add(arrival);
    }

    /** Adds an arrival that another worker has drawn. Any thread may call it. */
    void addForeignArrival(Arrival arrival) {
        inbox.add(arrival);
    }

    boolean isEmpty() {
        return ownArrivals.isEmpty() && inbox.isEmpty() && foreignArrivals.isEmpty();
    }

    /** Moves the earliest arrivals that are due at {@code nowNanos} to {@code target}, and returns their number. */
    int takeDueArrivals(long nowNanos, Arrival[] target) {
        for (Arrival arrival; (arrival = inbox.poll()) != null; ) {
            foreignArrivals.add(arrival);
        }
        int count = 0;
        for (; count < target.length; count++) {
            long ownNanos = getScheduledNanos(ownArrivals.peek());
            long foreignNanos = getScheduledNanos(foreignArrivals.peek());
            if (Math.min(ownNanos, foreignNanos) > nowNanos) {
                break;
            }
            target[count] = ownNanos <= foreignNanos ? ownArrivals.remove() : foreignArrivals.remove();
        }
        return count;
    }

    private static long getScheduledNanos(@Nullable Arrival arrival) {
        return arrival == null ? Long.MAX_VALUE : arrival.scheduledNanos();
    }
}
