package io.domicile.storage.segment;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.DiskFile;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Rebuilds the index from the committed footers, and overwrites whatever was written after the last commit. */
final class Recovery {
    /** The state of an opened store. */
    record Result(
            Storage storage,
            CustomerIndex index,
            HeaderCache headerCache,
            ChangeBuffer buffer,
            NavigableSet<Digest> unfinishedMoves,
            List<Cleaner.Victim> damagedVictims) {}

    private final Storage storage;
    private final SegmentFiles files;
    private final SegmentLog log;
    private final DamageMarker damageMarker;
    private final long purgedSegmentId;
    private final CustomerIndex index = new CustomerIndex();
    private final HeaderCache headerCache;
    private final ChangeBuffer buffer;
    private final NavigableSet<Digest> unfinishedMoves = new TreeSet<>();
    private final List<Cleaner.Victim> damagedVictims = new ArrayList<>();
    private @Nullable Customer lastCustomer;

    private Recovery(Storage storage, DamageMarker damageMarker, long purgedSegmentId) {
        this.storage = storage;
        this.files = storage.files();
        this.log = storage.log();
        this.headerCache = new HeaderCache(storage.settings());
        this.buffer = new ChangeBuffer(storage.settings());
        this.damageMarker = damageMarker;
        this.purgedSegmentId = purgedSegmentId;
    }

    static Result recoverStore(
            Disk disk, SegmentStoreSettings settings, SegmentFiles files, DamageMarker damageMarker) {
        List<String> fileNames = disk.listFiles();
        NavigableSet<Integer> slots = new TreeSet<>();
        fileNames.forEach(name -> slots.add(SegmentFiles.parseSlot(name)));
        slots.remove(-1);
        ManifestFiles manifestFiles = new ManifestFiles(disk);
        Manifest manifest = manifestFiles.recoverManifest(fileNames);
        if (manifest == null) {
            manifest = Manifest.EMPTY;
            if (!slots.isEmpty()) {
                damageMarker.create();
            }
        }
        SegmentLog log = new SegmentLog(files, manifestFiles, manifest, settings.segmentBytes());
        DiskSpace space = new DiskSpace(disk, files, settings.segmentBytes());
        Storage storage = new Storage(
                settings,
                files,
                log,
                space,
                new ExtentReader(files, new ExtentSource(files), settings),
                new ExtentSource(files));
        Recovery recovery = new Recovery(storage, damageMarker, manifest.purgedSegmentId());
        recovery.openSegments(disk, slots);
        recovery.rebuildIndex();
        space.measureSpace();
        damageMarker.allowRemoval();
        return new Result(
                storage,
                recovery.index,
                recovery.headerCache,
                recovery.buffer,
                recovery.unfinishedMoves,
                recovery.damagedVictims);
    }

    private void openSegments(Disk disk, NavigableSet<Integer> unlistedSlots) {
        for (Segment segment : List.copyOf(log.getSegments())) {
            if (unlistedSlots.contains(segment.slot) && getFileSize(disk, segment.slot) >= segment.sizeBytes) {
                files.openFile(segment.slot, segment.id);
                unlistedSlots.remove(segment.slot);
            } else {
                damageMarker.create();
                log.removeSegment(segment);
            }
        }
        log.commit();
        for (int slot : unlistedSlots) {
            files.clearRange(slot, 0, files.openFile(slot, 0).getSizeBytes());
            files.releaseFile(slot);
        }
    }

    private static long getFileSize(Disk disk, int slot) {
        try (DiskFile file = disk.openFile(SegmentFiles.getFileName(slot))) {
            return file.getSizeBytes();
        }
    }

    private void rebuildIndex() {
        for (Segment segment : List.copyOf(log.getSegments()).reversed()) {
            byte[] footer = files.readFooter(segment);
            if (!FooterEntry.parseFooter(footer, segment.id, entry -> loadEntry(segment, entry))) {
                damageMarker.create();
                damagedVictims.add(new Cleaner.Victim(segment, List.of()));
            } else if (segment.id == log.getHeadId()) {
                files.clearRange(segment.slot, segment.dataEnd, segment.footerStart);
                log.resumeHead(segment);
            }
        }
        if (damageMarker.isPresent()) {
            ExtentReader reader = storage.createStepReader();
            index.visitFrom(Digest.MIN, customer -> {
                inspectCustomer(customer, reader);
                return true;
            });
        }
    }

    /** Entries arrive newest first, so the first descriptor of a customer is its state and precedes its extents. */
    private void loadEntry(Segment segment, FooterEntry entry) {
        segment.entryCount++;
        Digest digest = entry.getDigest();
        Customer customer = lastCustomer;
        if (customer == null || !customer.getDigest().equals(digest)) {
            customer = index.findOrAdd(digest);
            lastCustomer = customer;
        }
        if (entry.getKind() == FooterEntry.KIND_DESCRIPTOR) {
            if (customer.descriptor == Address.NONE) {
                loadDescriptor(customer, segment, entry);
            }
        } else if (!Runs.containsAddress(customer.extents, entry.getExtentAddress())) {
            customer.deadExtents = Runs.concatenate(customer.deadExtents, new long[] {entry.getExtentAddress()});
            if (mayAwaitErasure(customer)) {
                buffer.queueErasure(customer);
            }
        }
    }

    private boolean mayAwaitErasure(Customer customer) {
        if (customer.descriptor == Address.NONE) {
            // The extent is newer than any descriptor, so it is of an import or merge that never finished.
            return true;
        }
        // A purge zeroes dead extents of the present generation too, and a crash may have left those torn.
        boolean fenced = customer.everRemoved || customer.generation != 0;
        return fenced && log.getSegment(customer.descriptor).id >= purgedSegmentId;
    }

    private void loadDescriptor(Customer customer, Segment segment, FooterEntry entry) {
        customer.descriptor =
                Address.pack(false, segment.slot, segment.footerStart + entry.getOffset(), entry.getLengthBytes());
        segment.countDescriptor(customer.descriptor, 1);
        Descriptor descriptor = Descriptor.decode(entry);
        customer.everRemoved = descriptor.everRemoved();
        CustomerHeader header = descriptor.header();
        if (header == null) {
            return;
        }
        for (long extent : descriptor.extents()) {
            Segment extentSegment = log.findSegment(extent);
            // A segment that is newer than the descriptor has reused the slot of the one that the descriptor names.
            if (extentSegment == null || extentSegment.id > segment.id) {
                damageMarker.create();
                dropCustomer(customer);
                return;
            }
        }
        for (long extent : descriptor.extents()) {
            log.getSegment(extent).countExtent(extent, 1);
        }
        headerCache.putHeader(customer, header);
        customer.extents = descriptor.extents();
        customer.shadowedBytes = descriptor.shadowedBytes();
        if (header.getHasUnfinishedMoves()) {
            unfinishedMoves.add(descriptor.digest());
        }
    }

    /** Drops the customer unless all its live bytes are intact, and lists it with the damaged segments that it uses. */
    private void inspectCustomer(Customer customer, ExtentReader reader) {
        if (!isIntact(customer, reader)) {
            log.retireExtents(customer, customer.extents);
            dropCustomer(customer);
        }
        if (customer.pending != null) {
            // The cleaner must not copy the descriptor of a dropped customer.
            log.getSegment(customer.descriptor).countDescriptor(customer.descriptor, -1);
            customer.descriptor = Address.NONE;
        }
        for (Cleaner.Victim victim : damagedVictims) {
            customer.deadExtents = Runs.removeSlot(customer.deadExtents, victim.segment.slot);
            if (Cleaner.refersToSlot(customer, victim.segment.slot)) {
                victim.digests.add(customer.getDigest());
            }
        }
    }

    private static boolean isIntact(Customer customer, ExtentReader reader) {
        try {
            for (long address : customer.extents) {
                Extent extent = reader.getExtent(address);
                if (!extent.getDigest().equals(customer.getDigest())) {
                    return false;
                }
                for (int blockIndex = 0; blockIndex < extent.getBlockCount(); blockIndex++) {
                    reader.readBlock(address, extent, blockIndex);
                }
            }
            return true;
        } catch (CorruptDataException e) {
            return false;
        }
    }

    /** The next checkpoint writes a descriptor without a header, so that the older descriptors stay superseded. */
    private void dropCustomer(Customer customer) {
        customer.present = false;
        customer.everRemoved = true;
        customer.extents = Runs.EMPTY;
        unfinishedMoves.remove(customer.getDigest());
        buffer.setPending(buffer.createChanges(customer, 0, true));
        buffer.queueErasure(customer);
    }
}
