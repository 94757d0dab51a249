package io.domicile.storage;

/**
 * A {@linkplain RecordStore#setNonBlocking non-blocking} read would have waited for the device. It has changed nothing, and
 * the next {@link RecordStore#loadRecords} loads what it missed.
 */
public final class NotLoadedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public NotLoadedException() {
        super(null, null, false, false);
    }
}
