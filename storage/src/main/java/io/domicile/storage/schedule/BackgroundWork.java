package io.domicile.storage.schedule;

/** A kind of background work, with the share of the time that it gets however busy the shard is. */
public enum BackgroundWork {
    PURGE(0.5),
    MOVE(0.3),
    IMPORT(0.5),
    CHECKPOINT(0.05),
    LOG_TRUNCATION(0.05),
    CLEANING(0.02),
    RUN_MERGE(0.1),
    SCRUB(0.05);

    private final double minShare;

    BackgroundWork(double minShare) {
        this.minShare = minShare;
    }

    double getMinShare() {
        return minShare;
    }
}
