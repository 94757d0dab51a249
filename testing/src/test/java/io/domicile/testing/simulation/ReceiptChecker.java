package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Environment.require;

import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.wire.ErasureStatement;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.Receipt;
import io.domicile.protocol.wire.ReceiptHolder;
import io.domicile.protocol.wire.Signed;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks that a receipt accounts for every disk of the source that held the customer when the move committed. */
final class ReceiptChecker implements PlacementTracker.MoveListener {
    private final List<Device> devices;
    private final Map<TrackedMove, List<Device>> holdersByMove = new HashMap<>();
    private final Map<TrackedMove, List<Device>> copiesByMove = new HashMap<>();

    /** {@code devices} lists every disk that any node has had, and grows during the run. */
    ReceiptChecker(List<Device> devices) {
        this.devices = devices;
    }

    @Override
    public void observeMove(TrackedMove move, Move record, Machine machine) {
        if (TrackedMove.isCommitted(move.state)) {
            holdersByMove.computeIfAbsent(move, this::listHolders);
            copiesByMove.computeIfAbsent(move, this::listCopies);
        }
        if (move.state == MoveState.MOVE_STATE_DONE) {
            checkReceipt(move, record.getReceipt());
        }
    }

    /** Notes that a disk has verifiably erased the customer's whole partition, so receipts may omit it. */
    void observeRelease(Device device, Customer customer) {
        device.heldCustomerMask &= ~customer.getMask();
        holdersByMove.replaceAll((move, holders) -> move.customer == customer
                ? holders.stream().filter(holder -> holder != device).toList()
                : holders);
    }

    void checkReceipt(TrackedMove move, Signed signedReceipt) {
        try {
            Receipt receipt = Receipt.parseFrom(signedReceipt.getBody());
            String moveId = new MoveId(move.customer.digest(), move.attempt).toString();
            require(receipt.getMoveId().equals(moveId), Invariant.RECEIPT, () -> move + " has no receipt of its own");
            for (Device device : holdersByMove.get(move)) {
                require(
                        receipt.getHoldersList().stream()
                                .anyMatch(holder -> isSameDisk(holder, device)
                                        || (device.coveringPlaceholderIds.contains(holder.getDiskId())
                                                && isPlaceholder(holder, device))),
                        Invariant.RECEIPT,
                        () -> "the receipt of " + move + " omits " + device);
            }
            for (Device copy : copiesByMove.get(move)) {
                require(
                        receipt.getHoldersList().stream().anyMatch(holder -> isPlaceholder(holder, copy)),
                        Invariant.RECEIPT,
                        () -> "the receipt of " + move + " omits the original of " + copy);
            }
            long signingRegionCount = devices.stream()
                    .filter(device -> receipt.getHoldersList().stream()
                            .anyMatch(holder -> holder.hasStatement() && isSameDisk(holder, device)))
                    .map(device -> device.machine.region)
                    .distinct()
                    .count();
            require(
                    signingRegionCount >= 2,
                    Invariant.RECEIPT,
                    () -> "the receipt of " + move + " has statements from " + signingRegionCount + " regions");
            for (ReceiptHolder holder : receipt.getHoldersList()) {
                require(
                        holder.getRetired()
                                ? holder.getBackup()
                                        || devices.stream()
                                                .anyMatch(device -> (device.retired && isSameDisk(holder, device))
                                                        || isPlaceholder(holder, device))
                                : hasOwnStatement(holder, moveId) || hasOwnRelease(holder),
                        Invariant.RECEIPT,
                        () -> "the receipt of " + move + " has neither a statement nor an attestation for disk "
                                + holder.getDiskId() + " of " + holder.getNode());
            }
        } catch (InvalidProtocolBufferException e) {
            throw new InvariantViolation(Invariant.RECEIPT, "the receipt of " + move + " is malformed: " + e);
        }
    }

    private List<Device> listHolders(TrackedMove move) {
        return devices.stream()
                .filter(device -> device.machine.jurisdiction == move.source
                        && (device.heldCustomerMask & move.customer.getMask()) != 0)
                .toList();
    }

    private List<Device> listCopies(TrackedMove move) {
        return devices.stream()
                .filter(device -> device.machine.jurisdiction == move.source
                        && (device.originalCustomerMask & move.customer.getMask()) != 0)
                .toList();
    }

    /** The simulated signer's certificate is the node's name. */
    private static boolean hasOwnStatement(ReceiptHolder holder, String moveId) throws InvalidProtocolBufferException {
        ErasureStatement statement =
                ErasureStatement.parseFrom(holder.getStatement().getBody());
        return statement.getMoveId().equals(moveId)
                && statement.getNode().equals(holder.getNode())
                && statement.getDiskId() == holder.getDiskId()
                && holder.getStatement().getCertificate().toStringUtf8().equals(holder.getNode());
    }

    /** A receipt lists a release only for a disk that does not overwrite in place. */
    private boolean hasOwnRelease(ReceiptHolder holder) {
        return holder.getRelease().getCertificate().toStringUtf8().equals(holder.getNode())
                && devices.stream()
                        .anyMatch(device ->
                                isSameDisk(holder, device) && !device.machine.signer.volume.getOverwritesInPlace());
    }

    private static boolean isSameDisk(ReceiptHolder holder, Device device) {
        return holder.getNode().equals(device.machine.name) && holder.getDiskId() == device.diskId;
    }

    /** Returns whether {@code holder} is the operator's attestation for all lost disks of the node of {@code device}. */
    private static boolean isPlaceholder(ReceiptHolder holder, Device device) {
        return holder.getRetired()
                && holder.getNode().equals(device.machine.name)
                && device.retiredPlaceholderIds.contains(holder.getDiskId());
    }
}
