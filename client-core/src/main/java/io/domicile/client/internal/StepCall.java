package io.domicile.client.internal;

import java.util.function.BiConsumer;

/** A call that is one of several consecutive steps, whose timeout counts from the start of the first. */
class StepCall extends Call {
    private final BiConsumer<Call, ResponseView> listener;

    /** {@code firstStartNanos} is a reading of the core's clock. */
    StepCall(long firstStartNanos, BiConsumer<Call, ResponseView> listener) {
        this.listener = listener;
        startNanos = firstStartNanos;
    }

    @Override
    protected final void complete(ResponseView response) {
        listener.accept(this, response);
    }
}
