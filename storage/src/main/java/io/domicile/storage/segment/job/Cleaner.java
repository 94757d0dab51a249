package io.domicile.storage.segment.job;

import io.domicile.protocol.Digest;
import io.domicile.storage.disk.DiskFile;
import io.domicile.storage.schedule.BackgroundWork;
import io.domicile.storage.schedule.Scheduler;
import io.domicile.storage.segment.file.AppendEstimate;
import io.domicile.storage.segment.file.CorruptDataException;
import io.domicile.storage.segment.file.SalvageReader;
import io.domicile.storage.segment.file.StaleRange;
import io.domicile.storage.segment.format.Address;
import io.domicile.storage.segment.format.Descriptor;
import io.domicile.storage.segment.format.Extent;
import io.domicile.storage.segment.format.FooterEntry;
import io.domicile.storage.segment.format.Runs;
import io.domicile.storage.segment.format.Segment;
import io.domicile.storage.segment.index.Changes;
import io.domicile.storage.segment.index.Customer;
import io.domicile.storage.segment.index.CustomerCursor;
import io.domicile.storage.segment.index.CustomerIndex;
import io.domicile.storage.segment.index.DamageTracker;
import io.domicile.storage.segment.index.DigestCursor;
import io.domicile.storage.segment.index.DigestRange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reclaims one segment at a time: copies its live data, commits without it, and reuses or zeroes its file. */
public final class Cleaner implements Job {
    private static final int PREFETCH_COUNT = 16;

    /** A segment to reclaim, with the customers that may still refer to it. */
    private static final class Victim {
        final Segment segment;
        final Queue<Digest> digests;
        final boolean damaged;

        /** The next customers to evacuate, which the shard's thread has taken from {@link #digests} and pinned. */
        final Queue<Customer> customers = new ArrayDeque<>();

        /** The evacuated customers. They track their dead extents here until those are zero or stale, so no purge waits. */
        final List<Customer> evacuatedCustomers = new ArrayList<>();
        /** The customers whose descriptors must be written from memory before the evacuation reads them. */
        final Queue<Digest> digestsToFlush = new ArrayDeque<>();

        /** If the footer is damaged, the customers that may refer to the segment and are not in {@link #digests} yet. */
        Iterator<Digest> unsearchedDigests = Collections.emptyIterator();

        /** On a disk without room, the customers whose descriptors have yet to be added to the estimate of the evacuation. */
        Iterator<Digest> unmeasuredDigests = Collections.emptyIterator();

        /** Whether the next step may merge small runs, which can write far more than the segment's live bytes. */
        boolean mayMerge;

        /** The segment's bytes, if its file may be reused without zeroing them. */
        @Nullable
        StaleRange staleRange;

        /** No other segment has an older descriptor, which that of a removal would have to hide from an open. */
        boolean dropsRemovals;

        boolean removed;
        long zeroedBytes;

        Victim(Segment segment, Collection<Digest> digests, boolean damaged) {
            this.segment = segment;
            this.digests = new ArrayDeque<>(digests);
            this.damaged = damaged;
        }
    }

    private final Storage storage;
    private final CustomerIndex index;
    private final CleaningPolicy policy;
    private final DamageTracker damage;
    private final Flusher flusher;
    private final Merger merger;
    private final Scheduler scheduler;
    private final LongArrayList prefetchedDigestHighs = new LongArrayList();

    /** The evacuated customers of finished victims, which are still pinned. */
    private final List<Customer> customersToUnpin = new ArrayList<>();

    private @Nullable Victim current;

    /** Keeps the compiler from removing the loads of {@link #prefetchIndexEntries}. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    public Cleaner(
            Storage storage,
            CleaningPolicy policy,
            DamageTracker damage,
            Flusher flusher,
            Merger merger,
            Scheduler scheduler) {
        this.scheduler = scheduler;
        this.storage = storage;
        this.index = storage.index();
        this.policy = policy;
        this.damage = damage;
        this.flusher = flusher;
        this.merger = merger;
    }

    /** An open cannot attribute the dead extents of a segment with a damaged footer, so they must all be overwritten. */
    boolean hasDamagedSegments() {
        return (current != null && current.damaged) || damage.findReclaimableSegment() != null;
    }

    /** Lets cleaning keep up during a checkpoint, instead of following it in a burst. */
    void advanceHorizon() {
        if (policy.getHorizonId() < storage.log().getHeadId()) {
            policy.advanceHorizon();
        }
    }

    /** Returns what the cleaner has yet to write before it releases a segment. */
    AppendEstimate estimateRemainingAppends() {
        return current == null
                ? AppendEstimate.NONE
                : estimateEvacuation(current.segment, current.segment.outsideDescriptorBytes);
    }

    /** Returns whether a part of the reserve of purges is unavailable until the current segment is released. */
    boolean usesPurgeReserve() {
        return current != null && !storage.canAppendBesidePurges(estimateRemainingAppends());
    }

    /** Speeds up the work on the current segment, because another job waits for it. */
    void expediteSegment() {
        scheduler.setDebt(BackgroundWork.CLEANING, 1);
    }

    @Override
    public BackgroundWork getKind() {
        return BackgroundWork.CLEANING;
    }

    @Override
    public @Nullable Step planStep(int stepBytes) {
        unpinNextCustomers();
        Segment damagedSegment = current == null ? damage.findReclaimableSegment() : null;
        if (damagedSegment != null) {
            storage.log().sealSegment(damagedSegment);
            current = new Victim(damagedSegment, List.of(), true);
            current.unsearchedDigests = new DigestCursor(index, List.of(DigestRange.ALL));
        }
        Segment surplusSpare = current == null ? storage.files().takeSurplusSpare() : null;
        if (surplusSpare != null) {
            current = new Victim(surplusSpare, List.of(), false);
            current.removed = true;
        }
        if (current != null) {
            return planVictimStep(current, stepBytes);
        }
        Segment segment = selectSegment();
        if (segment != null && canEvacuate(segment)) {
            return () -> listCustomers(segment);
        }
        return customersToUnpin.isEmpty() ? null : Step.EMPTY;
    }

    private void unpinNextCustomers() {
        int count = customersToUnpin.size();
        if (count > 0) {
            List<Customer> batch = customersToUnpin.subList(
                    Math.max(0, count - storage.settings().stepCustomers()), count);
            index.removePins(new ArrayList<>(batch));
            batch.clear();
        }
    }

    private @Nullable Segment selectSegment() {
        Segment sparseSegment = policy.selectVictim(this::canEvacuate);
        scheduler.setDebt(BackgroundWork.CLEANING, policy.getDebt());
        if (sparseSegment == null
                && storage.space().hasCleaningSpare()
                && !storage.space().hadRoomFor(0)) {
            sparseSegment = policy.selectVictimOnFullDisk(this::canEvacuate);
        }
        Segment sweptSegment = storage.erasures().hasRanges() ? null : policy.selectSweepVictim(index);
        if (sweptSegment != null && storage.canAppendBesidePurges(estimateEvacuation(sweptSegment))) {
            return sweptSegment;
        }
        return sparseSegment != null ? sparseSegment : damage.findSegmentToRewrite(storage.log());
    }

    private Step planVictimStep(Victim victim, int stepBytes) {
        if (victim.unmeasuredDigests.hasNext()) {
            measureDescriptors(victim);
            return Step.EMPTY;
        }
        if (victim.digestsToFlush.isEmpty() && victim.unsearchedDigests.hasNext()) {
            searchIndex(victim);
        }
        if (!victim.digestsToFlush.isEmpty() || victim.unsearchedDigests.hasNext()) {
            List<Changes> batch = flusher.freezeChanges(drainCustomers(victim.digestsToFlush), stepBytes);
            return () -> flusher.writeChanges(batch);
        }
        if (victim.digests.isEmpty() && victim.customers.isEmpty()) {
            if (damage.isMarked(victim.segment)) {
                // Only an overwrite repairs an unreadable block.
                victim.staleRange = null;
            }
            return () -> reclaimSegment(victim, stepBytes);
        }
        for (int count = victim.customers.size();
                !victim.digests.isEmpty() && count < storage.settings().stepCustomers();
                count++) {
            if (victim.digests.size() % PREFETCH_COUNT == 0) {
                prefetchIndexEntries(victim.digests.iterator());
            }
            Customer customer = index.find(victim.digests.remove());
            if (customer != null) {
                customer.addPin();
                victim.customers.add(customer);
            }
        }
        victim.dropsRemovals = victim.segment.equals(storage.log().findOldestSegment())
                && !storage.erasures().hasRanges();
        victim.mayMerge = storage.space()
                .hadRoomFor((long) victim.customers.size() * storage.settings().extentBytes());
        return () -> evacuateCustomers(victim, stepBytes);
    }

    /** Measures the next descriptors that the evacuation would rewrite, and abandons it before its first append if they do not fit. */
    private void measureDescriptors(Victim victim) {
        Segment segment = victim.segment;
        for (long count = 0;
                count < storage.settings().getStepVisitCount() && victim.unmeasuredDigests.hasNext();
                count++) {
            Customer customer = index.find(victim.unmeasuredDigests.next());
            if (customer != null
                    && containsSlot(customer.extents, segment.slot)
                    && Address.getSlot(customer.descriptor) != segment.slot) {
                segment.outsideDescriptorBytes += Address.getLength(customer.descriptor);
            }
        }
        segment.measuredEntryCount = segment.liveEntryCount;
        if (!victim.unmeasuredDigests.hasNext() && !canEvacuate(segment)) {
            current = null;
        }
    }

    private CustomerCursor drainCustomers(Queue<Digest> digests) {
        return new CustomerCursor() {
            @Override
            public boolean hasNext() {
                return !digests.isEmpty();
            }

            @Override
            public @Nullable Customer loadNext() {
                return index.find(digests.remove());
            }
        };
    }

    /** An evacuation may use the space of purges if it writes no more than the one segment that it releases. */
    private boolean canEvacuate(Segment segment) {
        AppendEstimate appends = estimateEvacuation(segment);
        return storage.space().fitsSegment(appends)
                ? storage.canAppend(appends)
                : storage.canAppendBesidePurges(appends);
    }

    private static AppendEstimate estimateEvacuation(Segment segment) {
        return estimateEvacuation(
                segment, segment.measuredEntryCount == segment.liveEntryCount ? segment.outsideDescriptorBytes : 0);
    }

    private static AppendEstimate estimateEvacuation(Segment segment, long descriptorBytes) {
        return new AppendEstimate(Storage.addOverhead(segment.liveBytes) + descriptorBytes, segment.liveBytes);
    }

    private void prefetchIndexEntries(Iterator<Digest> digests) {
        prefetchedDigestHighs.clear();
        while (prefetchedDigestHighs.size() < PREFETCH_COUNT) {
            prefetchedDigestHighs.add(digests.next().high());
        }
        prefetchSink = index.prefetchCustomers(prefetchedDigestHighs);
    }

    private Runnable listCustomers(Segment segment) {
        IntArrayList boundaries = IntArrayList.of(0, segment.dataEnd, segment.sizeBytes);
        Set<Digest> digests = new LinkedHashSet<>();
        FooterEntry.Integrity integrity = storage.salvageReader()
                .readFooter(segment, SalvageReader.Source.PAGE_CACHE, entry -> {
                    digests.add(entry.getDigest());
                    boundaries.add(segment.footerStart + entry.getOffset());
                    if (entry.getKind() == FooterEntry.KIND_EXTENT) {
                        boundaries.add(Address.getOffset(entry.getExtentAddress()));
                    }
                });
        if (integrity != FooterEntry.Integrity.INTACT) {
            return () -> damage.markSegment(segment);
        }
        storage.log().sealSegment(segment);
        current = new Victim(segment, digests, false);
        int segmentBytes = storage.settings().segmentBytes();
        segment.outsideDescriptorBytes = 0;
        if (!storage.space().hadRoomFor(segmentBytes)) {
            current.unmeasuredDigests = digests.iterator();
        }
        // The unused range of the newest segment may still hold stale extents, which a new range would not list.
        if (segment.id < storage.log().getHeadId()
                && segment.sizeBytes == segmentBytes
                && storage.files().getFile(segment.slot).getSizeBytes() == segmentBytes) {
            current.staleRange = new StaleRange(boundaries.toIntArray());
        }
        return () -> {};
    }

    /** Adds those of the next customers to a victim with a damaged footer that refer to it. */
    private void searchIndex(Victim victim) {
        expediteSegment();
        int slot = victim.segment.slot;
        for (long count = 0;
                count < storage.settings().getStepVisitCount() && victim.unsearchedDigests.hasNext();
                count++) {
            Digest digest = victim.unsearchedDigests.next();
            Customer customer = index.find(digest);
            if (customer == null) {
                continue;
            }
            if (containsSlot(customer.deadExtents, slot) || refersToSlot(customer, slot)) {
                victim.digests.add(digest);
            }
            if (customer.descriptor != Address.NONE && Address.getSlot(customer.descriptor) == slot) {
                damage.queueDescriptor(customer);
                victim.digestsToFlush.add(digest);
            }
        }
    }

    private Runnable evacuateCustomers(Victim victim, int stepBytes) {
        List<Runnable> publications = new ArrayList<>();
        long targetLiveBytes = victim.segment.liveBytes - stepBytes;
        while (!victim.customers.isEmpty()) {
            Customer customer = victim.customers.element();
            if (victim.evacuatedCustomers.size() % PREFETCH_COUNT == 0 && storage.needsReadAhead()) {
                victim.customers.stream().limit(PREFETCH_COUNT).forEach(next -> startLoads(next, victim.segment.slot));
            }
            if (refersToSlot(customer, victim.segment.slot)) {
                try {
                    publications.add(evacuateCustomer(customer, victim, targetLiveBytes));
                } catch (CorruptDataException e) {
                    publications.add(() -> {
                        damage.markSegment(storage.log().getSegment(e.address));
                        damage.queueDescriptor(customer);
                        victim.digestsToFlush.add(customer.getDigest());
                    });
                    break;
                }
            }
            if (victim.segment.liveBytes <= targetLiveBytes) {
                // The customer may have more extents here, so the next step visits it again.
                break;
            }
            victim.customers.remove();
            victim.evacuatedCustomers.add(customer);
        }
        return () -> publications.forEach(Runnable::run);
    }

    /** Starts to load what the evacuation of a small customer reads. */
    private void startLoads(Customer customer, int slot) {
        if (refersToSlot(customer, slot)) {
            storage.startLoad(customer.descriptor);
            int firstIndex = Runs.findFirstInSlot(customer.extents, slot);
            if (Runs.sumBytes(customer.extents, firstIndex, customer.extents.length)
                    <= storage.settings().extentBytes()) {
                storage.startLoads(customer.extents, firstIndex);
            }
        }
    }

    /** Returns whether the customer's descriptor or a live extent is in the segment at {@code slot}. */
    private static boolean refersToSlot(Customer customer, int slot) {
        return containsSlot(customer.extents, slot)
                || (customer.descriptor != Address.NONE && Address.getSlot(customer.descriptor) == slot);
    }

    private static boolean containsSlot(long[] extents, int slot) {
        return Runs.findFirstInSlot(extents, slot) < extents.length;
    }

    /** Copies extents with their checksums, so corruption stays detectable. */
    private Runnable evacuateCustomer(Customer customer, Victim victim, long targetLiveBytes) {
        Segment segment = victim.segment;
        Descriptor descriptor = storage.salvageReader().readDescriptor(customer.descriptor);
        if (victim.dropsRemovals && descriptor.encodedHeader() == null) {
            segment.countDescriptor(customer.descriptor, -1);
            return () -> customer.descriptor = Address.NONE;
        }
        Runnable mergePublication =
                victim.mayMerge ? merger.tryMergeOutOfSlot(customer, descriptor, segment.slot) : null;
        storage.stepReader().releaseBlocks();
        if (mergePublication != null) {
            return mergePublication;
        }
        long[] extents = descriptor.extents();
        long[] moved = new long[extents.length];
        int movedCount = 0;
        boolean[] intact = {true};
        for (int extentIndex = 0; extentIndex < extents.length && segment.liveBytes > targetLiveBytes; extentIndex++) {
            long address = extents[extentIndex];
            if (Address.getSlot(address) == segment.slot) {
                extents[extentIndex] = storage.log()
                        .appendExtent(
                                descriptor.digest(),
                                descriptor.generation(),
                                Address.getLength(address),
                                Address.startsRun(address),
                                (target, offset) -> {
                                    storage.salvageReader().copyAddress(address, target, offset);
                                    intact[0] &= Extent.isIntact(target, offset, Address.getLength(address), true);
                                });
                segment.countExtent(address, -1);
                moved[movedCount++] = address;
            }
        }
        long[] replaced = Arrays.copyOf(moved, movedCount);
        customer.deadExtents = Runs.concatenate(customer.deadExtents, replaced);
        Runnable publication = storage.writeDescriptor(customer, descriptor, replaced);
        return intact[0]
                ? publication
                : () -> {
                    publication.run();
                    damage.markExtents(customer);
                };
    }

    private Runnable reclaimSegment(Victim victim, int stepBytes) {
        Segment segment = victim.segment;
        if (!victim.removed) {
            if (segment.liveEntryCount != 0) {
                throw new IllegalStateException(
                        "Segment " + segment.id + " has " + segment.liveEntryCount + " live entries after evacuation");
            }
            storage.log().removeSegment(segment);
            storage.log().commit();
            victim.removed = true;
            if (victim.staleRange != null && storage.files().needsStaleSpare()) {
                storage.files().recycleFile(segment.slot, victim.staleRange);
                return finishVictim(victim, victim.staleRange);
            }
        }
        DiskFile file = storage.files().getFile(segment.slot);
        long fromOffset = victim.zeroedBytes;
        long toOffset = Math.min(file.getSizeBytes(), fromOffset + stepBytes);
        storage.files().writeZeros(segment.slot, fromOffset, toOffset - fromOffset);
        victim.zeroedBytes = toOffset;
        if (toOffset == file.getSizeBytes()) {
            file.sync();
            storage.files().releaseFile(segment.slot);
            return finishVictim(victim, null);
        }
        return () -> {};
    }

    /** Removes the victim's extents from their customers, and adds them to {@code staleRange} unless they are zero. */
    private Runnable finishVictim(Victim victim, @Nullable StaleRange staleRange) {
        int slot = victim.segment.slot;
        for (Customer customer : victim.evacuatedCustomers) {
            for (long extent : customer.deadExtents) {
                if (staleRange != null && Address.getSlot(extent) == slot) {
                    staleRange.addExtent(customer.digestLow, extent);
                }
            }
            customer.deadExtents = Runs.removeSlot(customer.deadExtents, slot);
        }
        customersToUnpin.addAll(victim.evacuatedCustomers);
        current = null;
        return () -> damage.forgetSegment(victim.segment);
    }
}
