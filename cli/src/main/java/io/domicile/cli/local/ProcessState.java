package io.domicile.cli.local;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The state of a node's operating system process. */
public enum ProcessState {
    RUNNING,
    /** Stopped by SIGSTOP. */
    PAUSED,
    DOWN;

    @JsonValue
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
