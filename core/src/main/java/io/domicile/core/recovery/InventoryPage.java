package io.domicile.core.recovery;

import io.domicile.core.move.Border;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BorderMessage;
import io.domicile.protocol.wire.CustomerSummary;
import io.domicile.protocol.wire.InventoryQuery;
import io.domicile.protocol.wire.InventoryReply;
import io.domicile.protocol.wire.WitnessedErasure;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/** Collects, from the three leaders of a partition in every other jurisdiction, the customers of one digest range. */
final class InventoryPage {
    private static final long RESEND_MILLIS = 500;

    private final RecoveryContext context;
    private final Border border;
    private final Digest first;
    private final InventoryQuery query;

    /** For each jurisdiction that has not fully answered, the homes of the groups that have. */
    private final Map<String, BitSet> answeredHomes = new TreeMap<>();

    private final NavigableMap<Digest, Map<String, ForeignRecord>> records = new TreeMap<>();
    private final ProvenErasures erasures = new ProvenErasures(new TreeSet<>(), new TreeSet<>());
    private final Map<Digest, Set<String>> erasingJurisdictions = new TreeMap<>();
    private final Map<Digest, Set<Integer>> erasedIncarnations = new TreeMap<>();
    private final Map<Digest, Set<String>> jurisdictionsWithoutHeader = new TreeMap<>();
    private final Map<Digest, Set<String>> jurisdictionsWithoutHint = new TreeMap<>();
    private final Set<String> reconcilingJurisdictions = new TreeSet<>();
    private final Set<String> lostDiskJurisdictions = new TreeSet<>();

    /** For each jurisdiction that reconciles, the lowest cursor of its three groups. */
    private final Map<String, Digest> cursors = new TreeMap<>();

    /** For each jurisdiction, the highest cursor of its three groups. */
    private final Map<String, Digest> highestCursors = new TreeMap<>();

    private final Set<String> jurisdictionsWithFinishedGroup = new TreeSet<>();
    private final Set<Digest> movedDigests;
    private Digest last;
    private long resendMillis;

    InventoryPage(RecoveryContext context, Digest first, Digest last, List<Digest> movedDigests) {
        this.context = context;
        border = context.border();
        this.first = first;
        this.last = last;
        this.movedDigests = Set.copyOf(movedDigests);
        InventoryQuery.Builder builder =
                InventoryQuery.newBuilder().setQueryId(context.random().nextLong());
        movedDigests.forEach(digest -> builder.addMovedDigests(digest.high()).addMovedDigests(digest.low()));
        query = builder.build();
        if (!first.isCatalog()) {
            border.listForeignJurisdictions().forEach(name -> answeredHomes.put(name, new BitSet()));
        }
    }

    List<String> listAwaitedJurisdictions() {
        return List.copyOf(answeredHomes.keySet());
    }

    boolean isComplete() {
        return answeredHomes.isEmpty();
    }

    /** Returns the last digest that all replies cover. */
    Digest getLast() {
        return last;
    }

    List<Digest> listDigests() {
        return records.headMap(last, true).keySet().stream()
                .filter(digest -> !getRecords(digest).isEmpty())
                .toList();
    }

    /** Returns the erasures that the other jurisdictions know of. They can extend beyond {@link #getLast}. */
    ProvenErasures getErasures() {
        return erasures;
    }

    /** Returns the other jurisdictions that report their own erasure of {@code digest}. */
    Set<String> getErasingJurisdictions(Digest digest) {
        return erasingJurisdictions.getOrDefault(digest, Set.of());
    }

    Set<Integer> getErasedIncarnations(Digest digest) {
        return erasedIncarnations.getOrDefault(digest, Set.of());
    }

    /** Returns the other jurisdictions that have no header for {@code digest}, if the query has named it. */
    Set<String> getJurisdictionsWithoutHeader(Digest digest) {
        return jurisdictionsWithoutHeader.getOrDefault(digest, Set.of());
    }

    /** Returns the other jurisdictions that have reserved {@code digest} without a hint, if the query has named it. */
    Set<String> getJurisdictionsWithoutHint(Digest digest) {
        return jurisdictionsWithoutHint.getOrDefault(digest, Set.of());
    }

    Set<String> getReconcilingJurisdictions() {
        return reconcilingJurisdictions;
    }

    Set<String> getLostDiskJurisdictions() {
        return lostDiskJurisdictions;
    }

    /** Lists the jurisdictions that had not reconciled {@code digest} when they answered. */
    List<String> listUnreconciledJurisdictions(Digest digest) {
        return cursors.entrySet().stream()
                .filter(entry -> entry.getValue().compareTo(digest) <= 0)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns whether any group of {@code jurisdiction} had reconciled {@code digest} when it answered. */
    boolean hasReconciledGroup(String jurisdiction, Digest digest) {
        Digest cursor = highestCursors.get(jurisdiction);
        return jurisdictionsWithFinishedGroup.contains(jurisdiction)
                || (cursor != null && cursor.compareTo(digest) > 0);
    }

    /** Returns whether the query has asked for {@code digest} even where its header shows no move. */
    boolean hasQueriedDigest(Digest digest) {
        return movedDigests.contains(digest);
    }

    List<ForeignRecord> getRecords(Digest digest) {
        return streamRecords(digest)
                .filter(record -> !isUnreconciledLoss(digest, record))
                .toList();
    }

    /** Lists the records that are only a mark of loss, which has no attempt until its jurisdiction has reconciled {@code digest}. */
    List<ForeignRecord> listUnreconciledLosses(Digest digest) {
        return streamRecords(digest)
                .filter(record -> isUnreconciledLoss(digest, record))
                .toList();
    }

    private boolean isUnreconciledLoss(Digest digest, ForeignRecord record) {
        return record.isLostWithoutMoves()
                && listUnreconciledJurisdictions(digest).contains(record.jurisdiction());
    }

    private Stream<ForeignRecord> streamRecords(Digest digest) {
        return records.getOrDefault(digest, Map.of()).values().stream();
    }

    /** Asks a replica in each region, since each answers only for the groups that it leads. */
    void sendDueQueries() {
        if (context.clock().getNowMillis() < resendMillis) {
            return;
        }
        resendMillis = context.clock().getNowMillis() + RESEND_MILLIS;
        for (String jurisdiction : answeredHomes.keySet()) {
            border.sendToReplicas(
                    jurisdiction, first, BorderMessage.newBuilder().setInventoryQuery(query));
        }
    }

    void receiveReply(String jurisdiction, InventoryReply reply) {
        BitSet homes = answeredHomes.get(jurisdiction);
        Digest replyLast = new Digest(reply.getLastDigestHigh(), reply.getLastDigestLow());
        if (reply.getQueryId() != query.getQueryId()
                || homes == null
                || replyLast.compareTo(first) < 0
                || !isResolvable(reply)) {
            return;
        }
        last = Collections.min(List.of(last, replyLast));
        for (CustomerSummary summary : reply.getCustomersList()) {
            Digest digest = new Digest(summary.getDigestHigh(), summary.getDigestLow());
            Location location =
                    new Location(summary.getLocationAttempt(), border.getJurisdiction(summary.getLocationNodeId()));
            if (digest.compareTo(first) >= 0) {
                // The leader of the owning group has the newest state. The others can lag.
                records.computeIfAbsent(digest, _ -> new TreeMap<>())
                        .merge(
                                jurisdiction,
                                new ForeignRecord(jurisdiction, location, summary),
                                (known, next) -> known.summary().getSequence() < summary.getSequence() ? next : known);
            }
        }
        for (WitnessedErasure erasure : reply.getErasuresList()) {
            Digest digest = new Digest(erasure.getDigestHigh(), erasure.getDigestLow());
            (erasure.getByRequester() ? erasures.local() : erasures.foreign()).add(digest);
            erasedIncarnations.computeIfAbsent(digest, _ -> new TreeSet<>()).addAll(erasure.getIncarnationsList());
            if (erasure.getBySender()) {
                erasingJurisdictions
                        .computeIfAbsent(digest, _ -> new TreeSet<>())
                        .add(jurisdiction);
            }
        }
        addJurisdiction(jurisdictionsWithoutHeader, reply.getUnknownDigestsList(), jurisdiction);
        addJurisdiction(jurisdictionsWithoutHint, reply.getDigestsWithoutHintList(), jurisdiction);
        if (reply.getReconciling()) {
            reconcilingJurisdictions.add(jurisdiction);
        }
        if (reply.getHasLostDisks()) {
            lostDiskJurisdictions.add(jurisdiction);
        }
        if (reply.hasCursorDigestHigh()) {
            Digest cursor = new Digest(reply.getCursorDigestHigh(), reply.getCursorDigestLow());
            cursors.merge(jurisdiction, cursor, BinaryOperator.minBy(Digest::compareTo));
            highestCursors.merge(jurisdiction, cursor, BinaryOperator.maxBy(Digest::compareTo));
        } else {
            jurisdictionsWithFinishedGroup.add(jurisdiction);
        }
        homes.set(reply.getHome());
        if (homes.cardinality() == Topology.REGION_COUNT) {
            answeredHomes.remove(jurisdiction);
        }
    }

    private static void addJurisdiction(Map<Digest, Set<String>> target, List<Long> digestHalves, String jurisdiction) {
        for (Digest digest : InventoryResponder.decodeDigests(digestHalves)) {
            target.computeIfAbsent(digest, _ -> new TreeSet<>()).add(jurisdiction);
        }
    }

    /** A reply can name a node of a third jurisdiction that is newer than this shard's map of it. */
    private boolean isResolvable(InventoryReply reply) {
        return reply.getCustomersList().stream()
                .allMatch(summary -> context.localShard()
                        .getTopology()
                        .findLocation(summary.getLocationNodeId())
                        .isPresent());
    }
}
