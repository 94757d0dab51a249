package io.domicile.core.backup;

import io.domicile.core.runtime.Floors;
import io.domicile.core.state.Customers;
import io.domicile.protocol.wire.BackupCustomer;
import io.domicile.protocol.wire.BackupMatch;

/** Evaluates the state of a customer that an agent has returned for a time. */
public final class BackupStates {
    private BackupStates() {}

    /** Returns whether the state is later than that time, and precedes the customer's first write. So it had no records then either. */
    public static boolean precedesFirstWrite(BackupCustomer customer) {
        return customer.getMatch() == BackupMatch.BACKUP_MATCH_LATER
                && (customer.getIsCreation() || Floors.isInitialVersion(customer.getVersion()));
    }

    /**
     * Returns whether the history ends before that time, and the nodes have written the customer since its end. They have no
     * writes of a customer whom a recovery has lost or forgotten. {@code customer} is a first part.
     */
    public static boolean mayLackWrites(BackupCustomer customer) {
        return customer.getMatch() == BackupMatch.BACKUP_MATCH_EARLIER
                && Customers.isResident(customer.getHeader())
                && customer.getIncarnation() >= customer.getPartitionIncarnation()
                && customer.getVersion() != customer.getHeader().getVersion();
    }
}
