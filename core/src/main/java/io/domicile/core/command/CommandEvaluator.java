package io.domicile.core.command;

import io.domicile.core.routing.OwnedCustomer;
import io.domicile.protocol.codec.RequestView;

/** Computes the response and the change of the commands of one {@link CommandSpec.Family}. It neither proposes nor responds. */
@FunctionalInterface
public interface CommandEvaluator {
    /** Completes the empty {@code evaluation} for an admitted {@code request}, and returns it. An exception discards it. */
    Evaluation evaluate(OwnedCustomer customer, RequestView request, Evaluation evaluation);

    /** Makes the reads that {@link #evaluate} will probably make, so that the store can tell which blocks it must load first. */
    default void tryReads(RequestView request) {}
}
