package io.domicile.server.metrics;

/** A part of a write's time in a node. docs/monitoring.md describes each one. */
public enum WriteStage {
    EVALUATION,
    LOG_WAIT,
    LOG_WRITE,
    LOG_SYNC,
    LOG_NOTIFICATION,
    UNTIL_RESPONSE
}
