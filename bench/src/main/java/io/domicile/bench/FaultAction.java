package io.domicile.bench;

import com.fasterxml.jackson.annotation.JsonProperty;

/** What a step of the fault timeline does to the processes of its target. */
public enum FaultAction {
    /** Suspends the processes, so that their connections stay open and silent. */
    @JsonProperty("pause")
    PAUSE,
    @JsonProperty("resume")
    RESUME,
    /** Ends the processes without a shutdown, also if they are paused. */
    @JsonProperty("kill")
    KILL,
    /** Kills the processes, destroys their data and retires their disks, so that a restart rebuilds them. */
    @JsonProperty("wipe")
    WIPE,
    /** Starts the processes again, also if they are down. */
    @JsonProperty("restart")
    RESTART
}
