package io.domicile.testing.simulation;

import io.domicile.protocol.Topology;
import io.domicile.storage.disk.SimulatedDisk;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A disk that a node has or once had, and which customers' markers were written to it. */
final class Device {
    /** The damage that a store repairs by itself. */
    enum FooterDamage {
        FLIPPED_BIT,
        CORRUPT_RANGE,
        UNREADABLE_SECTOR
    }

    private static final int FOOTER_TAIL_BYTES = 80;
    private static final int CORRUPT_RANGE_BYTES = SimulatedDisk.Settings.DEFAULT.sectorBytes();

    final Machine machine;
    final SimulatedDisk disk;
    long diskId;

    /** The customers whose markers were ever written. A byte search can skip the others. */
    int writtenCustomerMask;

    /** The customers whose erased data a restore may have brought back, which no erasure can have known. */
    int restoredCustomerMask;

    /** The customers that were written since the disk was last released from their partition. */
    int heldCustomerMask;

    /** The customers of the replicas that had left the disk when it was restored. */
    int restoredReplicaMask;

    /** The customers on the originals from which this disk was restored. An original has the same disk id. */
    int originalCustomerMask;

    /** {@code backup seed} has written to it. */
    boolean isSeeded;

    /** The operator has not destroyed the last of those originals yet. */
    boolean hasLiveOriginal;

    /** Identifies the paths and devices of the files, or is 0 if they never change. */
    long locationId;

    /** The maps that are durable on the disk, or else those in the node's configuration. */
    Topology topology;

    /** An operator has attested that the disk is destroyed. */
    boolean retired;

    /** The disk ids under which an operator has attested that all former disks of this node are destroyed. */
    final Set<Long> retiredPlaceholderIds = new TreeSet<>();

    /** Those of {@link #retiredPlaceholderIds} that were attested after the destruction of this disk. */
    final Set<Long> coveringPlaceholderIds = new TreeSet<>();

    /** The shards whose store files a fault has replaced, until a start finds their store undamaged. */
    final BitSet incompleteStores = new BitSet();

    boolean wasEverDistrusted;
    boolean corrupted;
    boolean syncFailurePending;
    boolean hasFailedSync;
    boolean hasTransientReadErrors;

    Device(Machine machine, long diskId, SimulatedDisk disk, Topology topology) {
        this.topology = topology;
        this.machine = machine;
        this.diskId = diskId;
        this.disk = disk;
    }

    boolean isInFirstLineage() {
        return !wasEverDistrusted;
    }

    boolean containsMarker(Customer customer) {
        return Markers.hasMarkers(customer.index())
                && (writtenCustomerMask & customer.getMask()) != 0
                && disk.containsBytes(Markers.getSearchPattern(customer.index()));
    }

    /** Lists the files that show a marker now. Deleted files and bytes with an unsynced overwrite are not among them. */
    List<String> listFilesWithMarker(Customer customer) {
        return disk.listPaths().stream()
                .filter(path -> (Markers.findCustomers(readFile(path), true) & customer.getMask()) != 0)
                .toList();
    }

    /** Damages the oldest footer entries of a store segment. Returns false if no segment has a footer. */
    boolean damageFooter(RandomGenerator random, FooterDamage damage) {
        List<String> paths = disk.listPaths().stream()
                .filter(path -> path.startsWith("store-")
                        && path.contains("/segment-")
                        && disk.getFileSizeBytes(path) > FOOTER_TAIL_BYTES + CORRUPT_RANGE_BYTES)
                .filter(path -> !readFile(path).endsWith("\0".repeat(FOOTER_TAIL_BYTES)))
                .toList();
        if (paths.isEmpty()) {
            return false;
        }
        String path = Draws.drawElement(random, paths);
        int offset = disk.getFileSizeBytes(path) - 1 - random.nextInt(FOOTER_TAIL_BYTES);
        switch (damage) {
            case FLIPPED_BIT -> disk.corruptBit(path, offset);
            case CORRUPT_RANGE ->
                IntStream.range(0, CORRUPT_RANGE_BYTES).forEach(index -> disk.corruptBit(path, offset - index));
            case UNREADABLE_SECTOR -> disk.makeSectorUnreadable(path, offset);
        }
        return true;
    }

    /** Flips a bit before each of the customer's markers in the store, so that the byte search still finds them. */
    void corruptRecords(Customer customer) {
        corruptText(Markers.createContentsMarker(customer.index()));
    }

    /** Flips a bit just before each occurrence of {@code marker} in the stores. */
    void corruptText(String marker) {
        for (String path : disk.listPaths()) {
            String bytes = path.startsWith("store-") ? readFile(path) : "";
            for (int offset = bytes.indexOf(marker, 1); offset >= 0; offset = bytes.indexOf(marker, offset + 1)) {
                disk.corruptBit(path, offset - 1);
            }
        }
    }

    String readFile(String path) {
        return new String(disk.copyRawBytes(path), StandardCharsets.ISO_8859_1);
    }

    @Override
    public String toString() {
        return "disk " + diskId + " of " + machine;
    }
}
