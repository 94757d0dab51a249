package io.domicile.client.internal;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The attempts in flight on one link. Call ids are consecutive, so they index a ring, which spans the attempts that were
 * sent since the oldest unanswered one. The attempt timeout therefore bounds its size.
 */
final class AttemptTable {
    private static final int INITIAL_CAPACITY = 16;

    private @Nullable Call[] calls = new Call[INITIAL_CAPACITY];

    /** The id of the oldest attempt in flight, or {@link #nextCallId} if there is none. */
    private long oldestCallId = 1;

    private long nextCallId = 1;

    boolean isEmpty() {
        return oldestCallId == nextCallId;
    }

    long getNextCallId() {
        return nextCallId;
    }

    /** Adds an attempt of {@code call} and returns its call id, which is never used again. */
    long addCall(Call call) {
        if (nextCallId - oldestCallId == calls.length) {
            doubleCapacity();
        }
        calls[getSlot(nextCallId)] = call;
        return nextCallId++;
    }

    @Nullable
    Call findCall(long callId) {
        return callId >= oldestCallId && callId < nextCallId ? calls[getSlot(callId)] : null;
    }

    @Nullable
    Call getOldestCall() {
        return findCall(oldestCallId);
    }

    @Nullable
    Call removeCall(long callId) {
        Call call = findCall(callId);
        if (call != null) {
            calls[getSlot(callId)] = null;
            while (!isEmpty() && calls[getSlot(oldestCallId)] == null) {
                oldestCallId++;
            }
        }
        return call;
    }

    /** Returns the removed calls in order of sending. */
    List<Call> removeAllCalls() {
        List<Call> removed = new ArrayList<>();
        for (Call call; (call = removeCall(oldestCallId)) != null; ) {
            removed.add(call);
        }
        return removed;
    }

    private int getSlot(long callId) {
        return (int) callId & (calls.length - 1);
    }

    private void doubleCapacity() {
        @Nullable Call[] grown = new Call[2 * calls.length];
        for (long callId = oldestCallId; callId < nextCallId; callId++) {
            grown[(int) callId & (grown.length - 1)] = calls[getSlot(callId)];
        }
        calls = grown;
    }
}
