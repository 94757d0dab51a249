package io.domicile.bench.load;

import io.domicile.bench.GeneratorShare;
import io.domicile.bench.check.ContentGenerator;
import io.domicile.bench.check.Customer;
import io.domicile.bench.check.Residence;
import io.domicile.bench.workload.Cohort;
import io.domicile.bench.workload.WeightedSampler;
import io.domicile.bench.workload.Workload;
import io.domicile.protocol.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One generator's customers. A customer's popularity rank in its cohort determines a position in [0, 1), and the
 * position determines both its first home and its generator. So the population is the same for any number of
 * generators, and each generator serves few regions, as an application server does.
 */
final class Population {
    /** 2^64 divided by the golden ratio. Its multiples spread any prefix of the ranks evenly over the positions. */
    private static final long POSITION_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final List<Customer> customers = new ArrayList<>();
    private final Map<String, CohortShare> cohortShares = new HashMap<>();

    /** The customers from index {@code firstIndex} on have {@code ranks}, which are from 1 to {@code cohortSize}. */
    @SuppressWarnings("ArrayRecordComponent") // It has millions of elements, and the record is never compared.
    private record CohortShare(int firstIndex, int[] ranks, int cohortSize) {}

    /**
     * One worker's customers of one cohort.
     *
     * @param share the part of the cohort's traffic, of all generators, that goes to these customers
     */
    record Slice(List<Customer> customers, WeightedSampler sampler, double share) {
        Customer sampleCustomer(RandomGenerator random) {
            return customers.get(sampler.sampleIndex(random.nextDouble()));
        }
    }

    Population(Workload workload, ContentGenerator contents, RegionMap regions, GeneratorShare share) {
        int[] cohortSizes = workload.computeCohortSizes();
        for (int cohortIndex = 0; cohortIndex < cohortSizes.length; cohortIndex++) {
            Cohort cohort = workload.cohorts().get(cohortIndex);
            int[] ranks = IntStream.rangeClosed(1, cohortSizes[cohortIndex])
                    .filter(rank -> share.containsPosition(computePosition(rank)))
                    .toArray();
            cohortShares.put(cohort.name(), new CohortShare(customers.size(), ranks, cohortSizes[cohortIndex]));
            List<String> issuers = regions.getJurisdictionNames();
            double[] weights = issuers.stream()
                    .mapToDouble(name -> cohort.jurisdictions().getOrDefault(name, 0.0))
                    .toArray();
            for (int rank : ranks) {
                Residence residence = selectResidence(weights, computePosition(rank), cohort);
                customers.add(new Customer(
                        contents, customers.size(), cohort, issuers.get(residence.getJurisdiction()), residence));
            }
        }
    }

    List<Customer> getCustomers() {
        return customers;
    }

    List<Customer> listCohort(String cohort) {
        CohortShare share = Objects.requireNonNull(cohortShares.get(cohort));
        return customers.subList(share.firstIndex(), share.firstIndex() + share.ranks().length);
    }

    /** Returns the customers of a cohort that one worker owns, weighted by a Zipf law over the whole cohort. */
    Slice createSlice(String cohort, double zipf, Predicate<Customer> isOwned) {
        CohortShare share = Objects.requireNonNull(cohortShares.get(cohort));
        List<Customer> owned = listCohort(cohort).stream().filter(isOwned).toList();
        WeightedSampler sampler = WeightedSampler.create(
                owned, customer -> Math.pow(share.ranks()[customer.getIndex() - share.firstIndex()], -zipf));
        double cohortWeight = IntStream.rangeClosed(1, share.cohortSize())
                .mapToDouble(rank -> Math.pow(rank, -zipf))
                .sum();
        return new Slice(owned, sampler, sampler.getTotalWeight() / cohortWeight);
    }

    private static double computePosition(int rank) {
        return ((rank * POSITION_MULTIPLIER) >>> 32) * 0x1p-32;
    }

    /** The jurisdictions divide [0, 1) by their {@code weights}, and the regions divide each part equally. */
    private static Residence selectResidence(double[] weights, double position, Cohort cohort) {
        double offset = position * Arrays.stream(weights).sum();
        int jurisdiction = 0;
        while (offset >= weights[jurisdiction]) {
            offset -= weights[jurisdiction++];
        }
        int home = (int) (offset / weights[jurisdiction] * Topology.REGION_COUNT);
        return new Residence(jurisdiction, Objects.requireNonNullElse(cohort.home(), home));
    }
}
