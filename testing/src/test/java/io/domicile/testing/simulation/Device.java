package io.domicile.testing.simulation;

import io.domicile.storage.disk.SimulatedDisk;

/** A disk that a node has or once had, and which customers' markers were written to it. */
final class Device {
    final Machine machine;
    final long diskId;
    final SimulatedDisk disk;

    /** The customers whose markers were ever written. A byte search can skip the others. */
    int writtenCustomerMask;

    /** The customers whose erased data a restore may have brought back, which no erasure can have known. */
    int restoredCustomerMask;

    /** An operator has attested that the disk is destroyed. */
    boolean retired;

    boolean corrupted;
    boolean syncFailurePending;

    Device(Machine machine, long diskId, SimulatedDisk disk) {
        this.machine = machine;
        this.diskId = diskId;
        this.disk = disk;
    }

    boolean containsMarker(Customer customer) {
        return (writtenCustomerMask & customer.getMask()) != 0
                && disk.containsBytes(Markers.getSearchPattern(customer.index()));
    }

    @Override
    public String toString() {
        return "disk " + diskId + " of " + machine;
    }
}
