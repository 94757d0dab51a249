package io.domicile.core.catalog;

import io.domicile.protocol.Topology.Node;
import java.util.List;

/** A node that is to be added, before it has an id. */
public record NodeAddress(String name, String host, int port, int borderPort, int httpPort) {
    public static NodeAddress fromNode(Node node) {
        return new NodeAddress(node.name(), node.host(), node.port(), node.borderPort(), node.httpPort());
    }

    public Node createNode(int nodeId) {
        return new Node(nodeId, name, host, port, borderPort, httpPort);
    }

    List<Integer> listPorts() {
        return List.of(port, borderPort, httpPort);
    }
}
