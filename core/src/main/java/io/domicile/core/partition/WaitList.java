package io.domicile.core.partition;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Tasks that wait for a change of a customer or of a group, or for their own records. The key is the digest, the group or the task. */
public final class WaitList {
    private final Map<Object, List<Runnable>> waiting = new LinkedHashMap<>();
    private final ArrayDeque<Runnable> ready = new ArrayDeque<>();
    private int size;

    public int getSize() {
        return size;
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

    /** Lets every task check its deadline and its condition. */
    public void wakeAll() {
        waiting.values().forEach(ready::addAll);
        waiting.clear();
    }

    /** Returns whether any task ran. */
    public boolean runReady() {
        boolean ran = !ready.isEmpty();
        while (!ready.isEmpty()) {
            size--;
            ready.remove().run();
        }
        return ran;
    }
}
