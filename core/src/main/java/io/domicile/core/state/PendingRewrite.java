package io.domicile.core.state;

import io.domicile.storage.RecordStore;

/** The copy of a customer's live records that the commit of a purge will install. */
public interface PendingRewrite extends ChangeObserver {
    /** Returns whether it has begun an import, of which the store allows one per customer. */
    boolean hasStarted();

    boolean isComplete();

    /** Ends a rewrite that {@link #isComplete}, and returns its import. */
    RecordStore.Import takeImport();
}
