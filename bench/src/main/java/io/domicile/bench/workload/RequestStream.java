package io.domicile.bench.workload;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.domicile.protocol.Limits;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Requests to the customers of one cohort.
 *
 * @param weight the stream's share of the workload's rate
 * @param zipf the exponent of the customers' popularity; 0 is uniform
 * @param ramp factors of the stream's rate, interpolated linearly; empty for a constant rate
 */
public record RequestStream(
        String name,
        String cohort,
        double weight,
        double zipf,
        List<RampPoint> ramp,
        List<OperationMix> operations,
        Entry entry) {
    /** The name under which the report lists the writes of customers whose placement is changing. */
    public static final String PLACEMENT = "placement";

    /** The factor of the rate at a time after the warm-up. */
    public record RampPoint(double atSeconds, double factor) {
        public RampPoint {
            Validation.requireRange("at_seconds", atSeconds, 0, Workload.MAX_SECONDS);
            Validation.requireRange("factor", factor, 0, 1000);
        }
    }

    /** The weights of entering in the home region, in another region of the jurisdiction, and abroad. */
    public record Entry(double home, double jurisdiction, double abroad) {
        public Entry {
            Validation.require(home >= 0 && jurisdiction >= 0 && abroad >= 0, "a weight in entry is negative");
            Validation.requireWeight("the sum of home, jurisdiction and abroad", home + jurisdiction + abroad);
        }
    }

    /** What one request does. */
    public enum OperationType {
        @JsonProperty("get")
        GET,
        @JsonProperty("scan_ledger")
        SCAN_LEDGER,
        @JsonProperty("payment")
        PAYMENT,
        @JsonProperty("transfer")
        TRANSFER,
        @JsonProperty("put")
        PUT,
        @JsonProperty("conditional_put")
        CONDITIONAL_PUT,
        @JsonProperty("conditional_delete")
        CONDITIONAL_DELETE
    }

    /**
     * One element of a stream's operation mix.
     *
     * @param records the record kinds from which the operation draws uniformly
     * @param count the number of records that a get or a scan reads
     * @param payees the cohort from which a transfer draws its payee uniformly
     */
    public record OperationMix(
            OperationType type,
            double weight,
            List<String> records,
            int count,
            @Nullable String payees) {
        public OperationMix {
            Validation.requirePresent("type", type);
            Validation.requireWeight("weight", weight);
            Validation.require(
                    (type == OperationType.TRANSFER) == (payees != null),
                    "a transfer, and only a transfer, needs payees");
            if (type == OperationType.SCAN_LEDGER || type == OperationType.PAYMENT || type == OperationType.TRANSFER) {
                records = Validation.copyOrEmpty(records);
                Validation.require(
                        records.isEmpty(), "records does not apply to scan_ledger and payment, nor to transfer");
            } else {
                records = Validation.copyNonEmpty("records", records);
            }
            count = count == 0 ? 1 : count;
            boolean isRead = type == OperationType.GET || type == OperationType.SCAN_LEDGER;
            Validation.requireRange("count", count, 1, isRead ? Limits.MAX_OPERATIONS : 1);
        }
    }

    public RequestStream {
        Validation.requireName("name", name);
        Validation.require(!name.equals(PLACEMENT), "name '" + name + "' is reserved");
        Validation.requireName("cohort", cohort);
        Validation.requireWeight("weight", weight);
        Validation.requireRange("zipf", zipf, 0, 10);
        ramp = Validation.copyOrEmpty(ramp);
        for (int index = 1; index < ramp.size(); index++) {
            Validation.require(
                    ramp.get(index).atSeconds() > ramp.get(index - 1).atSeconds(),
                    "ramp must be in ascending order of at_seconds");
        }
        operations = Validation.copyNonEmpty("operations", operations);
        entry = Objects.requireNonNullElse(entry, new Entry(1, 0, 0));
    }

    /** Returns the factor of the rate at {@code seconds} after the warm-up. It is constant outside the ramp. */
    public double getRateFactor(double seconds) {
        RampPoint previous = null;
        for (RampPoint point : ramp) {
            if (seconds <= point.atSeconds()) {
                if (previous == null) {
                    return point.factor();
                }
                double fraction = (seconds - previous.atSeconds()) / (point.atSeconds() - previous.atSeconds());
                return previous.factor() + fraction * (point.factor() - previous.factor());
            }
            previous = point;
        }
        return previous == null ? 1 : previous.factor();
    }

    public double getPeakRateFactor() {
        return ramp.stream().mapToDouble(RampPoint::factor).max().orElse(1);
    }

    RequestStream scaleTime(double factor) {
        List<RampPoint> scaled = ramp.stream()
                .map(point -> new RampPoint(point.atSeconds() * factor, point.factor()))
                .toList();
        return new RequestStream(name, cohort, weight, zipf, scaled, operations, entry);
    }

    void requireRecords(Cohort target) {
        for (OperationMix operation : operations) {
            boolean usesBalance = operation.records().contains(Cohort.BALANCE);
            Validation.require(
                    target.ledger() != null
                            || !(usesBalance || operation.records().isEmpty()),
                    "stream '" + name + "' uses the balance or the ledger, but cohort '" + cohort + "' has no ledger");
            Validation.require(
                    !usesBalance || operation.type() == OperationType.GET,
                    "stream '" + name + "' lists 'balance' in an operation other than get");
            for (String kind : operation.records()) {
                Validation.require(
                        kind.equals(Cohort.BALANCE) || target.findRecordKind(kind) >= 0,
                        "stream '" + name + "' names records '" + kind + "', which cohort '" + cohort + "' lacks");
            }
        }
    }
}
