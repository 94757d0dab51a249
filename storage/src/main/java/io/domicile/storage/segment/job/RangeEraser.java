package io.domicile.storage.segment.job;

import io.domicile.storage.schedule.BackgroundWork;
import io.domicile.storage.segment.index.CustomerCursor;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Erases removed ranges of customers, one {@link RangeRound} after the other. Purges and all other jobs run between its
 * steps, so a partition's erasure delays no customer's.
 */
public final class RangeEraser implements Job {
    private record Request(CustomerCursor customers, Runnable onErased) {}

    private final Storage storage;

    /** Writes the removals of a round's customers, which makes their extents dead. */
    private final CheckpointJob removalWriter;

    private final Queue<Request> requests = new ArrayDeque<>();
    private @Nullable RangeRound round;

    public RangeEraser(Storage storage, Flusher flusher, Spiller spiller, Cleaner cleaner) {
        this.storage = storage;
        removalWriter = new CheckpointJob(getKind(), storage, flusher, spiller, cleaner);
    }

    /** Runs {@code onErased} once the dead and the stale extents of {@code customers} are erased. */
    void eraseCustomers(CustomerCursor customers, Runnable onErased) {
        if (customers.hasNext()) {
            requests.add(new Request(customers, onErased));
        } else {
            onErased.run();
        }
    }

    @Override
    public BackgroundWork getKind() {
        return BackgroundWork.DEFERRED_ERASURE;
    }

    @Override
    public @Nullable Step planStep(int stepBytes) {
        if (requests.isEmpty()) {
            return null;
        }
        if (round == null) {
            round = new RangeRound(storage, requests.element().customers);
            removalWriter.startRequest(new CheckpointJob.Request(0, 0, round, null, () -> {}, () -> {}));
        }
        if (removalWriter.isInProgress()) {
            return removalWriter.planStep(stepBytes);
        }
        Step step = round.planStep();
        return step != null ? step : () -> this::finishRound;
    }

    private void finishRound() {
        round = null;
        if (!requests.element().customers.hasNext()) {
            requests.remove().onErased.run();
        }
    }
}
