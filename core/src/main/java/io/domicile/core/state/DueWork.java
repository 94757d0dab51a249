package io.domicile.core.state;

import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Intent;
import io.domicile.protocol.wire.Work;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An index of the {@link Work} in a partition's applied headers, by owning group. Every replica keeps it, so a new leader
 * reads no customers to find what is due.
 */
public final class DueWork implements ApplySubscriber {
    private record Key(int home, long time, Digest digest) implements Comparable<Key> {
        @Override
        public int compareTo(Key other) {
            if (home != other.home) {
                return Integer.compare(home, other.home);
            }
            return time != other.time ? Long.compare(time, other.time) : digest.compareTo(other.digest);
        }
    }

    /** No due time is set further ahead, except that of an intent with a ballot. */
    private static final long MAX_DELAY_MICROS = TimeUnit.SECONDS.toMicros(10);

    private static final int SLOT_COUNT = 512;

    /** {@code work} has a due time. */
    private record RecentWork(Digest digest, int home, Work work) {}

    /**
     * A direct-mapped cache in front of the trees. Nearly all work ends within milliseconds, so it enters them only when it is due
     * or evicted. See {@code journal/transactions.md}.
     */
    private final @Nullable RecentWork[] slots = new RecentWork[SLOT_COUNT];

    private final BitSet occupiedSlots = new BitSet(SLOT_COUNT);
    private final NavigableSet<Key> dueTimes = new TreeSet<>();
    private final NavigableSet<Key> prepareTimes = new TreeSet<>();

    /** By home: the last result of {@link #pollDueCustomers}. */
    private final @Nullable Key[] polledKeys = new Key[Topology.REGION_COUNT];

    private final LongConsumer reservationListener;

    /** The sum of {@code Intent.reserved_bytes}. */
    private long reservedBytes;

    /** {@code reservationListener} receives each change of the log space that the intents reserve. */
    public DueWork(LongConsumer reservationListener) {
        this.reservationListener = reservationListener;
    }

    /** Returns whether {@code dueTime} has passed at {@code time}, or is from before the clocks were set back. */
    public static boolean isDue(long dueTime, long time) {
        return dueTime != 0 && (dueTime <= time || dueTime - time > MAX_DELAY_MICROS);
    }

    /** Like {@link #isDue}. {@link #pollDueCustomers} can also list an extended intent that is not due yet. */
    public static boolean isIntentDue(Intent intent, long time) {
        long maxExtensionMicros =
                intent.getBallot() == 0 ? 0 : TimeUnit.MILLISECONDS.toMicros(Limits.MAX_INTENT_EXTENSION_MILLIS);
        long dueTime = intent.getDueTime();
        return dueTime != 0 && (dueTime <= time || dueTime - time > MAX_DELAY_MICROS + maxExtensionMicros);
    }

    /**
     * Lists at most {@code limit} customers of the group of {@code home} that are due at {@code time}. It continues after a
     * call that has reached its limit, so work that cannot finish does not displace the rest.
     */
    public List<Digest> pollDueCustomers(int home, long time, int limit) {
        for (int slot = occupiedSlots.nextSetBit(0); slot >= 0; slot = occupiedSlots.nextSetBit(slot + 1)) {
            RecentWork recent = Objects.requireNonNull(slots[slot]);
            if (recent.home() == home && isDue(recent.work().getDueTime(), time)) {
                evictSlot(slot);
            }
        }
        List<Digest> digests = new ArrayList<>();
        while (digests.size() < limit && !dueTimes.isEmpty()) {
            Key key = dueTimes.higher(Objects.requireNonNullElse(polledKeys[home], new Key(home, 0, Digest.MAX)));
            if (key != null && key.home() == home && !isDue(key.time(), time)) {
                key = dueTimes.higher(new Key(home, time + MAX_DELAY_MICROS, Digest.MAX));
            }
            if (key == null || key.home() != home) {
                polledKeys[home] = null;
                break;
            }
            polledKeys[home] = key;
            digests.add(key.digest());
        }
        return digests;
    }

    public boolean isEmpty() {
        return dueTimes.isEmpty() && occupiedSlots.isEmpty();
    }

    /** Returns the lowest prepare time of the intents in the group of {@code home}, or {@link Long#MAX_VALUE}. */
    public long getOldestPrepareTime(int home) {
        Key oldest = prepareTimes.ceiling(new Key(home, Long.MIN_VALUE, Digest.MIN));
        long oldestTime = oldest != null && oldest.home() == home ? oldest.time() : Long.MAX_VALUE;
        for (int slot = occupiedSlots.nextSetBit(0); slot >= 0; slot = occupiedSlots.nextSetBit(slot + 1)) {
            RecentWork recent = Objects.requireNonNull(slots[slot]);
            if (recent.home() == home && recent.work().hasIntent()) {
                oldestTime = Math.min(oldestTime, recent.work().getIntent().getPrepareTime());
            }
        }
        return oldestTime;
    }

    @Override
    public void notifyChange(HeaderView previous, ChangeView change) {
        HeaderView header = change.getHeader();
        if (previous.getWork() != null || header.getWork() != null) {
            replaceWork(change.getDigest(), previous, header);
        }
    }

    @Override
    public void notifyReplacement(Digest digest, CustomerHeader previous, CustomerHeader header) {
        if (previous.hasWork() || header.hasWork()) {
            replaceWork(digest, new HeaderView().copyFrom(previous), new HeaderView().copyFrom(header));
        }
    }

    /** Indexes the stored customers from {@code first} to {@code last} inclusive, when the replica opens. */
    public void loadWork(Customers customers, Digest first, Digest last) {
        for (Digest digest : customers.getStore().listCustomersWithWork(first, last)) {
            notifyReplacement(digest, CustomerHeader.getDefaultInstance(), customers.getHeader(digest));
        }
    }

    /** Releases the log space of all intents, when the replica closes. */
    public void releaseReservations() {
        addReservedBytes(-reservedBytes);
    }

    private void addReservedBytes(long deltaBytes) {
        if (deltaBytes != 0) {
            reservedBytes += deltaBytes;
            reservationListener.accept(deltaBytes);
        }
    }

    private static long getReservedBytes(HeaderView header) {
        Work work = header.getWork();
        return work == null ? 0 : work.getIntent().getReservedBytes();
    }

    private void replaceWork(Digest digest, HeaderView previous, HeaderView header) {
        addReservedBytes(getReservedBytes(header) - getReservedBytes(previous));
        int slot = (int) digest.low() & (SLOT_COUNT - 1);
        RecentWork occupant = slots[slot];
        Work previousWork = previous.getWork();
        if (occupant != null && occupant.digest().equals(digest)) {
            clearSlot(slot);
        } else if (previousWork != null) {
            updateTrees(digest, previous.getPlacement().getHome(), previousWork, NavigableSet::remove);
        }
        Work work = header.getWork();
        if (work != null && work.getDueTime() != 0) {
            evictSlot(slot);
            slots[slot] = new RecentWork(digest, header.getPlacement().getHome(), work);
            occupiedSlots.set(slot);
        } else if (work != null) {
            updateTrees(digest, header.getPlacement().getHome(), work, NavigableSet::add);
        }
    }

    private void evictSlot(int slot) {
        RecentWork recent = slots[slot];
        if (recent != null) {
            updateTrees(recent.digest(), recent.home(), recent.work(), NavigableSet::add);
            clearSlot(slot);
        }
    }

    private void clearSlot(int slot) {
        slots[slot] = null;
        occupiedSlots.clear(slot);
    }

    private void updateTrees(Digest digest, int home, Work work, BiConsumer<NavigableSet<Key>, Key> update) {
        if (work.getDueTime() != 0) {
            update.accept(dueTimes, new Key(home, work.getDueTime(), digest));
        }
        if (work.hasIntent()) {
            update.accept(prepareTimes, new Key(home, work.getIntent().getPrepareTime(), digest));
        }
    }
}
