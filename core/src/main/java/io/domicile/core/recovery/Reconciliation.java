package io.domicile.core.recovery;

import io.domicile.core.customer.EvidenceHorizons;
import io.domicile.core.customer.Moves;
import io.domicile.core.move.Border;
import io.domicile.core.move.IdReservations;
import io.domicile.core.move.OwnershipClaims;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.raft.GroupRestart;
import io.domicile.core.raft.Leader;
import io.domicile.core.raft.RaftGroup;
import io.domicile.core.replica.Partition;
import io.domicile.core.result.ResultStore;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.state.Customers;
import io.domicile.core.state.Damage;
import io.domicile.core.state.PartitionEntry;
import io.domicile.core.state.SequenceOffsets;
import io.domicile.core.transaction.ErasedLinks;
import io.domicile.protocol.Digest;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.wire.BorderMessage;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.CustomerSummary;
import io.domicile.protocol.wire.DuplicateNotice;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.IdReservation;
import io.domicile.protocol.wire.InventoryReply;
import io.domicile.protocol.wire.OwnershipClaim;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.RecoveryPlan;
import io.domicile.protocol.wire.Residence;
import io.domicile.storage.RecordStore;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One leader's work on a group that an operator has restarted. The group serves nothing until it ends, and a successor
 * starts it again.
 *
 * <ol>
 *   <li>It applies all three logs and merges every other participant, since a store can hold a copy that no log has.
 *   <li>It closes the gaps that lost entries have left.
 *   <li>Page by page, it resolves each customer of the group against the other jurisdictions, and logs the sequence
 *       number of every other customer. A replica that lacks any of these states then finds a gap, and copies it.
 * </ol>
 */
final class Reconciliation {
    private static final String UNKNOWN_JURISDICTION = "";
    private static final long REPAIR_TIMEOUT_MILLIS = 10_000;

    /** A query names at most this fraction of a page, which is about as many customers as fit in a reply. */
    private static final int CUSTOMERS_PER_MOVED_DIGEST = 8;

    private final RecoveryContext context;
    private final LocalShard localShard;
    private final String jurisdiction;
    private final Customers customers;
    private final CustomerEvidence evidence;
    private final MarkedCustomers markedCustomers;
    private final Partition partition;
    private final RaftGroup group;
    private final Leader leader;
    private final Set<RemoteReplica> mergedVoters = new HashSet<>();
    private final Map<Digest, Long> repairDeadlines = new HashMap<>();
    private boolean hasAllCustomers;

    /** The start of the next page, or null after the last. */
    private @Nullable Digest cursor;

    /** The jurisdiction that must reconcile the customer at {@link #cursor} first, because it may still find its arrival. */
    private @Nullable String awaitedDestination;

    private @Nullable InventoryPage page;

    /** The local sequence numbers from before the page was requested. */
    private final Map<Digest, Long> listedSequences = new HashMap<>();

    /** The incarnations of the other jurisdictions from before the page was requested. */
    private Map<String, Integer> pageIncarnations = Map.of();

    private Set<MoveId> earlierAnomalies = Set.of();

    /** The customers whose moves only other jurisdictions show, and whom the next query must name. */
    private final NavigableSet<Digest> foreignMovedDigests = new TreeSet<>();

    /** The last customer who is marked as lost, and whom another recovery can still claim. */
    private @Nullable Digest lastClaimableLoss;

    /** Those that had yet to store a reservation or a duplicate notice, or to reconcile {@link #lastClaimableLoss}. */
    private final Set<String> awaitedJurisdictions = new TreeSet<>();

    Reconciliation(
            RecoveryContext context,
            CustomerEvidence evidence,
            MarkedCustomers markedCustomers,
            Partition partition,
            RaftGroup group,
            Leader leader) {
        this.context = context;
        localShard = context.localShard();
        jurisdiction = localShard.getJurisdiction().name();
        customers = context.customers();
        this.evidence = evidence;
        this.markedCustomers = markedCustomers;
        this.partition = partition;
        this.group = group;
        this.leader = leader;
        cursor = localShard.getTopology().getFirstDigest(partition.getIndex());
    }

    /** Returns whether the replica holds every state of a customer that has survived in this jurisdiction. */
    boolean hasAllCustomers() {
        return hasAllCustomers;
    }

    @Nullable
    Digest getCursor() {
        return cursor;
    }

    Set<String> listAwaitedJurisdictions() {
        return page == null || !awaitedJurisdictions.isEmpty() ? awaitedJurisdictions : page.listAwaitedJurisdictions();
    }

    void receiveReply(String jurisdiction, InventoryReply reply) {
        if (page != null) {
            page.receiveReply(jurisdiction, reply);
        }
    }

    /**
     * Handles {@code message} for a customer before {@link #cursor}, and a reservation from {@link #awaitedDestination} for
     * the customer at it, so that two recoveries never wait for each other.
     */
    void receiveClaimOrReservation(String sender, BorderMessage message) {
        Digest digest = Border.getDigest(message);
        boolean unblocksDestination =
                message.hasIdReservation() && digest.equals(cursor) && sender.equals(awaitedDestination);
        if (localShard.getTopology().getPartition(digest) != partition.getIndex()
                || (cursor != null && digest.compareTo(cursor) >= 0 && !unblocksDestination)
                || !leader.equals(group.getLeader())
                || !group.getMembership().getReconciling()
                || !isReadyToPropose()) {
            return;
        }
        CustomerHeader header = customers.getHeader(digest);
        Placement placement = header.getPlacement();
        if (placement.getHome() != group.getHome() || partition.getAppliedIndex(group) < group.getLastIndex()) {
            return;
        }
        Change.Builder change = createChange(digest, header);
        advanceSequence(change);
        if (message.hasOwnershipClaim() && OwnershipClaims.isGrantable(placement, message.getAttempt())) {
            proposeChange(OwnershipClaims.grantClaim(change, placement, sender).build());
        } else if (message.hasIdReservation() && IdReservations.isReservable(header, message.getIdReservation())) {
            proposeChange(IdReservations.reserveId(change, placement, message.getIdReservation(), sender)
                    .build());
            if (unblocksDestination) {
                // The pending page has the previous sequence number, and would skip the customer.
                page = null;
            }
        }
    }

    private static Change.Builder createChange(Digest digest, CustomerHeader header) {
        return Change.newBuilder()
                .setDigestHigh(digest.high())
                .setDigestLow(digest.low())
                .setHeader(header.toBuilder().clearPlacement());
    }

    private void advanceSequence(Change.Builder change) {
        long offset = SequenceOffsets.computeOffset(leader);
        change.setSequenceOffset(offset)
                .getHeaderBuilder()
                .setSequence(change.getHeader().getSequence() + offset + 1);
    }

    private boolean isReadyToPropose() {
        return leader.mayPropose() && group.getCommitIndex() >= group.getLastIndex();
    }

    /** Takes the next step. {@code erasures} is null until this process has received the operator's order. */
    void advance(@Nullable NavigableMap<Digest, KnownErasure> erasures) {
        if (!isReadyToPropose()) {
            return;
        }
        if (!hasAllCustomers) {
            collectCustomers();
        } else if (cursor == null && lastClaimableLoss != null) {
            awaitClaims(lastClaimableLoss);
        } else if (cursor == null) {
            finish();
        } else if (erasures != null
                && context.health().hasCapacity()
                && !context.health().isBacklogged()) {
            advancePage(cursor, erasures);
        }
    }

    private void collectCustomers() {
        GroupRestart restart = partition.getReplicas().findRestart();
        if (restart == null || !partition.getGroups().stream().allMatch(RaftGroup::hasCommittedInTerm)) {
            return;
        }
        List<RemoteReplica> participants = restart.participants().stream()
                .filter(participant -> participant.nodeId() != localShard.getNodeId())
                .map(partition.getReplicas()::resolve)
                .toList();
        for (RemoteReplica voter : participants) {
            if (!mergedVoters.contains(voter)) {
                if (voter.isReachable()) {
                    context.catchUp()
                            .requestMerge(partition, voter, hasProcessedLogs -> recordMerge(voter, hasProcessedLogs));
                }
                return;
            }
        }
        partition.listGapRepairs(group).forEach(repair -> {
            context.counters().count(Counter.GAPS_REPAIRED);
            proposeChange(repair);
        });
        // A repair in another group's log can release a customer to this group.
        hasAllCustomers = !partition.hasHeldChanges();
    }

    /** This store may have lost the effect of entries that only a voter's log still has, so that voter must apply them first. */
    private void recordMerge(RemoteReplica replica, boolean hasProcessedLogs) {
        if (hasProcessedLogs || !partition.listOtherVoters(group).contains(replica)) {
            mergedVoters.add(replica);
        }
    }

    private void advancePage(Digest first, NavigableMap<Digest, KnownErasure> erasures) {
        // A recovery abroad can revoke what that jurisdiction has answered, on the strength of this one's old state.
        if (page == null || !pageIncarnations.equals(context.incarnations().getForeign())) {
            page = startPage(first, erasures);
        }
        if (!page.tryComplete()) {
            return;
        }
        InventoryPage complete = page;
        page = null;
        awaitedJurisdictions.clear();
        Set<MoveId> anomalies = listAnomalies(complete);
        boolean isConfirmed = earlierAnomalies.containsAll(anomalies);
        earlierAnomalies = anomalies;
        boolean hasUnqueriedDigests = foreignMovedDigests.addAll(listUnqueriedDigests(complete));
        if (!isConfirmed || hasUnqueriedDigests) {
            return;
        }
        NavigableSet<Digest> digests = new TreeSet<>(listedSequences.keySet());
        if (first.isCatalog()) {
            // Its version tells the editors of the map about this recovery, even if none of its records has survived.
            digests.add(first);
        }
        digests.addAll(complete.listDigests());
        digests.addAll(erasures.subMap(first, true, complete.getLast(), true).keySet());
        digests.addAll(complete.listErasedDigests());
        Digest firstDeferred = null;
        awaitedDestination = null;
        for (Digest digest : digests.headSet(complete.getLast(), true)) {
            List<ForeignRecord> records = complete.getRecords(digest);
            ForgottenArrival forgotten = findForgottenArrival(digest, complete);
            String unreconciledDestination = null;
            if (forgotten != null) {
                // While only some of its groups have passed the customer, the owning one may still find the arrival.
                // Every jurisdiction waits: a hint to the replacement home would tie with the true location.
                String destination = forgotten.location().jurisdiction();
                if (complete.listUnreconciledJurisdictions(digest).contains(destination)) {
                    unreconciledDestination = destination;
                }
                records = forgotten.replaceLocations(records);
            }
            CustomerHeader header = customers.getHeader(digest);
            boolean awaitsHome = header.getPlacement().getHome() == group.getHome()
                    && (tryReserveId(digest, header, complete)
                            || unreconciledDestination != null
                            || tryClaimOwnership(digest, header, records, complete));
            if (firstDeferred == null
                    && (awaitsHome || !tryReconcileCustomer(digest, records, forgotten, erasures, complete))) {
                firstDeferred = digest;
                awaitedDestination = unreconciledDestination;
            }
        }
        boolean isLast = complete.getLast().equals(localShard.getTopology().getLastDigest(partition.getIndex()));
        cursor = firstDeferred != null || isLast
                ? firstDeferred
                : complete.getLast().getSuccessor();
    }

    /** Lists the customers whom a recovered jurisdiction may serve without having listed them. */
    private List<Digest> listUnqueriedDigests(InventoryPage complete) {
        Stream<Digest> erasedAbroad = complete.listErasedDigests().stream()
                .filter(digest -> complete.getErasure(digest).isForeign());
        return Stream.concat(complete.listDigests().stream(), erasedAbroad)
                .filter(digest -> !complete.hasQueriedDigest(digest))
                .filter(digest -> complete.getRecords(digest).stream().noneMatch(ForeignRecord::isServingHome))
                .filter(digest -> streamRecoveredJurisdictions()
                        .anyMatch(name -> complete.getRecords(digest).stream()
                                .noneMatch(record -> record.jurisdiction().equals(name))))
                .toList();
    }

    private Stream<String> streamRecoveredJurisdictions() {
        return pageIncarnations.entrySet().stream()
                .filter(entry -> entry.getValue() > 0)
                .map(Map.Entry::getKey);
    }

    /** A jurisdiction that has erased the customer is its last home, even if it lists no move. */
    private @Nullable ForgottenArrival findForgottenArrival(Digest digest, InventoryPage complete) {
        Set<String> recoveredJurisdictions = streamRecoveredJurisdictions()
                .filter(name -> complete.hasReconciledGroup(name, digest)
                        && !complete.getErasure(digest).jurisdictions().contains(name))
                .collect(Collectors.toSet());
        List<ForeignRecord> records = complete.getRecords(digest);
        if (recoveredJurisdictions.isEmpty() || (records.isEmpty() && !complete.hasQueriedDigest(digest))) {
            return null;
        }
        CustomerHeader header = customers.getHeader(digest);
        return header.getPlacement().getHome() != group.getHome()
                ? null
                : ForgottenArrival.find(
                        jurisdiction,
                        Location.deduce(header, jurisdiction),
                        records,
                        complete.listUnreconciledJurisdictions(digest),
                        recoveredJurisdictions);
    }

    /**
     * Returns whether the customer must wait, because a recovered jurisdiction could create its id again. A later page shows
     * either the reservation or that new customer.
     */
    private boolean tryReserveId(Digest digest, CustomerHeader header, InventoryPage complete) {
        List<ForeignRecord> records = complete.getRecords(digest);
        boolean needsHint = hasLocation(header, records);
        List<String> possibleIssuers = streamRecoveredJurisdictions()
                .filter(name -> complete.lacksReservation(name, digest, needsHint))
                .sorted()
                .toList();
        // Two jurisdictions with empty placements would wait for each other.
        if (possibleIssuers.isEmpty()
                || IdReservations.hasEmptyPlacement(header)
                || provesLocalCreation(digest, header)
                || records.stream().anyMatch(ForeignRecord::provesCreation)) {
            return false;
        }
        IdReservation.Builder reservation = IdReservation.newBuilder().setNeedsHint(needsHint);
        awaitedJurisdictions.addAll(possibleIssuers);
        possibleIssuers.stream()
                .filter(name -> complete.hasReconciledGroup(name, digest))
                .forEach(name -> context.border()
                        .sendToReplicas(name, digest, BorderMessage.newBuilder().setIdReservation(reservation)));
        return true;
    }

    /** The erasure of a lost customer can have arrival attempt 0 in any jurisdiction, so it is no proof. */
    private boolean provesLocalCreation(Digest digest, CustomerHeader header) {
        Location location = Location.deduce(header, jurisdiction);
        if (location == null || header.getPlacement().getErased()) {
            return false;
        }
        CustomerSummary.Builder summary =
                InventoryResponder.summarize(digest, header, location, jurisdiction, /* hasBackupAgent= */ false);
        return new ForeignRecord(jurisdiction, location, summary.build()).provesCreation();
    }

    private boolean hasLocation(CustomerHeader header, List<ForeignRecord> records) {
        return Location.deduce(header, jurisdiction) != null || !records.isEmpty();
    }

    /** Returns whether the id has got a home since a restored erasure, which all jurisdictions had forgotten. */
    private static boolean isServedAfterErasure(Digest digest, CustomerHeader header, InventoryPage complete) {
        Placement placement = header.getPlacement();
        List<String> erasingJurisdictions = complete.getErasure(digest).jurisdictions();
        boolean hasErasure = placement.getErased()
                || placement.getErasingJurisdictionsCount() > 0
                || !erasingJurisdictions.isEmpty()
                || complete.getErasure(digest).isForeign();
        List<ForeignRecord> records = complete.getRecords(digest);
        int newestAttempt = ForeignRecord.findNewestAttempt(records, placement.getAttempt() + 1);
        return hasErasure
                && records.stream()
                        .anyMatch(record -> record.isServingHome()
                                && record.location().attempt() == newestAttempt
                                && !erasingJurisdictions.contains(record.jurisdiction()));
    }

    /**
     * Returns whether the customer must wait, because the records here may be its last copy. Its newest home has either
     * lost it and gets a claim, or has yet to find that out.
     */
    private boolean tryClaimOwnership(
            Digest digest, CustomerHeader header, List<ForeignRecord> records, InventoryPage complete) {
        List<ForeignRecord> losses = complete.listUnreconciledLosses(digest);
        LastCopy lastCopy = LastCopy.findCandidate(jurisdiction, header, records);
        if (lastCopy == null) {
            return false;
        }
        ForeignRecord lostHome = lastCopy.findLostHome();
        if (lostHome == null) {
            return losses.stream().anyMatch(loss -> !lastCopy.hasArrivalAfterLoss(jurisdiction, loss))
                    || complete.listUnreconciledJurisdictions(digest).stream().anyMatch(lastCopy::isHomeWithoutRecords);
        }
        BorderMessage.Builder claim = BorderMessage.newBuilder()
                .setAttempt(lastCopy.newestAttempt())
                .setOwnershipClaim(OwnershipClaim.getDefaultInstance());
        context.border().sendToReplicas(lostHome.jurisdiction(), digest, claim);
        return true;
    }

    private InventoryPage startPage(Digest first, NavigableMap<Digest, KnownErasure> erasures) {
        int pageSize = InventoryResponder.getPageSize(context.settings());
        // Each given erasure can need a change too, and a page is proposed in one step.
        Digest partitionEnd = localShard.getTopology().getLastDigest(partition.getIndex());
        Digest last = erasures.subMap(first, partitionEnd).keySet().stream()
                .skip(pageSize - 1L)
                .findFirst()
                .orElse(partitionEnd);
        List<RecordStore.IndexEntry> listed = customers.getStore().listCustomers(first, last, pageSize);
        pageIncarnations = Map.copyOf(context.incarnations().getForeign());
        listedSequences.clear();
        listed.forEach(entry -> listedSequences.put(entry.digest(), entry.sequence()));
        last = listed.size() == pageSize ? listed.getLast().digest() : last;
        // Only a jurisdiction that was recovered can serve a customer without a trace of its moves.
        boolean hasForeignRecovery = streamRecoveredJurisdictions().findAny().isPresent();
        int maxMovedCount = Math.max(2, pageSize / CUSTOMERS_PER_MOVED_DIGEST);
        foreignMovedDigests.headSet(first).clear();
        Stream<Digest> localMovedDigests = listed.stream()
                .map(RecordStore.IndexEntry::digest)
                .filter(digest -> hasForeignRecovery && needsQuery(customers.getHeader(digest)))
                .limit(maxMovedCount);
        List<Digest> movedDigests = Stream.concat(localMovedDigests, foreignMovedDigests.headSet(last, true).stream())
                .distinct()
                .sorted()
                .limit(maxMovedCount)
                .toList();
        last = movedDigests.size() == maxMovedCount ? movedDigests.getLast() : last;
        return new InventoryPage(context, first, last, movedDigests);
    }

    private static boolean needsQuery(CustomerHeader header) {
        return InventoryResponder.isAlwaysListed(header)
                || header.getPlacement().getErasingJurisdictionsCount() > 0;
    }

    /** A move between two answers looks unclaimed, and an erasure superseded, but never in two rounds. */
    private Set<MoveId> listAnomalies(InventoryPage complete) {
        Set<MoveId> anomalies = new HashSet<>();
        for (Digest digest : complete.listDigests()) {
            List<ForeignRecord> records = complete.getRecords(digest);
            records.forEach(record -> CustomerResolver.listUnclaimedArrivals(record, records)
                    .forEach(attempt -> anomalies.add(new MoveId(digest, attempt))));
            ForgottenArrival forgotten = findForgottenArrival(digest, complete);
            if (forgotten != null) {
                anomalies.add(new MoveId(digest, forgotten.location().attempt()));
            }
            if (isServedAfterErasure(digest, customers.getHeader(digest), complete)) {
                anomalies.add(new MoveId(digest, Integer.MAX_VALUE));
            }
        }
        return anomalies;
    }

    /** Returns false if the customer must wait for a repair, or for its home. */
    private boolean tryReconcileCustomer(
            Digest digest,
            List<ForeignRecord> records,
            @Nullable ForgottenArrival forgotten,
            NavigableMap<Digest, KnownErasure> erasures,
            InventoryPage complete) {
        KnownErasure erasure = erasures.getOrDefault(digest, KnownErasure.NONE).mergeWith(complete.getErasure(digest));
        CustomerHeader header = customers.getHeader(digest);
        Change.Builder change = createChange(digest, header);
        // Only a group that serves can have changed the customer meanwhile, on newer facts than the page's.
        if (header.getPlacement().getHome() != group.getHome()
                || header.getSequence() != listedSequences.getOrDefault(digest, 0L)) {
            if (header.getSequence() > 0) {
                proposeChange(change.setScrubbed(true).build());
            }
            return true;
        }
        advanceSequence(change);
        RestoredCopy copy = new RestoredCopy(jurisdiction, header, records);
        int incarnation = context.incarnations().getCurrent();
        CustomerResolver resolver = new CustomerResolver(
                jurisdiction, header, records, incarnation, context.clock().getWallMillis(), change);
        Set<String> recovered = new TreeSet<>(streamRecoveredJurisdictions().toList());
        complete.listUnreconciledJurisdictions(digest).forEach(recovered::remove);
        resolver.setOtherJurisdictions(complete.getReconcilingJurisdictions(), recovered);
        if (forgotten != null) {
            resolver.replaceLocalLocation(forgotten);
        }
        // Every erasure abroad is stored again: this jurisdiction is its witness, and may be the issuer of the id.
        Set<String> erasingJurisdictions = new TreeSet<>(header.getPlacement().getErasingJurisdictionsList());
        erasingJurisdictions.addAll(erasure.jurisdictions());
        Set<Integer> erasedIncarnations = new TreeSet<>(header.getPlacement().getErasedIncarnationsList());
        erasedIncarnations.addAll(erasure.incarnations());
        boolean isServedAfterErasure = isServedAfterErasure(digest, header, complete);
        if (isServedAfterErasure) {
            resolver.dropErasure();
        }
        if (erasingJurisdictions.isEmpty() && (isServedAfterErasure || erasure.isForeign())) {
            erasingJurisdictions.add(UNKNOWN_JURISDICTION);
        }
        // A notice of release 0.3.0 has no incarnation. Before the first recovery, there was only one.
        if (incarnation == 1 && (erasure.isLocal() || !erasingJurisdictions.isEmpty())) {
            erasedIncarnations.add(0);
        }
        boolean hasErasure = erasure.isLocal() || (hasLocation(header, records) && !erasingJurisdictions.isEmpty());
        resolver.setProofs(copy.provesErasure(erasedIncarnations), copy.provesDeparture());
        CustomerResolver.Outcome outcome = resolver.resolve(hasErasure);
        recordDroppedEvidence(digest, header, outcome, change);
        if (Customers.isResident(change.getHeader())) {
            Placement.Builder resolved = change.getHeaderBuilder().getPlacementBuilder();
            copy.markUnprovenResident(resolved, hasErasure, evidence.getMoveAttempt(digest));
            if (copy.precedesPurge(evidence.getPurgeAttempt(digest))) {
                Quarantine.addReason(resolved, QuarantineReason.QUARANTINE_REASON_UNPROVEN_COPY);
            }
        }
        if (!RecoveredHolds.tryRestoreHolds(customers.getStore(), copy, evidence.findHoldState(digest), change)
                && awaitsRepair(digest)) {
            return false;
        }
        boolean removesRecords = outcome == CustomerResolver.Outcome.DEPARTED
                || (outcome == CustomerResolver.Outcome.LOST && Customers.isResident(header));
        if (removesRecords
                && !ResultStore.tryKeepCreationResult(customers.getStore(), digest, jurisdiction, change)
                && awaitsRepair(digest)) {
            return false;
        }
        String hint = change.getHeader().getPlacement().getHintJurisdiction();
        // The home must know of a duplicate, or it would report an erasure as done while these records remain.
        if (Quarantine.isDuplicate(change.getHeader().getPlacement())
                && records.stream()
                        .anyMatch(record -> record.jurisdiction().equals(hint) && record.needsDuplicateNotice())) {
            awaitedJurisdictions.add(hint);
            BorderMessage.Builder notice = BorderMessage.newBuilder().setDuplicateNotice(DuplicateNotice.newBuilder());
            context.border().sendToReplicas(hint, digest, notice);
            return false;
        }
        if ((erasure.isLocal() || isServedAfterErasure)
                && !hint.isEmpty()
                && !erasure.jurisdictions().contains(hint)) {
            markedCustomers.addUnrepeatedErasure(digest, hint);
        }
        if (header.getSequence() == 0 && !resolver.needsHeader()) {
            if (erasingJurisdictions.isEmpty()) {
                return true;
            }
            change.clearClear()
                    .setHeader(header.toBuilder().setSequence(change.getHeader().getSequence()));
        }
        Placement.Builder placement = change.getHeaderBuilder()
                .getPlacementBuilder()
                .clearErasingJurisdictions()
                .addAllErasingJurisdictions(erasingJurisdictions)
                .clearErasedIncarnations()
                .addAllErasedIncarnations(erasedIncarnations)
                .clearLostDiskJurisdictions();
        if (placement.getResidence() != Residence.RESIDENCE_ABSENT
                || placement.getLost()
                || Moves.hasUnfinishedMoves(placement)) {
            placement.addAllLostDiskJurisdictions(complete.getLostDiskJurisdictions());
            records.stream()
                    .filter(record -> record.summary().getHasDuplicate())
                    .forEach(record -> Quarantine.addDuplicateJurisdiction(placement, record.jurisdiction()));
        }
        proposeChange(change.build());
        switch (outcome) {
            case DEPARTED -> context.counters().count(Counter.DEPARTURES_RECONCILED);
            case ARRIVED -> context.counters().count(Counter.ARRIVALS_RECONCILED);
            case ERASED -> context.counters().count(Counter.ERASURES_REPEATED);
            case LOST -> {
                context.counters().count(Counter.CUSTOMERS_LOST);
                if (!complete.listUnreconciledJurisdictions(digest).isEmpty()) {
                    lastClaimableLoss = digest;
                }
            }
            case UNCHANGED -> {}
        }
        return true;
    }

    /** Makes a {@code change} that removes the records of {@code header} keep the links of an erasure, and record what it drops. */
    private void recordDroppedEvidence(
            Digest digest, CustomerHeader header, CustomerResolver.Outcome outcome, Change.Builder change) {
        boolean hasHorizons = localShard.isLevelActive(FeatureSet.RELEASE_0_6_LEVEL);
        if (outcome == CustomerResolver.Outcome.ERASED && localShard.isLevelActive(FeatureSet.RELEASE_0_5_LEVEL)) {
            new ErasedLinks(header.getCommitTime())
                    .keepLinks(customers.getStore(), digest, header.getCommitTime(), hasHorizons, change);
        } else if (hasHorizons && change.getClear() && header.getWork().getOpenDecisionCount() > 0) {
            EvidenceHorizons.recordLostDecisions(
                    change.getHeaderBuilder().getPlacementBuilder(), header.getCommitTime());
        }
    }

    /** The wait is limited, because no replica may have intact records, and one may never answer. */
    private boolean awaitsRepair(Digest digest) {
        long deadlineMillis =
                repairDeadlines.computeIfAbsent(digest, _ -> context.clock().getNowMillis() + REPAIR_TIMEOUT_MILLIS);
        Damage damage = customers.findDamage(digest);
        return context.clock().getNowMillis() < deadlineMillis && (damage == null || !damage.isUnrepairable());
    }

    private void proposeChange(Change change) {
        leader.propose(PartitionEntry.encodeChange(leader.getTerm(), partition.stampChange(change)));
    }

    /** Until every other recovery has passed {@code last}, this group grants claims, and no operator can erase a loss. */
    private void awaitClaims(Digest last) {
        if (page == null) {
            page = new InventoryPage(context, last, last, List.of());
        }
        if (!page.tryComplete()) {
            return;
        }
        awaitedJurisdictions.clear();
        awaitedJurisdictions.addAll(page.listUnreconciledJurisdictions(last));
        page = null;
        if (awaitedJurisdictions.isEmpty()) {
            lastClaimableLoss = null;
        }
    }

    /** A disk can have received data as a holder that only a lost entry named, and receipts must name it. */
    private void finish() {
        RecoveryPlan plan = Objects.requireNonNullElse(
                context.incarnations().findPlan(partition.getIndex()), RecoveryPlan.getDefaultInstance());
        List<Holder> missingHolders = plan.getLostDisksList().stream()
                .filter(disk -> group.findHolder(disk.getReplicaId(), disk.getNodeId(), disk.getDiskId()) == null
                        && group.getHolders().stream()
                                .noneMatch(holder -> holder.getNodeId() == disk.getNodeId()
                                        && holder.getDiskId() == disk.getDiskId()
                                        && !holder.hasRelease()))
                .toList();
        if (missingHolders.isEmpty()) {
            context.counters().count(Counter.GROUPS_RECONCILED);
            leader.finishReconciliation();
        } else {
            leader.proposeHolders(missingHolders);
        }
    }
}
