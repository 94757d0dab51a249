package io.domicile.core.move;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.SystemKeys;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.MoveChunk;
import io.domicile.protocol.wire.StoredRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Splits a large value over several chunks, and joins it again. The destination stages each fragment but the last as a
 * system record, so a new leader there continues the value. The chunk with the last fragment replaces them all.
 */
final class RecordFragments {
    /** The largest record is the stored result of a transaction. */
    static final int MAX_RECORD_BYTES = Limits.MAX_TRANSACTION_BYTES + (1 << 20);

    private RecordFragments() {}

    /** Returns at least one chunk, none of which has a value of more than {@code fragmentBytes}. */
    static List<MoveChunk.Builder> splitRecords(List<StoredRecord> records, int fragmentBytes) {
        List<MoveChunk.Builder> chunks = new ArrayList<>();
        MoveChunk.Builder current = MoveChunk.newBuilder();
        for (StoredRecord record : records) {
            ByteString value = record.getValue();
            if (value.size() <= fragmentBytes) {
                current.addMutations(record);
                continue;
            }
            int fragmentCount = 0;
            for (; value.size() > fragmentBytes; value = value.substring(fragmentBytes)) {
                chunks.add(current.addMutations(StoredRecord.newBuilder()
                        .setKey(SystemKeys.forFragment(fragmentCount++))
                        .setValue(value.substring(0, fragmentBytes))));
                current = MoveChunk.newBuilder();
            }
            chunks.add(current.setFragmentCount(fragmentCount)
                    .addMutations(record.toBuilder().setValue(value)));
            current = MoveChunk.newBuilder();
        }
        if (chunks.isEmpty() || current.getMutationsCount() > 0) {
            chunks.add(current);
        }
        return chunks;
    }

    /** Returns the mutations that stage {@code chunk}, or null if a fragment is missing or the value is too large. */
    static @Nullable List<StoredRecord> joinRecords(
            MoveChunk chunk, Function<ByteString, @Nullable StoredRecord> stagedRecords) {
        if (chunk.getFragmentCount() == 0) {
            return chunk.getMutationsList();
        }
        if (chunk.getMutationsCount() != 1) {
            return null;
        }
        StoredRecord last = chunk.getMutations(0);
        List<StoredRecord> mutations = new ArrayList<>();
        ByteString prefix = ByteString.EMPTY;
        for (int index = 0; index != chunk.getFragmentCount(); index++) {
            ByteString key = SystemKeys.forFragment(index);
            StoredRecord fragment = stagedRecords.apply(key);
            if (fragment == null
                    || prefix.size()
                                    + fragment.getValue().size()
                                    + last.getValue().size()
                            > MAX_RECORD_BYTES) {
                return null;
            }
            prefix = prefix.concat(fragment.getValue());
            mutations.add(StoredRecord.newBuilder().setKey(key).setDeleted(true).build());
        }
        mutations.add(last.toBuilder().setValue(prefix.concat(last.getValue())).build());
        return mutations;
    }
}
