package io.domicile.bench.workload;

import io.domicile.bench.FaultAction;
import io.domicile.protocol.Topology;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A validated workload file. docs/benchmark.md describes the fields.
 *
 * @param rate operations per second of an open loop; 0 for a closed loop
 * @param concurrency outstanding requests of a closed loop; 0 for an open loop
 * @param clientsPerRegion the application clients of each region, each with its own connections
 * @param referenceCores the core count for which the customers and rates are stated; 0 if they do not scale
 */
public record Workload(
        int formatVersion,
        String name,
        int customers,
        double rate,
        int concurrency,
        int clientsPerRegion,
        int referenceCores,
        double warmupSeconds,
        double durationSeconds,
        double windowSeconds,
        List<Cohort> cohorts,
        List<RequestStream> streams,
        @Nullable PlacementRates placement,
        List<Fault> faults,
        RunLimits limits) {
    static final int MAX_SECONDS = 1_000_000;
    private static final int FORMAT_VERSION = 1;
    private static final int MAX_CUSTOMERS = 1_000_000_000;
    private static final int MAX_RATE = 100_000_000;
    private static final int MAX_CLIENTS_PER_REGION = 200;
    private static final int MAX_WINDOWS = 1000;
    private static final int DEFAULT_WINDOWS = 30;

    /** The rates of re-homes and moves, on customers that are drawn uniformly from {@code cohort}. */
    public record PlacementRates(String cohort, double rehomesPerSecond, double movesPerSecond) {
        public PlacementRates {
            Validation.requireName("cohort", cohort);
            Validation.requireRange("rehomes_per_second", rehomesPerSecond, 0, MAX_RATE);
            Validation.requireRange("moves_per_second", movesPerSecond, 0, MAX_RATE);
        }
    }

    /** One step of the fault timeline. {@code target} is a node, a region or a jurisdiction. */
    public record Fault(double atSeconds, FaultAction action, String target) {
        public Fault {
            Validation.requirePresent("action", action);
            Validation.requireName("target", target);
        }
    }

    public Workload {
        Validation.require(
                formatVersion == FORMAT_VERSION, "format_version must be " + FORMAT_VERSION + ", not " + formatVersion);
        Validation.requireName("name", name);
        cohorts = Validation.copyNonEmpty("cohorts", cohorts);
        streams = Validation.copyNonEmpty("streams", streams);
        faults = Validation.copyOrEmpty(faults);
        limits = Objects.requireNonNullElse(limits, RunLimits.DEFAULT);
        Validation.requireRange("customers", customers, (double) countMinCustomers(cohorts), MAX_CUSTOMERS);
        Validation.requireRange("rate", rate, 0, MAX_RATE);
        Validation.requireRange("concurrency", concurrency, 0, 1_000_000);
        Validation.require((rate == 0) != (concurrency == 0), "exactly one of rate and concurrency must be positive");
        clientsPerRegion = clientsPerRegion == 0 ? 1 : clientsPerRegion;
        Validation.requireRange("clients_per_region", clientsPerRegion, 1, MAX_CLIENTS_PER_REGION);
        Validation.requireRange("reference_cores", referenceCores, 0, 1_000_000);
        Validation.requireRange("warmup_seconds", warmupSeconds, 0, MAX_SECONDS);
        Validation.requireRange("duration_seconds", durationSeconds, 0.1, MAX_SECONDS);
        windowSeconds = windowSeconds == 0 ? durationSeconds / DEFAULT_WINDOWS : windowSeconds;
        Validation.requireRange("window_seconds", windowSeconds, durationSeconds / MAX_WINDOWS, durationSeconds);
        Validation.requireDistinct("cohorts", cohorts.stream().map(Cohort::name).toList());
        Validation.requireDistinct(
                "streams", streams.stream().map(RequestStream::name).toList());
        Validation.require(cohorts.stream().anyMatch(cohort -> cohort.weight() > 0), "no cohort has a weight");
        for (RequestStream stream : streams) {
            stream.requireRecords(findCohort(cohorts, stream.cohort()));
            for (RequestStream.OperationMix operation : stream.operations()) {
                if (operation.payees() != null) {
                    requireTransferCohorts(stream, findCohort(cohorts, operation.payees()), placement);
                }
            }
        }
        Validation.require(
                placement == null || findCohort(cohorts, placement.cohort()).ledger() != null,
                "placement.cohort needs a ledger, because its customers pay while their placement changes");
        double previousSeconds = 0;
        for (int index = 0; index < faults.size(); index++) {
            double atSeconds = faults.get(index).atSeconds();
            Validation.requireRange("faults[" + index + "].at_seconds", atSeconds, previousSeconds, durationSeconds);
            previousSeconds = atSeconds;
        }
    }

    public Cohort getCohort(String cohortName) {
        return findCohort(cohorts, cohortName);
    }

    /** Returns the number of customers of each cohort. Each is at least 1, and the sum is {@code customers}. */
    public int[] computeCohortSizes() {
        int[] sizes = new int[cohorts.size()];
        int unassignedCount = customers - (int) countMinCustomers(cohorts);
        for (int index = 0; index < sizes.length; index++) {
            Cohort cohort = cohorts.get(index);
            double remainingWeight =
                    cohorts.stream().skip(index).mapToDouble(Cohort::weight).sum();
            int share =
                    cohort.weight() == 0 ? 0 : (int) Math.round(cohort.weight() / remainingWeight * unassignedCount);
            sizes[index] = Math.max(1, cohort.customers()) + share;
            unassignedCount -= share;
        }
        return sizes;
    }

    /** Returns the factor by which the load shrinks on a machine with {@code coreCount} cores. It is at most 1. */
    public double getCoreFactor(int coreCount) {
        return coreCount >= referenceCores ? 1 : (double) coreCount / referenceCores;
    }

    /**
     * Returns the workload for one run. Customers and rates that are not overridden scale with the cores, a rate makes
     * a closed loop open, and a duration scales the windows, ramps and faults.
     */
    public Workload applyOverrides(
            int coreCount,
            @Nullable Integer newCustomers,
            @Nullable Double newRate,
            @Nullable Double newDuration,
            @Nullable Integer newClientsPerRegion) {
        double coreFactor = getCoreFactor(coreCount);
        double duration = Objects.requireNonNullElse(newDuration, durationSeconds);
        Validation.requireRange("duration", duration, 0.1, MAX_SECONDS);
        if (newRate != null) {
            Validation.requireWeight("rate", newRate);
        }
        if (newClientsPerRegion != null) {
            Validation.requireRange("clients_per_region", newClientsPerRegion, 1, MAX_CLIENTS_PER_REGION);
        }
        double timeFactor = duration / durationSeconds;
        return new Workload(
                formatVersion,
                name,
                Objects.requireNonNullElse(
                        newCustomers, (int) Math.max(countMinCustomers(cohorts), Math.round(customers * coreFactor))),
                Objects.requireNonNullElse(newRate, rate * coreFactor),
                newRate == null ? concurrency : 0,
                Objects.requireNonNullElse(newClientsPerRegion, clientsPerRegion),
                referenceCores,
                Math.min(warmupSeconds, duration),
                duration,
                Math.clamp(windowSeconds * timeFactor, duration / MAX_WINDOWS, duration),
                cohorts,
                streams.stream().map(stream -> stream.scaleTime(timeFactor)).toList(),
                placement == null
                        ? null
                        : new PlacementRates(
                                placement.cohort(),
                                placement.rehomesPerSecond() * coreFactor,
                                placement.movesPerSecond() * coreFactor),
                faults.stream()
                        .map(fault -> new Fault(
                                Math.min(duration, fault.atSeconds() * timeFactor), fault.action(), fault.target()))
                        .toList(),
                limits);
    }

    /** Throws {@link IllegalArgumentException} unless the cluster has every jurisdiction that the workload needs. */
    public void requireJurisdictions(Topology topology) {
        for (Cohort cohort : cohorts) {
            for (String jurisdiction : cohort.jurisdictions().keySet()) {
                Validation.require(
                        topology.findJurisdiction(jurisdiction).isPresent(),
                        "cohort '" + cohort.name() + "' names jurisdiction '" + jurisdiction
                                + "', which the cluster lacks");
            }
        }
        boolean crossesBorder = (placement != null && placement.movesPerSecond() > 0)
                || streams.stream().anyMatch(stream -> stream.entry().abroad() > 0);
        Validation.require(
                !crossesBorder || topology.jurisdictions().size() > 1,
                "moves_per_second and entry.abroad need a cluster with at least 2 jurisdictions");
    }

    private static long countMinCustomers(List<Cohort> cohorts) {
        return cohorts.stream()
                .mapToLong(cohort -> Math.max(1, cohort.customers()))
                .sum();
    }

    private static Cohort findCohort(List<Cohort> cohorts, String name) {
        return cohorts.stream()
                .filter(cohort -> cohort.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no cohort is named '" + name + "'"));
    }

    private static void requireTransferCohorts(
            RequestStream stream, Cohort payees, @Nullable PlacementRates placement) {
        Validation.require(payees.ledger() != null, "the payees of stream '" + stream.name() + "' need a ledger");
        Validation.require(
                placement == null
                        || placement.movesPerSecond() == 0
                        || !List.of(stream.cohort(), payees.name()).contains(placement.cohort()),
                "a transfer stays in one jurisdiction, so the customers of stream '" + stream.name() + "' cannot move");
    }
}
