package io.domicile.core.state;

/** Learns the fate of a proposal. It must not propose. */
public interface Completion {
    Completion IGNORE = committed -> {};

    /** Called once. If not {@code committed}, the leader has stepped down and the outcome is unknown. */
    void complete(boolean committed);
}
