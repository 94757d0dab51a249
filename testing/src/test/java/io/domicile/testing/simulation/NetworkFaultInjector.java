package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Draws.drawChance;
import static io.domicile.testing.simulation.Draws.drawElement;
import static io.domicile.testing.simulation.Draws.drawLogUniform;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;

/** Cuts and slows links and disturbs frames, each for a given time. */
final class NetworkFaultInjector {
    private final Cluster cluster;
    private final ActiveFaults active;
    private final SplittableRandom random;

    NetworkFaultInjector(Cluster cluster, ActiveFaults active) {
        this.cluster = cluster;
        this.active = active;
        random = cluster.environment.createRandom("network faults");
    }

    void addBorderNoise(int millis) {
        SimulatedNetwork.Noise noise = new SimulatedNetwork.Noise(
                random.nextDouble(0.2),
                random.nextDouble(0.5),
                random.nextDouble(0.2, 0.7),
                random.nextInt(300, 1_500));
        cluster.network.addBorderNoise(noise);
        active.addFault(
                ActiveFaults.NO_JURISDICTION,
                noise + " on all borders",
                millis,
                () -> cluster.network.removeBorderNoise(noise));
    }

    void addNoise(int jurisdiction, int millis) {
        SimulatedNetwork.Noise noise = new SimulatedNetwork.Noise(
                random.nextDouble(0.3), random.nextDouble(0.3), random.nextDouble(), drawLogUniform(random, 10, 1_500));
        cluster.network.addNoise(jurisdiction, noise);
        active.addFault(
                jurisdiction,
                noise + " in " + Scenario.JURISDICTIONS.get(jurisdiction),
                millis,
                () -> cluster.network.removeNoise(jurisdiction, noise));
    }

    /** Customers are small here, so the rates are low enough for one chunk to take seconds. */
    void slowBorders(int millis) {
        limitBandwidth(
                ActiveFaults.NO_JURISDICTION,
                "all borders",
                drawLogUniform(random, 100, 50_000),
                millis,
                (from, to) -> from.jurisdiction != to.jurisdiction);
    }

    /** Slows the links of one node or all links of its jurisdiction. At the lowest rates, heartbeats queue too. */
    void slowLinks(Machine machine, int millis) {
        boolean slowsAll = random.nextBoolean();
        limitBandwidth(
                machine.jurisdiction,
                "the links of " + (slowsAll ? Scenario.JURISDICTIONS.get(machine.jurisdiction) : machine),
                drawLogUniform(random, 4_000, 100_000),
                millis,
                (from, to) -> from.jurisdiction == machine.jurisdiction
                        && to.jurisdiction == machine.jurisdiction
                        && (slowsAll || from == machine || to == machine));
    }

    private void limitBandwidth(
            int jurisdiction,
            String linkNames,
            int bytesPerSecond,
            int millis,
            BiPredicate<Machine, Machine> selector) {
        SimulatedNetwork.BandwidthLimit limit = new SimulatedNetwork.BandwidthLimit(bytesPerSecond, selector);
        cluster.network.addBandwidthLimit(limit);
        active.addFault(
                jurisdiction,
                "limit of " + bytesPerSecond + " bytes/s on " + linkNames,
                millis,
                () -> cluster.network.removeBandwidthLimit(limit));
    }

    void cutBorder(int jurisdiction, int millis) {
        double outboundShare = drawElement(random, List.of(0.0, 0.5, 1.0));
        double inboundShare = drawElement(random, List.of(0.0, 0.5, 1.0));
        cutLinks(
                ActiveFaults.NO_JURISDICTION,
                millis,
                (from, to) -> (from.jurisdiction == jurisdiction) != (to.jurisdiction == jurisdiction)
                        && drawChance(random, from.jurisdiction == jurisdiction ? outboundShare : inboundShare));
    }

    void cutLinks(int jurisdiction, int millis, BiPredicate<Machine, Machine> selector) {
        List<Runnable> repairs = new ArrayList<>();
        StringBuilder description = new StringBuilder("cut of");
        for (Machine from : cluster.machines) {
            for (Machine to : cluster.machines) {
                boolean isUsed = from.jurisdiction == to.jurisdiction || !(from.hostsClient || to.hostsClient);
                if (from != to && isUsed && selector.test(from, to)) {
                    cluster.network.cutLink(from, to);
                    repairs.add(() -> cluster.network.healLink(from, to));
                    description.append(' ').append(from).append('>').append(to);
                }
            }
        }
        active.addFault(jurisdiction, description.toString(), millis, () -> repairs.forEach(Runnable::run));
    }
}
