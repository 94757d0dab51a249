package io.domicile.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * A future for which the client's I/O threads cannot wait, nor for its dependent stages. A waiting I/O thread would
 * neither complete its calls nor time them out.
 */
class ClientFuture<T> extends CompletableFuture<T> {
    private final CallDispatcher dispatcher;

    ClientFuture(CallDispatcher dispatcher) {
        this.dispatcher = dispatcher;
    }

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        return new ClientFuture<>(dispatcher);
    }

    @Override
    public T join() {
        checkWaitingThread();
        return super.join();
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
        checkWaitingThread();
        return super.get();
    }

    @Override
    public T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
        checkWaitingThread();
        return super.get(timeout, unit);
    }

    private void checkWaitingThread() {
        if (!isDone() && dispatcher.isIoThread()) {
            throw new IllegalStateException("join() or get() on an I/O thread of the client would deadlock; use"
                    + " thenCompose or another executor. The request is not canceled");
        }
    }
}
