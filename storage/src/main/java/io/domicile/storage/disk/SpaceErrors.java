package io.domicile.storage.disk;

import java.io.IOException;

/** Recognizes a full volume. */
public final class SpaceErrors {
    private SpaceErrors() {}

    /** Returns whether the JDK threw {@code failure} for ENOSPC or EDQUOT. */
    public static boolean isOutOfSpace(IOException failure) {
        return Errno.ENOSPC.isCauseOf(failure) || Errno.EDQUOT.isCauseOf(failure);
    }
}
