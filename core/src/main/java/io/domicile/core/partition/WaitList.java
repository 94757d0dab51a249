package io.domicile.core.partition;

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
    private final ArrayDeque<Runnable> ready = new ArrayDeque<>();
    private int size;
    private long runCount;

    public int getSize() {
        return size;
    }

    /** Returns the number of calls of {@link #runReady}, which every cycle of the loop makes. */
    long getRunCount() {
        return runCount;
    }

    void add(Object key, Runnable task) {
        waiting.computeIfAbsent(key, _ -> new ArrayList<>()).add(task);
        size++;
    }

    void wake(Object key) {
        List<Runnable> tasks = waiting.isEmpty() ? null : waiting.remove(key);
        if (tasks != null) {
            ready.addAll(tasks);
        }
    }

    /**
     * Lets tasks check their deadline and their condition. Of a long list it wakes a tenth in turn, since thousands wait
     * exactly when the loop is needed to restore a quorum.
     */
    public void wakeForPolling() {
        waiting.values().removeIf(tasks -> {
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
