package io.domicile.testing.history;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Checks that each customer's calls are linearizable, that every write took effect at most once, and that money is
 * conserved. Transactions across customers, as {@link PartCalls} records them, must be strictly serializable.
 *
 * <p>The history must contain every write and the creation of each customer, and repeat no idempotency key after its
 * retention time. An {@code if_version} must name a version that some call saw, or one that never exists. The time is
 * nearly linear if each write also puts a value of its own, and the history ends with a scan of each customer.
 */
public final class HistoryChecker {
    private HistoryChecker() {}

    /** Returns the violations, those of single customers first. */
    public static List<Violation> findViolations(Collection<Call> history) {
        AtomicityChecker atomicity = new AtomicityChecker(history);
        Map<String, List<Call>> callsByCustomer = new TreeMap<>();
        for (Call call : atomicity.getOrdinaryCalls()) {
            callsByCustomer
                    .computeIfAbsent(call.customerId(), _ -> new ArrayList<>())
                    .add(call);
        }
        List<Violation> violations = new ArrayList<>();
        for (List<Call> calls : callsByCustomer.values()) {
            CustomerHistory customerHistory = new CustomerHistory(calls);
            violations.addAll(customerHistory.getViolations());
            if (customerHistory.getViolations().isEmpty()) {
                new LinearizationSearch(customerHistory).findViolation().ifPresent(violations::add);
            }
            violations.addAll(MoneyChecker.findViolations(customerHistory));
        }
        violations.addAll(atomicity.getViolations());
        if (history.stream().anyMatch(call -> call.request().hasPart())) {
            SerializationGraph.findCycle(atomicity.getOrdinaryCalls()).ifPresent(violations::add);
        }
        return violations;
    }
}
