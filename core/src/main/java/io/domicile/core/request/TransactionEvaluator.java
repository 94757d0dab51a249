package io.domicile.core.request;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationResult;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.Transaction;
import io.domicile.protocol.wire.TransactionResult;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates one transaction into its response and its mutations. Each operation sees the earlier ones. */
final class TransactionEvaluator {
    private static final int MAX_INTEGER_BYTES = 20;

    /** The state on which the transaction runs. */
    interface RecordReader {
        @Nullable
        StoredRecord read(ByteString key);
    }

    private final RecordReader reader;
    private final long version;
    private final List<StoredRecord> mutations = new ArrayList<>();

    /** Prepares a transaction whose result, and every record that it writes, has {@code version}. */
    TransactionEvaluator(RecordReader reader, long version) {
        this.reader = reader;
        this.version = version;
    }

    /** Returns the mutations of a successful evaluation, at most one per key. */
    List<StoredRecord> getMutations() {
        return mutations;
    }

    Response.Builder evaluate(Transaction transaction) {
        TransactionResult.Builder results = TransactionResult.newBuilder().setVersion(version);
        long resultBytes = 0;
        for (int index = 0; index < transaction.getOperationsCount(); index++) {
            Operation operation = transaction.getOperations(index);
            StoredRecord current = needsRecord(operation) ? read(operation.getKey()) : null;
            OperationResult.Builder result = OperationResult.newBuilder();
            String violation = checkConditions(operation, current);
            if (violation == null) {
                violation = apply(operation, current, result);
            }
            if (violation != null) {
                return fail(FailureCode.FAILURE_CODE_CONDITION_FAILED, index, violation);
            }
            resultBytes += result.getValue().size();
            if (resultBytes > Limits.MAX_TRANSACTION_BYTES) {
                return fail(
                        FailureCode.FAILURE_CODE_TOO_LARGE,
                        index,
                        "the values read exceed " + Limits.MAX_TRANSACTION_BYTES + " bytes");
            }
            results.addResults(result);
        }
        return Response.newBuilder().setTransaction(results);
    }

    static boolean needsRecord(Operation operation) {
        boolean overwrites = operation.getType() == OperationType.OPERATION_TYPE_PUT
                || operation.getType() == OperationType.OPERATION_TYPE_DELETE;
        return !overwrites || operation.hasIfVersion() || operation.getIfAbsent() || operation.getIfPresent();
    }

    private static @Nullable String checkConditions(Operation operation, @Nullable StoredRecord current) {
        if (current == null) {
            return operation.hasIfVersion() || operation.getIfPresent() ? "the record does not exist" : null;
        }
        if (operation.getIfAbsent()) {
            return "the record exists";
        }
        return operation.hasIfVersion() && operation.getIfVersion() != current.getVersion()
                ? "the record has version " + current.getVersion() + ", not "
                        + Long.toUnsignedString(operation.getIfVersion())
                : null;
    }

    /** Fills {@code result}, and returns the violated condition or null. */
    private @Nullable String apply(
            Operation operation, @Nullable StoredRecord current, OperationResult.Builder result) {
        switch (operation.getType()) {
            case OPERATION_TYPE_PUT -> {
                write(createRecord(operation).setValue(operation.getValue()));
                result.setVersion(version);
            }
            case OPERATION_TYPE_DELETE -> write(createRecord(operation).setDeleted(true));
            case OPERATION_TYPE_ADD -> {
                return add(operation, current, result);
            }
            default -> {
                if (current != null) {
                    boolean get = operation.getType() == OperationType.OPERATION_TYPE_GET;
                    result.setVersion(current.getVersion()).setValue(get ? current.getValue() : ByteString.EMPTY);
                }
            }
        }
        return null;
    }

    private @Nullable String add(Operation operation, @Nullable StoredRecord current, OperationResult.Builder result) {
        long sum;
        try {
            sum = Math.addExact(current == null ? 0 : parseInteger(current.getValue()), operation.getAmount());
        } catch (NumberFormatException e) {
            return "the record's value is not a signed 64-bit decimal integer";
        } catch (ArithmeticException e) {
            return "the sum overflows a signed 64-bit integer";
        }
        if (operation.hasMin() && sum < operation.getMin()) {
            return "the sum is under min";
        }
        ByteString value = ByteString.copyFromUtf8(Long.toString(sum));
        write(createRecord(operation).setValue(value));
        result.setVersion(version).setValue(value);
        return null;
    }

    /** Decodes as ASCII, because {@link Long#parseLong} also accepts the digits of other scripts. */
    private static long parseInteger(ByteString value) {
        if (value.size() > MAX_INTEGER_BYTES) {
            throw new NumberFormatException();
        }
        return Long.parseLong(value.toString(StandardCharsets.US_ASCII));
    }

    private StoredRecord.Builder createRecord(Operation operation) {
        return StoredRecord.newBuilder().setKey(operation.getKey()).setVersion(version);
    }

    private @Nullable StoredRecord read(ByteString key) {
        for (StoredRecord mutation : mutations) {
            if (mutation.getKey().equals(key)) {
                return mutation.getDeleted() ? null : mutation;
            }
        }
        return reader.read(key);
    }

    private void write(StoredRecord.Builder record) {
        mutations.removeIf(mutation -> mutation.getKey().equals(record.getKey()));
        mutations.add(record.build());
    }

    private static Response.Builder fail(FailureCode code, int operationIndex, String detail) {
        return Response.newBuilder()
                .setFailure(Failure.newBuilder()
                        .setCode(code)
                        .setOperationIndex(operationIndex)
                        .setDetail("operation " + operationIndex + ": " + detail));
    }
}
