package io.domicile.protocol;

/** What the holder of a certificate may do, within the certificate's jurisdiction. */
public enum Role {
    /** Reads, writes, creates and re-homes. */
    APP,
    /** Also moves, erases and operates. */
    ADMIN,
    /** Replicates, and makes requests for HTTP callers after checking their role. */
    NODE
}
