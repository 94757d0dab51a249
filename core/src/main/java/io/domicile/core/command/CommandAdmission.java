package io.domicile.core.command;

import static io.domicile.core.command.Blocker.ABSENT;
import static io.domicile.core.command.Blocker.FROZEN;
import static io.domicile.core.command.Blocker.LOCKED_FOR_READS;
import static io.domicile.core.command.Blocker.LOCKED_FOR_WRITES;
import static io.domicile.core.command.Blocker.LOST;
import static io.domicile.core.command.Blocker.OPEN_TRANSACTIONS;
import static io.domicile.core.command.Blocker.OVERDUE_WRITE;
import static io.domicile.core.command.Blocker.PREPARED;
import static io.domicile.core.command.Blocker.QUARANTINED;
import static io.domicile.core.command.Blocker.REPAIR_PENDING;
import static io.domicile.core.command.Blocker.ROLLBACK_NOT_SEARCHED;
import static io.domicile.core.command.Blocker.ROLLED_BACK;
import static io.domicile.core.command.Blocker.ROLLED_BACK_AND_LOCKED;
import static io.domicile.core.command.Blocker.SEARCH_PENDING;
import static io.domicile.core.command.Blocker.UNUSED_ID;
import static io.domicile.core.command.Blocker.VERSION_LIMIT;

import io.domicile.core.customer.AdmissionContext;
import io.domicile.core.state.Customers;
import io.domicile.core.state.LossMarks;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.Residence;
import io.domicile.protocol.wire.Scan;
import org.jspecify.annotations.Nullable;

/** Compares the state of a customer with the {@link Blocker}s of a command. */
public final class CommandAdmission {
    private CommandAdmission() {}

    /**
     * Returns the state that keeps {@code request} from running, or null.
     *
     * @param isSearchPending a recovery of the jurisdiction has not finished its search for partial transactions
     */
    public static @Nullable Blocker findBlocker(
            CommandSpec spec, RequestView request, AdmissionContext customer, boolean isSearchPending) {
        int commandMask = spec.getBlockerMask(customer.hasLostRecords());
        // The catalog takes part in no transaction across customers, and the search needs it.
        int mask = commandMask & readAppliedState(request, customer, isSearchPending && !request.isForCatalog());
        return mask != 0 ? Blocker.getFirst(mask) : findPendingBlocker(customer, commandMask);
    }

    private static int readAppliedState(RequestView request, AdmissionContext customer, boolean awaitsSearch) {
        Placement placement = customer.getPlacement();
        boolean isResident = Customers.isResident(placement);
        int mask = awaitsSearch ? SEARCH_PENDING.getMask() : 0;
        if (!isResident) {
            mask |= classifyAbsence(customer).getMask();
        }
        if (customer.hasDamagedRecords() && !customer.hasLostRecords()) {
            mask |= REPAIR_PENDING.getMask();
        }
        if (Quarantine.isQuarantined(placement) && !isQuarantineExport(request, customer)) {
            mask |= QUARANTINED.getMask();
        }
        if (LossMarks.needsAcceptance(placement)) {
            if (awaitsSearch) {
                mask |= ROLLBACK_NOT_SEARCHED.getMask();
            } else if (isResident && !customer.isLockedForWrites()) {
                mask |= ROLLED_BACK.getMask();
            } else if (isResident && !customer.hasLostRecords()) {
                mask |= ROLLED_BACK_AND_LOCKED.getMask();
            }
        }
        return mask;
    }

    /** Most of these states need a lookup among the proposals, so it reads only those in {@code commandMask}. */
    private static @Nullable Blocker findPendingBlocker(AdmissionContext customer, int commandMask) {
        Placement placement = customer.getPlacement();
        if (Customers.isResident(placement)) {
            if (contains(commandMask, LOCKED_FOR_READS) && customer.isLockedForReads()) {
                return LOCKED_FOR_READS;
            } else if (contains(commandMask, OVERDUE_WRITE) && customer.hasOverdueWrite()) {
                return OVERDUE_WRITE;
            } else if (contains(commandMask, LOCKED_FOR_WRITES) && customer.isLockedForWrites()) {
                return LOCKED_FOR_WRITES;
            } else if (contains(commandMask, OPEN_TRANSACTIONS)
                    // The intent and the decisions of a customer with lost records cannot be completed.
                    && !customer.hasLostRecords()
                    && !customer.tryDrainTransactions()) {
                return OPEN_TRANSACTIONS;
            } else if (contains(commandMask, FROZEN) && placement.getResidence() == Residence.RESIDENCE_FROZEN) {
                return FROZEN;
            }
        }
        return contains(commandMask, VERSION_LIMIT) && customer.isAtVersionLimit() ? VERSION_LIMIT : null;
    }

    private static boolean contains(int mask, Blocker blocker) {
        return (mask & blocker.getMask()) != 0;
    }

    private static Blocker classifyAbsence(AdmissionContext customer) {
        if (customer.getPlacement().getResidence() == Residence.RESIDENCE_PREPARED) {
            return PREPARED;
        }
        return !customer.hasHeader() ? UNUSED_ID : customer.getPlacement().getLost() ? LOST : ABSENT;
    }

    /** Returns whether {@code request} is a scan that asks for the records of the quarantined {@code customer}, and may have them. */
    private static boolean isQuarantineExport(RequestView request, AdmissionContext customer) {
        if (!request.hasScan()) {
            return false;
        }
        Scan scan = request.toMessage().getScan();
        return (scan.getReadsUnfinishedRestore() && customer.hasResumableRestore())
                || (scan.getAllowsGap()
                        && !Quarantine.getReasons(customer.getPlacement())
                                .contains(QuarantineReason.QUARANTINE_REASON_UNFINISHED_RESTORE));
    }
}
