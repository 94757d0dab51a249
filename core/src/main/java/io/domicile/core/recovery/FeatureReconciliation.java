package io.domicile.core.recovery;

import io.domicile.core.recovery.RecoveryProcedure.BlockedException;
import io.domicile.core.recovery.RecoveryProcedure.Report;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.FeatureState;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.NodeFeatures;
import java.util.List;

/** The part of {@code region recover} that deals with disks and files from before an upgrade or an added jurisdiction. */
final class FeatureReconciliation {
    private FeatureReconciliation() {}

    /**
     * Returns the features that every node must store before the recovery: those of all nodes, and the active ones of the
     * operator's maps and of the surveyed jurisdictions.
     *
     * @throws BlockedException if a node cannot run with them, or lacks a jurisdiction that the recovery must ask
     */
    static FeatureState mergeFeatures(Topology topology, List<Report> reports) {
        FeatureState merged = topology.locateNode(reports.getFirst().nodeId())
                .jurisdiction()
                .features()
                .mergeWith(FeatureState.createActive(topology.mergeActiveFeatures()));
        FeatureSet listed = new FeatureSet(0, topology.addedJurisdictions());
        for (Report report : reports) {
            NodeFeatures local = report.status().getFeatures();
            merged = merged.mergeWith(FeatureState.decode(local));
            listed = listed.mergeWith(getListedJurisdictions(local));
            for (NodeFeatures foreign : report.getRecovery().getSurveyedFeaturesList()) {
                merged = merged.mergeWith(FeatureState.createActive(FeatureSet.decode(foreign.getActive())));
                listed = listed.mergeWith(getListedJurisdictions(foreign));
            }
        }
        FeatureSet needed = merged.required().mergeWith(listed);
        for (Report report : reports) {
            FeatureSet supported =
                    FeatureSet.decode(report.status().getFeatures().getSupported());
            if (!supported.includes(needed)) {
                throw new BlockedException(
                        "node " + report.nodeName() + " runs without " + supported.describeLack(needed)
                                + ", which the cluster has; install the current release and the files of 'jurisdiction add' on every node, and repeat the command");
            }
        }
        if (!topology.addedJurisdictions().containsAll(needed.jurisdictions())) {
            throw new BlockedException(
                    "the nodes have the added jurisdictions " + needed.jurisdictions() + ", but cluster.json has "
                            + topology.addedJurisdictions() + "; use the current cluster directory, or --endpoints");
        }
        return merged;
    }

    private static FeatureSet getListedJurisdictions(NodeFeatures node) {
        return new FeatureSet(0, node.getSupported().getJurisdictionsList());
    }
}
