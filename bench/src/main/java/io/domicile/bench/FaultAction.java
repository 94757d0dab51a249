package io.domicile.bench;

import com.fasterxml.jackson.annotation.JsonProperty;

/** What a step of the fault timeline does to its target. */
public enum FaultAction {
    /** Suspends the processes, so that their connections stay open and silent. */
    @JsonProperty("pause")
    PAUSE,
    /** Suspends the processes for 150 of every 250 ms, until the next action on them. */
    @JsonProperty("slow")
    SLOW,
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
    RESTART,
    /** Adds a node to a region. */
    @JsonProperty("add_node")
    ADD_NODE,
    /** Starts to move the replicas of a node to the other nodes of its region. */
    @JsonProperty("drain")
    DRAIN;

    /** Returns whether this is an operator's change of the map, during which every node keeps running. */
    public boolean changesMembership() {
        return this == ADD_NODE || this == DRAIN;
    }
}
