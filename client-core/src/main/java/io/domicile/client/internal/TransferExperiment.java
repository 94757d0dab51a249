package io.domicile.client.internal;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Timer;
import java.util.TimerTask;

/**
 * Switches between the designs of journal/client-transfers.md during one run, by the letters in the file that the property
 * {@code domicile.transferModeFile} names. All are off without it, and serve only that comparison.
 */
final class TransferExperiment {
    static volatile boolean relaysThroughOwnRegion;
    static volatile boolean connectsPerNode;
    static volatile long frameIntervalNanos;

    static {
        String file = System.getProperty("domicile.transferModeFile");
        if (file != null) {
            new Timer(true)
                    .schedule(
                            new TimerTask() {
                                @Override
                                public void run() {
                                    readMode(Path.of(file));
                                }
                            },
                            0,
                            20);
        }
    }

    private TransferExperiment() {}

    private static void readMode(Path file) {
        try {
            String mode = Files.readString(file);
            relaysThroughOwnRegion = mode.contains("R");
            connectsPerNode = mode.contains("N");
            frameIntervalNanos = mode.contains("1") ? 1_000_000 : mode.contains("2") ? 2_000_000 : 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
