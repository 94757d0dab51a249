package io.domicile.storage.disk;

import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * A read has a persistent media error, so at least one block of the requested range is lost. Unlike other I/O failures, this is
 * damage that the caller can repair, since a {@link DiskFile#write} makes the block readable again.
 */
public final class UnreadableRangeException extends UncheckedIOException {
    private static final long serialVersionUID = 1;

    UnreadableRangeException(String path, long offset, int lengthBytes, IOException cause) {
        super(
                "Cannot read " + lengthBytes + " bytes at offset " + offset + " of " + path + ": " + cause.getMessage(),
                cause);
    }
}
