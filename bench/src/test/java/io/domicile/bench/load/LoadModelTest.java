package io.domicile.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.domicile.bench.GeneratorShare;
import io.domicile.bench.check.ContentGenerator;
import io.domicile.bench.check.Customer;
import io.domicile.bench.workload.Workload;
import io.domicile.bench.workload.WorkloadReader;
import io.domicile.protocol.Topology;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadModelTest {
    private static final long SECOND = 1_000_000_000;
    private static final Topology TOPOLOGY = ScriptedCluster.TOPOLOGY;

    private final RegionMap regions = new RegionMap(TOPOLOGY);

    @Test
    void latePollKeepsScheduledTimesAndRamp() {
        List<Long> times = new ArrayList<>();
        ArrivalProcess process = new ArrivalProcess(
                20_000, seconds -> seconds < 1 ? 0.5 : 1, 0, 2 * SECOND, new SplittableRandom(1), times::add);
        ArrivalProcess rareProcess =
                new ArrivalProcess(100, seconds -> 1, 0, 2 * SECOND, new SplittableRandom(2), times::add);
        while (!process.isFinished()) {
            ArrivalProcess.pollArrivals(List.of(process, rareProcess), 60 * SECOND);
        }
        assertThat(times).isSorted().allMatch(nanos -> nanos < 2 * SECOND);
        assertThat(times.stream().filter(nanos -> nanos < SECOND).count()).isCloseTo(10_000, withinPercentage(5));
        assertThat(times.size()).isCloseTo(30_000, withinPercentage(5));
    }

    @Test
    void slicesPartitionCohortAndItsTraffic() throws IOException {
        Workload workload = WorkloadReader.readWorkload("bank").applyOverrides(32, 1010, null, null, null);
        Population population = new Population(workload, new ContentGenerator(1), regions, GeneratorShare.ALL);
        List<Population.Slice> slices = IntStream.range(0, 3)
                .mapToObj(
                        worker -> population.createSlice("retail", 0.7, customer -> customer.getIndex() % 3 == worker))
                .toList();
        assertThat(slices.stream().flatMap(slice -> slice.customers().stream()))
                .hasSize(1000)
                .doesNotHaveDuplicates();
        assertThat(slices.stream().mapToDouble(Population.Slice::share).sum()).isCloseTo(1, withinPercentage(0.001));
        assertThat(slices.get(0).share()).isGreaterThan(slices.get(2).share());
    }

    @Test
    void generatorsPartitionPopulationByRegion() throws IOException {
        Workload workload = WorkloadReader.readWorkload("bank").applyOverrides(32, 9010, null, null, null);
        List<Integer> mergedHomes = new ArrayList<>();
        double retailShare = 0;
        double merchantShare = 0;
        for (int index = 0; index < 16; index++) {
            Population population = new Population(
                    workload, new ContentGenerator(index), regions, new GeneratorShare("test", index, 16));
            List<Integer> homes = listHomeRegions(population);
            assertThat(homes.size()).isCloseTo(9010 / 16, withinPercentage(2));
            assertThat(Set.copyOf(homes)).hasSizeLessThanOrEqualTo(2);
            mergedHomes.addAll(homes);
            retailShare += population.createSlice("retail", 0.7, _ -> true).share();
            merchantShare += population.createSlice("merchants", 0, _ -> true).share();
        }
        assertThat(retailShare).isCloseTo(1, withinPercentage(0.001));
        assertThat(merchantShare).isCloseTo(1, withinPercentage(0.001));
        List<Integer> allHomes =
                listHomeRegions(new Population(workload, new ContentGenerator(1), regions, GeneratorShare.ALL));
        assertThat(mergedHomes.stream().sorted().toList())
                .isEqualTo(allHomes.stream().sorted().toList());
        assertThat(IntStream.range(0, 9).map(region -> Math.round(Collections.frequency(allHomes, region) / 50f) * 50))
                .containsExactly(1200, 1200, 1200, 1050, 1050, 1050, 750, 750, 750);
    }

    @Test
    void addsThreadsAndPoolsForTheRate() throws IOException {
        Workload workload = WorkloadReader.readWorkload("bank").applyOverrides(32, 9010, 1_000_000.0, null, null);
        List<Customer> customers =
                new Population(workload, new ContentGenerator(1), regions, GeneratorShare.ALL).getCustomers();

        int[] standIns = regions.findStandIns(List.of(0));
        assertThat(regions.findStandIns(List.of(0, 1, 3, 4, 5))).containsExactly(2, 2, 2, 3, 3, 3, 6, 7, 8);

        List<ThreadLayout> layouts = DoubleStream.of(30_000, 300_000, 500_000, 1_000_000)
                .mapToObj(rate -> ThreadLayout.create(
                        workload.applyOverrides(32, 9010, rate, null, null), customers, standIns, 1, 11))
                .toList();

        assertThat(layouts).extracting(ThreadLayout::getThreadCount).containsExactly(1, 9, 9, 11);
        assertThat(layouts)
                .extracting(layout ->
                        customers.stream().map(layout::getHomeThread).distinct().count())
                .containsExactly(1L, 9L, 9L, 11L);
        ThreadLayout fewerCores = ThreadLayout.create(
                workload.applyOverrides(32, 9010, 300_000.0, null, null), customers, standIns, 1, 10);
        assertThat(layouts.get(1).listThreads(1))
                .as("the stand-in gets the unused core")
                .hasSize(2);
        assertThat(fewerCores.listThreads(1)).hasSize(1);
        assertThat(IntStream.range(6, 9).flatMap(fewerCores::listThreads))
                .as("the threads of the smallest regions")
                .containsOnly(5, 6, 7);
        assertThat(IntStream.range(0, 3)
                        .mapToObj(region ->
                                layouts.get(2).listThreads(region).distinct().count()))
                .containsExactly(2L, 2L, 1L);
        assertThat(customers)
                .as("a loss moves no request to another thread")
                .allMatch(customer -> layouts.get(2).getThread(0, customer.getIndex())
                        == layouts.get(2).getThread(1, customer.getIndex()));
        ThreadLayout manyClients =
                ThreadLayout.create(workload.applyOverrides(32, 9010, 250_000.0, null, 22), customers, standIns, 1, 11);
        assertThat(IntStream.range(0, 9).flatMap(manyClients::listThreads)).hasSize(198);
        assertThat(manyClients.listThreads(1).distinct()).hasSize(2);
        ThreadLayout closedLoop = ThreadLayout.create(WorkloadReader.readWorkload("kv"), customers, standIns, 1, 11);
        assertThat(closedLoop.getThreadCount()).isEqualTo(6);
        assertThat(customers).allMatch(customer -> closedLoop.getHomeThread(customer) == customer.getIndex() % 6);
    }

    @Test
    void passesArrivalsToTheThreadOfTheirEntryRegionInOrderOfTime() {
        ArrivalExchange exchange =
                new ArrivalExchange(new ThreadLayout(3, 1, new int[][] {{0}, {1}, {2}, {0}, {1}, {2}}));
        exchange.routeArrival(0, new Arrival(30, 0, null, 1, 0));
        exchange.routeArrival(1, new Arrival(20, 0, null, 1, 0));
        exchange.routeArrival(1, new Arrival(25, 0, null, 2, 0));
        exchange.routeArrival(2, new Arrival(10, 0, null, 4, 0));
        Arrival[] due = new Arrival[3];

        assertThat(exchange.getQueue(1).takeDueArrivals(9, due)).isZero();
        assertThat(exchange.getQueue(1).takeDueArrivals(30, due)).isEqualTo(3);
        assertThat(due).extracting(Arrival::scheduledNanos).containsExactly(10L, 20L, 30L);
        exchange.finishDrawing();
        exchange.finishDrawing();
        assertThat(exchange.isDrained(1)).isFalse();
        exchange.finishDrawing();
        assertThat(IntStream.range(0, 3).mapToObj(exchange::isDrained)).containsExactly(true, true, false);
    }

    @Test
    void resolvesFaultTargets() {
        assertThat(FaultRunner.Target.resolve(TOPOLOGY, "us").nodeRegions()).hasSize(3);
        assertThat(FaultRunner.Target.resolve(TOPOLOGY, "us-2").nodeRegions()).containsEntry("us-2-0", 4);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> FaultRunner.Target.resolve(TOPOLOGY, "us-4"))
                .withMessageContaining("us-4");
    }

    private static List<Integer> listHomeRegions(Population population) {
        return population.getCustomers().stream()
                .map(RequestRunner::getHomeRegion)
                .toList();
    }
}
