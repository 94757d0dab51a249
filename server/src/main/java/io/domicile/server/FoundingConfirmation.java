package io.domicile.server;

import io.domicile.storage.directory.OperatorConfirmation;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes a shard's refusal to found the jurisdiction to the operator, and the answer back, without file I/O on the shard's thread. */
final class FoundingConfirmation {
    private static final Logger LOG = LoggerFactory.getLogger(FoundingConfirmation.class);

    private final OperatorConfirmation files;
    private volatile boolean isRequested;
    private volatile boolean isConfirmed;
    private boolean hasLoggedRefusal;

    FoundingConfirmation(OperatorConfirmation files) {
        this.files = files;
    }

    /** Returns whether the operator has confirmed. Any thread may call it. */
    boolean requestConfirmation() {
        isRequested = true;
        return isConfirmed;
    }

    /** Records a requested refusal, and reads the answer. One thread calls it periodically. */
    void pollFiles() {
        if (!isRequested || isConfirmed) {
            return;
        }
        try {
            files.recordRefusal();
            isConfirmed = files.isConfirmed();
        } catch (IOException | UncheckedIOException e) {
            LOG.warn("Cannot check {}, and will retry: {}", files.getConfirmationPath(), e.toString());
            return;
        }
        if (isConfirmed) {
            LOG.warn("Founding the jurisdiction, as confirmed by {}", files.getConfirmationPath());
        } else if (!hasLoggedRefusal) {
            hasLoggedRefusal = true;
            LOG.error(
                    "Cannot found the jurisdiction: the other nodes cannot prove that it never had data. If it"
                            + " has ever served, restore its disks and run 'region recover'. If not, run 'touch {}'",
                    files.getConfirmationPath());
        }
    }
}
