package io.domicile.storage.segment;

import io.domicile.storage.disk.Disk;
import io.domicile.storage.disk.DiskFile;
import io.domicile.storage.segment.file.DamageMarker;
import io.domicile.storage.segment.file.DiskSpace;
import io.domicile.storage.segment.file.ManifestFiles;
import io.domicile.storage.segment.file.SalvageReader;
import io.domicile.storage.segment.file.SegmentFiles;
import io.domicile.storage.segment.file.SegmentLog;
import io.domicile.storage.segment.format.Address;
import io.domicile.storage.segment.format.EncodedRecord;
import io.domicile.storage.segment.format.Extent;
import io.domicile.storage.segment.format.ExtentBuilder;
import io.domicile.storage.segment.format.FooterEntry;
import io.domicile.storage.segment.format.FooterParity;
import io.domicile.storage.segment.format.Manifest;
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
import io.domicile.storage.segment.job.DeletionRetention;
import io.domicile.storage.segment.job.MergeCandidates;
import io.domicile.storage.segment.job.Storage;
import io.domicile.storage.segment.run.ExtentReader;
import io.domicile.storage.segment.run.ExtentSource;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/** Rebuilds the index from the committed footers, and overwrites whatever was written after the last commit. */
final class StoreRecovery {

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
    private final CustomerIndex index;
    private final Result result;

    private StoreRecovery(Storage storage, DamageMarker damageMarker) {
        this.storage = storage;
        this.files = storage.files();
        this.log = storage.log();
        this.index = storage.index();
        this.damageMarker = damageMarker;
        HeaderCache headerCache = new HeaderCache(storage.settings(), index);
        ChangeBuffer buffer = new ChangeBuffer(storage.settings(), index);
        result = new Result(
                storage,
                headerCache,
                buffer,
                new MergeCandidates(storage.settings(), index),
                new DamageTracker(index, storage.salvageReader(), headerCache, buffer));
    }

    static Result recoverStore(
            Disk disk,
            SegmentStoreSettings settings,
            CustomerIndex index,
            SegmentFiles files,
            DamageMarker damageMarker,
            LongSupplier nanoClock,
            boolean isCopy,
            Executor executor) {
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
        StoreRecovery recovery = new StoreRecovery(storage, damageMarker);
        recovery.openSegments(disk, slots);
        CompletableFuture<Void> clearing = CompletableFuture.runAsync(() -> files.clearFiles(slots), executor);
        try {
            if (!clearing.isCompletedExceptionally()) {
                recovery.rebuildIndex(isCopy, manifest.purgedSegmentId(), executor);
            }
        } finally {
            // A failed open closes the files.
            FooterReadAhead.awaitResult(clearing);
        }
        space.setCustomerCount(index.getEntryCount());
        // The number of customers decides how many of the unlisted files stay as spares.
        slots.forEach(slot -> files.releaseFile(slot, settings.segmentBytes()));
        space.measureSpace();

        return recovery.result;
    }

    /** See {@link SegmentStore#findMissingFile}. */
    static Optional<String> findMissingFile(Disk disk, boolean mayBeNew) {
        List<String> fileNames = disk.listFiles();
        Manifest manifest = new ManifestFiles(disk).readManifest(fileNames);
        if (manifest == null) {
            return mayBeNew && fileNames.stream().allMatch(name -> SegmentFiles.parseSlot(name) == -1)
                    ? Optional.empty()
                    : Optional.of(ManifestFiles.NAMES.getFirst());
        }
        return manifest.segments().stream()
                .filter(segment -> !fileNames.contains(SegmentFiles.getFileName(segment.slot))
                        || getFileSize(disk, segment.slot) < segment.sizeBytes)
                .map(segment -> SegmentFiles.getFileName(segment.slot))
                .findFirst();
    }

    /** Removes the slots of the listed segments from {@code unlistedSlots}, and opens the files of all. */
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
        unlistedSlots.forEach(slot -> files.openFile(slot, null));
    }

    private static long getFileSize(Disk disk, int slot) {
        try (DiskFile file = disk.openFile(SegmentFiles.getFileName(slot))) {
            return file.getSizeBytes();
        }
    }

    private void rebuildIndex(boolean isCopy, long purgedSegmentId, Executor executor) {
        IndexLoader loader = new IndexLoader(result, damageMarker, purgedSegmentId);
        List<Segment> segments = List.copyOf(log.getSegments()).reversed();
        FooterReadAhead footers = new FooterReadAhead(storage.salvageReader(), segments, executor);
        FooterParity parity = segments.isEmpty()
                ? null
                : storage.salvageReader().readParity(segments.getFirst(), SalvageReader.Source.PAGE_CACHE);
        index.beginLoading(parity == null ? 0 : parity.getIndexDepth(), executor);
        for (FooterReadAhead.Footer footer = footers.takeFooter(); footer != null; footer = footers.takeFooter()) {
            Segment segment = footer.segment();
            FooterEntry.Integrity integrity = loader.loadFooter(footer);
            if (integrity == FooterEntry.Integrity.ENTRIES_LOST) {
                damageMarker.create();
            }
            if (integrity != FooterEntry.Integrity.INTACT) {
                result.damage().markSegment(segment);
            } else if (segment.id == log.getHeadId()) {
                files.clearRange(segment.slot, segment.dataEnd, segment.footerStart);

                if (parity != null) {
                    log.resumeHead(segment, parity);
                }
            } else if (isCopy) {
                // The file may have been read before its stale range was zeroed.
                files.clearRange(segment.slot, segment.dataEnd, segment.footerStart);
            }
        }
        index.endLoading();
        log.setIndexDepth(index.getTypicalDepth());
        if (damageMarker.isPresent()) {
            new DigestCursor(index, List.of(DigestRange.ALL))
                    .forEachRemaining(digest -> inspectCustomer(index.findOrAdd(digest.high(), digest.low())));
        }
    }

    /** A customer whose newest descriptor is lost has an older one, whose extents an erasure may have overwritten. */
    private void inspectCustomer(Customer customer) {
        if (customer.pending != null) {
            // The cleaner must not copy a descriptor that names a missing segment.
            log.getSegment(customer.descriptor).countDescriptor(customer.descriptor, -1);
            customer.descriptor = Address.NONE;
        } else if (!Arrays.stream(customer.extents).allMatch(address -> isIntact(address, customer))) {
            result.damage().markCustomer(customer);
        }
    }

    private boolean isIntact(long address, Customer customer) {
        byte[] bytes = storage.salvageReader().readAddress(address).bytes();
        return Extent.isIntact(bytes, 0, bytes.length, true)
                && new Extent(bytes).getDigest().equals(customer.getDigest());
    }
}
