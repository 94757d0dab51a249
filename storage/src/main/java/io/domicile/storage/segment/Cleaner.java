package io.domicile.storage.segment;

import io.domicile.protocol.Digest;
import io.domicile.storage.disk.DiskFile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reclaims one segment at a time: copies its live data, commits without it, and overwrites it with zeros. */
final class Cleaner implements Job {
    /** A segment to reclaim, with the customers that may still refer to it. */
    static final class Victim {
        final Segment segment;
        final Queue<Digest> digests;
        boolean removed;
        long zeroedBytes;

        Victim(Segment segment, Collection<Digest> digests) {
            this.segment = segment;
            this.digests = new ArrayDeque<>(digests);
        }
    }

    private final Storage storage;
    private final CustomerIndex index;
    private final CleaningPolicy policy;
    /** Segments with a corrupt footer, whose dead extents cannot be attributed and so must all be overwritten. */
    private final Queue<Victim> damagedVictims;

    private @Nullable Victim current;
    private boolean currentDamaged;

    Cleaner(Storage storage, CustomerIndex index, CleaningPolicy policy, List<Victim> damagedVictims) {
        this.storage = storage;
        this.index = index;
        this.policy = policy;
        this.damagedVictims = new ArrayDeque<>(damagedVictims);
    }

    boolean hasDamagedSegments() {
        return currentDamaged || !damagedVictims.isEmpty();
    }

    /** Returns whether some segment holds extents that their customer's entry no longer tracks. */
    boolean hasUntrackedExtents() {
        return current != null || hasDamagedSegments();
    }

    @Override
    public @Nullable Step planStep() {
        if (current == null) {
            current = damagedVictims.poll();
            currentDamaged = current != null;
        }
        Victim victim = current;
        if (victim == null) {
            Segment segment = policy.selectVictim();
            return segment == null ? null : () -> listCustomers(segment);
        }
        if (victim.digests.isEmpty()) {
            return () -> overwriteSegment(victim);
        }
        List<Customer> customers = victim.digests.stream()
                .limit(storage.settings().stepCustomers())
                .map(digest -> Objects.requireNonNull(index.find(digest)))
                .toList();
        return () -> evacuateCustomers(victim, customers);
    }

    private Runnable listCustomers(Segment segment) {
        Set<Digest> digests = new LinkedHashSet<>();
        byte[] footer = storage.files().readFooter(segment);
        if (!FooterEntry.parseFooter(footer, segment.id, entry -> digests.add(entry.getDigest()))) {
            throw storage.files().reportCorruption("footer", Address.pack(false, segment.slot, segment.footerStart, 0));
        }
        current = new Victim(segment, digests);
        return () -> {};
    }

    private Runnable evacuateCustomers(Victim victim, List<Customer> customers) {
        List<Runnable> publications = new ArrayList<>();
        long targetLiveBytes = victim.segment.liveBytes - storage.settings().stepBytes();
        for (Customer customer : customers) {
            customer.deadExtents = Runs.removeSlot(customer.deadExtents, victim.segment.slot);
            if (refersToSlot(customer, victim.segment.slot)) {
                publications.add(evacuateCustomer(customer, victim.segment, targetLiveBytes));
            }
            if (victim.segment.liveBytes <= targetLiveBytes) {
                // The customer may have more extents here, so the next step visits it again.
                break;
            }
            victim.digests.remove();
        }
        return () -> publications.forEach(Runnable::run);
    }

    /** Returns whether the customer's descriptor or a live extent is in the segment at {@code slot}. */
    static boolean refersToSlot(Customer customer, int slot) {
        for (long extent : customer.extents) {
            if (Address.getSlot(extent) == slot) {
                return true;
            }
        }
        return customer.descriptor != Address.NONE && Address.getSlot(customer.descriptor) == slot;
    }

    /** Copies extents with their checksums and without verifying them, so corruption stays detectable. */
    private Runnable evacuateCustomer(Customer customer, Segment segment, long targetLiveBytes) {
        Descriptor descriptor = storage.files().readDescriptor(customer.descriptor);
        int generation = descriptor.header() == null ? 0 : descriptor.header().getGeneration();
        long[] extents = descriptor.extents();
        long[] moved = new long[extents.length];
        int movedCount = 0;
        for (int extentIndex = 0; extentIndex < extents.length && segment.liveBytes > targetLiveBytes; extentIndex++) {
            long address = extents[extentIndex];
            if (Address.getSlot(address) == segment.slot) {
                byte[] bytes = storage.files().readBytes(address, 0, Address.getLength(address));
                extents[extentIndex] =
                        storage.log().appendExtent(descriptor.digest(), generation, bytes, Address.startsRun(address));
                segment.countExtent(address, -1);
                moved[movedCount++] = address;
            }
        }
        return storage.writeDescriptor(customer, descriptor, Arrays.copyOf(moved, movedCount));
    }

    private Runnable overwriteSegment(Victim victim) {
        Segment segment = victim.segment;
        if (!victim.removed) {
            if (segment.liveEntryCount != 0) {
                throw new IllegalStateException(
                        "Segment " + segment.id + " has " + segment.liveEntryCount + " live entries after evacuation");
            }
            storage.log().removeSegment(segment);
            storage.log().commit();
            victim.removed = true;
        }
        DiskFile file = storage.files().getFile(segment.slot);
        long fromOffset = victim.zeroedBytes;
        long toOffset =
                Math.min(file.getSizeBytes(), fromOffset + storage.settings().stepBytes());
        file.writeZeros(fromOffset, toOffset - fromOffset);
        file.sync();
        storage.files().verifyZeros(segment.slot, fromOffset, toOffset);
        victim.zeroedBytes = toOffset;
        if (toOffset == file.getSizeBytes()) {
            storage.files().releaseFile(segment.slot);
            current = null;
            currentDamaged = false;
        }
        return () -> {};
    }
}
