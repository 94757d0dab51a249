package io.domicile.testing.history;

import io.domicile.protocol.Requests;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Checks that one order of all successful transactions agrees with real time and with every customer's versions. Together with
 * each customer's linearizability, that is strict serializability.
 */
final class SerializationGraph {
    /** A transaction, or an instant or a state that lies between transactions. */
    private static final class Node {
        final List<Node> successors = new ArrayList<>();
        int predecessorCount;

        void addSuccessor(Node successor) {
            successors.add(successor);
            successor.predecessorCount++;
        }
    }

    private final Map<Long, Node> nodesByCallId = new HashMap<>();
    private final List<Node> nodes = new ArrayList<>();

    private SerializationGraph() {}

    /** The parts of one transaction in {@code history} have the same id. */
    static Optional<Violation> findCycle(List<Call> history) {
        List<Call> calls = history.stream()
                .filter(call -> call.response().hasTransaction())
                .sorted(Comparator.comparingLong(Call::completeNanos))
                .toList();
        SerializationGraph graph = new SerializationGraph();
        graph.addRealTimeEdges(calls);
        calls.stream().collect(Collectors.groupingBy(Call::customerId)).values().forEach(graph::addVersionEdges);
        graph.removeOrderedNodes();
        return calls.stream()
                .filter(call -> graph.getNode(call).predecessorCount > 0)
                .findFirst()
                .map(call -> new Violation(
                        Violation.Kind.NOT_SERIALIZABLE,
                        call.customerId(),
                        call.id(),
                        "it is the first call in or after a cycle of versions and real time"));
    }

    private void addRealTimeEdges(List<Call> calls) {
        NavigableMap<Long, Node> instants = new TreeMap<>(Map.of(Long.MIN_VALUE, createNode()));
        for (Call call : calls) {
            // The replay of a single-customer write took effect before its invocation.
            if (!call.hasStoredResult()) {
                Objects.requireNonNull(instants.lowerEntry(call.invokeNanos()))
                        .getValue()
                        .addSuccessor(getNode(call));
            }
            Node completion = createNode();
            Objects.requireNonNull(instants.lastEntry()).getValue().addSuccessor(completion);
            getNode(call).addSuccessor(completion);
            instants.put(call.completeNanos(), completion);
        }
    }

    /** The writes of one version precede its reads, which precede the next version. */
    private void addVersionEdges(List<Call> calls) {
        Map<Long, List<Call>> callsByRank = calls.stream()
                .collect(Collectors.groupingBy(
                        call -> 2 * call.response().getTransaction().getVersion()
                                + (Requests.isWrite(call.request()) ? 0 : 1),
                        TreeMap::new,
                        Collectors.toList()));
        Node before = createNode();
        for (List<Call> rank : callsByRank.values()) {
            Node after = createNode();
            for (Call call : rank) {
                before.addSuccessor(getNode(call));
                getNode(call).addSuccessor(after);
            }
            before = after;
        }
    }

    private void removeOrderedNodes() {
        Deque<Node> sources = nodes.stream()
                .filter(node -> node.predecessorCount == 0)
                .collect(Collectors.toCollection(ArrayDeque::new));
        while (!sources.isEmpty()) {
            for (Node successor : sources.pop().successors) {
                if (--successor.predecessorCount == 0) {
                    sources.push(successor);
                }
            }
        }
    }

    private Node getNode(Call call) {
        return nodesByCallId.computeIfAbsent(call.id(), _ -> createNode());
    }

    private Node createNode() {
        nodes.add(new Node());
        return nodes.getLast();
    }
}
