package io.domicile.storage.disk;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs each task in one scheduler event and its completion in a later one, so that a crash can fall between them. */
final class SimulatedWorkQueue implements WorkQueue {
    private final String name;
    private final SimulatedDisk device;
    private final int processId;
    private final Executor completionExecutor;
    private final Consumer<Throwable> fatalErrorHandler;
    /** Each task returns its completion. The head stays in the queue until that has been dispatched. */
    private final Queue<Supplier<Runnable>> tasks = new ArrayDeque<>();

    private boolean stopped;

    SimulatedWorkQueue(
            String name, SimulatedDisk device, Executor completionExecutor, Consumer<Throwable> fatalErrorHandler) {
        this.name = name;
        this.device = device;
        this.processId = device.getProcessId();
        this.completionExecutor = completionExecutor;
        this.fatalErrorHandler = fatalErrorHandler;
    }

    @Override
    public <T> void submit(Supplier<T> task, Consumer<T> onCompleted) {
        tasks.add(() -> {
            T result = task.get();
            return () -> onCompleted.accept(result);
        });
        if (tasks.size() == 1) {
            device.scheduleTask(name, this::runNextTask);
        }
    }

    private void runNextTask() {
        if (!isRunning() || device.isQueueHung(name)) {
            return;
        }
        try {
            Runnable completion = device.runBackgroundTask(tasks.element());
            device.scheduleStep(() -> dispatchCompletion(completion));
        } catch (SimulatedDisk.CrashPoint crashPoint) {
            stopped = true;
            crashPoint.notifyListener();
        } catch (RuntimeException failure) {
            stopped = true;
            fatalErrorHandler.accept(failure);
        }
    }

    private void dispatchCompletion(Runnable completion) {
        if (!isRunning()) {
            return;
        }
        tasks.remove();
        if (!tasks.isEmpty()) {
            device.scheduleTask(name, this::runNextTask);
        }
        completionExecutor.execute(() -> {
            if (isRunning()) {
                completion.run();
            }
        });
    }

    private boolean isRunning() {
        return !stopped && processId == device.getProcessId();
    }

    @Override
    public void close() {
        stopped = true;
    }
}
