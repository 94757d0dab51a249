package io.domicile.storage;

import org.jspecify.annotations.Nullable;

/** The records of a customer were read, and the store has marked that customer as damaged. The store stays usable. */
public final class DamagedCustomerException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public DamagedCustomerException() {
        this(null);
    }

    /** {@code cause} is null unless this read found the damage. */
    public DamagedCustomerException(@Nullable Throwable cause) {
        super("This replica's records of the customer are damaged", cause);
    }
}
