package io.domicile.core.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Topology;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The witnesses of a cluster that grows to six jurisdictions. */
class AddedWitnessTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void noAdditionReplacesAWitness(int founderCount) {
        Topology topology = new Topology(
                "test",
                1,
                1,
                IntStream.range(0, founderCount)
                        .mapToObj(AddedWitnessTest::createMap)
                        .toList(),
                List.of());
        for (int index = founderCount; index < 6; index++) {
            Topology longer = topology.withAddedJurisdiction(createMap(index));
            for (Topology.Node node : longer.listNodes()) {
                List<List<Integer>> witnesses = WitnessSelection.listWitnessSequences(longer, node.id());
                assertThat(witnesses).hasSize(2);
                if (index > 1 && topology.findNode(node.id()).isPresent()) {
                    assertThat(witnesses).isEqualTo(WitnessSelection.listWitnessSequences(topology, node.id()));
                }
            }
            topology = longer;
        }
    }

    private static Topology.Jurisdiction createMap(int index) {
        return new Topology.Jurisdiction(
                "j" + index,
                IntStream.range(3 * index, 3 * index + 3)
                        .mapToObj(id -> new Topology.Region(
                                "region" + id, List.of(new Topology.Node(id, "node" + id, "host", 1, 2, 3))))
                        .toList());
    }
}
