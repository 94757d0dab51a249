package io.domicile.core.raft;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The messages in flight between replica ids, the links that are cut, and the trace of what was sent. */
final class TestNetwork {
    /** A message, as the call that its receiver makes. */
    record Message(int fromId, int toId, Consumer<TestReplica> delivery) {}

    private final List<Message> messages = new ArrayList<>();
    private final Set<Set<Integer>> cutLinks = new HashSet<>();
    private final List<String> traceLines = new ArrayList<>();

    boolean isConnected(int firstId, int secondId) {
        return !cutLinks.contains(Set.of(firstId, secondId));
    }

    /** Also drops the messages that the link carries. */
    void cutLink(int firstId, int secondId) {
        cutLinks.add(Set.of(firstId, secondId));
        dropMessages(message -> !isConnected(message.fromId(), message.toId()));
    }

    void restoreLinks() {
        cutLinks.clear();
    }

    void addMessage(Message message) {
        messages.add(message);
    }

    void dropMessages(Predicate<Message> filter) {
        messages.removeIf(filter);
    }

    /** Removes and returns up to {@code maxCount} of the oldest messages for {@code toId}. */
    List<Message> takeMessages(int toId, int maxCount) {
        List<Message> taken = messages.stream()
                .filter(message -> message.toId() == toId)
                .limit(maxCount)
                .toList();
        messages.removeAll(taken);
        return taken;
    }

    void addTraceLine(String line) {
        traceLines.add(line);
    }

    List<String> takeTraceLines() {
        List<String> taken = List.copyOf(traceLines);
        traceLines.clear();
        return taken;
    }
}
