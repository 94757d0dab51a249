package io.domicile.storage.segment.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.ObjectArrays;
import org.jspecify.annotations.Nullable;

/** Numbers objects, so that memory outside the heap can refer to them. It reuses numbers, and grows without copying them. */
final class HandleTable<T> {
    private static final int CHUNK_SIZE = 256;

    private final IntArrayList freeHandles = new IntArrayList();
    private @Nullable Object[][] chunks = new Object[0][];
    private int handleLimit;

    /** Returns a number above every handle. */
    int getHandleLimit() {
        return handleLimit;
    }

    int addObject(T object) {
        if (freeHandles.isEmpty() && handleLimit % CHUNK_SIZE == 0) {
            chunks = ObjectArrays.grow(chunks, handleLimit / CHUNK_SIZE + 1);
            chunks[handleLimit / CHUNK_SIZE] = new Object[CHUNK_SIZE];
        }
        int handle = freeHandles.isEmpty() ? handleLimit++ : freeHandles.popInt();
        chunks[handle / CHUNK_SIZE][handle % CHUNK_SIZE] = object;
        return handle;
    }

    @SuppressWarnings("unchecked") // Only addObject stores an object.
    @Nullable
    T findObject(int handle) {
        return (T) chunks[handle / CHUNK_SIZE][handle % CHUNK_SIZE];
    }

    void removeObject(int handle) {
        @Nullable Object[] chunk = chunks[handle / CHUNK_SIZE];
        chunk[handle % CHUNK_SIZE] = null;
        freeHandles.add(handle);
    }
}
