package io.domicile.core.result;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.Failures;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.StoredResult;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Stores the idempotency keys of an export. The file may have been edited or imported in part, and a fingerprint depends on the
 * customer id and the cluster. So such a key has no fingerprint, and answers every request with {@code outcome_unknown}.
 */
final class ImportedKeys {
    private static final StoredResult RESULT = StoredResult.newBuilder()
            .setResponse(Failures.create(
                            FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN,
                            "an earlier attempt ran before an export of the customer; check the records")
                    .build()
                    .toByteString())
            .build();

    private static final ByteString PENDING_VALUE = ByteString.copyFrom(new byte[] {1});

    private ImportedKeys() {}

    /** Adds the mark of pending keys to the {@code change} of a creation. It expires when those keys would. */
    static void markPending(long retentionMillis, Change.Builder change) {
        change.addMutations(StoredRecord.newBuilder()
                .setKey(SystemKeys.PENDING_KEYS)
                .setValue(PENDING_VALUE)
                .setVersion(change.getHeader().getVersion() + 1)
                .setExpiresAtMillis(change.getHeader().getWatermarkMillis() + retentionMillis));
    }

    /** Makes {@code change} clear the mark of {@link #markPending}, if {@code customer} has it. */
    static void clearPending(OwnedCustomer customer, Change.Builder change) {
        StoredRecord mark = customer.getLatestRecord(SystemKeys.PENDING_KEYS);
        if (mark != null && !mark.getValue().isEmpty()) {
            change.addMutations(
                    mark.toBuilder().clearValue().setVersion(change.getHeader().getVersion() + 1));
        }
    }

    /** Adds a result to {@code change} for each of {@code keys} whose record {@code reader} does not find. */
    static void addResults(
            List<ByteString> keys,
            boolean isSingleCustomer,
            Function<ByteString, @Nullable StoredRecord> reader,
            long version,
            long retentionMillis,
            Change.Builder change) {
        ByteString result =
                RESULT.toBuilder().setIsSingleCustomer(isSingleCustomer).build().toByteString();
        keys.stream()
                .distinct()
                .map(SystemKeys.FIRST_RESULT::concat)
                .filter(key -> reader.apply(key) == null)
                .forEach(key -> change.addMutations(StoredRecord.newBuilder()
                        .setKey(key)
                        .setValue(result)
                        .setVersion(version)
                        .setExpiresAtMillis(change.getHeader().getWatermarkMillis() + retentionMillis)));
    }

    /** Returns whether the stored result of an idempotency key lacks the fingerprint of its request. */
    static boolean lacksFingerprint(Slice encodedResult) {
        return encodedResult
                .parseMessage(StoredResult.parser())
                .getFingerprint()
                .isEmpty();
    }
}
