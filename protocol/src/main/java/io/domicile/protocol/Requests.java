package io.domicile.protocol;

import com.google.protobuf.ByteString;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.Transaction;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Classifies and validates requests. Clients call it before sending, and nodes again on receipt. */
public final class Requests {
    private Requests() {}

    public static Digest getDigest(Request request) {
        return new Digest(request.getDigestHigh(), request.getDigestLow());
    }

    /** Returns whether the request changes state and therefore needs a request id. */
    public static boolean isWrite(Request request) {
        return switch (request.getCommandCase()) {
            case TRANSACTION -> hasMutation(request.getTransaction());
            case CREATE_CUSTOMER, REHOME, START_MOVE -> true;
            default -> false;
        };
    }

    public static boolean isErase(Request request) {
        return request.hasStartMove()
                && request.getStartMove().getDestinationJurisdiction().isEmpty();
    }

    /** Returns whether the request may be sent only after a confirmation of residence. */
    public static boolean needsResidence(Request request) {
        return request.hasTransaction()
                || request.hasScan()
                || (!request.getIdempotencyKey().isEmpty() && !request.hasCreateCustomer());
    }

    /** A command that is not listed here is for operators. */
    public static Permission getRequiredPermission(Request request) {
        return switch (request.getCommandCase()) {
            // A request without a known command is then refused as invalid.
            case TRANSACTION,
                    SCAN,
                    PROBE,
                    CREATE_CUSTOMER,
                    LOCATE,
                    REHOME,
                    GET_TOPOLOGY,
                    RENEW_LEASE,
                    COMMAND_NOT_SET -> getDigest(request).isCatalog() ? Permission.OPERATE : Permission.ACCESS_DATA;
            default -> Permission.OPERATE;
        };
    }

    public static Failure createFailure(FailureCode code, String detail) {
        return Failure.newBuilder().setCode(code).setDetail(detail).build();
    }

    /** Returns why a customer id is malformed, or null. The caller checks that the issuer exists. */
    public static @Nullable Failure validateCustomerId(String customerId) {
        int byteCount = customerId.getBytes(StandardCharsets.UTF_8).length;
        if (byteCount > Limits.MAX_CUSTOMER_ID_BYTES) {
            return reportTooLarge("customer id", byteCount, Limits.MAX_CUSTOMER_ID_BYTES);
        }
        int separator = customerId.indexOf(':');
        return separator < 1 || separator == customerId.length() - 1
                ? reportInvalid("a customer id has the form <issuing jurisdiction>:<name>, such as eu:12345")
                : null;
    }

    /** Returns why the request's command is malformed or too large, or null. */
    public static @Nullable Failure validate(Request request) {
        int keySize = request.getIdempotencyKey().size();
        if (keySize > Limits.MAX_IDEMPOTENCY_KEY_BYTES) {
            return reportTooLarge("idempotency key", keySize, Limits.MAX_IDEMPOTENCY_KEY_BYTES);
        }
        Failure regionFailure = validateHome(request.getClientRegion());
        if (regionFailure != null) {
            return regionFailure;
        }
        return switch (request.getCommandCase()) {
            case TRANSACTION -> validateTransaction(request.getTransaction());
            case SCAN -> validateScan(request.getScan());
            case CREATE_CUSTOMER -> {
                Failure failure = validateHome(request.getCreateCustomer().getHome());
                yield failure != null
                        ? failure
                        : validateCustomerId(request.getCreateCustomer().getCustomerId());
            }
            case REHOME -> validateHome(request.getRehome().getHome());
            case START_MOVE -> validateHome(request.getStartMove().getDestinationHome());
            case COMMAND_NOT_SET -> reportInvalid("the request has no known command");
            default -> null;
        };
    }

    private static boolean hasMutation(Transaction transaction) {
        for (int index = 0; index < transaction.getOperationsCount(); index++) {
            OperationType type = transaction.getOperations(index).getType();
            if (type != OperationType.OPERATION_TYPE_GET && type != OperationType.OPERATION_TYPE_CHECK) {
                return true;
            }
        }
        return false;
    }

    private static @Nullable Failure validateTransaction(Transaction transaction) {
        int count = transaction.getOperationsCount();
        if (count == 0) {
            return reportInvalid("a transaction needs at least one operation");
        }
        if (count > Limits.MAX_OPERATIONS) {
            return createFailure(
                    FailureCode.FAILURE_CODE_TOO_LARGE,
                    "the transaction has " + count + " operations; the limit is " + Limits.MAX_OPERATIONS);
        }
        long byteCount = 0;
        for (int index = 0; index < count; index++) {
            Operation operation = transaction.getOperations(index);
            Failure failure = validateOperation(operation);
            if (failure != null) {
                return failure.toBuilder()
                        .setDetail("operation " + index + ": " + failure.getDetail())
                        .setOperationIndex(index)
                        .build();
            }
            byteCount += operation.getKey().size() + operation.getValue().size();
        }
        return byteCount > Limits.MAX_TRANSACTION_BYTES
                ? reportTooLarge("transaction", byteCount, Limits.MAX_TRANSACTION_BYTES)
                : null;
    }

    private static @Nullable Failure validateOperation(Operation operation) {
        if (operation.getType() == OperationType.UNRECOGNIZED) {
            return reportInvalid("the type is unknown");
        }
        if (operation.getValue().size() > Limits.MAX_VALUE_BYTES) {
            return reportTooLarge("value", operation.getValue().size(), Limits.MAX_VALUE_BYTES);
        }
        boolean needsRecord = operation.hasIfVersion() || operation.getIfPresent();
        if (needsRecord && operation.getIfAbsent()) {
            return reportInvalid("if_absent contradicts if_version and if_present");
        }
        if (operation.getType() == OperationType.OPERATION_TYPE_CHECK && !needsRecord && !operation.getIfAbsent()) {
            return reportInvalid("check needs if_version, if_present or if_absent");
        }
        return operation.getKey().isEmpty()
                ? reportInvalid("the record key is empty")
                : validateKey("record key", operation.getKey());
    }

    private static @Nullable Failure validateScan(Scan scan) {
        if (scan.getLimit() < 1 || scan.getLimit() > Limits.MAX_SCAN_RECORDS) {
            return reportInvalid("limit must be from 1 to " + Limits.MAX_SCAN_RECORDS + ", not " + scan.getLimit());
        }
        Failure failure = validateKey("prefix", scan.getPrefix());
        return failure != null ? failure : validateKey("cursor", scan.getAfterKey());
    }

    /** UTF-8 never contains byte 0xFF, so this check also keeps users out of the system keys. */
    private static @Nullable Failure validateKey(String name, ByteString key) {
        if (key.size() > Limits.MAX_KEY_BYTES) {
            return reportTooLarge(name, key.size(), Limits.MAX_KEY_BYTES);
        }
        return key.isValidUtf8() ? null : reportInvalid("the " + name + " is not valid UTF-8");
    }

    private static @Nullable Failure validateHome(int home) {
        return home >= 0 && home < Topology.REGION_COUNT
                ? null
                : reportInvalid("home must be a region index from 0 to 2, not " + home);
    }

    private static Failure reportInvalid(String detail) {
        return createFailure(FailureCode.FAILURE_CODE_INVALID_ARGUMENT, detail);
    }

    private static Failure reportTooLarge(String name, long byteCount, int limit) {
        return createFailure(
                FailureCode.FAILURE_CODE_TOO_LARGE,
                "the " + name + " has " + byteCount + " bytes; the limit is " + limit);
    }
}
