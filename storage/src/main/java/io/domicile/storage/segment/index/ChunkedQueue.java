package io.domicile.storage.segment.index;

import java.util.ArrayDeque;

/** A queue that grows without copying its elements. An {@link ArrayDeque} of a million references takes 20 ms to grow. */
final class ChunkedQueue<T> {
    static final int CHUNK_SIZE = 1_024;

    private final ArrayDeque<ArrayDeque<T>> chunks = new ArrayDeque<>();
    private int size;

    int getSize() {
        return size;
    }

    void addElement(T element) {
        if (chunks.isEmpty() || chunks.getLast().size() == CHUNK_SIZE) {
            chunks.add(new ArrayDeque<>(CHUNK_SIZE));
        }
        chunks.getLast().add(element);
        size++;
    }

    T removeOldest() {
        T element = chunks.getFirst().remove();
        size--;
        if (chunks.getFirst().isEmpty() && size > 0) {
            chunks.remove();
        }
        return element;
    }

    /** Fills {@code target} with the oldest elements, of which there must be enough. */
    void copyOldest(T[] target) {
        int count = 0;
        for (ArrayDeque<T> chunk : chunks) {
            for (T element : chunk) {
                target[count++] = element;
                if (count == target.length) {
                    return;
                }
            }
        }
        throw new IllegalArgumentException("target has " + target.length + " elements, but the queue has " + size);
    }
}
