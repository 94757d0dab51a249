package io.domicile.testing.harness;

import java.io.IOException;

/** A blocking action that runs while a fault or a membership change is in effect. */
interface FaultStep {
    void run() throws IOException, InterruptedException;
}
