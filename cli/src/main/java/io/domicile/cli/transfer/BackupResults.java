package io.domicile.cli.transfer;

import io.domicile.core.customer.ResultKeys;
import io.domicile.core.customer.StoredResults;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.runtime.Floors;
import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.ResultVersions;
import io.domicile.protocol.wire.StoredRecord;
import java.io.IOException;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The results of the idempotency keys in one state of a backup. */
final class BackupResults {
    private final MutationSorter results;
    private final Map<Integer, Long> maxVersionsByIncarnation = new TreeMap<>();
    private @Nullable StoredRecord restores;

    /** Reads all {@code records}, because the restores follow the results. {@code buffer} must be empty. */
    BackupResults(Iterator<StoredRecord> records, MutationSorter buffer) throws IOException {
        results = buffer;
        while (records.hasNext()) {
            StoredRecord record = records.next();
            if (record.getKey().equals(SystemKeys.RESTORES)) {
                restores = record;
            } else if (ResultKeys.isResultKey(Slice.copyOf(record.getKey()))) {
                results.addMutation(record);
                maxVersionsByIncarnation.merge(
                        Floors.getIncarnation(record.getVersion()), record.getVersion(), Math::max);
            }
        }
    }

    /** Returns the record of the restores that precede that state, or null. */
    @Nullable
    StoredRecord getRestores() {
        return restores;
    }

    ResultVersions getVersions() {
        return ResultVersions.newBuilder()
                .addAllMaxVersions(maxVersionsByIncarnation.values())
                .build();
    }

    /** Omits re-homes and moves, which a restore does not repeat. */
    void visitResults(Consumer<StoredRecord> visitor) throws IOException {
        results.visitRecords(record -> {
            Response response = StoredResults.decodeResponse(record);
            if (response.hasTransaction() || response.hasFailure() || ResultKeys.isMarker(record)) {
                visitor.accept(
                        record.getValue().size() > Limits.MAX_VALUE_BYTES
                                ? StoredResults.dropLargeResponse(record)
                                : record);
            }
        });
    }
}
