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
import java.util.HashSet;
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

    private record ForeignKey(String jurisdiction, Digest digest) {}

    private final RecoveryContext context;
    private final Border border;
    private final Digest first;
    private final InventoryQuery query;

    /** For each jurisdiction that has not fully answered, the homes of the groups that have. */
    private final Map<String, BitSet> answeredHomes = new TreeMap<>();

    private final NavigableMap<Digest, Map<String, ForeignRecord>> records = new TreeMap<>();
    private final NavigableMap<Digest, KnownErasure> erasures = new TreeMap<>();
    private final Set<ForeignKey> missingHeaders = new HashSet<>();
    private final Set<ForeignKey> missingHints = new HashSet<>();
    private final Set<String> reconcilingJurisdictions = new TreeSet<>();
    private final Set<String> lostDiskJurisdictions = new TreeSet<>();

    /** For each jurisdiction that reconciles, the lowest cursor of its three groups. */
    private final Map<String, Digest> cursors = new TreeMap<>();

    /** For each jurisdiction, the highest cursor of its three groups, which is {@link Digest#MAX} once one has finished. */
    private final Map<String, Digest> highestCursors = new TreeMap<>();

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

    Set<String> listAwaitedJurisdictions() {
        return answeredHomes.keySet();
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

    /** Lists the customers of whose erasure another jurisdiction knows. */
    Set<Digest> listErasedDigests() {
        return erasures.subMap(first, true, last, true).keySet();
    }

    KnownErasure getErasure(Digest digest) {
        return erasures.getOrDefault(digest, KnownErasure.NONE);
    }

    /** Returns whether {@code jurisdiction} has no header of a queried {@code digest}, or none with a needed hint. */
    boolean lacksReservation(String jurisdiction, Digest digest, boolean needsHint) {
        ForeignKey key = new ForeignKey(jurisdiction, digest);
        return missingHeaders.contains(key) || (needsHint && missingHints.contains(key));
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
        return highestCursors.getOrDefault(jurisdiction, Digest.MIN).compareTo(digest) > 0;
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

    /** Returns whether all have answered. Otherwise asks a replica in each region, which answers for the groups that it leads. */
    boolean tryComplete() {
        if (context.clock().getNowMillis() >= resendMillis) {
            resendMillis = context.clock().getNowMillis() + RESEND_MILLIS;
            for (String name : answeredHomes.keySet()) {
                border.sendToReplicas(name, first, BorderMessage.newBuilder().setInventoryQuery(query));
            }
        }
        return answeredHomes.isEmpty();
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
            boolean isLocal = erasure.getByRequester();
            List<String> senders = erasure.getBySender() ? List.of(jurisdiction) : List.of();
            KnownErasure known = new KnownErasure(isLocal, !isLocal, senders, erasure.getIncarnationsList());
            erasures.merge(digest, known, KnownErasure::mergeWith);
        }
        InventoryResponder.decodeDigests(reply.getUnknownDigestsList())
                .forEach(each -> missingHeaders.add(new ForeignKey(jurisdiction, each)));
        InventoryResponder.decodeDigests(reply.getDigestsWithoutHintList())
                .forEach(each -> missingHints.add(new ForeignKey(jurisdiction, each)));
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
            highestCursors.put(jurisdiction, Digest.MAX);
        }
        homes.set(reply.getHome());
        if (homes.cardinality() == Topology.REGION_COUNT) {
            answeredHomes.remove(jurisdiction);
        }
    }

    /** A reply can name a node of a third jurisdiction that is newer than this shard's map of it. */
    private boolean isResolvable(InventoryReply reply) {
        Topology topology = context.localShard().getTopology();
        return reply.getCustomersList().stream()
                .allMatch(
                        each -> topology.findLocation(each.getLocationNodeId()).isPresent());
    }
}
