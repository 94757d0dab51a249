package io.domicile.core.request;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.runtime.WorkClass;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.codec.RequestView;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * Finds the customers whose requests take more than about a fifth of the loop, and runs those requests as background work,
 * after everybody else's. A cost is an estimate, in bytes that take as long to send.
 */
public final class HotCustomers {
    /** A request is refused while the oldest one of its customer has waited this long. */
    static final long MAX_WAIT_MILLIS = 200;

    private static final int READ_COST = 1 << 10;
    private static final int WRITE_COST = 8 << 10;

    /** With its replication, its application and its response, a write takes this many times as long as its evaluation. */
    private static final int WRITE_COST_FACTOR = 3;

    /** Smaller requests are sampled. */
    private static final int MIN_EXACT_BYTES = 8 << 10;

    /** A prime, so that the sample does not lock onto a periodic mix of requests. */
    private static final int SAMPLE_INTERVAL = 59;

    /** A customer is hot once its cost within one period is that of this many chunks. */
    private static final int HOT_CHUNKS_PER_PERIOD = 8;

    /** The costliest of the customers whose digests have the same low bits, by a weighted majority vote. */
    private final class Slot {
        final ArrayDeque<WaitingRequest> waitingRequests = new ArrayDeque<>(0);
        final LoopScheduler.Task task;
        long digestLow;
        long cost;

        Slot() {
            task = scheduler.createTask(WorkClass.HOT_CUSTOMERS, this::runNextRequest);
        }

        private boolean runNextRequest() {
            WaitingRequest request = waitingRequests.remove();
            scheduler.multiplyStepCost(request.costFactor());
            request.action().accept(clock.getNowMillis() - request.queuedMillis());
            selectWorkClass();
            return !waitingRequests.isEmpty();
        }

        void selectWorkClass() {
            if (!waitingRequests.isEmpty()) {
                task.setWorkClass(waitingRequests.element().workClass());
            }
        }
    }

    private record WaitingRequest(long queuedMillis, WorkClass workClass, int costFactor, LongConsumer action) {}

    private final ShardSettings settings;
    private final LocalClock clock;
    private final ShardHealth health;
    private final LoopScheduler scheduler;
    private final Slot[] slots;

    /** Bit {@code n} is set while the customer of slot {@code n} is hot. */
    private long hotMask;

    private int requestsUntilSample = SAMPLE_INTERVAL;

    public HotCustomers(ShardSettings settings, LocalClock clock, ShardHealth health, LoopScheduler scheduler) {
        this.health = health;
        this.scheduler = scheduler;
        this.settings = settings;
        this.clock = clock;
        slots = Stream.generate(Slot::new).limit(Long.SIZE).toArray(Slot[]::new);
    }

    boolean isHot(RequestView request) {
        int index = getSlotIndex(request);
        return (hotMask & (1L << index)) != 0
                && slots[index].digestLow == request.getDigestLow()
                && (request.hasTransaction() || request.hasScan());
    }

    /** Charges a request that has just run, and has read or sent {@code responseBytes} so far. */
    void chargeRequest(RequestView request, long responseBytes) {
        long byteCount = request.getEncoded().getLength() + responseBytes;
        if (byteCount >= MIN_EXACT_BYTES) {
            addCost(request, byteCount, 1);
        } else if (--requestsUntilSample == 0) {
            requestsUntilSample = SAMPLE_INTERVAL;
            addCost(request, byteCount, SAMPLE_INTERVAL);
        }
    }

    /** Charges the bytes that a request has read or sent after it had to wait. */
    void chargeResumedRequest(RequestView request, long byteCount) {
        if (byteCount >= MIN_EXACT_BYTES) {
            addCost(request, byteCount, 1);
        }
    }

    /** Queues the request of a hot customer, or returns false. {@code action} gets the milliseconds that it waited. */
    boolean tryQueueRequest(RequestView request, LongConsumer action) {
        Slot slot = slots[getSlotIndex(request)];
        WaitingRequest oldest = slot.waitingRequests.peek();
        long nowMillis = clock.getNowMillis();
        if (slot.waitingRequests.size() >= settings.maxPendingRequests()
                || (request.isWrite() && health.isCheckpointLagging())
                || (oldest != null && nowMillis - oldest.queuedMillis() >= MAX_WAIT_MILLIS)) {
            return false;
        }
        boolean isSmallDecide =
                request.getPart().hasDecide() && request.getEncoded().getLength() < MIN_EXACT_BYTES;
        slot.waitingRequests.add(
                isSmallDecide
                        ? new WaitingRequest(nowMillis, WorkClass.HOT_DECIDERS, 1, action)
                        : new WaitingRequest(
                                nowMillis, WorkClass.HOT_CUSTOMERS, request.isWrite() ? WRITE_COST_FACTOR : 1, action));
        slot.selectWorkClass();
        slot.task.wakeTask();
        return true;
    }

    /** Starts the next period, every 50 ms. A customer stays hot until its cost has halved and its queue is empty. */
    void startPeriod() {
        for (int index = 0; index < slots.length; index++) {
            Slot slot = slots[index];
            if ((hotMask & (1L << index)) != 0 && slot.cost < getHotCost() / 2 && slot.waitingRequests.isEmpty()) {
                hotMask &= ~(1L << index);
            }
            slot.cost = 0;
        }
    }

    private void addCost(RequestView request, long byteCount, int weight) {
        int index = getSlotIndex(request);
        Slot slot = slots[index];
        long cost = weight * (byteCount + (request.isWrite() ? WRITE_COST : READ_COST));
        if (slot.digestLow == request.getDigestLow()) {
            slot.cost += cost;
        } else if ((hotMask & (1L << index)) == 0) {
            slot.digestLow = cost > slot.cost ? request.getDigestLow() : slot.digestLow;
            slot.cost = Math.abs(slot.cost - cost);
        }
        if (slot.cost >= getHotCost()) {
            hotMask |= 1L << index;
        }
    }

    private long getHotCost() {
        return (long) HOT_CHUNKS_PER_PERIOD * settings.chunkBytes();
    }

    private static int getSlotIndex(RequestView request) {
        return (int) request.getDigestLow() & (Long.SIZE - 1);
    }
}
