package io.domicile.server.json;

import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.Operation;
import java.util.ArrayList;
import java.util.List;

/** The JSON form of a transaction. */
@RefusesNull
public record TransactionJson(List<OperationJson> operations) {
    /**
     * Returns the client's form of the operations.
     *
     * @throws DomicileException {@code invalid_argument}, naming the index of the malformed operation
     */
    public List<Operation> convertToOperations() {
        List<Operation> converted = new ArrayList<>();
        for (OperationJson operation : operations) {
            try {
                converted.add(operation.convertToOperation());
            } catch (DomicileException e) {
                throw new DomicileException(
                        ErrorCode.INVALID_ARGUMENT, "operation " + converted.size() + ": " + e.getDetail());
            }
        }
        return converted;
    }
}
