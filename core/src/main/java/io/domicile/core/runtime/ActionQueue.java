package io.domicile.core.runtime;

import static java.util.Objects.requireNonNull;

import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A FIFO queue of actions, each with an argument and the log position that it waits for, in reused arrays. */
final class ActionQueue {
    private static final int INITIAL_CAPACITY = 64;

    private @Nullable LongConsumer[] actions = new LongConsumer[INITIAL_CAPACITY];
    private long[] positions = new long[INITIAL_CAPACITY];
    private long[] arguments = new long[INITIAL_CAPACITY];
    private int firstIndex;
    private int actionCount;

    void addAction(long position, LongConsumer action, long argument) {
        if (actionCount == actions.length) {
            growRing();
        }
        int index = (firstIndex + actionCount++) & (actions.length - 1);
        actions[index] = action;
        positions[index] = position;
        arguments[index] = argument;
    }

    /** Runs the oldest action if it waits for at most {@code position}, and returns whether it did. */
    boolean tryRunAction(long position) {
        if (actionCount == 0 || positions[firstIndex] > position) {
            return false;
        }
        LongConsumer action = requireNonNull(actions[firstIndex]);
        long argument = arguments[firstIndex];
        actions[firstIndex] = null;
        firstIndex = (firstIndex + 1) & (actions.length - 1);
        actionCount--;
        action.accept(argument);
        return true;
    }

    private void growRing() {
        actions = copyInOrder(actions, new LongConsumer[2 * actionCount]);
        positions = copyInOrder(positions, new long[2 * actionCount]);
        arguments = copyInOrder(arguments, new long[2 * actionCount]);
        firstIndex = 0;
    }

    private <T> T copyInOrder(Object fullArray, T targetArray) {
        System.arraycopy(fullArray, firstIndex, targetArray, 0, actionCount - firstIndex);
        System.arraycopy(fullArray, 0, targetArray, actionCount - firstIndex, firstIndex);
        return targetArray;
    }
}
