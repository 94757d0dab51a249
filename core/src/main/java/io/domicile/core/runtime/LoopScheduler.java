package io.domicile.core.runtime;

import io.domicile.core.time.LocalClock;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Divides the time of a shard's loop between its background tasks. After the requests of a cycle, each {@link WorkClass}
 * runs for its share of the time since the previous cycle. Unused time expires, so no burst builds up, and an excess is
 * owed by the next cycles. The classes then divide the cycle's spare time by their shares. Within a class, the tasks
 * run round-robin.
 */
public final class LoopScheduler {
    /** The least that a step is charged. It bounds a slice where the clock stands still, as in the simulator. */
    static final long MIN_STEP_NANOS = 5_000;

    /** A longer cycle earns no further time, so a slice after a pause is bounded too. */
    static final long MAX_CYCLE_NANOS = 4_000_000;

    /** The longest wait after a step that exceeded its class's time, which a pause of the process may have caused. */
    static final long MAX_WAIT_NANOS = 50_000_000;

    /** The share of a class at its debt limit. */
    static final double DEBT_LIMIT_SHARE = 0.5;

    private static final int MAX_WOKEN_TASK_COUNT = 64;

    /** One unit of a task's work, which should take about 100 microseconds at most. */
    @FunctionalInterface
    public interface Step {
        /** Returns whether another step can make progress at once. Otherwise the task sleeps until it is woken. */
        boolean runStep();
    }

    /** A series of steps. A sleeping task without a timer is not referenced by the scheduler. */
    public final class Task {
        private final long id = taskCount++;
        private final Step step;
        private final String name;
        private Account account;
        private boolean isReady;
        private boolean hasTimer;
        private long dueMillis;

        private Task(WorkClass workClass, Step step) {
            this.step = step;
            name = step.getClass().getNestHost().getSimpleName();
            account = getAccount(workClass);
        }

        /** Queues the task, unless it is queued already, and cancels its timer. */
        public void wakeTask() {
            cancelTimer();
            if (!isReady) {
                isReady = true;
                readyCount++;
                account.readyTasks.add(this);
            }
        }

        /**
         * Wakes the task at the first tick from {@code newDueMillis} on, unless another of its steps starts before. It
         * replaces an earlier timer.
         */
        public void wakeTaskAt(long newDueMillis) {
            cancelTimer();
            hasTimer = true;
            dueMillis = newDueMillis;
            timers.add(this);
        }

        /** Removes the task from its queue and cancels its timer. It can be woken again. */
        public void cancelTask() {
            cancelTimer();
            dequeueTask();
        }

        public void setWorkClass(WorkClass workClass) {
            Account newAccount = getAccount(workClass);
            if (isReady && !newAccount.equals(account)) {
                account.readyTasks.remove(this);
                newAccount.readyTasks.add(this);
            }
            account = newAccount;
        }

        private void dequeueTask() {
            if (isReady) {
                isReady = false;
                readyCount--;
                account.readyTasks.remove(this);
            }
        }

        private void cancelTimer() {
            if (hasTimer) {
                hasTimer = false;
                timers.remove(this);
            }
        }
    }

    private static final class Account {
        final LinkedHashSet<Task> readyTasks = new LinkedHashSet<>();
        double share;
        long creditNanos;
        boolean hasBacklog;

        /** The spare time that the class has used, divided by its share. The class with the least is next. */
        double virtualNanos;

        Account(WorkClass workClass) {
            share = workClass.getMinShare();
        }
    }

    private final LocalClock clock;
    private final Counters counters;
    private final Account[] accounts =
            Stream.of(WorkClass.values()).map(Account::new).toArray(Account[]::new);
    private final TreeSet<Task> timers =
            new TreeSet<>(Comparator.<Task>comparingLong(task -> task.dueMillis).thenComparingLong(task -> task.id));
    private Consumer<String> stepListener = _ -> {};
    private long taskCount;
    private int readyCount;
    private boolean mayHaveDueTimers;
    private int stepCostFactor;
    private long previousSliceNanos;
    private double virtualNanos;

    public LoopScheduler(LocalClock clock, Counters counters) {
        this.clock = clock;
        this.counters = counters;
    }

    /** After each step, {@code listener} receives the name of the class that has created its task. */
    public void setStepListener(Consumer<String> listener) {
        stepListener = listener;
    }

    /** Returns a sleeping task. */
    public Task createTask(WorkClass workClass, Step step) {
        return new Task(workClass, step);
    }

    /** Returns an executor that runs each action as one step, in order. Its caller bounds the waiting actions. */
    public Consumer<Runnable> createExecutor(WorkClass workClass) {
        Queue<Runnable> actions = new ArrayDeque<>();
        Task task = createTask(workClass, () -> {
            actions.remove().run();
            return !actions.isEmpty();
        });
        return action -> {
            actions.add(action);
            task.wakeTask();
        };
    }

    /** Sets how far a class is behind: from 0, where it gets its minimum share, to 1, where it gets half of the loop. */
    public void setDebt(WorkClass workClass, double debt) {
        double minShare = workClass.getMinShare();
        getAccount(workClass).share = minShare + Math.clamp(debt, 0, 1) * Math.max(0, DEBT_LIMIT_SHARE - minShare);
    }

    /** Charges the running step {@code factor} times its duration, because it causes work outside the scheduler. */
    public void multiplyStepCost(int factor) {
        stepCostFactor = factor;
    }

    public boolean hasReadyTasks() {
        return readyCount > 0;
    }

    /** Wakes the tasks whose timers have expired, the most overdue first. If they are many, the next slices continue. */
    public void tick() {
        long nowMillis = clock.getNowMillis();
        int count = 0;
        for (; count < MAX_WOKEN_TASK_COUNT && !timers.isEmpty() && timers.first().dueMillis <= nowMillis; count++) {
            timers.first().wakeTask();
        }
        mayHaveDueTimers = count == MAX_WOKEN_TASK_COUNT;
    }

    /**
     * Runs the steps of one cycle.
     *
     * @param spareNanos the time that the loop has left in this cycle; the guaranteed shares run even if it is 0
     */
    public void runSlice(long spareNanos) {
        long nowNanos = clock.getNowNanos();
        long elapsedNanos = nowNanos - previousSliceNanos;
        previousSliceNanos = nowNanos;
        long usedNanos = 0;
        for (Account account : accounts) {
            usedNanos += runGuaranteedSteps(account, elapsedNanos);
        }
        while (usedNanos < spareNanos && hasReadyTasks()) {
            usedNanos += runSpareStep();
        }
        if (mayHaveDueTimers) {
            tick();
        }
        counters.count(Counter.BACKGROUND_NANOS, usedNanos);
        counters.count(Counter.BACKGROUND_SLICES_EXHAUSTED, hasReadyTasks() ? 1 : 0);
        for (Account account : accounts) {
            account.hasBacklog = !account.readyTasks.isEmpty();
        }
    }

    private long runGuaranteedSteps(Account account, long elapsedNanos) {
        // Time in which a class had nothing to do repays its excess, but earns it only one step.
        long maxCreditNanos = account.hasBacklog ? (long) (account.share * MAX_CYCLE_NANOS) : 0;
        account.creditNanos = Math.clamp(
                Math.min(account.creditNanos, 0) + (long) (account.share * (double) elapsedNanos),
                (long) (-account.share * MAX_WAIT_NANOS),
                maxCreditNanos);
        long usedNanos = 0;
        while (usedNanos <= account.creditNanos && !account.readyTasks.isEmpty()) {
            usedNanos += runNextStep(account);
        }
        account.creditNanos -= usedNanos;
        return usedNanos;
    }

    /** Start-time fair queueing: a class that was idle resumes at the current virtual time. */
    private long runSpareStep() {
        Account next = accounts[0];
        for (Account account : accounts) {
            account.virtualNanos = Math.max(account.virtualNanos, virtualNanos);
            if (next.readyTasks.isEmpty()
                    || (!account.readyTasks.isEmpty() && account.virtualNanos < next.virtualNanos)) {
                next = account;
            }
        }
        virtualNanos = next.virtualNanos;
        long stepNanos = runNextStep(next);
        next.virtualNanos += (double) stepNanos / next.share;
        return stepNanos;
    }

    @SuppressWarnings("EnumOrdinal") // The array was built from the same enum.
    private Account getAccount(WorkClass workClass) {
        return accounts[workClass.ordinal()];
    }

    private long runNextStep(Account account) {
        Task task = account.readyTasks.getFirst();
        task.cancelTask();
        long startNanos = clock.getNowNanos();
        stepCostFactor = 1;
        if (task.step.runStep()) {
            task.wakeTask();
        }
        stepListener.accept(task.name);
        return Math.max(stepCostFactor * (clock.getNowNanos() - startNanos), MIN_STEP_NANOS);
    }
}
