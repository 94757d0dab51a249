package io.domicile.core.state;

import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Move;

/** Keeps changes that the store cannot hold away from it. A committed one would stop every replica at every start. */
public final class ChangeSizes {
    /** A transaction part up to this size commits in the log's reserve, so no further space is preallocated for it. */
    public static final int MAX_SMALL_PART_BYTES = 2 << 10;

    private ChangeSizes() {}

    public static boolean isStorable(ChangeView change) {
        if (change.getEncoded().getLength() <= Limits.MAX_STORED_VALUE_BYTES) {
            return true;
        }
        for (RecordView each = change.readFirstMutation(); each != null; each = change.readNextMutation()) {
            if (each.getValue().getLength() > Limits.MAX_STORED_VALUE_BYTES) {
                return false;
            }
        }
        return change.getHeader().getPlacement().getSerializedSize() <= Limits.MAX_STORED_VALUE_BYTES;
    }

    /**
     * Returns {@code change} without its digests of idempotency keys, which release 0.2.0 committed at any size. They only
     * serve to replay a request after its customer has left.
     */
    static ChangeView removeKeyDigests(ChangeView change) {
        Change original = change.toMessage();
        Change.Builder reduced =
                original.toBuilder().setHeader(change.getHeader().toMessage()).clearMutations();
        original.getMutationsList().stream()
                .filter(mutation -> mutation.getValue().size() <= Limits.MAX_STORED_VALUE_BYTES)
                .forEach(reduced::addMutations);
        reduced.getHeaderBuilder()
                .getPlacementBuilder()
                .clearCreation()
                .getMovesBuilderList()
                .forEach(Move.Builder::clearIdempotencyKeyDigest);
        return ChangeView.copyOf(reduced.build());
    }
}
