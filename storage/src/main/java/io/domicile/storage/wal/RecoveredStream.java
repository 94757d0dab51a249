package io.domicile.storage.wal;

import com.google.protobuf.ByteString;
import io.domicile.storage.ContentsOwners;
import io.domicile.storage.WriteAheadLog.ContentsOwner;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What an open has read of one stream. It is kept until the shard takes it, so that the log is read only once. */
final class RecoveredStream {
    /** Bounds the memory of a start, and exceeds the entries of a full log. Beyond it, the first purge needs a checkpoint. */
    private static final int MAX_OWNER_COUNT = 4_000_000;

    private Queue<ByteString> records = new ArrayDeque<>();
    private @Nullable List<ContentsOwner> owners = new ContentsOwners();
    private long recordBytes;

    void addRecord(ByteString record) {
        records.add(record);
        recordBytes += record.size();
    }

    int getRecordCount() {
        return records.size();
    }

    long getRecordBytes() {
        return recordBytes;
    }

    /** Releases each record as it passes it on. */
    void drainRecords(Consumer<ByteString> consumer) {
        while (!records.isEmpty()) {
            consumer.accept(records.remove());
        }
        records = new ArrayDeque<>();
    }

    void addOwner(ContentsOwner owner) {
        if (owners == null || (!owners.isEmpty() && owners.getLast().equals(owner))) {
            return;
        }
        owners.add(owner);
        if (owners.size() > MAX_OWNER_COUNT) {
            discardOwners();
        }
    }

    void discardOwners() {
        owners = null;
    }

    Optional<List<ContentsOwner>> takeOwners() {
        Optional<List<ContentsOwner>> result = Optional.ofNullable(owners);
        discardOwners();
        return result;
    }
}
