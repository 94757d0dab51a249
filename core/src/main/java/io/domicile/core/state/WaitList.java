package io.domicile.core.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Tasks that wait for a change of a customer or of a group, or for their own records. The key is the digest, the group or the task. */
public final class WaitList {
    private static final int MIN_POLLED_TASK_COUNT = 64;
    private static final int POLLED_TASK_DIVISOR = 10;

    private final Map<Object, List<Runnable>> waiting = new LinkedHashMap<>();

    /** The tasks that would lock their customer. They run after its others, which a queue of transactions would otherwise starve. */
    private final Map<Object, List<Runnable>> waitingForLock = new LinkedHashMap<>();

    private final ArrayDeque<Runnable> ready = new ArrayDeque<>();
    private int size;
    private long runCount;

    public int getSize() {
        return size;
    }

    /** Returns the number of calls of {@link #runReady}, which every cycle of the loop makes. */
    public long getRunCount() {
        return runCount;
    }

    public void add(Object key, Runnable task) {
        add(key, /* takesLock= */ false, task);
    }

    public void add(Object key, boolean takesLock, Runnable task) {
        (takesLock ? waitingForLock : waiting)
                .computeIfAbsent(key, _ -> new ArrayList<>())
                .add(task);
        size++;
    }

    public void wake(Object key) {
        wakeTasks(waiting, key);
        wakeTasks(waitingForLock, key);
    }

    private void wakeTasks(Map<Object, List<Runnable>> tasksByKey, Object key) {
        List<Runnable> tasks = tasksByKey.isEmpty() ? null : tasksByKey.remove(key);
        if (tasks != null) {
            ready.addAll(tasks);
        }
    }

    /**
     * Lets tasks check their deadline and their condition. Of a long list it wakes a tenth in turn, since thousands wait
     * exactly when the loop is needed to restore a quorum.
     */
    public void wakeForPolling() {
        wakeForPolling(waiting);
        wakeForPolling(waitingForLock);
    }

    private void wakeForPolling(Map<Object, List<Runnable>> tasksByKey) {
        tasksByKey.values().removeIf(tasks -> {
            List<Runnable> polled = tasks.subList(
                    0, Math.min(tasks.size(), Math.max(MIN_POLLED_TASK_COUNT, tasks.size() / POLLED_TASK_DIVISOR)));
            ready.addAll(polled);
            polled.clear();
            return tasks.isEmpty();
        });
    }

    /** Returns whether any task ran. */
    public boolean runReady() {
        runCount++;
        boolean ran = !ready.isEmpty();
        while (!ready.isEmpty()) {
            size--;
            ready.remove().run();
        }
        return ran;
    }
}
