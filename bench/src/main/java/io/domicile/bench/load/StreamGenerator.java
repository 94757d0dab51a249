package io.domicile.bench.load;

import io.domicile.bench.check.CheckedRequest;
import io.domicile.bench.check.Customer;
import io.domicile.bench.check.GetRequest;
import io.domicile.bench.check.LedgerScanRequest;
import io.domicile.bench.check.PaymentRequest;
import io.domicile.bench.check.RecordWriteRequest;
import io.domicile.bench.check.Residence;
import io.domicile.bench.check.TransferRequest;
import io.domicile.bench.workload.Cohort;
import io.domicile.bench.workload.RequestStream;
import io.domicile.bench.workload.RequestStream.OperationMix;
import io.domicile.bench.workload.RequestStream.OperationType;
import io.domicile.bench.workload.WeightedSampler;
import io.domicile.protocol.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Draws the customer, operation and entry region of one stream's requests, for one worker. */
final class StreamGenerator {
    private static final int[] NO_SLOTS = {};

    private final int streamIndex;
    private final RequestStream stream;
    private final Population.Slice slice;
    private final Customer[] customers;
    private final OperationMix[] operations;
    private final RequestRunner runner;
    private final RandomGenerator random;
    private final RegionMap regions;
    private final int jurisdictionCount;
    private final WeightedSampler operationSampler;
    private final WeightedSampler entrySampler;

    /** For each operation, the indexes of its record kinds. The balance is negative. */
    private final int[][] recordKinds;

    /** For each operation, the payees of a transfer by jurisdiction. */
    private final List<Map<Integer, List<Customer>>> payees = new ArrayList<>();

    StreamGenerator(
            RunContext context,
            int streamIndex,
            Worker.Assignment assignment,
            RequestRunner runner,
            RandomGenerator random) {
        this.streamIndex = streamIndex;
        slice = assignment.slices().get(streamIndex);
        this.runner = runner;
        this.random = random;
        stream = context.workload().streams().get(streamIndex);
        regions = context.regions();
        jurisdictionCount = regions.getJurisdictionNames().size();
        customers = slice.customers().toArray(Customer[]::new);
        operations = stream.operations().toArray(OperationMix[]::new);
        operationSampler = WeightedSampler.create(stream.operations(), OperationMix::weight);
        entrySampler = new WeightedSampler(
                stream.entry().home(),
                stream.entry().jurisdiction(),
                stream.entry().abroad());
        Cohort cohort = context.workload().getCohort(stream.cohort());
        recordKinds = stream.operations().stream()
                .map(operation -> operation.records().stream()
                        .mapToInt(cohort::findRecordKind)
                        .toArray())
                .toArray(int[][]::new);
        for (OperationMix operation : operations) {
            payees.add(
                    operation.payees() == null
                            ? Map.of()
                            : groupPayees(assignment.population().listCohort(operation.payees())));
        }
    }

    /** Returns an index below {@code count} other than {@code excluded}. */
    static int sampleOther(RandomGenerator random, int excluded, int count) {
        return (excluded + 1 + random.nextInt(count - 1)) % count;
    }

    RequestStream getStream() {
        return stream;
    }

    /** Returns the weight of this worker's part of the stream. */
    double getWeight() {
        return stream.weight() * slice.share();
    }

    /** Returns an argument for {@link #getCustomer}. */
    int sampleCustomerIndex() {
        return slice.sampler().sampleIndex(random.nextDouble());
    }

    Customer getCustomer(int index) {
        return customers[index];
    }

    /** Returns the index of an operation of the stream. */
    int sampleOperation() {
        return operationSampler.sampleIndex(random.nextDouble());
    }

    /** Starts a request, or drops it if too many are outstanding or it is already past its timeout. */
    void startRequest(Arrival arrival, int operationIndex, int[] slots, long nowNanos, LongConsumer onFinished) {
        Customer customer = arrival.customer();
        long scheduledNanos = arrival.scheduledNanos();
        OperationMix operation = operations[operationIndex];
        runner.countOffer(customer, streamIndex, scheduledNanos);
        if (!runner.hasCapacity(customer) || nowNanos - scheduledNanos >= RequestRunner.REQUEST_TIMEOUT_NANOS) {
            boolean isRead = operation.type() == OperationType.GET || operation.type() == OperationType.SCAN_LEDGER;
            runner.dropRequest(customer, streamIndex, !isRead, scheduledNanos, nowNanos);
            return;
        }
        CheckedRequest request;
        synchronized (customer) {
            request = switch (operation.type()) {
                case GET -> new GetRequest(customer, slots);
                case SCAN_LEDGER -> new LedgerScanRequest(customer, operation.count());
                case PAYMENT -> new PaymentRequest(customer);
                case TRANSFER ->
                    new TransferRequest(
                            customer,
                            samplePayee(customer, operationIndex),
                            1 + random.nextInt(TransferRequest.MAX_AMOUNT));
                case PUT -> new RecordWriteRequest(customer, slots[0], false, false);
                case CONDITIONAL_PUT -> new RecordWriteRequest(customer, slots[0], false, true);
                case CONDITIONAL_DELETE -> new RecordWriteRequest(customer, slots[0], true, true);
            };
        }
        runner.startRequest(request, arrival, nowNanos, onFinished);
    }

    int[] sampleSlots(Customer customer, int operationIndex) {
        OperationMix operation = operations[operationIndex];
        int[] slots = switch (operation.type()) {
            case GET -> new int[operation.count()];
            case PUT, CONDITIONAL_PUT, CONDITIONAL_DELETE -> new int[1];
            case SCAN_LEDGER, PAYMENT, TRANSFER -> NO_SLOTS;
        };
        for (int index = 0; index < slots.length; index++) {
            slots[index] = sampleSlot(customer, recordKinds[operationIndex]);
        }
        return slots;
    }

    private Map<Integer, List<Customer>> groupPayees(List<Customer> cohort) {
        Map<Integer, List<Customer>> byJurisdiction =
                cohort.stream().collect(Collectors.groupingBy(Customer::getIssuer));
        for (Customer payer : customers) {
            if (byJurisdiction.getOrDefault(payer.getIssuer(), List.of()).stream()
                    .allMatch(payer::equals)) {
                throw new IllegalArgumentException(
                        "stream '" + stream.name()
                                + "' has a payer without a payee in its jurisdiction and its generator; enlarge the cohort of the payees");
            }
        }
        return byJurisdiction;
    }

    private Customer samplePayee(Customer payer, int operationIndex) {
        List<Customer> candidates =
                Objects.requireNonNull(payees.get(operationIndex).get(payer.getIssuer()));
        int index = random.nextInt(candidates.size());
        return candidates.get(
                candidates.get(index).equals(payer) ? sampleOther(random, index, candidates.size()) : index);
    }

    private int sampleSlot(Customer customer, int[] kinds) {
        int kind = kinds[(int) (random.nextDouble() * kinds.length)];
        return kind < 0 ? GetRequest.BALANCE_SLOT : customer.selectSlot(kind, random.nextDouble());
    }

    int sampleEntryRegion(Residence residence) {
        int jurisdiction = residence.getJurisdiction();
        int region = switch (entrySampler.sampleIndex(random.nextDouble())) {
            case 0 -> RegionMap.getRegion(jurisdiction, residence.getHome());
            case 1 ->
                RegionMap.getRegion(jurisdiction, sampleOther(random, residence.getHome(), Topology.REGION_COUNT));
            default ->
                RegionMap.getRegion(
                        sampleOther(random, jurisdiction, jurisdictionCount), random.nextInt(Topology.REGION_COUNT));
        };
        return regions.findLiveRegion(region);
    }
}
