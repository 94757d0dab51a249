package io.domicile.storage.segment;

import io.domicile.storage.disk.Disk;

/** An empty file whose presence makes an open verify all live data and report damage. Any thread may set it. */
final class DamageMarker {
    static final String NAME = "damaged";

    private final Disk disk;
    private boolean present;
    /** A read met corruption that no recovery has handled yet. */
    private boolean permanent;

    DamageMarker(Disk disk, boolean present) {
        this.disk = disk;
        this.present = present;
    }

    synchronized boolean isPresent() {
        return present;
    }

    /** Creates the marker, which {@link #remove} then keeps until {@link #allowRemoval}. */
    synchronized void create() {
        permanent = true;
        if (!present) {
            if (!disk.allocateFile(NAME, 0)) {
                throw new IllegalStateException("The record store is damaged, and the disk is too full to record it");
            }
            disk.syncDirectory();
            present = true;
        }
    }

    /** Declares that recovery has dropped everything that was corrupt. */
    synchronized void allowRemoval() {
        permanent = false;
    }

    synchronized void remove() {
        if (present && !permanent) {
            disk.deleteFile(NAME);
            disk.syncDirectory();
            present = false;
        }
    }
}
