package io.domicile.server;

import io.domicile.server.metrics.Logging;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops the process after an error that leaves a shard's state unknown. A restart recovers from the disk. */
public final class FatalErrors {
    /** EX_SOFTWARE of sysexits.h. */
    static final int EXIT_STATUS = 70;

    private static final Logger LOG = LoggerFactory.getLogger(FatalErrors.class);

    private FatalErrors() {}

    /** Never returns. It skips the shutdown hooks, which would call into the failed shard. */
    public static void haltProcess(Throwable error) {
        try {
            LOG.error(
                    "Stopping after a fatal error; check the disk and restart the node: {}",
                    Logging.describeWithoutContents(error));
            Logging.closeLog();
        } finally {
            Runtime.getRuntime().halt(EXIT_STATUS);
        }
    }
}
