package io.domicile.server.json;

import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.Operation;
import io.domicile.client.RequestOptions;
import java.util.ArrayList;
import java.util.List;

/** The JSON form of a transaction. */
@RefusesNull
public record TransactionJson(List<OperationJson> operations) {
    /**
     * Returns the client's form of the operations, for a request with {@code options}.
     *
     * @throws DomicileException {@code invalid_argument}, naming the index of the malformed operation, or if
     *     {@code options} has an idempotency key and no operation writes
     */
    public List<Operation> convertToOperations(RequestOptions options) {
        List<Operation> converted = new ArrayList<>();
        for (OperationJson operation : operations) {
            try {
                converted.add(operation.convertToOperation());
            } catch (DomicileException e) {
                throw new DomicileException(
                        ErrorCode.INVALID_ARGUMENT, "operation " + converted.size() + ": " + e.getDetail());
            }
        }
        if (options.idempotencyKey().size() > 0
                && !operations.isEmpty()
                && operations.stream().allMatch(OperationJson::isRead)) {
            throw new DomicileException(
                    ErrorCode.INVALID_ARGUMENT,
                    "a transaction without put, delete or add takes no idempotency key; its result is not stored");
        }
        return converted;
    }
}
