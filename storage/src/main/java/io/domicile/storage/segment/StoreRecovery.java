package io.domicile.storage.segment;

import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.ProtoReader;
import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.DiskFile;
import io.domicile.storage.segment.file.DamageMarker;
import io.domicile.storage.segment.file.DiskSpace;
import io.domicile.storage.segment.file.ManifestFiles;
import io.domicile.storage.segment.file.SalvageReader;
import io.domicile.storage.segment.file.SegmentFiles;
import io.domicile.storage.segment.file.SegmentLog;
import io.domicile.storage.segment.format.Address;
import io.domicile.storage.segment.format.Descriptor;
import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.format.Extent;
import io.domicile.storage.segment.format.ExtentBuilder;
import io.domicile.storage.segment.format.FooterEntry;
import io.domicile.storage.segment.format.FooterParity;
import io.domicile.storage.segment.format.Manifest;
import io.domicile.storage.segment.format.Runs;
import io.domicile.storage.segment.format.Segment;
import io.domicile.storage.segment.format.SegmentStoreSettings;
import io.domicile.storage.segment.index.ChangeBuffer;
import io.domicile.storage.segment.index.Customer;
import io.domicile.storage.segment.index.CustomerIndex;
import io.domicile.storage.segment.index.DamageTracker;
import io.domicile.storage.segment.index.DigestCursor;
import io.domicile.storage.segment.index.DigestRange;
import io.domicile.storage.segment.index.HeaderCache;
import io.domicile.storage.segment.index.PendingErasures;
import io.domicile.storage.segment.index.PlacementDecoder;
import io.domicile.storage.segment.job.DeletionRetention;
import io.domicile.storage.segment.job.MergeCandidates;
import io.domicile.storage.segment.job.Storage;
import io.domicile.storage.segment.run.ExtentReader;
import io.domicile.storage.segment.run.ExtentSource;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Rebuilds the index from the committed footers, and overwrites whatever was written after the last commit. */
final class StoreRecovery {
    private static final int PREFETCH_COUNT = 128;

    /** The state of an opened store. */
    record Result(
            Storage storage,
            HeaderCache headerCache,
            ChangeBuffer buffer,
            MergeCandidates mergeCandidates,
            DamageTracker damage) {}

    /** Below the size from which a decoded record shares its array. */
    private static final int SHARD_BLOCK_BUFFER_BYTES = EncodedRecord.MIN_SHARED_BYTES - 1;

    private final Storage storage;
    private final SegmentFiles files;
    private final SegmentLog log;
    private final DamageMarker damageMarker;
    private final long purgedSegmentId;
    private final CustomerIndex index;
    private final HeaderCache headerCache;
    private final ChangeBuffer buffer;
    private final MergeCandidates mergeCandidates;
    private final DamageTracker damage;
    private final PlacementDecoder placementDecoder = new PlacementDecoder();
    private final HeaderView header = new HeaderView();
    private final ProtoReader headerReader = new ProtoReader();
    private final LongArrayList prefetchedDigestHighs = new LongArrayList();

    private StoreRecovery(Storage storage, DamageMarker damageMarker, long purgedSegmentId) {
        this.storage = storage;
        this.files = storage.files();
        this.log = storage.log();
        this.index = storage.index();
        this.headerCache = new HeaderCache(storage.settings(), index);
        this.mergeCandidates = new MergeCandidates(storage.settings(), index);
        this.buffer = new ChangeBuffer(storage.settings(), index);
        this.damage = new DamageTracker(index, storage.salvageReader(), headerCache, buffer);
        this.damageMarker = damageMarker;
        this.purgedSegmentId = purgedSegmentId;
    }

    static Result recoverStore(
            Disk disk,
            SegmentStoreSettings settings,
            CustomerIndex index,
            SegmentFiles files,
            DamageMarker damageMarker,
            LongSupplier nanoClock,
            boolean isCopy) {
        List<String> fileNames = disk.listFiles();
        NavigableSet<Integer> slots = new TreeSet<>();
        fileNames.forEach(name -> slots.add(SegmentFiles.parseSlot(name)));
        slots.remove(-1);
        ManifestFiles manifestFiles = new ManifestFiles(disk);
        Manifest manifest = manifestFiles.recoverManifest(fileNames, isCopy);
        if (manifest == null) {
            manifest = Manifest.EMPTY;
            if (!slots.isEmpty()) {
                damageMarker.create();
            }
        }
        SegmentLog log = new SegmentLog(files, manifestFiles, manifest, settings.segmentBytes());
        DiskSpace space = new DiskSpace(disk, files, settings.segmentBytes(), nanoClock);
        Storage storage = new Storage(
                settings,
                index,
                new PendingErasures(index, settings.stepCustomers()),
                files,
                new SalvageReader(files, disk.getBlockBytes()),
                log,
                space,
                new ExtentReader(
                        new ExtentSource(files), settings, Math.min(settings.stepBytes(), SHARD_BLOCK_BUFFER_BYTES)),
                new ExtentReader(new ExtentSource(files), settings, settings.stepBytes()),
                new ExtentBuilder(settings.blockBytes()),
                new DeletionRetention());
        StoreRecovery recovery = new StoreRecovery(storage, damageMarker, manifest.purgedSegmentId());
        recovery.openSegments(disk, slots);
        recovery.rebuildIndex(isCopy);
        space.setCustomerCount(index.getEntryCount());
        // The number of customers decides how many of the unlisted files stay as spares.
        slots.forEach(slot -> files.releaseFile(slot, settings.segmentBytes()));
        space.measureSpace();

        return new Result(storage, recovery.headerCache, recovery.buffer, recovery.mergeCandidates, recovery.damage);
    }

    /** Removes the slots of the listed segments from {@code unlistedSlots}, and zeroes the files of the others. */
    private void openSegments(Disk disk, NavigableSet<Integer> unlistedSlots) {
        for (Segment segment : List.copyOf(log.getSegments())) {
            if (unlistedSlots.contains(segment.slot) && getFileSize(disk, segment.slot) >= segment.sizeBytes) {
                files.openFile(segment.slot, segment);
                unlistedSlots.remove(segment.slot);
            } else {
                damageMarker.create();
                log.removeSegment(segment);
            }
        }
        if (!log.lacksManifestCopy()) {
            log.commit();
        }
        for (int slot : unlistedSlots) {
            files.clearRange(slot, 0, files.openFile(slot, null).getSizeBytes());
        }
    }

    private static long getFileSize(Disk disk, int slot) {
        try (DiskFile file = disk.openFile(SegmentFiles.getFileName(slot))) {
            return file.getSizeBytes();
        }
    }

    private void rebuildIndex(boolean isCopy) {
        for (Segment segment : List.copyOf(log.getSegments()).reversed()) {
            List<FooterEntry> entries = new ArrayList<>();
            FooterEntry.Integrity integrity = storage.salvageReader()
                    .readFooter(segment, SalvageReader.Source.PAGE_CACHE, entry -> {
                        entries.add(entry);
                        if (entries.size() == PREFETCH_COUNT) {
                            loadEntries(segment, entries);
                            entries.clear();
                        }
                    });
            loadEntries(segment, entries);
            if (integrity == FooterEntry.Integrity.ENTRIES_LOST) {
                damageMarker.create();
            }
            if (integrity != FooterEntry.Integrity.INTACT) {
                damage.markSegment(segment);
            } else if (segment.id == log.getHeadId()) {
                files.clearRange(segment.slot, segment.dataEnd, segment.footerStart);
                FooterParity parity = storage.salvageReader().readParity(segment, SalvageReader.Source.PAGE_CACHE);
                if (parity != null) {
                    log.resumeHead(segment, parity);
                }
            } else if (isCopy) {
                // The file may have been read before its stale range was zeroed.
                files.clearRange(segment.slot, segment.dataEnd, segment.footerStart);
            }
        }
        if (damageMarker.isPresent()) {
            new DigestCursor(index, List.of(DigestRange.ALL))
                    .forEachRemaining(digest -> inspectCustomer(index.findOrAdd(digest.high(), digest.low())));
        }
    }

    private void loadEntries(Segment segment, List<FooterEntry> entries) {
        prefetchedDigestHighs.clear();
        for (FooterEntry entry : entries) {
            long digestHigh = entry.getDigest().high();
            if (prefetchedDigestHighs.isEmpty() || prefetchedDigestHighs.topLong() != digestHigh) {
                prefetchedDigestHighs.add(digestHigh);
            }
        }
        index.prefetchEntries(prefetchedDigestHighs);
        segment.entryCount += entries.size();
        Customer customer = null;
        for (FooterEntry entry : entries) {
            customer = loadEntry(segment, entry, customer);
        }
    }

    /**
     * Entries arrive newest first, so the first descriptor of a customer is its state and precedes its extents.
     *
     * @param lastLoaded the result of the previous call, which saves most extents a lookup
     */
    private @Nullable Customer loadEntry(Segment segment, FooterEntry entry, @Nullable Customer lastLoaded) {
        Digest digest = entry.getDigest();
        boolean isDescriptor = entry.getKind() == FooterEntry.KIND_DESCRIPTOR;
        if (isDescriptor && index.hasDescriptor(digest)) {
            return lastLoaded;
        }
        Customer customer =
                lastLoaded != null && lastLoaded.digestHigh == digest.high() && lastLoaded.digestLow == digest.low()
                        ? lastLoaded
                        : index.findOrAdd(digest.high(), digest.low());
        if (isDescriptor) {
            loadDescriptor(customer, segment, entry);
        } else if (!Runs.containsAddress(customer.extents, entry.getExtentAddress())) {
            customer.deadExtents = Runs.concatenate(customer.deadExtents, new long[] {entry.getExtentAddress()});
            if (mayAwaitErasure(customer)) {
                storage.erasures().addCustomer(customer);
            }
        }
        return customer;
    }

    private boolean mayAwaitErasure(Customer customer) {
        if (customer.descriptor == Address.NONE) {
            // The extent is newer than any descriptor, so it is of an import or merge that never finished.
            return true;
        }
        // A purge zeroes dead extents of the present generation too, and a crash may have left those torn.
        return customer.isFenced() && log.getSegment(customer.descriptor).id >= purgedSegmentId;
    }

    private void loadDescriptor(Customer customer, Segment segment, FooterEntry entry) {
        customer.descriptor =
                Address.pack(false, segment.slot, segment.footerStart + entry.getOffset(), entry.getLengthBytes());
        segment.countDescriptor(customer.descriptor, 1);
        Descriptor descriptor = Descriptor.decode(entry);
        customer.setEverRemoved(descriptor.everRemoved());
        if (descriptor.encodedHeader() == null) {
            return;
        }
        header.clear().mergeFields(headerReader.wrap(descriptor.encodedHeader()), placementDecoder);
        if (hasAllSegments(descriptor.extents(), segment)) {
            customer.extents = descriptor.extents();
            customer.setShadowedBytes(descriptor.shadowedBytes());
            log.addShadowedBytes(customer.getShadowedBytes());
            customer.setDeltaFloorSequence(descriptor.deltaFloorSequence());
            for (long extent : customer.extents) {
                log.getSegment(extent).countExtent(extent, 1);
            }
            if (descriptor.damaged()) {
                damage.setDamaged(customer, descriptor.mayLackChanges());
            }
        } else {
            damageMarker.create();
            buffer.setPending(buffer.createChanges(customer, header.getGeneration(), true));
            buffer.queueCustomer(customer);
            storage.erasures().addCustomer(customer);
            damage.setDamaged(customer, /* mayLackChanges= */ true);
        }
        headerCache.putHeader(customer, header);
        mergeCandidates.considerCustomer(customer);
    }

    /** A segment that is newer than the descriptor's has reused the slot of the one that the descriptor names. */
    private boolean hasAllSegments(long[] extents, Segment descriptorSegment) {
        for (long extent : extents) {
            Segment extentSegment = log.findSegment(extent);
            if (extentSegment == null || extentSegment.id > descriptorSegment.id) {
                return false;
            }
        }
        return true;
    }

    /** A customer whose newest descriptor is lost has an older one, whose extents an erasure may have overwritten. */
    private void inspectCustomer(Customer customer) {
        if (customer.pending != null) {
            // The cleaner must not copy a descriptor that names a missing segment.
            log.getSegment(customer.descriptor).countDescriptor(customer.descriptor, -1);
            customer.descriptor = Address.NONE;
        } else if (!Arrays.stream(customer.extents).allMatch(address -> isIntact(address, customer))) {
            damage.markCustomer(customer);
        }
    }

    private boolean isIntact(long address, Customer customer) {
        byte[] bytes = storage.salvageReader().readAddress(address).bytes();
        return Extent.isIntact(bytes, 0, bytes.length, true)
                && new Extent(bytes).getDigest().equals(customer.getDigest());
    }
}
