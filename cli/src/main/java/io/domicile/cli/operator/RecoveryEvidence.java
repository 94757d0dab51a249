package io.domicile.cli.operator;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.console.Console;
import io.domicile.core.recovery.Attestation;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Json;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.HoldState;
import io.domicile.server.pki.ReceiptJson;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The erasures, moves, purges, legal holds and revocations that receipts and audit logs show. */
final class RecoveryEvidence {
    private static final ObjectMapper MAPPER = Json.createMapper();

    private final Console console;
    private final Topology topology;
    private final String jurisdiction;
    private final Set<Digest> receiptDigests = new HashSet<>();
    private final Set<Digest> foreignReceiptDigests = new HashSet<>();
    private final Map<Digest, Integer> newestAttemptsHere = new HashMap<>();
    private final Map<Digest, Integer> newestAttemptsAbroad = new HashMap<>();
    private final Map<Digest, Integer> firstErasureAttempts = new HashMap<>();
    private final Set<String> foreignOrderIds = new HashSet<>();

    /** By the id of an order. Its result can be in another file. */
    private final Map<String, Digest> orderedDigests = new HashMap<>();

    private final Map<String, List<Topology.User>> revocationsByOrderId = new HashMap<>();
    private final Map<String, String> outcomes = new HashMap<>();
    private final Map<String, MoveId> acceptedMovesByOrderId = new HashMap<>();
    private final Map<String, String> destinationsByOrderId = new HashMap<>();
    private final Set<String> abortOrderIds = new HashSet<>();
    private final Set<String> purgeOrderIds = new HashSet<>();
    private final Set<MoveId> purgeReceiptIds = new HashSet<>();
    private final AuditedHolds holds = new AuditedHolds();
    private final Set<String> receiptJurisdictions = new HashSet<>();
    private final Map<String, NodeChange> nodeChangesByOrderId = new HashMap<>();

    private record NodeChange(String action, String target, boolean isLocal) {}

    RecoveryEvidence(Console console, Topology topology, String jurisdiction) {
        this.console = console;
        this.topology = topology;
        this.jurisdiction = jurisdiction;
    }

    /** Verifies a receipt, or each file below a directory. */
    void readReceipts(Path path, Function<String, List<X509Certificate>> authorities) throws IOException {
        for (Path file : listFiles(path)) {
            ReceiptJson receipt;
            try {
                receipt = ReceiptFiles.readVerifiedReceipt(console, file, authorities)
                        .receipt();
            } catch (CommandException e) {
                throw new CommandException(e.getCode(), file + ": " + e.getMessage(), e);
            }
            MoveId moveId = MoveId.parse(receipt.moveId());
            String destination = receipt.destinationJurisdiction();
            Stream.of(receipt.sourceJurisdiction(), destination)
                    .filter(Objects::nonNull)
                    .forEach(receiptJurisdictions::add);
            if (destination == null) {
                (receipt.sourceJurisdiction().equals(jurisdiction) ? receiptDigests : foreignReceiptDigests)
                        .add(moveId.digest());
                firstErasureAttempts.merge(moveId.digest(), moveId.attempt(), Math::min);
            } else if (receipt.describesPurge()) {
                purgeReceiptIds.add(moveId);
            } else {
                (destination.equals(jurisdiction) ? newestAttemptsHere : newestAttemptsAbroad)
                        .merge(moveId.digest(), moveId.attempt(), Math::max);
            }
        }
    }

    /** Reads an audit log file, or each file below a directory. */
    void readAuditLogs(Path path) throws IOException {
        for (Path file : listFiles(path)) {
            // Every field that is used here is ASCII, and a torn line can end inside a character.
            try (BufferedReader reader = Files.newBufferedReader(file, StandardCharsets.ISO_8859_1)) {
                int lineNumber = 1;
                for (String line = reader.readLine(); line != null; line = reader.readLine(), lineNumber++) {
                    readAuditLine(line, file + ":" + lineNumber);
                }
            }
        }
    }

    Set<Digest> listErased() {
        Set<Digest> digests = selectOrders(Set.of("accepted"), false);
        digests.addAll(receiptDigests);
        return digests;
    }

    Set<Digest> listErasedAbroad() {
        Set<Digest> digests = selectOrders(Set.of("accepted"), true);
        digests.addAll(foreignReceiptDigests);
        return digests;
    }

    /** Lists the move id of the first erasure of each of {@code digests}. Its attempt is 0 if no file states one. */
    List<MoveId> listErasureIds(Set<Digest> digests) {
        orderedDigests.forEach((id, digest) -> {
            MoveId moveId = acceptedMovesByOrderId.get(id);
            if (moveId != null) {
                firstErasureAttempts.merge(digest, moveId.attempt(), Math::min);
            }
        });
        return digests.stream()
                .map(digest -> new MoveId(digest, firstErasureAttempts.getOrDefault(digest, 0)))
                .toList();
    }

    /** Lists each customer's newest move, if it led abroad. An audited move may have finished, unless its abort is audited too. */
    List<MoveId> listMovesAbroad() {
        Set<MoveId> abortedMoves = listAcceptedMoves(abortOrderIds);
        destinationsByOrderId.forEach((id, region) -> {
            MoveId moveId = acceptedMovesByOrderId.get(id);
            if (moveId != null && !abortedMoves.contains(moveId)) {
                boolean leadsHere = topology.findRegion(region)
                        .filter(location -> location.jurisdiction().name().equals(jurisdiction))
                        .isPresent();
                (leadsHere ? newestAttemptsHere : newestAttemptsAbroad)
                        .merge(moveId.digest(), moveId.attempt(), Math::max);
            }
        });
        return newestAttemptsAbroad.entrySet().stream()
                .filter(move -> move.getValue() > newestAttemptsHere.getOrDefault(move.getKey(), 0))
                .map(move -> new MoveId(move.getKey(), move.getValue()))
                .toList();
    }

    /** Lists each customer's newest purge. An audited purge may have finished, unless its abort is audited too. */
    List<MoveId> listPurges() {
        Set<MoveId> purges = listAcceptedMoves(purgeOrderIds);
        purges.removeAll(listAcceptedMoves(abortOrderIds));
        purges.addAll(purgeReceiptIds);
        Map<Digest, Integer> attempts = new TreeMap<>();
        purges.forEach(purge -> attempts.merge(purge.digest(), purge.attempt(), Math::max));
        return attempts.entrySet().stream()
                .map(purge -> new MoveId(purge.getKey(), purge.getValue()))
                .toList();
    }

    Map<Digest, HoldState> listHoldStates() {
        return holds.listStates(outcomes.entrySet().stream()
                .filter(result -> !Set.of("accepted", "outcome_unknown").contains(result.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet()));
    }

    private Set<MoveId> listAcceptedMoves(Set<String> orderIds) {
        return orderIds.stream()
                .map(acceptedMovesByOrderId::get)
                .filter(Objects::nonNull)
                .collect(Collectors.toCollection(HashSet::new));
    }

    /** Lists the customers with an order that may or may not have run. Erasing them is left to the operator. */
    Set<Digest> listUncertain() {
        Set<Digest> digests = selectOrders(Set.of("outcome_unknown", ""), false);
        digests.removeAll(listErased());
        return digests;
    }

    /** Lists this jurisdiction's revocations in the topology, and in every order that may have taken effect. */
    List<Topology.User> listRevokedUsers() {
        Topology.Jurisdiction map = topology.findJurisdiction(jurisdiction).orElseThrow();
        return map.withRevokedUsers(revocationsByOrderId.entrySet().stream()
                        .filter(order -> Set.of("accepted", "outcome_unknown", "")
                                .contains(outcomes.getOrDefault(order.getKey(), "")))
                        .flatMap(order -> order.getValue().stream())
                        .toList())
                .revokedUsers();
    }

    /** Refuses a recovery with the maps of {@code newest} if the files show a holder of customers that those lack. */
    void requireListedMembers(Topology newest, Attestation attestation) {
        attestation.requireAbsent(
                "jurisdiction",
                receiptJurisdictions.stream()
                        .filter(name -> newest.findJurisdiction(name).isEmpty())
                        .toList());
        Set<String> replacedRegions = listAcceptedTargets("replace_region", _ -> true);
        // A region that has replaced another one has the name of its jurisdiction as a prefix.
        attestation.requireAbsent(
                "the jurisdiction of region",
                destinationsByOrderId.entrySet().stream()
                        .filter(order -> acceptedMovesByOrderId.containsKey(order.getKey()))
                        .map(Map.Entry::getValue)
                        .filter(region -> !region.isEmpty()
                                && newest.findRegion(region).isEmpty()
                                && !replacedRegions.contains(region))
                        .filter(region ->
                                newest.jurisdictions().stream().noneMatch(map -> region.startsWith(map.name() + "-")))
                        .toList());
        Set<String> backupNames = listAcceptedTargets("add_backup", NodeChange::isLocal);
        backupNames.removeAll(listAcceptedTargets("remove_backup", NodeChange::isLocal));
        newest.jurisdictions().forEach(map -> map.backups().forEach(backup -> backupNames.remove(backup.name())));
        attestation.requireAbsent("backup agent", backupNames);
    }

    private Set<String> listAcceptedTargets(String action, Predicate<NodeChange> filter) {
        return nodeChangesByOrderId.entrySet().stream()
                .filter(order -> outcomes.getOrDefault(order.getKey(), "").equals("accepted"))
                .map(Map.Entry::getValue)
                .filter(change -> change.action().equals(action) && filter.test(change))
                .map(NodeChange::target)
                .collect(Collectors.toCollection(HashSet::new));
    }

    private Set<Digest> selectOrders(Set<String> expectedOutcomes, boolean isForeign) {
        Set<Digest> digests = new TreeSet<>();
        orderedDigests.forEach((id, digest) -> {
            if (expectedOutcomes.contains(outcomes.getOrDefault(id, "")) && foreignOrderIds.contains(id) == isForeign) {
                digests.add(digest);
            }
        });
        return digests;
    }

    private void readAuditLine(String line, String position) {
        if (line.isBlank()) {
            return;
        }
        JsonNode entry;
        try {
            entry = MAPPER.readTree(line);
        } catch (JsonProcessingException e) {
            CommandException.requireArgument(line.startsWith("{"), position + " is not a line of an audit log");
            console.printProgress("warning: " + position + " is torn, and was skipped");
            return;
        }
        CommandException.requireArgument(
                entry.path("format_version").asInt() == 1 && entry.hasNonNull("id"),
                position + " is not a line of an audit log of format version 1");
        String id = entry.path("id").asText();
        for (JsonNode user : entry.at("/order/revoked_users")) {
            String region = user.path("region").asText();
            // A region that the map does not list may have replaced another since cluster.json was written.
            if (topology.findRegion(region)
                    .map(location -> location.jurisdiction().name().equals(jurisdiction))
                    .orElseGet(() -> isLocalNode(entry.path("node").asText()))) {
                revocationsByOrderId
                        .computeIfAbsent(id, _ -> new ArrayList<>())
                        .add(new Topology.User(region, user.path("name").asText()));
            }
        }
        try {
            holds.readEntry(entry);
        } catch (DateTimeParseException e) {
            throw new CommandException(CommandException.INVALID_ARGUMENT, position + " has no valid time", e);
        }
        if (entry.has("outcome")) {
            outcomes.put(id, entry.path("outcome").asText());
            if (entry.hasNonNull("move_id")) {
                acceptedMovesByOrderId.put(
                        id, MoveId.parse(entry.path("move_id").asText()));
            }
        } else if (entry.at("/order/target").isTextual()) {
            nodeChangesByOrderId.put(
                    id,
                    new NodeChange(
                            entry.at("/order/action").asText(),
                            entry.at("/order/target").asText(),
                            isLocalNode(entry.path("node").asText())));
        } else if (entry.at("/order/action").asText().equals("move")) {
            destinationsByOrderId.put(id, entry.at("/order/destination").asText());
        } else if (entry.at("/order/action").asText().equals("abort")) {
            abortOrderIds.add(id);
        } else if (entry.at("/order/action").asText().equals("purge")) {
            purgeOrderIds.add(id);
        } else if (entry.at("/order/action").asText().equals("erase")) {
            if (!isLocalNode(entry.path("node").asText())) {
                foreignOrderIds.add(id);
            }
            orderedDigests.put(
                    id, Digest.parseHex(entry.at("/order/customer_digest").asText()));
        }
    }

    /** A node that the map does not list may have been added in the lost history. */
    private boolean isLocalNode(String name) {
        return topology.findNode(name)
                .map(node ->
                        topology.locateNode(node.id()).jurisdiction().name().equals(jurisdiction))
                .orElse(true);
    }

    private static List<Path> listFiles(Path path) throws IOException {
        try (Stream<Path> paths = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
            List<Path> files = paths.filter(Files::isRegularFile).sorted().toList();
            CommandException.requireArgument(!files.isEmpty(), path + " holds no file");
            return files;
        }
    }
}
