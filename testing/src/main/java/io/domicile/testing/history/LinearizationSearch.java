package io.domicile.testing.history;

import io.domicile.testing.history.CustomerHistory.Slot;
import io.domicile.testing.history.Violation.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Searches for a linearization of one customer's steps, depth first, after Wing and Gong.
 *
 * <p>Two facts remove nearly all branching. Writes with a known version go in version order. An observation changes
 * no record, so it goes at the first state that matches it. The only choices left are the writes with an unknown outcome,
 * each of which needs an unused version.
 */
final class LinearizationSearch {
    private static final long MAX_BACKTRACK_COUNT = 5_000_000;

    /** The invocation or completion of a step that is not linearized yet, in a circular list ordered by time. */
    private static final class Event {
        final @Nullable Step step;
        final long timeNanos;
        final boolean isCompletion;
        Event previous = this;
        Event next = this;

        Event(@Nullable Step step, long timeNanos, boolean isCompletion) {
            this.step = step;
            this.timeNanos = timeNanos;
            this.isCompletion = isCompletion;
        }
    }

    /** A state on the current path, and the next write to try in it. */
    private static final class Frame {
        final int undoSize;
        final int slotIndex;
        final long lastVersion;
        int choiceIndex;

        Frame(int undoSize, int slotIndex, long lastVersion) {
            this.undoSize = undoSize;
            this.slotIndex = slotIndex;
            this.lastVersion = lastVersion;
        }
    }

    private final List<Runnable> undoLog = new ArrayList<>();
    private final CustomerModel model = new CustomerModel(undoLog);
    private final Event sentinel = new Event(null, Step.NEVER, true);
    private final IdentityHashMap<Step, List<Event>> eventsByPendingStep = new IdentityHashMap<>();
    private final Set<Long> failedStateHashes = new HashSet<>();
    private final List<Slot> slots;
    private final List<Step> unversionedWrites;
    private long linearizedStepsHash;

    LinearizationSearch(CustomerHistory history) {
        slots = history.listSlots();
        unversionedWrites = history.listUnversionedWrites();
        List<Event> events = new ArrayList<>();
        for (Step step : history.getSteps()) {
            List<Event> stepEvents = step.isUnknown()
                    ? List.of()
                    : List.of(new Event(step, step.invokeNanos, false), new Event(step, step.completeNanos, true));
            eventsByPendingStep.put(step, stepEvents);
            events.addAll(stepEvents);
            if (!step.isUnknown() && !step.isWrite) {
                model.addScannedValues(step.call);
            }
        }
        events.sort(
                Comparator.<Event>comparingLong(event -> event.timeNanos).thenComparing(event -> event.isCompletion));
        for (Event event : events) {
            event.previous = sentinel.previous;
            event.next = sentinel;
            link(event);
        }
    }

    Optional<Violation> findViolation() {
        Event furthest = linearizeObservations();
        int furthestSlotIndex = 0;
        Deque<Frame> path = new ArrayDeque<>();
        path.push(new Frame(undoLog.size(), 0, 0));
        long backtrackCount = 0;
        while (!path.isEmpty() && backtrackCount < MAX_BACKTRACK_COUNT) {
            if (sentinel.next == sentinel) {
                return Optional.empty();
            }
            Frame frame = path.element();
            while (undoLog.size() > frame.undoSize) {
                undoLog.removeLast().run();
            }
            long stateHash = linearizedStepsHash ^ model.getRecordsHash() ^ CustomerModel.mixBits(~frame.lastVersion);
            Frame child = failedStateHashes.contains(stateHash) ? null : applyNextChoice(frame);
            if (child == null) {
                failedStateHashes.add(stateHash);
                path.pop();
                backtrackCount++;
            } else {
                path.push(child);
                Event blocking = findFirstCompletion();
                if (blocking.timeNanos > furthest.timeNanos) {
                    furthest = blocking;
                    furthestSlotIndex = child.slotIndex;
                }
            }
        }
        Step step = furthest.step;
        if (step == null) {
            return Optional.empty();
        }
        long version =
                furthestSlotIndex == 0 ? 0 : slots.get(furthestSlotIndex - 1).version();
        return Optional.of(new Violation(
                path.isEmpty() ? Kind.NOT_LINEARIZABLE : Kind.SEARCH_EXHAUSTED,
                step.call.customerId(),
                step.call.id(),
                "the call fits no state from version " + version + " to its completion"));
    }

    /** Tries the candidates of the next slot, then the unversioned writes. Returns null if none is left. */
    private @Nullable Frame applyNextChoice(Frame frame) {
        Slot slot = frame.slotIndex < slots.size() ? slots.get(frame.slotIndex) : new Slot(Long.MAX_VALUE, List.of());
        int candidateCount = slot.candidates().size();
        Event blocking = findFirstCompletion();
        if (blocking.step != null && model.hasOverwrittenResult(blocking.step, frame.lastVersion)) {
            return null;
        }
        long deadlineNanos = blocking.timeNanos;
        while (frame.choiceIndex < candidateCount) {
            if (linearizeWrite(slot.candidates().get(frame.choiceIndex++), slot.version(), deadlineNanos)) {
                return new Frame(undoLog.size(), frame.slotIndex + 1, slot.version());
            }
        }
        while (frame.choiceIndex < candidateCount + unversionedWrites.size()) {
            Step step = unversionedWrites.get(frame.choiceIndex++ - candidateCount);
            if (step.invokeNanos > deadlineNanos) {
                break;
            }
            boolean needsVersion = step.needsVersion();
            if ((!needsVersion || frame.lastVersion + 1 < slot.version())
                    && linearizeWrite(step, CustomerModel.UNSEEN_VERSION, deadlineNanos)) {
                return new Frame(undoLog.size(), frame.slotIndex, frame.lastVersion + (needsVersion ? 1 : 0));
            }
        }
        return null;
    }

    private boolean linearizeWrite(Step step, long version, long deadlineNanos) {
        if (step.invokeNanos > deadlineNanos
                || !eventsByPendingStep.containsKey(step)
                || !model.applyWrite(step, version)) {
            return false;
        }
        removeStep(step);
        linearizeObservations();
        return true;
    }

    /** Linearizes every observation that may go now and matches. Returns the first completion that remains. */
    private Event linearizeObservations() {
        Event event = sentinel.next;
        while (!event.isCompletion) {
            Step step = event.step;
            Event previous = event.previous;
            if (step != null && !step.isWrite && model.matchesObservation(step.call)) {
                model.storeFailedCondition(step.call);
                removeStep(step);
                // A key that is now used can make a mismatch match that was invoked earlier.
                event = step.call.hasStoredResult() ? sentinel : previous;
            }
            event = event.next;
        }
        return event;
    }

    private Event findFirstCompletion() {
        Event event = sentinel.next;
        while (!event.isCompletion) {
            event = event.next;
        }
        return event;
    }

    private void removeStep(Step step) {
        List<Event> events = eventsByPendingStep.getOrDefault(step, List.of());
        eventsByPendingStep.remove(step);
        long stepHash = CustomerModel.mixBits(2 * step.call.id() + (step.isDeclined ? 1 : 0));
        linearizedStepsHash ^= stepHash;
        for (Event event : events) {
            event.previous.next = event.next;
            event.next.previous = event.previous;
        }
        undoLog.add(() -> {
            events.reversed().forEach(LinearizationSearch::link);
            linearizedStepsHash ^= stepHash;
            eventsByPendingStep.put(step, events);
        });
    }

    private static void link(Event event) {
        event.previous.next = event;
        event.next.previous = event;
    }
}
