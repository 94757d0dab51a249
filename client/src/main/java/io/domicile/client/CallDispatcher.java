package io.domicile.client;

import io.domicile.client.internal.Call;

/** Runs calls on the I/O threads. Thread-safe. */
interface CallDispatcher extends AutoCloseable {
    /** Starts {@code call}. Calls with equal {@code routingIndex} share a thread, its caches and its connections. */
    void dispatchCall(int routingIndex, Call call);

    boolean isIoThread();

    @Override
    void close();
}
