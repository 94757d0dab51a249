package io.domicile.core.state;

import io.domicile.protocol.wire.Change;

/** Reads one customer in several steps, and follows the changes that are applied meanwhile. */
interface ChangeObserver {
    /** Runs before {@code change} is applied. It may close this observer. */
    void observe(Change change);

    /** Drops all contents. It is also called when the customer's records are replaced. */
    void close();

    /** Returns whether the customer's writes must be refused until the observer has caught up. */
    default boolean isFull() {
        return false;
    }
}
