package io.domicile.client;

import java.util.List;

/** One customer's operations in a transaction across customers. */
public record Part(String customerId, List<Operation> operations) {
    public Part {
        operations = List.copyOf(operations);
    }

    public static Part of(String customerId, Operation... operations) {
        return new Part(customerId, List.of(operations));
    }

    /** Omits the customer id, which is contents. */
    @Override
    public String toString() {
        return "Part[" + operations.size() + " operations]";
    }
}
