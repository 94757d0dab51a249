package io.domicile.testing.harness;

import io.domicile.testing.harness.RunLog.Check;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Threads of a run. An exception in one is a violation. */
final class TaskGroup {
    /** The body of a thread. */
    interface Task {
        void run() throws Exception;
    }

    private final RunLog log;
    private final Set<Thread> threads = ConcurrentHashMap.newKeySet();
    private volatile boolean isCancelled;

    TaskGroup(RunLog log) {
        this.log = log;
    }

    /** Starts a thread. Its name says what it waits for if it does not end, and the task may change it. */
    Thread startTask(String name, Task task) {
        Thread thread = Thread.ofPlatform().daemon().name(name).unstarted(() -> {
            try {
                task.run();
            } catch (Exception e) {
                if (!isCancelled) {
                    log.reportViolation(
                            Check.UNEXPECTED_ERROR,
                            name + " threw " + e + " at "
                                    + Arrays.stream(e.getStackTrace()).limit(6).toList());
                }
            } finally {
                threads.remove(Thread.currentThread());
            }
        });
        threads.add(thread);
        thread.start();
        return thread;
    }

    /** Waits for all threads, those started meanwhile included. Reports and interrupts any that outlast the timeout. */
    void joinAll(Duration timeout) throws InterruptedException {
        long startNanos = System.nanoTime();
        for (List<Thread> running = List.copyOf(threads); !running.isEmpty(); running = List.copyOf(threads)) {
            if (!running.getFirst().join(timeout.minusNanos(System.nanoTime() - startNanos))) {
                isCancelled = true;
                for (Thread thread : threads) {
                    log.reportViolation(
                            Check.LIVENESS, "not finished after " + timeout.toSeconds() + " s: " + thread.getName());
                    thread.interrupt();
                }
                return;
            }
        }
    }
}
