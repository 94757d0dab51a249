package io.domicile.storage.segment.job;

import io.domicile.storage.schedule.BackgroundWork;
import org.jspecify.annotations.Nullable;

/** A source of background steps. */
public interface Job {
    /** A bounded piece of blocking work. */
    interface Step {
        /** Does nothing. It lets a job continue its work on the shard's thread after other work. */
        Step EMPTY = () -> () -> {};

        /** Runs in the background, and returns the action that publishes its result on the shard's thread. */
        Runnable execute();
    }

    BackgroundWork getKind();

    /** Plans about {@code stepBytes} of work, on the shard's thread while no step is in progress. Returns null if there is nothing to do now. */
    @Nullable
    Step planStep(int stepBytes);

    /** Returns whether no other job may run until this one's next step. */
    default boolean isExclusive() {
        return false;
    }
}
