package io.domicile.bench.workload;

import io.domicile.protocol.Limits;
import io.domicile.protocol.Topology;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Customers that have the same distribution of records.
 *
 * @param weight the cohort's share of the customers that remain after the cohorts of fixed size; 0 with a fixed size
 * @param customers a fixed size, or 0
 * @param jurisdictions the weight of each issuing jurisdiction
 * @param home the index of the region that is every customer's first home; null for a uniform choice
 * @param ledger present if each customer has a balance and takes payments
 */
public record Cohort(
        String name,
        double weight,
        int customers,
        Map<String, Double> jurisdictions,
        @Nullable Integer home,
        List<RecordKind> records,
        @Nullable Ledger ledger) {
    /** The key of a customer's balance, and the name by which an operation selects it. */
    public static final String BALANCE = "balance";

    /** The first segment of the key of a ledger entry. */
    public static final String LEDGER = "ledger";

    /** A value starts with the customer's marker and the id of the write. */
    public static final int MIN_VALUE_BYTES = 16;

    private static final int MAX_RECORD_COUNT = 1_000_000;

    /** Records named {@code <name>/0} to {@code <name>/<count - 1>}, which are overwritten and deleted. */
    public record RecordKind(String name, Distribution count, Distribution bytes) {
        public RecordKind {
            Validation.requireName("name", name);
            Validation.require(!name.equals(BALANCE) && !name.equals(LEDGER), "name '" + name + "' is reserved");
            Validation.requirePresent("count", count);
            Validation.requirePresent("bytes", bytes);
            count.requireWithin("count", 1, MAX_RECORD_COUNT);
            bytes.requireWithin("bytes", MIN_VALUE_BYTES, Limits.MAX_VALUE_BYTES);
        }
    }

    /** A balance and its append-only entries. {@code count} is the number of entries before the first payment. */
    public record Ledger(Distribution count, Distribution bytes) {
        public Ledger {
            Validation.requirePresent("count", count);
            Validation.requirePresent("bytes", bytes);
            count.requireWithin("count", 0, MAX_RECORD_COUNT);
            bytes.requireWithin("bytes", MIN_VALUE_BYTES, Limits.MAX_VALUE_BYTES);
        }
    }

    public Cohort {
        Validation.requireName("name", name);
        Validation.require((weight == 0) != (customers == 0), "a cohort needs exactly one of weight and customers");
        Validation.requireWeight(weight == 0 ? "customers" : "weight", weight + customers);
        Validation.requirePresent("jurisdictions", jurisdictions);
        Validation.require(!jurisdictions.isEmpty(), "jurisdictions needs at least one element");
        jurisdictions.forEach((key, value) -> Validation.requireWeight("jurisdictions." + key, value));
        jurisdictions = Collections.unmodifiableMap(new TreeMap<>(jurisdictions));
        Validation.require(home == null || (home >= 0 && home < Topology.REGION_COUNT), "home must be from 0 to 2");
        records = Validation.copyOrEmpty(records);
        Validation.requireDistinct(
                "records", records.stream().map(RecordKind::name).toList());
    }

    /** Returns the index in {@code records} of the kind with this name, or -1. */
    public int findRecordKind(String kindName) {
        return records.stream().map(RecordKind::name).toList().indexOf(kindName);
    }
}
