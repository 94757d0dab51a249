package io.domicile.protocol;

import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Rehome;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Transaction;
import io.domicile.protocol.wire.TransactionControl;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Classifies requests, and creates the failures of invalid ones. */
public final class Requests {
    /** Stands for the holds whose names a restore or a recovery has lost. Unlike other names, it is no contents. */
    public static final String RECOVERED_HOLD_NAME = "recovered";

    private static final String CATALOG_SUFFIX = ":$catalog";

    private Requests() {}

    /** Returns the request's re-home without the offset that marks a home abroad. */
    public static Rehome normalizeRehome(Request request) {
        Rehome rehome = request.getRehome();
        return rehome.getHome() < Topology.REGION_COUNT
                        || request.getHomeJurisdiction().isEmpty()
                ? rehome
                : rehome.toBuilder()
                        .setHome(rehome.getHome() - Topology.REGION_COUNT)
                        .build();
    }

    public static Digest getDigest(Request request) {
        return new Digest(request.getDigestHigh(), request.getDigestLow());
    }

    /** Returns whether the request changes state and therefore needs a request id. */
    public static boolean isWrite(Request request) {
        return switch (request.getCommandCase()) {
            case TRANSACTION -> request.hasPart() || request.hasImportBatch() || hasMutation(request.getTransaction());
            case CREATE_CUSTOMER,
                    REHOME,
                    START_MOVE,
                    RESTORE_RECORDS,
                    RELEASE_CUSTOMER,
                    PREPARE_RESTORE,
                    IMPORT_KEYS,
                    PUT_HOLD,
                    REMOVE_HOLD -> true;
            default -> false;
        };
    }

    public static boolean editsHolds(Request request) {
        return request.hasPutHold() || request.hasRemoveHold();
    }

    public static boolean isErase(Request request) {
        return request.hasStartMove()
                && request.getStartMove().getDestinationJurisdiction().isEmpty();
    }

    /** Returns whether the request may be sent only after a confirmation of residence. */
    public static boolean needsResidence(Request request) {
        return request.hasTransaction()
                || (request.hasScan() && !request.getScan().getReadsDuplicate())
                || request.hasRestoreRecords()
                || request.hasImportKeys()
                || (editsHolds(request) && !request.getRemoveHold().getName().equals(RECOVERED_HOLD_NAME))
                || !request.getReadChanges()
                        .getWindow()
                        .getSnapshot()
                        .getNextKey()
                        .isEmpty()
                || (!request.getIdempotencyKey().isEmpty() && !request.hasCreateCustomer());
    }

    /** Returns the permission without which the executing shard refuses a request. */
    public static Permission getRequiredPermission(Request.CommandCase command, boolean isForCatalog, boolean isWrite) {
        Permission permission = getCommandPermission(command, isWrite);
        if (!isForCatalog) {
            return permission;
        } else if (isWrite && command == Request.CommandCase.TRANSACTION) {
            return Permission.WRITE_CATALOG;
        }
        // The catalog has no contents. Only transactions, scans and probes are valid for it.
        return switch (permission) {
            case LOCATE, READ_DATA, ACCESS_DATA, REHOME -> Permission.OPERATE;
            default -> permission;
        };
    }

    /** It has no default, so that a new command does not compile without a decision. */
    private static Permission getCommandPermission(Request.CommandCase command, boolean isWrite) {
        return switch (command) {
            // A request without a known command is then refused as invalid.
            case PROBE, LOCATE, GET_TOPOLOGY, RENEW_LEASE, RENEW_LEASES, GET_NON_RESIDENTS, COMMAND_NOT_SET ->
                Permission.LOCATE;
            case SCAN -> Permission.READ_DATA;
            case TRANSACTION -> isWrite ? Permission.ACCESS_DATA : Permission.READ_DATA;
            case CREATE_CUSTOMER, TRANSACTION_CONTROL, IMPORT_KEYS -> Permission.ACCESS_DATA;
            case REHOME -> Permission.REHOME;
            case PREPARE_RESTORE, RESTORE_RECORDS -> Permission.RESTORE_DATA;
            case LIST_CUSTOMERS -> Permission.LIST_DIGESTS;
            case READ_CHANGES, READ_CUSTOMER_CHANGES -> Permission.READ_FEED;
            case EXCHANGE_ERASURES -> Permission.BACK_UP;
            case SHARE_TIME -> Permission.WRITE_CATALOG;
            case START_MOVE,
                    PUT_HOLD,
                    REMOVE_HOLD,
                    LIST_HOLDS,
                    GET_MOVE,
                    ABORT_MOVE,
                    RELEASE_CUSTOMER,
                    ERASE_DUPLICATE,
                    TRANSACTION_AUDIT,
                    GET_SHARD_STATUS,
                    RETIRE_DISK,
                    FORCE_REBUILD -> Permission.OPERATE;
        };
    }

    /** A digest names no issuer, so {@code jurisdiction} is the sender's. */
    public static Request createControl(Digest digest, String jurisdiction, TransactionControl.Builder control) {
        return Request.newBuilder()
                .setDigestHigh(digest.high())
                .setDigestLow(digest.low())
                .setIssuer(jurisdiction)
                .setTransactionControl(control)
                .build();
    }

    public static Failure createFailure(FailureCode code, String detail) {
        return Failure.newBuilder().setCode(code).setDetail(detail).build();
    }

    /** Returns why a customer id is malformed or reserved, or null. The caller checks that the issuer exists. */
    public static @Nullable Failure validateCustomerId(String customerId) {
        // A UTF-16 unit takes at most three bytes, so a short id need not be encoded.
        int byteCount = customerId.length() <= Limits.MAX_CUSTOMER_ID_BYTES / 3
                ? customerId.length()
                : customerId.getBytes(StandardCharsets.UTF_8).length;
        if (byteCount > Limits.MAX_CUSTOMER_ID_BYTES) {
            return reportTooLarge("customer id", byteCount, Limits.MAX_CUSTOMER_ID_BYTES);
        }
        int separator = customerId.indexOf(':');
        if (separator == customerId.length() - CATALOG_SUFFIX.length() && customerId.endsWith(CATALOG_SUFFIX)) {
            return createFailure(
                    FailureCode.FAILURE_CODE_PERMISSION_DENIED, "the customer id is reserved for the catalog");
        }
        return separator < 1 || separator == customerId.length() - 1
                ? reportInvalid("a customer id has the form <issuing jurisdiction>:<name>, such as eu:12345")
                : null;
    }

    public static Failure reportInvalid(String detail) {
        return createFailure(FailureCode.FAILURE_CODE_INVALID_ARGUMENT, detail);
    }

    public static Failure reportTooLarge(String name, long byteCount, int limit) {
        return createFailure(
                FailureCode.FAILURE_CODE_TOO_LARGE,
                "the " + name + " has " + byteCount + " bytes; the limit is " + limit);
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

    /** Returns whether a re-home, a move or an erasure expects {@link Limits#QUERY_EPOCH}. */
    public static boolean isEpochQuery(Request request) {
        return request.getRehome().getExpectedEpoch() == Limits.QUERY_EPOCH
                || request.getStartMove().getExpectedEpoch() == Limits.QUERY_EPOCH;
    }
}
