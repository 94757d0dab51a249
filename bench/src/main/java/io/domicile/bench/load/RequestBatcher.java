package io.domicile.bench.load;

import io.domicile.bench.check.Customer;
import io.domicile.bench.report.WindowRecorder;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Draws and starts one worker's requests in batches. Each loop over a batch follows one more reference, so the cache
 * misses in the models of several customers overlap.
 */
final class RequestBatcher {
    private static final int BATCH_SIZE = 32;

    private final int thread;
    private final ArrivalExchange exchange;
    private final List<StreamGenerator> streams;
    private final RunClock clock;
    private final WindowRecorder recorder;

    private final long[] drawnNanos = new long[BATCH_SIZE];
    private final int[] drawnStreams = new int[BATCH_SIZE];
    private final int[] drawnIndexes = new int[BATCH_SIZE];
    private final int[] operations = new int[BATCH_SIZE];
    private int drawnCount;

    /** Keeps the compiler from removing the loads that only fill the CPU cache. */
    @SuppressWarnings("UnusedVariable")
    private long sink;

    RequestBatcher(
            int thread,
            ArrivalExchange exchange,
            List<StreamGenerator> streams,
            RunClock clock,
            WindowRecorder recorder) {
        this.thread = thread;
        this.exchange = exchange;
        this.streams = streams;
        this.clock = clock;
        this.recorder = recorder;
    }

    /** Adds an arrival of {@code stream}, which is routed by {@link #routeArrivals} at the latest. */
    void addArrival(int stream, long scheduledNanos) {
        drawnStreams[drawnCount] = stream;
        drawnNanos[drawnCount++] = scheduledNanos;
        if (drawnCount == BATCH_SIZE) {
            routeArrivals();
        }
    }

    /** Draws the customers and entry regions of the added arrivals, and passes them to the exchange. */
    void routeArrivals() {
        Customer[] customers = new Customer[drawnCount];
        for (int index = 0; index < drawnCount; index++) {
            drawnIndexes[index] = streams.get(drawnStreams[index]).sampleCustomerIndex();
        }
        for (int index = 0; index < drawnCount; index++) {
            customers[index] = streams.get(drawnStreams[index]).getCustomer(drawnIndexes[index]);
        }
        long sum = 0;
        for (Customer customer : customers) {
            sum += customer.getIndex();
        }
        for (Customer customer : customers) {
            sum += customer.getResidence().getHome();
        }
        sink = sum;
        for (int index = 0; index < drawnCount; index++) {
            int entryRegion = streams.get(drawnStreams[index]).sampleEntryRegion(customers[index].getResidence());
            exchange.routeArrival(
                    thread,
                    new Arrival(
                            drawnNanos[index],
                            drawnStreams[index],
                            customers[index],
                            entryRegion,
                            exchange.getLayout().drawSelector(customers[index])));
        }
        drawnCount = 0;
    }

    /** Starts a batch of the requests that are due at {@code dueNanos}, and returns whether more may be due. */
    boolean startDueRequests(long dueNanos, LongConsumer onFinished) {
        Arrival[] arrivals = new Arrival[BATCH_SIZE];
        int count = exchange.getQueue(thread).takeDueArrivals(dueNanos, arrivals);
        int[][] slots = new int[count][];
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += arrivals[index].customer().prefetchFields();
        }
        for (int index = 0; index < count; index++) {
            StreamGenerator stream = streams.get(arrivals[index].stream());
            operations[index] = stream.sampleOperation();
            slots[index] = stream.sampleSlots(arrivals[index].customer(), operations[index]);
        }
        for (int index = 0; index < count; index++) {
            sum += arrivals[index].customer().prefetchRecords(slots[index]);
        }
        sink = sum;
        long nowNanos = clock.getNanos();
        for (int index = 0; index < count; index++) {
            Arrival arrival = arrivals[index];
            recorder.recordLag(nowNanos, nowNanos - arrival.scheduledNanos());
            streams.get(arrival.stream()).startRequest(arrival, operations[index], slots[index], nowNanos, onFinished);
        }
        return count == BATCH_SIZE;
    }
}
