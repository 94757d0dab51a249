package io.domicile.bench.load;

import io.domicile.bench.check.ContentGenerator;
import io.domicile.bench.check.Customer;
import io.domicile.bench.check.Residence;
import io.domicile.bench.workload.Cohort;
import io.domicile.bench.workload.WeightedSampler;
import io.domicile.bench.workload.Workload;
import io.domicile.protocol.Topology;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The customers of a run. Within a cohort, the order of indexes is the order of popularity. */
final class Population {
    private final List<Customer> customers = new ArrayList<>();
    private final Map<String, IndexRange> cohortRanges = new HashMap<>();

    private record IndexRange(int first, int end) {}

    /**
     * One worker's customers of one cohort.
     *
     * @param share the part of the cohort's traffic that goes to these customers
     */
    record Slice(List<Customer> customers, WeightedSampler sampler, double share) {
        Customer sampleCustomer(RandomGenerator random) {
            return customers.get(sampler.sampleIndex(random.nextDouble()));
        }
    }

    Population(Workload workload, ContentGenerator contents, RegionMap regions, RandomGenerator random) {
        int[] cohortSizes = workload.computeCohortSizes();
        for (int cohortIndex = 0; cohortIndex < cohortSizes.length; cohortIndex++) {
            Cohort cohort = workload.cohorts().get(cohortIndex);
            var issuers = List.copyOf(cohort.jurisdictions().entrySet());
            WeightedSampler issuerSampler = WeightedSampler.create(issuers, Map.Entry::getValue);
            IndexRange range = new IndexRange(customers.size(), customers.size() + cohortSizes[cohortIndex]);
            cohortRanges.put(cohort.name(), range);
            for (int index = range.first(); index < range.end(); index++) {
                String issuer = issuers.get(issuerSampler.sampleIndex(random.nextDouble()))
                        .getKey();
                int home = Objects.requireNonNullElseGet(cohort.home(), () -> random.nextInt(Topology.REGION_COUNT));
                Residence residence =
                        new Residence(regions.getJurisdictionNames().indexOf(issuer), home);
                customers.add(new Customer(contents, index, cohort, issuer, residence));
            }
        }
    }

    List<Customer> getCustomers() {
        return customers;
    }

    /** Returns the customers of a cohort that one worker owns, weighted by a Zipf law over the whole cohort. */
    Slice createSlice(String cohort, double zipf, int workerIndex, int workerCount) {
        IndexRange range = Objects.requireNonNull(cohortRanges.get(cohort));
        List<Customer> owned = IntStream.range(range.first(), range.end())
                .filter(index -> index % workerCount == workerIndex)
                .mapToObj(customers::get)
                .toList();
        WeightedSampler sampler =
                WeightedSampler.create(owned, customer -> Math.pow(customer.getIndex() - range.first() + 1, -zipf));
        double cohortWeight = IntStream.rangeClosed(1, range.end() - range.first())
                .mapToDouble(rank -> Math.pow(rank, -zipf))
                .sum();
        return new Slice(owned, sampler, sampler.getTotalWeight() / cohortWeight);
    }
}
