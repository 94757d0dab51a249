package io.domicile.core.partition;

import io.domicile.protocol.Digest;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Work;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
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

    /** No due time is set further ahead. */
    private static final long MAX_DELAY_MICROS = TimeUnit.SECONDS.toMicros(10);

    private final NavigableSet<Key> dueTimes = new TreeSet<>();
    private final NavigableSet<Key> prepareTimes = new TreeSet<>();

    /** By home: the last result of {@link #pollDueCustomers}. */
    private final @Nullable Key[] polledKeys = new Key[Topology.REGION_COUNT];

    DueWork() {}

    /** Returns whether {@code dueTime} has passed at {@code time}, or is from before the clocks were set back. */
    public static boolean isDue(long dueTime, long time) {
        return dueTime != 0 && (dueTime <= time || dueTime - time > MAX_DELAY_MICROS);
    }

    /**
     * Lists at most {@code limit} customers of the group of {@code home} that are due at {@code time}. It continues after a
     * call that has reached its limit, so work that cannot finish does not displace the rest.
     */
    public List<Digest> pollDueCustomers(int home, long time, int limit) {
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

    boolean isEmpty() {
        return dueTimes.isEmpty();
    }

    /** Returns the lowest prepare time of the intents in the group of {@code home}, or {@link Long#MAX_VALUE}. */
    public long getOldestPrepareTime(int home) {
        Key oldest = prepareTimes.ceiling(new Key(home, Long.MIN_VALUE, Digest.MIN));
        return oldest != null && oldest.home() == home ? oldest.time() : Long.MAX_VALUE;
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
    void loadWork(Customers customers, Digest first, Digest last) {
        for (Digest digest : customers.getStore().listCustomersWithWork(first, last)) {
            notifyReplacement(digest, CustomerHeader.getDefaultInstance(), customers.getHeader(digest));
        }
    }

    private void replaceWork(Digest digest, HeaderView previous, HeaderView header) {
        replaceKey(dueTimes, createDueKey(digest, previous), createDueKey(digest, header));
        replaceKey(prepareTimes, createPrepareKey(digest, previous), createPrepareKey(digest, header));
    }

    private static void replaceKey(NavigableSet<Key> keys, @Nullable Key previous, @Nullable Key next) {
        if (previous != null && next != null && previous.compareTo(next) == 0) {
            return;
        }
        if (previous != null) {
            keys.remove(previous);
        }
        if (next != null) {
            keys.add(next);
        }
    }

    private static @Nullable Key createDueKey(Digest digest, HeaderView header) {
        Work work = header.getWork();
        return work == null || work.getDueTime() == 0
                ? null
                : new Key(header.getPlacement().getHome(), work.getDueTime(), digest);
    }

    private static @Nullable Key createPrepareKey(Digest digest, HeaderView header) {
        Work work = header.getWork();
        return work == null || !work.hasIntent()
                ? null
                : new Key(header.getPlacement().getHome(), work.getIntent().getPrepareTime(), digest);
    }
}
