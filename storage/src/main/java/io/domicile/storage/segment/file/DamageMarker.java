package io.domicile.storage.segment.file;

import io.domicile.storage.disk.Disk;

/** An empty file whose presence makes an open verify all live data and report damage. */
public final class DamageMarker {
    public static final String NAME = "damaged";

    private final Disk disk;
    private boolean present;

    public DamageMarker(Disk disk, boolean present) {
        this.disk = disk;
        this.present = present;
    }

    public boolean isPresent() {
        return present;
    }

    public void create() {
        if (!present) {
            if (!disk.allocateFile(NAME, 0)) {
                throw new IllegalStateException("The record store is damaged, and the disk is too full to record it");
            }
            disk.syncDirectory();
            present = true;
        }
    }

    public void remove() {
        if (present) {
            disk.deleteFile(NAME);
            disk.syncDirectory();
            present = false;
        }
    }
}
