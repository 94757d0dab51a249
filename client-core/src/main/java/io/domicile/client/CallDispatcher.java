package io.domicile.client;

import io.domicile.client.internal.Call;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.Future;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Spreads calls over the I/O threads, and owns their lifetime. Thread-safe. The simulator has a subclass. */
class CallDispatcher implements AutoCloseable {
    private static final long CLOSE_TIMEOUT_SECONDS = 5;

    private final IoWorker[] workers;
    private final @Nullable EventLoopGroup ownedGroup;
    private final Runnable closeAction;
    private final AtomicBoolean isClosed = new AtomicBoolean();

    /** Creates a dispatcher that shuts down {@code ownedGroup}, if any, and runs {@code closeAction} when it is closed. */
    CallDispatcher(List<IoWorker> workers, @Nullable EventLoopGroup ownedGroup, Runnable closeAction) {
        this.closeAction = closeAction;
        this.workers = workers.toArray(IoWorker[]::new);
        this.ownedGroup = ownedGroup;
    }

    /** Starts {@code call}. Calls with equal {@code routingIndex} share a thread, its caches and its connections. */
    void dispatchCall(int routingIndex, Call call) {
        workers[routingIndex % workers.length].submitCall(call);
    }

    int getMaxOutstandingCount() {
        return Stream.of(workers).mapToInt(IoWorker::getMaxOutstandingCount).sum();
    }

    boolean isIoThread() {
        return Stream.of(workers).anyMatch(IoWorker::isCurrentThread);
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // The threads are daemons, and have no work left.
    public void close() {
        if (isClosed.getAndSet(true)) {
            return;
        }
        closeAction.run();
        List<? extends Future<?>> closing =
                Stream.of(workers).map(IoWorker::close).toList();
        if (!isIoThread()) {
            closing.forEach(future -> future.awaitUninterruptibly(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS));
        }
        if (ownedGroup != null) {
            ownedGroup.shutdownGracefully(0, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        }
    }
}
