package io.domicile.storage.segment.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Numbers objects, so that memory outside the heap can refer to them. It reuses numbers, and grows without copying them. */
final class HandleTable<T> {
    private static final int CHUNK_SIZE = 256;

    private final List<@Nullable Object[]> chunks = new ArrayList<>();
    private final IntArrayList freeHandles = new IntArrayList();
    private int handleLimit;

    /** Returns a number above every handle. */
    int getHandleLimit() {
        return handleLimit;
    }

    int addObject(T object) {
        int handle = freeHandles.isEmpty() ? handleLimit++ : freeHandles.popInt();
        if (handle == chunks.size() * CHUNK_SIZE) {
            chunks.add(new Object[CHUNK_SIZE]);
        }
        chunks.get(handle / CHUNK_SIZE)[handle % CHUNK_SIZE] = object;
        return handle;
    }

    @SuppressWarnings("unchecked") // Only addObject stores an object.
    @Nullable
    T findObject(int handle) {
        return (T) chunks.get(handle / CHUNK_SIZE)[handle % CHUNK_SIZE];
    }

    void removeObject(int handle) {
        @Nullable Object[] chunk = chunks.get(handle / CHUNK_SIZE);
        chunk[handle % CHUNK_SIZE] = null;
        freeHandles.add(handle);
    }
}
