package io.domicile.core.partition;

import io.domicile.protocol.Digest;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Work;
import java.util.ArrayList;
import java.util.Comparator;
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
    private record Key(int home, long time, Digest digest) {}

    /** No due time is set further ahead. */
    private static final long MAX_DELAY_MICROS = TimeUnit.SECONDS.toMicros(10);

    private static final Comparator<Key> ORDER =
            Comparator.comparingInt(Key::home).thenComparingLong(Key::time).thenComparing(Key::digest);

    private final NavigableSet<Key> dueTimes = new TreeSet<>(ORDER);
    private final NavigableSet<Key> prepareTimes = new TreeSet<>(ORDER);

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
        if (!Objects.equals(header.getWork(), previous.getWork())
                || (header.getWork() != null
                        && header.getPlacement().getHome()
                                != previous.getPlacement().getHome())) {
            notifyReplacement(change.getDigest(), previous.toMessage(), header.toMessage());
        }
    }

    @Override
    public void notifyReplacement(Digest digest, CustomerHeader previous, CustomerHeader header) {
        if (previous.hasWork()) {
            dueTimes.remove(createDueKey(digest, previous));
            prepareTimes.remove(createPrepareKey(digest, previous));
        }
        addWork(digest, header);
    }

    /** Indexes the stored customers from {@code first} to {@code last} inclusive, when the replica opens. */
    void loadWork(Customers customers, Digest first, Digest last) {
        customers
                .getStore()
                .listCustomersWithWork(first, last)
                .forEach(digest -> addWork(digest, customers.getHeader(digest)));
    }

    private void addWork(Digest digest, CustomerHeader header) {
        if (header.getWork().getDueTime() != 0) {
            dueTimes.add(createDueKey(digest, header));
        }
        if (header.getWork().hasIntent()) {
            prepareTimes.add(createPrepareKey(digest, header));
        }
    }

    private static Key createDueKey(Digest digest, CustomerHeader header) {
        return new Key(header.getPlacement().getHome(), header.getWork().getDueTime(), digest);
    }

    private static Key createPrepareKey(Digest digest, CustomerHeader header) {
        return new Key(
                header.getPlacement().getHome(), header.getWork().getIntent().getPrepareTime(), digest);
    }
}
