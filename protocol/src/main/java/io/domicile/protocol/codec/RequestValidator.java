package io.domicile.protocol.codec;

import static io.domicile.protocol.Requests.createFailure;
import static io.domicile.protocol.Requests.reportInvalid;
import static io.domicile.protocol.Requests.reportTooLarge;
import static io.domicile.protocol.Requests.validateCustomerId;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Requests;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.FeedWindow;
import io.domicile.protocol.wire.LegalHold;
import io.domicile.protocol.wire.ListCustomers;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.ReadChanges;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RestoreRecords;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Validates requests. Clients call it before sending, and nodes again on receipt. */
public final class RequestValidator {
    private RequestValidator() {}

    /** Returns why the request's command is malformed or too large, or null. */
    public static @Nullable Failure validate(RequestView request) {
        Failure failure = validateFields(request);
        if (failure == null && request.hasPart()) {
            failure = PartValidator.validatePart(request);
            failure = failure != null ? failure : validatePartSize(request);
        }
        int byteCount = request.getEncoded().getLength();
        return failure == null && byteCount > Limits.MAX_REQUEST_BYTES
                ? reportTooLarge("request", byteCount, Limits.MAX_REQUEST_BYTES)
                : failure;
    }

    private static @Nullable Failure validateFields(RequestView request) {
        Failure keyFailure = validateIdempotencyKey(request.getIdempotencyKey().getLength());
        if (keyFailure != null) {
            return keyFailure;
        }
        // The other commands ignore the field, and are decoded without a message.
        int digestBytes = request.isWrite() && !request.hasTransaction()
                ? request.toMessage().getIdempotencyKeyDigest().size()
                : 0;
        if (digestBytes > Limits.KEY_DIGEST_BYTES) {
            return reportTooLarge("idempotency key digest", digestBytes, Limits.KEY_DIGEST_BYTES);
        }
        Failure regionFailure = validateHome(request.getClientRegion());
        if (regionFailure != null) {
            return regionFailure;
        }
        return switch (request.getCommandCase()) {
            case TRANSACTION -> validateTransaction(request);
            case TRANSACTION_CONTROL ->
                PartValidator.validateControl(request.toMessage().getTransactionControl());
            case SCAN -> validateScan(request.getScan());
            case CREATE_CUSTOMER -> {
                Failure failure =
                        validateHome(request.toMessage().getCreateCustomer().getHome());
                yield failure != null
                        ? failure
                        : validateCustomerId(
                                request.toMessage().getCreateCustomer().getCustomerId());
            }
            case RESTORE_RECORDS -> validateRestore(request.toMessage().getRestoreRecords());
            case IMPORT_KEYS ->
                validateImportedKeys(
                        request.toMessage().getImportKeys().getIdempotencyKeysList(), Limits.MAX_IMPORTED_KEYS);
            case REHOME ->
                validateHome(Requests.normalizeRehome(request.toMessage()).getHome());
            case START_MOVE -> validateHome(request.toMessage().getStartMove().getDestinationHome());
            case PUT_HOLD -> validateHold(request.toMessage().getPutHold());
            case REMOVE_HOLD -> validateHold(request.toMessage().getRemoveHold());
            case LIST_CUSTOMERS -> validateListing(request.toMessage());
            case READ_CHANGES -> validateFeedPosition(request.toMessage().getReadChanges());
            case READ_CUSTOMER_CHANGES ->
                request.toMessage().getReadCustomerChanges().getAfterVersion() < 0
                        ? reportInvalid("after_version must not be negative")
                        : null;
            case COMMAND_NOT_SET -> reportInvalid("the request has no known command");
            default -> null;
        };
    }

    public static @Nullable Failure validateIdempotencyKey(int byteCount) {
        return byteCount > Limits.MAX_IDEMPOTENCY_KEY_BYTES
                ? reportTooLarge("idempotency key", byteCount, Limits.MAX_IDEMPOTENCY_KEY_BYTES)
                : null;
    }

    /** Returns why one request cannot have {@code keys}, of which {@code maxCount} are allowed, or null. */
    public static @Nullable Failure validateImportedKeys(List<ByteString> keys, int maxCount) {
        if (keys.size() > maxCount) {
            return createFailure(
                    FailureCode.FAILURE_CODE_TOO_LARGE,
                    "the request has " + keys.size() + " idempotency keys; the limit is " + maxCount);
        }
        for (ByteString key : keys) {
            Failure failure =
                    key.isEmpty() ? reportInvalid("an idempotency key is empty") : validateIdempotencyKey(key.size());
            if (failure != null) {
                return failure;
            }
        }
        return null;
    }

    /** {@code byteCount} is the sum of the keys and values of {@code count} operations. */
    public static @Nullable Failure validateTransactionSize(int count, long byteCount) {
        if (count == 0) {
            return reportInvalid("a transaction needs at least one operation");
        }
        if (count > Limits.MAX_OPERATIONS) {
            return createFailure(
                    FailureCode.FAILURE_CODE_TOO_LARGE,
                    "the transaction has " + count + " operations; the limit is " + Limits.MAX_OPERATIONS);
        }

        return byteCount > Limits.MAX_TRANSACTION_BYTES
                ? reportTooLarge("transaction", byteCount, Limits.MAX_TRANSACTION_BYTES)
                : null;
    }

    /** Returns why the valid transaction of {@code request} is too large for one part, or null. */
    public static @Nullable Failure validatePartSize(RequestView request) {
        long byteCount = 0;
        for (int index = 0; index < request.getOperationCount(); index++) {
            OperationView operation = request.getOperation(index);
            byteCount += operation.getKey().getLength() + operation.getValue().getLength();
        }
        return byteCount > Limits.MAX_PART_BYTES ? reportTooLarge("part", byteCount, Limits.MAX_PART_BYTES) : null;
    }

    /** Returns the failure of a transaction whose operation at {@code index} has {@code failure}. */
    public static Failure addOperationIndex(Failure failure, int index) {
        return failure.toBuilder()
                .setDetail("operation " + index + ": " + failure.getDetail())
                .setOperationIndex(index)
                .build();
    }

    private static @Nullable Failure validateTransaction(RequestView request) {
        int count = request.getOperationCount();
        long byteCount = 0;
        for (int index = 0; index < count && count <= Limits.MAX_OPERATIONS; index++) {
            OperationView operation = request.getOperation(index);
            Slice key = operation.getKey();
            int valueBytes = operation.getValue().getLength();
            Failure failure = validateOperation(
                    operation.getType(),
                    key.getLength(),
                    valueBytes,
                    operation.hasIfVersion() || operation.getIfPresent(),
                    operation.getIfAbsent());
            failure = failure != null ? failure : validateKey("record key", key);
            if (failure == null && (operation.getTtlSeconds() | operation.getDeadlineMillis()) != 0) {
                failure = validateExpiry(operation.getType(), operation.getTtlSeconds(), operation.getDeadlineMillis());
            }
            if (failure != null) {
                return addOperationIndex(failure, index);
            }
            byteCount += key.getLength() + valueBytes;
        }
        return validateTransactionSize(count, byteCount);
    }

    private static @Nullable Failure validateRestore(RestoreRecords restore) {
        int recordCount = restore.getOperationsCount() + restore.getResultsCount();
        if (recordCount > Limits.MAX_RESTORED_RECORDS) {
            return createFailure(
                    FailureCode.FAILURE_CODE_TOO_LARGE,
                    "the restore has " + recordCount + " records; the limit is " + Limits.MAX_RESTORED_RECORDS);
        }
        int halfCount = restore.getCounterpartDigestsCount();
        if (halfCount % 2 != 0 || halfCount > 2 * Limits.MAX_RESTORE_COUNTERPARTS) {
            return reportInvalid("counterpart_digests of a restore must have the halves of at most "
                    + Limits.MAX_RESTORE_COUNTERPARTS + " digests");
        }
        if (restore.getResultVersions().getMaxVersionsCount() > Limits.MAX_INCARNATION + 1) {
            return reportInvalid("result_versions of a restore must have at most one version per incarnation");
        }
        if (restore.getListedResultsCount() > Limits.MAX_IMPORTED_KEYS) {
            return reportInvalid(
                    "listed_results of a restore must have at most " + Limits.MAX_IMPORTED_KEYS + " results");
        } else if (restore.hasListResultsFrom() && (restore.getPreviousEpoch() != 0 || restore.hasExpectedVersion())) {
            return reportInvalid("list_results_from of a restore excludes previous_epoch and expected_version");
        }
        Failure keyFailure = validateImportedKeys(restore.getIdempotencyKeysList(), Limits.MAX_IMPORTED_KEYS);
        if (keyFailure != null) {
            return keyFailure;
        }
        long byteCount = Stream.concat(restore.getResultsList().stream(), restore.getListedResultsList().stream())
                .mapToLong(result -> result.getKey().size() + result.getValue().size())
                .sum();
        for (Operation put : restore.getOperationsList()) {
            boolean isDelete = put.getType() == OperationType.OPERATION_TYPE_DELETE
                    && put.getValue().isEmpty()
                    && put.getDeadlineMillis() == 0
                    && restore.hasRestoredVersion();
            if ((put.getType() != OperationType.OPERATION_TYPE_PUT && !isDelete)
                    || put.getKey().isEmpty()
                    || put.hasIfVersion()
                    || put.getIfAbsent()
                    || put.getIfPresent()) {
                return reportInvalid("a restore takes only puts with a key and without a condition");
            }
            if (put.getTtlSeconds() != 0
                    || Long.compareUnsigned(put.getDeadlineMillis(), Limits.MAX_DEADLINE_MILLIS) > 0) {
                return reportInvalid("a restore takes no time to live, and no deadline after the year 9999");
            }
            Failure failure = put.getValue().size() > Limits.MAX_VALUE_BYTES
                    ? reportTooLarge("value", put.getValue().size(), Limits.MAX_VALUE_BYTES)
                    : validateKey("record key", Slice.copyOf(put.getKey()));
            if (failure != null) {
                return failure;
            }
            byteCount += put.getKey().size() + put.getValue().size();
        }
        return byteCount > Limits.MAX_TRANSACTION_BYTES
                ? reportTooLarge("restore", byteCount, Limits.MAX_TRANSACTION_BYTES)
                : validateCustomerId(restore.getCustomerId());
    }

    /** Checks all but the encoding of the key. {@code needsRecord} is set by {@code if_version} and {@code if_present}. */
    public static @Nullable Failure validateOperation(
            OperationType type, int keyBytes, int valueBytes, boolean needsRecord, boolean ifAbsent) {
        if (type == OperationType.UNRECOGNIZED) {
            return reportInvalid("the type is unknown");
        }
        if (valueBytes > Limits.MAX_VALUE_BYTES) {
            return reportTooLarge("value", valueBytes, Limits.MAX_VALUE_BYTES);
        }
        if (needsRecord && ifAbsent) {
            return reportInvalid("if_absent contradicts if_version and if_present");
        }
        if (type == OperationType.OPERATION_TYPE_CHECK && !needsRecord && !ifAbsent) {
            return reportInvalid("check needs if_version, if_present or if_absent");
        }
        if (keyBytes > Limits.MAX_KEY_BYTES) {
            return reportTooLarge("record key", keyBytes, Limits.MAX_KEY_BYTES);
        }
        return keyBytes == 0 ? reportInvalid("the record key is empty") : null;
    }

    /** Checks an operation that has a time to live or a deadline. The absent one is 0. */
    public static @Nullable Failure validateExpiry(OperationType type, long ttlSeconds, long deadlineMillis) {
        if (type != OperationType.OPERATION_TYPE_PUT) {
            return reportInvalid("only a put can have a time to live or a deadline");
        } else if (ttlSeconds != 0 && deadlineMillis != 0) {
            return reportInvalid("a put cannot have both a time to live and a deadline");
        } else if (deadlineMillis < 0 || deadlineMillis > Limits.MAX_DEADLINE_MILLIS) {
            return reportInvalid("the deadline must be in the years 1970 to 9999");
        }
        return deadlineMillis == 0 && (ttlSeconds < 1 || ttlSeconds > Limits.MAX_TTL_SECONDS)
                ? reportInvalid(
                        "the time to live must be from 1 to " + Limits.MAX_TTL_SECONDS + " seconds, not " + ttlSeconds)
                : null;
    }

    private static @Nullable Failure validateHold(LegalHold hold) {
        int byteCount = hold.getNameBytes().size();
        if (byteCount > Limits.MAX_HOLD_NAME_BYTES) {
            return reportTooLarge("name of the hold", byteCount, Limits.MAX_HOLD_NAME_BYTES);
        }
        return byteCount == 0 ? reportInvalid("the name of the hold is empty") : null;
    }

    private static @Nullable Failure validateScan(ScanView scan) {
        if (scan.isExport()) {
            return validateExportCursor(scan);
        }
        if (scan.getLimit() < 1 || scan.getLimit() > Limits.MAX_SCAN_RECORDS) {
            return reportInvalid("limit must be from 1 to " + Limits.MAX_SCAN_RECORDS + ", not " + scan.getLimit());
        }
        Failure failure = validateKey("prefix", scan.getPrefix());
        return failure != null ? failure : validateKey("cursor", scan.getAfterKey());
    }

    private static @Nullable Failure validateExportCursor(ScanView scan) {
        try {
            scan.parseExportCursor();
            return null;
        } catch (MalformedMessageException e) {
            return reportInvalid("export_cursor is not the cursor of an export page");
        }
    }

    private static @Nullable Failure validateListing(Request request) {
        ListCustomers listing = request.getListCustomers();
        if (listing.getLimit() < 0 || listing.getLimit() > Limits.MAX_LISTED_CUSTOMERS) {
            return reportInvalid("the limit of a listing must not exceed " + Limits.MAX_LISTED_CUSTOMERS);
        }
        if (listing.hasReadPoint() && listing.getReadPoint().getCommitIndexesCount() != Topology.REGION_COUNT) {
            return reportInvalid("read_point needs " + Topology.REGION_COUNT + " commit indexes");
        }
        Digest last = new Digest(listing.getLastDigestHigh(), listing.getLastDigestLow());
        return last.compareTo(Requests.getDigest(request)) < 0
                ? reportInvalid("the last digest of a listing precedes its first")
                : null;
    }

    private static @Nullable Failure validateFeedPosition(ReadChanges command) {
        FeedWindow window = command.getWindow();
        boolean isValid = command.getFromTime() >= 0
                && command.getFromTime() < (command.hasWindow() ? window.getEndTime() : Long.MAX_VALUE)
                && window.getCustomerTime() >= 0
                && Math.max(command.getPostponedDigestsCount(), window.getPostponedDigestsCount())
                        <= 2 * Limits.MAX_POSTPONED_SNAPSHOTS
                && window.getSnapshot().getTime() >= 0
                // The successor of a key is one byte longer.
                && window.getSnapshot().getNextKey().size() <= Limits.MAX_KEY_BYTES + 1;
        return isValid
                ? null
                : reportInvalid("the position in the feed has an invalid time or key, or too many postponed_digests");
    }

    /** UTF-8 never contains byte 0xFF, so this check also keeps users out of the system keys. */
    private static @Nullable Failure validateKey(String name, Slice key) {
        if (key.getLength() > Limits.MAX_KEY_BYTES) {
            return reportTooLarge(name, key.getLength(), Limits.MAX_KEY_BYTES);
        }
        return key.isValidUtf8() ? null : reportInvalid("the " + name + " is not valid UTF-8");
    }

    private static @Nullable Failure validateHome(int home) {
        return home >= 0 && home < Topology.REGION_COUNT
                ? null
                : reportInvalid("home must be a region index from 0 to 2, not " + home);
    }
}
