package io.domicile.core.recovery;

import io.domicile.core.customer.Moves;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.move.Border;
import io.domicile.core.move.IdReservations;
import io.domicile.core.move.LostHolders;
import io.domicile.core.raft.Leader;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.replica.Partition;
import io.domicile.core.runtime.Floors;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.state.Customers;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.wire.BorderMessage;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.CustomerSummary;
import io.domicile.protocol.wire.InventoryReply;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.MoveSummary;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Residence;
import io.domicile.protocol.wire.WitnessedErasure;
import io.domicile.storage.RecordStore;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tells a recovering jurisdiction what this one has committed about the customers that have taken part in a move,
 * and which erasures it has made or witnessed.
 *
 * <p>A leader answers once it has applied everything that it had proposed when the query arrived. The query showed it the
 * new incarnation, so it accepts no further message of the old one, and no move to or from the recovering jurisdiction
 * can be decided until that serves again.
 */
final class InventoryResponder {
    private static final int MAX_PENDING_QUERIES = 1_024;
    private static final long QUERY_TIMEOUT_MILLIS = 1_000;

    /** A moved customer's header may have to be read from the disk, so a page is small in both ways. */
    private static final int CHUNK_BYTES_PER_LISTED_CUSTOMER = 128;

    private static final int CHUNKS_PER_REPLY_DIVISOR = 16;

    private record QueryKey(long queryId, RaftGroup group) {}

    /** The entries up to {@code index} reconcile every customer before {@code cursor}. */
    private record PendingQuery(
            BorderMessage message,
            Partition partition,
            RaftGroup group,
            Leader leader,
            long index,
            @Nullable Digest cursor,
            long arrivalMillis) {}

    private final RecoveryContext context;
    private final LocalShard localShard;
    private final Customers customers;
    private final Border border;
    private final LostHolders lostHolders;
    private final Predicate<RaftGroup> hasAllCustomers;
    private final BiFunction<Partition, RaftGroup, @Nullable Digest> cursorFinder;

    /** A repeated query replaces the earlier one, and keeps its position. */
    private final LinkedHashMap<QueryKey, PendingQuery> queries = new LinkedHashMap<>();

    /**
     * {@code hasAllCustomers} is false for a group that is itself recovering, until its leader has merged its peers. {@code
     * cursorFinder} returns the first digest that a group has yet to reconcile, or null.
     */
    InventoryResponder(
            RecoveryContext context,
            Predicate<RaftGroup> hasAllCustomers,
            BiFunction<Partition, RaftGroup, @Nullable Digest> cursorFinder) {
        this.context = context;
        localShard = context.localShard();
        customers = context.customers();
        border = context.border();
        lostHolders = new LostHolders(localShard, context.incarnations());
        this.hasAllCustomers = hasAllCustomers;
        this.cursorFinder = cursorFinder;
    }

    /** Returns how many customers one step of a reconciliation covers at most. */
    static int getPageSize(ShardSettings settings) {
        return Math.max(2, settings.chunkBytes() / CHUNK_BYTES_PER_LISTED_CUSTOMER);
    }

    void receiveQuery(BorderMessage message) {
        Partition partition = context.partitions().find(Border.getDigest(message));
        for (RaftGroup group : partition == null ? List.<RaftGroup>of() : partition.getGroups()) {
            Leader leader = group.getLeader();
            QueryKey key = new QueryKey(message.getInventoryQuery().getQueryId(), group);
            if (partition != null
                    && leader != null
                    && (queries.size() < MAX_PENDING_QUERIES || queries.containsKey(key))) {
                long lastIndex = group.getLastIndex();
                Digest cursor = cursorFinder.apply(partition, group);
                long nowMillis = context.clock().getNowMillis();
                queries.put(key, new PendingQuery(message, partition, group, leader, lastIndex, cursor, nowMillis));
            }
        }
    }

    /** Answers at most one query, so that a recovery abroad takes a bounded share of the shard's time. */
    void tick() {
        for (int remainingCount = queries.size(); remainingCount > 0; remainingCount--) {
            Map.Entry<QueryKey, PendingQuery> next = queries.pollFirstEntry();
            PendingQuery query = next.getValue();
            if (!query.leader().equals(query.group().getLeader())
                    || context.clock().getNowMillis() > query.arrivalMillis() + QUERY_TIMEOUT_MILLIS) {
                continue;
            }
            if (query.leader().isConfirmedAfter(query.arrivalMillis())
                    && query.partition().getAppliedIndex(query.group()) >= query.index()
                    && query.partition().getDetachedChanges().isEmpty()
                    && hasAllCustomers.test(query.group())) {
                border.sendReply(query.message(), BorderMessage.newBuilder().setInventoryReply(createReply(query)));
                return;
            }
            queries.put(next.getKey(), query);
        }
    }

    private InventoryReply.Builder createReply(PendingQuery query) {
        String requester = border.getJurisdiction(query.message().getOriginNodeId());
        InventoryReply.Builder reply = InventoryReply.newBuilder()
                .setQueryId(query.message().getInventoryQuery().getQueryId())
                .setHome(query.group().getHome())
                .setHasLostDisks(lostHolders.hasLostHolders(query.partition(), query.group()))
                .setReconciling(query.partition().isReconciling());
        Digest cursor = query.cursor();
        if (cursor != null) {
            reply.setCursorDigestHigh(cursor.high()).setCursorDigestLow(cursor.low());
        }
        Digest last = localShard.getTopology().getLastDigest(query.partition().getIndex());
        List<RecordStore.IndexEntry> page = customers
                .getStore()
                .listCustomers(Border.getDigest(query.message()), last, getPageSize(context.settings()));
        last = page.size() == getPageSize(context.settings()) ? page.getLast().digest() : last;
        long remainingBytes = context.settings().chunkBytes() / CHUNKS_PER_REPLY_DIVISOR;
        Set<Digest> movedDigests =
                decodeDigests(query.message().getInventoryQuery().getMovedDigestsList());
        boolean hasBackupAgent =
                !localShard.getJurisdiction().listActiveBackups().isEmpty();
        for (RecordStore.IndexEntry entry : page) {
            CustomerHeader header = customers.getHeader(entry.digest());
            Location location =
                    Location.deduce(header, localShard.getJurisdiction().name());
            boolean hasForgottenMove = Customers.isResident(header)
                    && header.getPlacement().getAttempt() > 0
                    && movedDigests.contains(entry.digest());
            if (location != null && (isAlwaysListed(header) || hasForgottenMove)) {
                CustomerSummary summary = summarize(entry.digest(), header, location, requester, hasBackupAgent)
                        .setLocationNodeId(border.findReplica(location.jurisdiction(), entry.digest()))
                        .setReconciling(query.partition().isReconciling())
                        .build();
                reply.addCustomers(summary);
                remainingBytes -= summary.getSerializedSize();
            }
            List<String> erasingJurisdictions = header.getPlacement().getErasingJurisdictionsList();
            // A reconciliation can still drop a restored erasure. It is announced afterwards if it holds.
            boolean isErasedHere = header.getPlacement().getErased()
                    && !(header.getPlacement().getNeedsWitness()
                            && query.partition().isReconciling());
            if (isErasedHere || !erasingJurisdictions.isEmpty()) {
                WitnessedErasure.Builder erasure = reply.addErasuresBuilder()
                        .setDigestHigh(entry.digest().high())
                        .setDigestLow(entry.digest().low())
                        .setByRequester(erasingJurisdictions.contains(requester))
                        .setBySender(isErasedHere)
                        .addAllIncarnations(header.getPlacement().getErasedIncarnationsList());
                if (isErasedHere) {
                    erasure.addIncarnations(Floors.getIncarnation(header.getVersion()));
                }
                remainingBytes -= erasure.build().getSerializedSize();
            }
            if (remainingBytes <= 0) {
                last = entry.digest();
                break;
            }
        }
        for (Digest digest : movedDigests) {
            if (digest.compareTo(Border.getDigest(query.message())) >= 0
                    && digest.compareTo(last) <= 0
                    && digest.getInitialHome() == query.group().getHome()) {
                CustomerHeader header = customers.getHeader(digest);
                if (header.getSequence() == 0) {
                    reply.addUnknownDigests(digest.high()).addUnknownDigests(digest.low());
                } else if (IdReservations.hasEmptyPlacement(header)) {
                    reply.addDigestsWithoutHint(digest.high()).addDigestsWithoutHint(digest.low());
                }
            }
        }
        return reply.setLastDigestHigh(last.high()).setLastDigestLow(last.low());
    }

    static Set<Digest> decodeDigests(List<Long> halves) {
        Set<Digest> digests = new LinkedHashSet<>();
        for (int index = 1; index < halves.size(); index += 2) {
            digests.add(new Digest(halves.get(index - 1), halves.get(index)));
        }
        return digests;
    }

    /** Returns false for a customer who was only created, and perhaps erased, here and is not lost. */
    static boolean isAlwaysListed(CustomerHeader header) {
        Placement placement = header.getPlacement();
        return placement.getLost()
                || !placement.getHintJurisdiction().isEmpty()
                || placement.getArrivalAttempt() > 0
                || placement.getSettledAttempt() > 0
                || (Customers.isResident(header) && Moves.getArrivalGeneration(header) > 0)
                || placement.getMovesList().stream()
                        .filter(move -> !move.getPurge())
                        .anyMatch(move -> move.getInbound()
                                || move.getArrivalAttempt() > 0
                                || !move.getDestinationJurisdiction().isEmpty());
    }

    static CustomerSummary.Builder summarize(
            Digest digest, CustomerHeader header, Location location, String requester, boolean hasBackupAgent) {
        Placement placement = header.getPlacement();
        CustomerSummary.Builder summary = CustomerSummary.newBuilder()
                .setDigestHigh(digest.high())
                .setDigestLow(digest.low())
                .setSequence(header.getSequence())
                .setVersion(header.getVersion())
                .setRecopiedVersion(placement.getRecopiedVersion())
                .setEpoch(placement.getEpoch())
                .setGeneration(Moves.getArrivalGeneration(header))
                .setSettledAttempt(placement.getSettledAttempt())
                .setArrivalAttempt(
                        placement.getLost() || Customers.isResident(header) ? placement.getArrivalAttempt() : 0)
                .setResidence(placement.getResidence())
                .setLost(placement.getLost())
                .setHasDuplicate(Quarantine.isDuplicate(placement))
                .setKnowsDuplicate(placement.getDuplicateJurisdictionsList().contains(requester))
                .setLocationAttempt(location.attempt());
        Move departure = Moves.find(placement, location.attempt());
        if (placement.getHasHolds() && placement.getResidence() == Residence.RESIDENCE_ABSENT) {
            summary.getDepartureHoldsBuilder()
                    .setCommitTime(departure == null ? 0 : departure.getDepartureTime())
                    .setHasHolds(true);
        }
        placement.getMoveSourcesList().stream()
                .filter(source -> !source.getJurisdiction().equals(requester))
                .forEach(source -> summary.addOtherSourceAttempts(source.getAttempt()));
        for (Move move : placement.getMovesList()) {
            if (move.getPurge()) {
                continue;
            }
            summary.addMoves(MoveSummary.newBuilder()
                    .setAttempt(move.getAttempt())
                    .setState(move.getState())
                    .setInbound(move.getInbound())
                    .setReconciled(move.getIncarnation() > 0 || move.getGrantsClaim())
                    .setGrantsClaim(move.getGrantsClaim())
                    .setUnlinkedDepartureTime(move.getHasNoLinks() ? move.getDepartureTime() : 0)
                    .setMayHaveBackup(hasBackupAgent && !move.getGrantsClaim() && Moves.mayAwaitDestinationBackup(move))
                    .setArrivalAttempt(move.getArrivalAttempt())
                    .setToRequester(move.getDestinationJurisdiction().equals(requester)));
        }
        return summary;
    }
}
