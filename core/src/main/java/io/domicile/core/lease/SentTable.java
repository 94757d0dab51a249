package io.domicile.core.lease;

import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * The claims or the answers for one peer, by group key. Every message lists a change until the peer has acknowledged its round,
 * so each one that arrives makes the peer's {@link ReceivedTable} equal to this table, whichever others were lost.
 */
final class SentTable<T> {
    private final Int2ObjectMap<List<T>> rows = new Int2ObjectLinkedOpenHashMap<>();
    private final Int2LongMap unacknowledgedRounds = new Int2LongLinkedOpenHashMap();

    boolean isEmpty() {
        return rows.isEmpty();
    }

    List<T> getRow(int key) {
        return rows.getOrDefault(key, List.of());
    }

    /** Sets a row as of {@code round}. An empty one is removed. */
    void setRow(int key, List<T> row, long round) {
        if (row.equals(getRow(key))) {
            return;
        }
        unacknowledgedRounds.put(key, round);
        if (row.isEmpty()) {
            rows.remove(key);
        } else {
            rows.put(key, row);
        }
    }

    void removeRows(IntPredicate keyFilter, long round) {
        for (int key : rows.keySet().toIntArray()) {
            if (keyFilter.test(key)) {
                setRow(key, List.of(), round);
            }
        }
    }

    /** Lists the changes after {@code baseRound}, which the peer has acknowledged, or all rows if that is 0. */
    void writeChanges(long baseRound, Consumer<List<T>> rowWriter, IntConsumer removalWriter) {
        if (baseRound == 0) {
            rows.values().forEach(rowWriter);
            return;
        }
        unacknowledgedRounds.values().removeIf((long round) -> round <= baseRound);
        unacknowledgedRounds.keySet().forEach((int key) -> {
            if (rows.containsKey(key)) {
                rowWriter.accept(rows.get(key));
            } else {
                removalWriter.accept(key);
            }
        });
    }
}
