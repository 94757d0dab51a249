package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Environment.require;

import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.MoveState;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Checks that markers stay inside the allowed jurisdictions, and that a finished move leaves none behind. */
final class ResidencyChecker implements PlacementTracker.MoveListener {
    private final Environment environment;
    private final List<Customer> customers;
    private final List<PlacementTracker> trackers;
    private final List<Device> devices;
    private final List<Device> backupDevices = new ArrayList<>();

    /** {@code devices} lists every disk that any node has had, and grows during the run. */
    ResidencyChecker(
            Environment environment, List<Customer> customers, List<PlacementTracker> trackers, List<Device> devices) {
        this.environment = environment;
        this.customers = customers;
        this.trackers = trackers;
        this.devices = devices;
    }

    /**
     * Checks a frame or a client message. An id is not contents, and a request to create a customer takes it to the
     * issuer wherever the customer lives, so ids may travel inside the issuer.
     */
    void checkMessage(Machine from, Machine to, String text) {
        int customerMask = Markers.findCustomers(text, true);
        for (; customerMask != 0; customerMask &= customerMask - 1) {
            Customer customer = customers.get(Integer.numberOfTrailingZeros(customerMask));
            require(
                    isAllowed(customer, to.jurisdiction)
                            || (from.jurisdiction == customer.issuer()
                                    && to.jurisdiction == customer.issuer()
                                    && (Markers.findCustomers(text, false) & customer.getMask()) == 0),
                    Invariant.RESIDENCY,
                    () -> "a message from " + from + " to " + to + " holds a marker of " + describeCustomer(customer));
        }
    }

    void addBackupDevice(Device device) {
        backupDevices.add(device);
    }

    void checkDiskWrite(Device device, String text) {
        // The checksum of a sector that cuts a marker can spell the index of a nonexistent customer.
        int customerMask = Markers.findCustomers(text, true) & ((1 << customers.size()) - 1);
        device.writtenCustomerMask |= customerMask;
        device.heldCustomerMask |= customerMask & ~device.restoredReplicaMask;
        for (customerMask &= ~device.restoredCustomerMask; customerMask != 0; customerMask &= customerMask - 1) {
            Customer customer = customers.get(Integer.numberOfTrailingZeros(customerMask));
            require(
                    isAllowed(customer, device.machine.jurisdiction),
                    Invariant.RESIDENCY,
                    () -> "a write to " + device + " holds a marker of " + describeCustomer(customer));
        }
    }

    /** Notes which erasures a restore of {@code device} may undo. Only the final check covers those. */
    void observeRestore(Device device) {
        int jurisdiction = device.machine.jurisdiction;
        for (PlacementTracker tracker : trackers) {
            for (TrackedMove move : tracker.getMoves()) {
                if ((TrackedMove.isCommitted(move.state) && move.source == jurisdiction)
                        || (TrackedMove.isAborted(move.state) && move.destination == jurisdiction)) {
                    device.restoredCustomerMask |= move.customer.getMask();
                }
            }
        }
    }

    @Override
    public void observeMove(TrackedMove move, Move record, Machine machine) {
        if (!TrackedMove.isFinished(move.state)) {
            return;
        }
        Customer customer = move.customer;
        PlacementTracker tracker = trackers.get(customer.index());
        int allowedMask = tracker.getAllowedMask();
        if (move.state == MoveState.MOVE_STATE_DONE) {
            // Earlier attempts are accounted for too, whatever their state.
            int laterMask = TrackedMove.getJurisdictionMask(move.destination);
            for (TrackedMove other : tracker.getMoves()) {
                laterMask |= other.attempt > move.attempt ? other.getParticipantMask() : 0;
            }
            allowedMask &= laterMask;
        }
        for (Device device : listAllDevices()) {
            if ((device.restoredCustomerMask & customer.getMask()) == 0) {
                require(
                        !holdsForbiddenCopy(device, customer, allowedMask),
                        Invariant.ERASURE,
                        () -> device + " holds a marker in " + device.listFilesWithMarker(customer) + " at the end of "
                                + move + "; all moves: " + tracker.getMoves());
            }
        }
        environment.addCount("erasures_verified", 1);
    }

    /** Describes a copy outside the allowed jurisdictions, on restored disks too. Returns null if there is none. */
    String findForbiddenCopy() {
        for (Customer customer : customers) {
            PlacementTracker tracker = trackers.get(customer.index());
            for (Device device : listAllDevices()) {
                boolean mayKeepHistory = backupDevices.contains(device)
                        && tracker.awaitsOperator()
                        && tracker.mayAwaitBackupAbroad(device.machine.jurisdiction);
                if (!mayKeepHistory
                        && holdsForbiddenCopy(
                                device,
                                customer,
                                tracker.hasLostHistory() ? tracker.getHomeMask() : tracker.getAllowedMask())) {
                    return device + " holds in " + device.listFilesWithMarker(customer) + " a marker of "
                            + describeCustomer(customer);
                }
            }
        }
        return null;
    }

    private List<Device> listAllDevices() {
        return Stream.concat(devices.stream(), backupDevices.stream()).toList();
    }

    private static boolean holdsForbiddenCopy(Device device, Customer customer, int allowedMask) {
        return (allowedMask & (1 << device.machine.jurisdiction)) == 0
                && !device.retired
                && device.containsMarker(customer);
    }

    private boolean isAllowed(Customer customer, int jurisdiction) {
        return (trackers.get(customer.index()).getAllowedMask() & (1 << jurisdiction)) != 0;
    }

    private String describeCustomer(Customer customer) {
        return customer + " after " + trackers.get(customer.index()).getMoves();
    }
}
