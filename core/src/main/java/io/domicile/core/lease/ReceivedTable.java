package io.domicile.core.lease;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.ToIntFunction;

/** The copy of a peer's {@link SentTable}. */
final class ReceivedTable<T> {
    private final Int2ObjectMap<List<T>> rows = new Int2ObjectOpenHashMap<>();
    private final ToIntFunction<T> keyFunction;
    private final IntConsumer changeListener;

    /** {@code changeListener} gets the key of each row that a message changes or removes. */
    ReceivedTable(ToIntFunction<T> keyFunction, IntConsumer changeListener) {
        this.keyFunction = keyFunction;
        this.changeListener = changeListener;
    }

    boolean isEmpty() {
        return rows.isEmpty();
    }

    List<T> getRow(int key) {
        return rows.getOrDefault(key, List.of());
    }

    /** Applies a message of a later round than the last. If it {@code isComplete}, the rows that it omits are removed. */
    void applyChanges(List<T> values, List<Integer> removedKeys, boolean isComplete) {
        Int2ObjectMap<List<T>> changes = new Int2ObjectOpenHashMap<>(values.size());
        for (T value : values) {
            changes.computeIfAbsent(keyFunction.applyAsInt(value), _ -> new ArrayList<>(1))
                    .add(value);
        }
        for (int key : isComplete ? rows.keySet() : removedKeys) {
            changes.putIfAbsent(key, List.of());
        }
        Int2ObjectMaps.fastForEach(changes, change -> setRow(change.getIntKey(), change.getValue()));
    }

    private void setRow(int key, List<T> row) {
        if (!row.equals(getRow(key))) {
            changeListener.accept(key);
            rows.compute(key, (_, _) -> row.isEmpty() ? null : row);
        }
    }
}
