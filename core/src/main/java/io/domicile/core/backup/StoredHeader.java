package io.domicile.core.backup;

import io.domicile.core.customer.Moves;
import io.domicile.core.partition.Customers;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Placement;

/**
 * What a repository knows about a customer besides its history.
 *
 * @param source the newest header of the nodes, whose generation fences late pages
 * @param incarnation that of {@code source}
 * @param storeGeneration raised to erase the history. It is not that of {@code source}, which a recovery can lower, or raise for a
 *     lost customer whose only records are here.
 * @param hasOpenChain the last chain is complete, and has not ended
 */
record StoredHeader(CustomerHeader source, int incarnation, int storeGeneration, boolean hasOpenChain) {
    static final StoredHeader UNKNOWN = new StoredHeader(CustomerHeader.getDefaultInstance(), 0, 0, false);

    private static final int INCARNATION_SHIFT = 33;

    /** The inverse of {@link #encode}. */
    static StoredHeader decode(CustomerHeader stored) {
        long fields = stored.getClockReading();
        return new StoredHeader(
                stored.toBuilder()
                        .setGeneration((int) (fields >>> 1))
                        .clearClockReading()
                        .setHasUnfinishedMoves(Moves.hasUnfinishedMoves(stored.getPlacement()))
                        .build(),
                (int) (fields >>> INCARNATION_SHIFT),
                stored.getGeneration(),
                (fields & 1) != 0);
    }

    /** The clock reading means nothing outside the nodes, so it holds the other fields. The store indexes no work of a repository. */
    CustomerHeader encode() {
        CustomerHeader.Builder stored = source.toBuilder()
                .setGeneration(storeGeneration)
                .setClockReading(((long) incarnation << INCARNATION_SHIFT)
                        | (Integer.toUnsignedLong(source.getGeneration()) << 1)
                        | (hasOpenChain ? 1 : 0))
                .clearHasUnfinishedMoves()
                .clearWork();
        return stored.setPlacement(source.getPlacement()).build();
    }

    /** Returns whether the contents that were read with {@code header} may be erased already, or undone by a recovery. */
    boolean fences(int headerIncarnation, CustomerHeader header) {
        return headerIncarnation != incarnation
                ? headerIncarnation < incarnation
                : header.getGeneration() < source.getGeneration();
    }

    /** Returns the state after a {@code header} that is not fenced. */
    StoredHeader adoptHeader(int headerIncarnation, CustomerHeader header) {
        if (headerIncarnation == incarnation
                && header.getGeneration() == source.getGeneration()
                && header.getCommitTime() < source.getCommitTime()) {
            return this;
        }
        StoredHeader adopted = new StoredHeader(
                header.toBuilder()
                        .setSequence(Math.max(header.getSequence(), source.getSequence()))
                        .build(),
                headerIncarnation,
                storeGeneration,
                hasOpenChain && headerIncarnation == incarnation);
        boolean hasLeftInRecovery = headerIncarnation != incarnation && mayHaveHistory() && !adopted.mayHaveHistory();
        return isErasedBy(header) || hasLeftInRecovery ? adopted.eraseHistory() : adopted;
    }

    StoredHeader eraseHistory() {
        // A scan of the files takes the header with the highest sequence number for the newest.
        return new StoredHeader(
                source.toBuilder().setSequence(source.getSequence() + 1).build(),
                incarnation,
                storeGeneration + 1,
                false);
    }

    StoredHeader withOpenChain(boolean isOpen) {
        return new StoredHeader(source, incarnation, storeGeneration, isOpen);
    }

    /** Returns whether the customer belongs here, so that the repository may keep records of it. */
    boolean mayHaveHistory() {
        Placement placement = source.getPlacement();
        return Customers.isResident(placement) || placement.getLost() || Quarantine.isDuplicate(placement);
    }

    /** Returns whether the nodes could send a snapshot that the repository lacks. */
    boolean needsSnapshot() {
        return !hasOpenChain && Customers.isServed(source.getPlacement());
    }

    private boolean isErasedBy(CustomerHeader header) {
        Placement placement = header.getPlacement();
        return header.getGeneration() > source.getGeneration()
                && (!placement.getLost()
                        || placement.getMovesList().stream()
                                .anyMatch(
                                        move -> Moves.isCommitted(move) && move.getAttempt() > source.getGeneration()));
    }
}
