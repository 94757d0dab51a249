package io.domicile.core.state;

import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.state.HeldChanges.Held;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.DetachedChange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * The held changes that the applied index of their log has passed. They are part of the replica's state: each checkpoint
 * logs them again, and a peer that merges this replica learns of them. A <em>marker</em> is one without contents, which
 * stands for all changes of its customer up to its sequence number.
 */
public final class DetachedChanges {
    /** The index of a change whose position in its log is unknown, and of every one in the write-ahead log. */
    public static final long NO_INDEX = 0;

    private static final long SUSPENSION_MILLIS = 500;

    private final LocalClock clock;
    private final Counters counters;
    private final Customers customers;
    private final HeldChanges heldChanges;
    private final ObjIntConsumer<PartitionEntry> entryWriter;
    private boolean hasUntriedChanges;
    private long suspensionEndMillis;
    private final long[] droppedIndexes = new long[Topology.REGION_COUNT];

    /** {@code entryWriter} appends an entry of the given home to the write-ahead log. */
    DetachedChanges(
            LocalClock clock,
            Counters counters,
            Customers customers,
            HeldChanges heldChanges,
            ObjIntConsumer<PartitionEntry> entryWriter) {
        this.clock = clock;
        this.counters = counters;
        this.customers = customers;
        this.heldChanges = heldChanges;
        this.entryWriter = entryWriter;
    }

    public boolean isEmpty() {
        return heldChanges.getDetached().isEmpty();
    }

    /** Keeps the customer from being served, also after a restart, until this replica has reached {@code sequence}. */
    public void addMarker(Digest digest, long sequence) {
        adoptChange(HeldChanges.createMarker(digest, sequence), 0);
    }

    /** Holds and logs a committed change of the group {@code home}, unless this replica has applied it. */
    public void adoptChange(Change change, int home) {
        if (restoreChange(change, home)) {
            persistChange(change, home);
        }
    }

    /** Detaches the held changes up to {@code throughIndex} in the log of {@code home}. */
    public void detachChanges(int home, long throughIndex) {
        heldChanges.detachChanges(home, throughIndex);
    }

    /** Lets the limit on held changes stop the log for a while, so that a copy gets the link and overtakes its writer. */
    public void suspendDropping() {
        suspensionEndMillis = clock.getNowMillis() + SUSPENSION_MILLIS;
    }

    /** Logs all changes. This must precede any record that removes their entries from the write-ahead log. */
    public void persistChanges() {
        heldChanges.getDetached().forEach(held -> persistChange(held.change(), held.home()));
    }

    /** Lists about {@code maxBytes} of the changes after a position, as markers unless {@code includesContents}. */
    public List<DetachedChange> listChanges(Digest digest, long sequence, int maxBytes, boolean includesContents) {
        List<DetachedChange> changes = new ArrayList<>();
        long byteCount = 0;
        for (Held held : heldChanges.getDetachedAfter(digest, sequence)) {
            if (byteCount >= maxBytes) {
                break;
            }
            Change change =
                    includesContents ? held.change() : HeldChanges.createMarker(held.getDigest(), held.getSequence());
            changes.add(DetachedChange.newBuilder()
                    .setHome(held.home())
                    .setChange(change)
                    .build());
            byteCount += change.getSerializedSize();
        }
        return changes;
    }

    /** Holds a change that the write-ahead log has. Returns false if this replica has applied or restored it. */
    public boolean restoreChange(Change change, int home) {
        Held held = new Held(change, home, NO_INDEX, clock.getNowMillis());
        boolean isNew =
                held.getSequence() > customers.getHeader(held.getDigest()).getSequence()
                        && heldChanges.addDetached(held);
        hasUntriedChanges |= isNew;
        return isNew;
    }

    public void copyChangesTo(DetachedChanges successor) {
        heldChanges.getDetached().forEach(held -> successor.restoreChange(held.change(), held.home()));
    }

    /** After {@link #restoreChange}, passes each customer to {@code applier}, since a restored change may follow no gap. */
    void applyRestoredChanges(Consumer<Digest> applier) {
        if (hasUntriedChanges) {
            hasUntriedChanges = false;
            heldChanges.getDetached().stream()
                    .map(Held::getDigest)
                    .distinct()
                    .toList()
                    .forEach(applier);
        }
    }

    public long getByteCount(int home) {
        return heldChanges.getDetachedBytes(home);
    }

    /** Replaces changes by markers. Two other regions must have logged and applied the log of {@code home} that far. */
    public void dropContents(int home, long throughIndex) {
        if (throughIndex <= droppedIndexes[home] || clock.getNowMillis() < suspensionEndMillis) {
            return;
        }
        droppedIndexes[home] = throughIndex;
        Map<Digest, Held> lastChanges = new LinkedHashMap<>();
        for (Held held : heldChanges.getDetached()) {
            if (held.home() == home && held.index() != NO_INDEX && held.index() <= throughIndex) {
                lastChanges.put(held.getDigest(), held);
            }
        }
        lastChanges.forEach((digest, last) -> {
            heldChanges.drain(digest, held -> {
                boolean isCovered = held.getSequence() <= last.getSequence();
                counters.count(Counter.HELD_ENTRIES_DROPPED, isCovered && held.index() != NO_INDEX ? 1 : 0);
                return isCovered;
            });
            heldChanges.addDetached(new Held(HeldChanges.createMarker(digest, last.getSequence()), home, NO_INDEX, 0));
        });
    }

    private void persistChange(Change change, int home) {
        entryWriter.accept(PartitionEntry.encodeChange(0, change), home);
    }
}
