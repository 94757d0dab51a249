package io.domicile.transport;

import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ConnectionKind;
import io.domicile.protocol.wire.Hello;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;

/** Writes and compares the settings in a {@link Hello} that must be equal in the whole cluster. */
final class SettingsComparison {
    private SettingsComparison() {}

    static Hello.Builder addSettings(Hello.Builder hello, Topology topology, String secretFingerprint) {
        if (hello.getKind() != ConnectionKind.CONNECTION_KIND_CLIENT) {
            hello.addAllJurisdictions(topology.listFounderNames());
            topology.jurisdictions().stream()
                    .filter(map -> map.version() == 0)
                    .forEach(map -> hello.putInitialMapChecksums(map.name(), computeChecksum(map)));
        }
        return hello.setPartitionCount(topology.partitionCount())
                .setShardCount(topology.shardCount())
                .setSecretFingerprint(secretFingerprint);
    }

    /** Describes the first setting in which {@code hello} differs from the acceptor's. */
    static Optional<String> findDifference(Hello hello, Topology topology, String secretFingerprint) {
        if (hello.getPartitionCount() != topology.partitionCount() || hello.getShardCount() != topology.shardCount()) {
            return Optional.of("the initiator has " + hello.getPartitionCount() + " partitions and "
                    + hello.getShardCount() + " shards; this node has " + topology.partitionCount() + " and "
                    + topology.shardCount());
        }
        boolean isClient = hello.getKind() == ConnectionKind.CONNECTION_KIND_CLIENT;
        if (!hello.getSecretFingerprint().equals(secretFingerprint)
                && !(isClient && hello.getSecretFingerprint().isEmpty())) {
            return Optional.of("the initiator's cluster secret has fingerprint " + hello.getSecretFingerprint()
                    + " and the acceptor's has " + secretFingerprint
                    + "; cluster_secret_file must be equal on all nodes");
        }
        if (isClient) {
            return Optional.empty();
        }
        if (!hello.getJurisdictionsList().equals(topology.listFounderNames())) {
            return Optional.of("the initiator's topology_file lists the jurisdictions " + hello.getJurisdictionsList()
                    + " and the acceptor's lists " + topology.listFounderNames());
        }
        FeatureSet supported = FeatureSet.decode(hello.getFeatures().getSupported());
        if (!supported.hasCompatibleJurisdictions(FeatureSet.getSupported(topology))) {
            return Optional.of("the initiator's topology_file adds the jurisdictions " + supported.jurisdictions()
                    + " and the acceptor's adds " + topology.addedJurisdictions());
        }
        return topology.jurisdictions().stream()
                .filter(map -> map.version() == 0
                        && hello.containsInitialMapChecksums(map.name())
                        && hello.getInitialMapChecksumsOrThrow(map.name()) != computeChecksum(map))
                .findFirst()
                .map(map -> "the initiator's and the acceptor's topology_file differ in the names, ids or order of"
                        + " the regions or nodes of jurisdiction " + map.name());
    }

    /** Covers what determines the initial placement. Addresses may differ between nodes. */
    private static int computeChecksum(Topology.Jurisdiction map) {
        StringBuilder text = new StringBuilder();
        for (Topology.Region region : map.regions()) {
            text.append('\n').append(region.name());
            region.nodes()
                    .forEach(node ->
                            text.append(' ').append(node.id()).append('=').append(node.name()));
        }
        map.replicas().stream()
                .flatMap(List::stream)
                .forEach(replica -> text.append(' ').append(replica.nodeId()));
        CRC32C checksum = new CRC32C();
        checksum.update(text.toString().getBytes(StandardCharsets.UTF_8));
        return (int) checksum.getValue();
    }
}
