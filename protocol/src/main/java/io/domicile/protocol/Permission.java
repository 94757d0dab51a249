package io.domicile.protocol;

/** A class of requests. Each request and endpoint needs one, and {@link Role} lists who has it. */
public enum Permission {
    /** Health checks and metrics. */
    MONITOR,
    /** A connection of the client protocol, whose handshake reveals the topology and the cluster secret. */
    CONNECT,
    /** Locating customers, and the maps, residence filters and leases that a client routes by. */
    LOCATE,
    /** Reading records. */
    READ_DATA,
    /** Also writing records, and creating customers. */
    ACCESS_DATA,
    /** Re-homing a customer by a command. */
    REHOME,
    /** Replacing the records of a customer, reading backups, and adding and removing their agents. */
    RESTORE_DATA,
    /** Listing customers. The entries have ids only with {@link #READ_FEED}. */
    LIST_DIGESTS,
    /** Listing customers, and reading their changes. */
    READ_FEED,
    /** Reading the feed with headers and system records, and confirming erasures, as a backup agent. */
    BACK_UP,
    /** Moves, erasure, reading the catalog, the console and the operator's commands. None may carry contents. */
    OPERATE,
    /** Writing the catalog's records, which bypasses the validation and the audit log of the admin API. */
    WRITE_CATALOG
}
