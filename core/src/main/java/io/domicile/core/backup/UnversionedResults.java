package io.domicile.core.backup;

import io.domicile.core.customer.ResultKeys;
import io.domicile.core.customer.StoredResults;
import io.domicile.core.customer.SystemKeys;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.BackupQuery;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.StoredResult;
import io.domicile.storage.RecordStore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The results that first parts without a mutation have stored below feature level 2. They may have neither a version of their
 * own nor an entry under {@link Versions#WRITES}, so a repository has the time of their resolve, but not that of their decision.
 */
final class UnversionedResults {
    /** Only an outage delays a resolve for longer. */
    private static final long MAX_RESOLVE_DELAY_MICROS = TimeUnit.MINUTES.toMicros(1);

    private static final long MAX_SCANNED_BYTES = 32 << 20;

    private UnversionedResults() {}

    /** Counts those after {@code cut}, in a bounded scan. */
    static long countAfter(RecordStore store, Digest digest, Stamp cut) {
        long[] count = {0};
        store.scanSlice(
                digest, Versions.FIRST_RECORD.concat(SystemKeys.FIRST_RESULT), 0, MAX_SCANNED_BYTES, version -> {
                    if (version.getKey().compareBytes(Slice.copyOf(Versions.END)) >= 0) {
                        return false;
                    }
                    count[0] += cut.isBefore(Versions.getStamp(version.getKey())) && isUnversioned(version) ? 1 : 0;
                    return true;
                });
        return count[0];
    }

    /**
     * If {@code version} is such a result, and either follows {@code cut} but may have been decided by then, or follows the
     * {@code exact_until_time} of {@code query}, returns the record that answers its key with {@code outcome_unknown}.
     */
    static @Nullable StoredRecord findUndecidedResult(RecordView version, Stamp cut, BackupQuery query) {
        Stamp stamp = Versions.getStamp(version.getKey());
        boolean isUndecided = (query.hasExactUntilTime() && stamp.time() > query.getExactUntilTime())
                || (cut.isBefore(stamp)
                        && !new Stamp(cut.incarnation(), cut.time() + MAX_RESOLVE_DELAY_MICROS).isBefore(stamp));
        return isUndecided && isUnversioned(version)
                ? StoredResults.replaceResponse(
                        Versions.decodeMutation(version),
                        "the backup does not say whether its state includes the write of this idempotency key; check the records")
                : null;
    }

    private static boolean isUnversioned(RecordView version) {
        if (version.getKey().getByte(1) != SystemKeys.FIRST.byteAt(0) || Versions.isDeletion(version)) {
            return false;
        }
        StoredRecord record = Versions.decodeMutation(version);
        if (!ResultKeys.isKeyedResult(record)) {
            return false;
        }
        Response response = StoredResults.decodeResponse(record);
        return response.hasTransaction()
                && response.getTransaction().getVersion() < record.getVersion()
                && !version.getValue().parseMessage(StoredResult.parser()).getHasOwnVersion();
    }
}
