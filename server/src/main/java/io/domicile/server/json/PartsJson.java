package io.domicile.server.json;

import io.domicile.client.DomicileException;
import io.domicile.client.OperatorCalls;
import io.domicile.client.Part;
import io.domicile.client.PartResults;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The JSON form of a transaction across customers. */
@RefusesNull
public record PartsJson(List<PartJson> parts) {
    /** One customer's operations. */
    public record PartJson(String customer, List<OperationJson> operations) {
        public TransactionJson toTransaction() {
            return new TransactionJson(operations);
        }

        /** Omits the contents. */
        @Override
        public String toString() {
            return "PartJson";
        }
    }

    /**
     * The JSON form of the result.
     *
     * @param parts only the first, if the result is {@code replayed}
     */
    public record ResultsJson(List<TransactionResultJson> parts, boolean replayed) {}

    /**
     * Returns the client's form of the parts.
     *
     * @throws DomicileException {@code invalid_argument}, naming the part and the malformed operation
     */
    public List<Part> convertToParts() {
        List<Part> converted = new ArrayList<>();
        for (PartJson part : parts) {
            try {
                converted.add(new Part(part.customer(), part.toTransaction().convertToOperations()));
            } catch (DomicileException e) {
                throw OperatorCalls.addPartIndex(e, converted.size());
            }
        }
        return converted;
    }

    /** Lists the customers who have one of {@code results}. A replay omits the others, who may have left. */
    public List<String> listCustomers(PartResults results) {
        return parts.stream()
                .limit(results.parts().size())
                .map(PartJson::customer)
                .toList();
    }

    public ResultsJson convertResults(PartResults results) {
        return new ResultsJson(
                IntStream.range(0, results.parts().size())
                        .mapToObj(index -> TransactionResultJson.of(
                                parts.get(index).toTransaction(),
                                results.parts().get(index)))
                        .toList(),
                results.replayed());
    }
}
