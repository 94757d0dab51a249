package io.domicile.core.move;

import io.domicile.protocol.Digest;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * One shard's transfers to one jurisdiction, and the moves that wait for a slot, in order of arrival. Each destination
 * has its own, so that an unavailable one cannot crowd out the others.
 */
final class TransferSlots {
    private final List<Transfer> transfers = new ArrayList<>();
    private final LinkedHashSet<Digest> queue = new LinkedHashSet<>();

    /** Returns whether the customer may start its transfer now. If not, it keeps or gets a position in the queue. */
    boolean tryAdmit(Digest digest, int limit) {
        boolean admitted = transfers.size() + (queue.contains(digest) ? 0 : queue.size()) < limit;
        if (admitted) {
            queue.remove(digest);
        } else {
            queue.add(digest);
        }
        return admitted;
    }

    /** Passes the customers for which a slot is free to {@code consumer}. */
    void visitAdmissible(int limit, Consumer<Digest> consumer) {
        if (!queue.isEmpty()) {
            queue.stream().limit(Math.max(0, limit - transfers.size())).forEach(consumer);
        }
    }

    long countFreezes() {
        return transfers.stream().filter(Transfer::hasFreeze).count();
    }

    int getQueuedCount() {
        return queue.size();
    }

    boolean isQueued(Digest digest) {
        return queue.contains(digest);
    }

    void removeFromQueue(Digest digest) {
        queue.remove(digest);
    }

    void addTransfer(Transfer transfer) {
        transfers.add(transfer);
    }

    void removeTransfer(Transfer transfer) {
        transfers.remove(transfer);
    }

    /** The transfers share a link, and so one window. Each may use what the others leave, and at least an equal part. */
    long computeWindowShare(Transfer transfer, long windowBytes) {
        long freeBytes = windowBytes + transfer.getUnacknowledgedBytes();
        for (Transfer each : transfers) {
            freeBytes -= each.getUnacknowledgedBytes();
        }
        return Math.max(freeBytes, windowBytes / transfers.size());
    }
}
