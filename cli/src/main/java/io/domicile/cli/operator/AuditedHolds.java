package io.domicile.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.HoldState;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Derives each customer's legal holds from the edits in audit logs. */
final class AuditedHolds {
    /** A hold of unknown kind and commit time, which no restored state is proven to include. */
    private static final HoldState UNKNOWN_HOLD = HoldState.newBuilder()
            .setCommitTime(Long.MAX_VALUE)
            .setHasHolds(true)
            .setBlocksMove(true)
            .build();

    /** Bounds the time between an HTTP order and the client order that executes it, with the difference of their nodes' clocks. */
    private static final Duration MAX_RELAY_DELAY = Duration.ofMinutes(1);

    private record Edit(String id, boolean isPut, boolean isHttp, Instant time) {}

    private record Result(HoldState state, Instant time) {}

    private final Map<Digest, List<Edit>> editsByDigest = new HashMap<>();
    private final Map<String, Result> resultsByOrderId = new HashMap<>();

    /** Reads any line of an audit log. */
    void readEntry(JsonNode entry) {
        String id = entry.path("id").asText();
        String action = entry.at("/order/action").asText();
        if (entry.hasNonNull("holds")) {
            HoldState state = HoldState.newBuilder()
                    .setCommitTime(entry.at("/holds/commit_time").asLong())
                    .setHasHolds(entry.at("/holds/has_holds").asBoolean())
                    .setBlocksMove(entry.at("/holds/blocks_move").asBoolean())
                    .build();
            resultsByOrderId.put(id, new Result(state, parseTime(entry)));
        } else if (action.equals("put_hold") || action.equals("remove_hold")) {
            editsByDigest
                    .computeIfAbsent(
                            Digest.parseHex(entry.at("/order/customer_digest").asText()), _ -> new ArrayList<>())
                    .add(new Edit(
                            id,
                            action.equals("put_hold"),
                            entry.path("protocol").asText().equals("http"),
                            parseTime(entry)));
        }
    }

    /** Returns the newest state of each customer. {@code refusedOrderIds} are the orders that had no effect. */
    Map<Digest, HoldState> listStates(Set<String> refusedOrderIds) {
        Map<Digest, HoldState> states = new TreeMap<>();
        editsByDigest.forEach(
                (digest, edits) -> findState(edits, refusedOrderIds).ifPresent(state -> states.put(digest, state)));
        return states;
    }

    private Optional<HoldState> findState(List<Edit> edits, Set<String> refusedOrderIds) {
        Optional<Result> newest = edits.stream()
                .flatMap(edit -> Optional.ofNullable(resultsByOrderId.get(edit.id())).stream())
                .max(Comparator.comparingLong(result -> result.state().getCommitTime()));
        boolean hasLaterPut = edits.stream()
                .filter(edit -> edit.isPut()
                        && !refusedOrderIds.contains(edit.id())
                        && !resultsByOrderId.containsKey(edit.id()))
                .filter(edit ->
                        newest.isEmpty() || edit.time().isAfter(newest.get().time()))
                .anyMatch(edit -> !edit.isHttp() || edits.stream().noneMatch(other -> mayExecute(other, edit)));
        return hasLaterPut ? Optional.of(UNKNOWN_HOLD) : newest.map(Result::state);
    }

    private static boolean mayExecute(Edit edit, Edit httpPut) {
        return edit.isPut()
                && !edit.isHttp()
                && Duration.between(edit.time(), httpPut.time()).abs().compareTo(MAX_RELAY_DELAY) <= 0;
    }

    private static Instant parseTime(JsonNode entry) {
        return Instant.parse(entry.path("time").asText());
    }
}
