package io.domicile.core.residence;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Clock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.CollectedRenewal;
import io.domicile.protocol.wire.PlacementChange;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.ShardLeases;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LeaseCollectorTest implements Clock {
    private final List<PlacementFeed> feeds = List.of(new PlacementFeed(8), new PlacementFeed(8));
    private final List<Runnable> pendingAnswers = new ArrayList<>();
    private final ShardLeases.Builder leases = ShardLeases.newBuilder();
    private final LeaseCollector collector =
            new LeaseCollector(LeaseCollectorTest::createTopology, 0, this, (nodeId, _, request, receiver) -> {
                Response response = Response.newBuilder()
                        .setLeaseRenewal(feeds.get(nodeId).renewLease(request.getRenewLease()))
                        .build();
                pendingAnswers.add(() -> receiver.accept(response));
            });
    private long monotonicMillis;
    private long wallMillis;

    @BeforeEach
    void mirrorBothShards() {
        for (int nodeId = 0; nodeId < feeds.size(); nodeId++) {
            feeds.get(nodeId).restartAt(nodeId + 1, 0);
            leases.addLeasesBuilder()
                    .setNodeId(nodeId)
                    .setPosition(feeds.get(nodeId).getPosition());
        }
        assertThat(renewLeases()).isEmpty();
        pollAndAnswer();
    }

    @Test
    void passesOnEachShardsChanges() {
        feeds.get(1).addDeparture(new Digest(0, 5));
        pollAndAnswer();

        assertThat(renewLeases())
                .map(renewal -> renewal.getRenewal().getChangesList())
                .containsExactly(
                        List.of(),
                        List.of(PlacementChange.newBuilder().setDigestLow(5).build()));
    }

    @Test
    void countsEachAgeFromTheSendTimeOfItsLastAnsweredPoll() {
        monotonicMillis += 200;
        collector.pollShards();
        monotonicMillis += 50;
        pendingAnswers.getFirst().run();

        assertThat(renewLeases()).map(CollectedRenewal::getAgeMillis).containsExactly(51L, 251L);
    }

    @Test
    void countsASuspensionAsAge() {
        wallMillis += 5_000;

        assertThat(renewLeases()).map(CollectedRenewal::getAgeMillis).containsExactly(5_001L, 5_001L);
    }

    @Test
    void omitsARevokedLease() {
        feeds.getFirst().restartAt(9, 0);
        pollAndAnswer();

        assertThat(renewLeases()).map(CollectedRenewal::getLeaseIndex).containsExactly(1);
    }

    @Test
    void pollsOnlyExistingShardsThatAreInUse() {
        leases.addLeasesBuilder().setNodeId(99);
        leases.addLeasesBuilder().setShardIndex(-1);
        renewLeases();
        collector.pollShards();
        assertThat(pendingAnswers).hasSize(2);

        for (int count = 0; count < 25; count++) {
            pollAndAnswer();
        }
        collector.pollShards();
        assertThat(pendingAnswers).isEmpty();
    }

    @Override
    public long getMonotonicNanos() {
        return monotonicMillis * 1_000_000;
    }

    @Override
    public long getWallMillis() {
        return wallMillis;
    }

    private List<CollectedRenewal> renewLeases() {
        return collector.renewLeases(leases.build()).getRenewalsList();
    }

    private void pollAndAnswer() {
        collector.pollShards();
        pendingAnswers.forEach(Runnable::run);
        pendingAnswers.clear();
    }

    private static Topology createTopology() {
        List<Topology.Region> regions = IntStream.range(0, 3)
                .mapToObj(index -> new Topology.Region(
                        "eu-" + index, List.of(new Topology.Node(index, "node-" + index, "localhost", 0, 0, 0))))
                .toList();
        return new Topology("bank", 1, 1, List.of(new Topology.Jurisdiction("eu", regions)), List.of());
    }
}
