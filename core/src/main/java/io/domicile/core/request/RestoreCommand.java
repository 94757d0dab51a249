package io.domicile.core.request;

import static io.domicile.protocol.wire.QuarantineReason.QUARANTINE_REASON_AMBIGUOUS_ERASURE;
import static io.domicile.protocol.wire.QuarantineReason.QUARANTINE_REASON_DUPLICATE_ID;
import static io.domicile.protocol.wire.QuarantineReason.QUARANTINE_REASON_PARTIAL_TRANSACTION;
import static io.domicile.protocol.wire.QuarantineReason.QUARANTINE_REASON_UNFINISHED_RESTORE;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.core.customer.EvidenceHorizons;
import io.domicile.core.customer.Failures;
import io.domicile.core.customer.Moves;
import io.domicile.core.customer.ResultKeys;
import io.domicile.core.customer.StoredResults;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.customer.Timers;
import io.domicile.core.customer.UndoneWrites;
import io.domicile.core.feed.WriteDetector;
import io.domicile.core.result.ResultStore;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.state.Damage;
import io.domicile.core.transaction.LinkReader;
import io.domicile.core.transaction.SalvagedTransactions;
import io.domicile.protocol.Deadlines;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.RestoreHistory;
import io.domicile.protocol.wire.RestoreHistory.Restore;
import io.domicile.protocol.wire.RestoreRecords;
import io.domicile.protocol.wire.SalvageReply;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.StoredResult;
import io.domicile.storage.RecordStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the parts of a restore. Each part raises the epoch, and each but the first names the epoch of its predecessor.
 * So the quarantine ends only after all parts of one restore, and neither another restore nor a recovery lies between them.
 */
final class RestoreCommand {
    private final LocalShard localShard;
    private final Incarnations incarnations;
    private final WriteDetector writeDetector;
    private final Counters counters;
    private final RecordStore store;
    private final PlacementCommands placements;
    private final ResultStore resultStore;

    RestoreCommand(
            LocalShard localShard,
            Incarnations incarnations,
            Counters counters,
            RecordStore store,
            PlacementCommands placements,
            ResultStore resultStore) {
        this.localShard = localShard;
        this.incarnations = incarnations;
        writeDetector = new WriteDetector(store);
        this.resultStore = resultStore;
        this.counters = counters;
        this.store = store;
        this.placements = placements;
    }

    /** The caller discards {@code change} if the answer is a failure. */
    Response.Builder restorePart(OwnedCustomer customer, RestoreRecords part, Change.Builder change) {
        if (!hasValidKeys(part)) {
            return Failures.createInvalid(
                    "field results, listed_results or restore_history of the restore is malformed");
        }
        Placement.Builder placement = customer.getPlacement().toBuilder();
        Response.Builder refusal = part.getPreviousEpoch() != 0
                ? checkPredecessor(customer, part)
                : part.hasExpectedVersion()
                        ? checkVersion(customer, part)
                        : clearRecords(customer, part, change, placement);
        if (refusal != null) {
            return refusal;
        } else if (repeatsLastRestore(customer, part)) {
            return placements.describe(customer.getPlacement());
        }
        Move undecided = Moves.findUndecided(customer.getPlacement());
        if (undecided != null && part.hasExpectedVersion()) {
            // A recovery assumes that an audited move has finished, unless an audited order has aborted it.
            return Failures.create(
                    FailureCode.FAILURE_CODE_MOVE_IN_PROGRESS,
                    Moves.describeRestoreRefusal(customer.getDigest(), undecided));
        }
        Quarantine.clearMark(placement).setEpoch(customer.getPlacement().getEpoch() + 1);
        // The first part of a restore removes every reason, so a resolve has added this one since, for a part that the
        // file lacks.
        if (Quarantine.getReasons(customer.getPlacement())
                .containsAll(List.of(QUARANTINE_REASON_UNFINISHED_RESTORE, QUARANTINE_REASON_PARTIAL_TRANSACTION))) {
            Quarantine.addReason(placement, QUARANTINE_REASON_PARTIAL_TRANSACTION);
        }
        if (part.getHasMore()) {
            Quarantine.addReason(placement, QUARANTINE_REASON_UNFINISHED_RESTORE);
        } else {
            counters.count(Counter.CUSTOMERS_RESTORED);
        }
        long version = change.getHeader().getVersion() + 1;
        change.getHeaderBuilder().setVersion(version);
        part.getOperationsList()
                .forEach(put -> Timers.addRecord(
                        change,
                        StoredRecord.newBuilder()
                                .setKey(put.getKey())
                                .setValue(put.getValue())
                                .setDeleted(put.getType() == OperationType.OPERATION_TYPE_DELETE)
                                .setExpiresAtMillis(Deadlines.encodeDeadline(put.getDeadlineMillis()))
                                .setVersion(version)
                                .build()));
        restoreKeys(customer, part, change, placement);
        change.getHeaderBuilder().setPlacement(placement);
        // Release 0.4.0 would take the link of a restore for that of a transaction.
        if (part.getCounterpartDigestsCount() > 0 && localShard.isLevelActive(FeatureSet.RELEASE_0_5_LEVEL)) {
            change.addMutations(LinkReader.createRestoreLink(change.getHeader(), incarnations.getCurrent(), part));
        }
        // The move may have copied the replaced records.
        if (undecided != null) {
            Moves.abort(change, placement.build(), undecided);
        }
        return placements.describe(placement);
    }

    /** Makes {@code change} remove all records but the id, the stored results, links and open decisions, or returns why it must not. */
    private Response.@Nullable Builder clearRecords(
            OwnedCustomer customer, RestoreRecords part, Change.Builder change, Placement.Builder placement) {
        if (!customer.hasLostRecords() && !Quarantine.isQuarantined(customer.getPlacement())) {
            return refuseCondition("the customer's records are not known to be damaged, so they were not replaced");
        }
        if (Quarantine.getReason(customer.getPlacement()) == QUARANTINE_REASON_DUPLICATE_ID) {
            return refuseCondition(
                    "another jurisdiction is the home of the customer id, so it cannot be restored here");
        }
        // Another jurisdiction may keep the tombstone of the id, and would deny that the customer exists.
        if (Quarantine.getReasons(customer.getPlacement()).contains(QUARANTINE_REASON_AMBIGUOUS_ERASURE)) {
            return refuseCondition("the customer cannot be restored, because it is "
                    + QuarantineCommands.describeReason(QUARANTINE_REASON_AMBIGUOUS_ERASURE));
        }
        boolean hasNewLevel = localShard.isLevelActive(FeatureSet.RELEASE_0_5_LEVEL);
        if (part.hasListResultsFrom()) {
            return Response.newBuilder()
                    .setResultPage(ListedResults.readPage(store, customer, part.getListResultsFrom()));
        }
        SalvageReply results = PeerSalvage.salvageLocally(
                store, customer.getDigest(), change.getHeader().getWatermarkMillis());
        boolean canListResults = hasNewLevel && results.getHasDroppedResults();
        Damage damage = customer.findDamage();
        if (!results.getIsReadable() && damage != null && hasNewLevel) {
            results = PeerSalvage.addPeerResults(customer, damage, results);
            if (results == null) {
                return Response.newBuilder().setFailure(PeerSalvage.AWAITING_PEERS);
            }
        }
        boolean isListed = canListResults && ListedResults.coversResults(customer, part);
        String cause = findLossCause(customer, results, isListed);
        // The records of a backup come with the keys of all their writes.
        boolean refusesUnknownKeys = hasHorizons() && !part.hasRestoredVersion();
        if (cause != null && !part.getAcceptsLostKeys()) {
            Response.Builder refusal = Failures.create(
                    FailureCode.FAILURE_CODE_RECORDS_DAMAGED,
                    cause
                            + (canListResults
                                    ? ""
                                    : ", so a restore keeps only " + results.getRecordsCount() + " stored results")
                            + (refusesUnknownKeys
                                    ? ", and the customer then refuses new idempotency keys until the lost ones have expired, or until 'customer release'"
                                    : ", and a retry of a write whose key is lost takes effect again"));
            refusal.getFailureBuilder().setCanListResults(canListResults);
            return refusal;
        }
        change.setClear(true).addAllMutations(results.getRecordsList()).addMutations(createIdRecord(part));
        SalvagedTransactions.keepRecords(store, customer, incarnations.getCurrent(), hasHorizons(), change, placement);
        if (hasHorizons() && (cause != null || isRecreated(customer))) {
            EvidenceHorizons.recordLostResults(
                    placement, change.getHeader(), resultStore.computeKeyRetentionMillis(), refusesUnknownKeys);
        }
        if (isListed) {
            ListedResults.addMark(change);
        }
        return null;
    }

    private boolean hasHorizons() {
        return localShard.isLevelActive(FeatureSet.RELEASE_0_6_LEVEL);
    }

    /** Returns whether {@code PrepareRestore} has made a lost customer a resident, who has no records yet. */
    private static boolean isRecreated(OwnedCustomer customer) {
        return !customer.hasLostRecords() && customer.getAppliedRecord(SystemKeys.CUSTOMER_ID) == null;
    }

    /** Returns why a restore that starts with {@code results} may lose idempotency keys, or null. */
    private @Nullable String findLossCause(OwnedCustomer customer, SalvageReply results, boolean isListed) {
        if (!results.getIsReadable()) {
            return "the damaged data may hold idempotency keys of the customer";
        } else if (results.getHasDroppedResults() && !isListed) {
            return "the customer's idempotency keys exceed " + Limits.MAX_TRANSACTION_BYTES + " bytes";
        }
        return ListedResults.hasMark(store, customer)
                ? "an interrupted restore has dropped idempotency keys of the customer"
                : null;
    }

    private static StoredRecord.Builder createIdRecord(RestoreRecords part) {
        return StoredRecord.newBuilder().setKey(SystemKeys.CUSTOMER_ID).setValue(part.getCustomerIdBytes());
    }

    private Response.@Nullable Builder checkVersion(OwnedCustomer customer, RestoreRecords part) {
        if ((customer.hasLostRecords() || Quarantine.isQuarantined(customer.getPlacement()))
                && !(part.getResumesRestore() && customer.hasResumableRestore())) {
            return refuseCondition("the customer has been quarantined since the preview");
        } else if (Quarantine.isQuarantined(customer.getPlacement())
                && !part.getAcceptsPartialTransactions()
                && UndoneWrites.endsWithOtherGroupRestore(
                        customer.getLatestRecord(SystemKeys.RESTORES), part.getRestoredVersion())) {
            return refuseCondition(
                    "the unfinished restore of the customer has another time, to which its counterparts may be restored;"
                            + " repeat that command, or pass --accept-partial-transactions");
        }
        // Without a proposal, the next header can have skipped versions.
        long version = (customer.hasProposals() ? customer.getNextHeader() : customer.getHeader()).getVersion();
        return version == part.getExpectedVersion()
                        || (version == customer.getHeader().getVersion()
                                && !writeDetector.mayHaveWriteAfter(
                                        customer.getDigest(), customer.getAppliedHeader(), part.getExpectedVersion()))
                ? null
                : refuseCondition(
                        "the customer has been written since the preview; stop its writers, and repeat the command");
    }

    /** Any other restore without operations still undoes idempotency keys. */
    private static boolean repeatsLastRestore(OwnedCustomer customer, RestoreRecords part) {
        return part.hasExpectedVersion()
                && part.hasRestoredVersion()
                && part.getOperationsCount() == 0
                && !part.getHasMore()
                && !Quarantine.isQuarantined(customer.getPlacement())
                && UndoneWrites.endsWithRestore(
                        customer.getLatestRecord(SystemKeys.RESTORES),
                        part.getRestoredVersion(),
                        part.getExpectedVersion());
    }

    /** Records which writes the restore undoes, and stores the results of those that it brings back. */
    private void restoreKeys(
            OwnedCustomer customer, RestoreRecords part, Change.Builder change, Placement.Builder placement) {
        Map<ByteString, StoredRecord> keptRecords = new HashMap<>();
        if (change.getClear()) {
            change.getMutationsList().forEach(record -> keptRecords.put(record.getKey(), record));
        }
        Function<ByteString, @Nullable StoredRecord> reader =
                change.getClear() ? keptRecords::get : customer::getLatestRecord;
        long version = change.getHeader().getVersion();
        StoredRecord history = reader.apply(SystemKeys.RESTORES);
        if (part.hasRestoredVersion() ? part.getPreviousEpoch() == 0 : part.hasExportVersion() && !part.getHasMore()) {
            Restore.Builder restore = Restore.newBuilder().setVersion(version);
            if (part.hasRestoredVersion()) {
                restore.setRestoredVersion(part.getRestoredVersion()).setCommandNonce(part.getCommandNonce());
            } else {
                // The digest depends on the id and the cluster secret, which a cluster that was seeded from a backup
                // shares.
                boolean isForeign =
                        !part.getExportDigest().equals(customer.getDigest().toString())
                                || Long.compareUnsigned(part.getExportVersion(), version) >= 0;
                // Damage has destroyed the record of an earlier restore, which may have undone any write.
                boolean lacksHistory = history == null
                        && EvidenceHorizons.mayHaveUndoneWrites(
                                customer.getPlacement(), change.getHeader().getWatermarkMillis());
                restore.setRestoredVersion(version - 1)
                        .setExportVersion(isForeign || lacksHistory ? 0 : part.getExportVersion());
            }
            if (part.hasResultVersions()) {
                restore.setResultVersions(part.getResultVersions());
            }
            List<Restore> earlierRestores = Slice.copyOf(part.getRestoreHistory())
                    .parseMessage(RestoreHistory.parser())
                    .getRestoresList();
            history = UndoneWrites.addRestore(history, earlierRestores, restore.build());
            change.addMutations(history);
            if (hasHorizons()) {
                EvidenceHorizons.recordRestore(placement, change.getHeader(), resultStore.computeKeyRetentionMillis());
            }
        }
        long expiryMillis = change.getHeader().getWatermarkMillis() + resultStore.computeKeyRetentionMillis();
        Slice earlierHistory = Slice.copyOf(part.getRestoreHistory());
        boolean addsEarlierVersion = false;
        for (StoredRecord result : part.getResultsList()) {
            StoredRecord present = reader.apply(result.getKey());
            ByteString value = StoredResults.markOwnVersion(result);
            if (result.getVersion() < version && UndoneWrites.isResultUndone(earlierHistory, result.getVersion())) {
                // Its version keeps it undone. It may also guard other parts, which are in effect.
                if (present == null) {
                    change.addMutations(result.toBuilder().clearDeleted().setExpiresAtMillis(expiryMillis));
                    addsEarlierVersion = true;
                }
            } else if (present == null
                    || !StoredResults.markOwnVersion(present).equals(value)
                    || (history != null
                            && UndoneWrites.isResultUndone(Slice.copyOf(history.getValue()), present.getVersion()))) {
                // The write takes effect with this restore, and is undone with it.
                change.addMutations(StoredRecord.newBuilder()
                        .setKey(result.getKey())
                        .setValue(value)
                        .setVersion(version)
                        .setExpiresAtMillis(expiryMillis));
            }
        }
        if (!change.getClear()) {
            ListedResults.addResults(customer, part, expiryMillis, change);
            addsEarlierVersion |= part.getListedResultsList().stream().anyMatch(ResultKeys::isMarker);
        }
        resultStore.restoreExportedKeys(part.getIdempotencyKeysList(), reader, change);
        if (addsEarlierVersion && !change.getClear()) {
            // A delta would miss those results. None spans a mutation of version 0.
            change.addMutations(createIdRecord(part));
        }
    }

    /** Later requests decode the stored results and the restores, and could not answer if one were malformed. */
    private static boolean hasValidKeys(RestoreRecords part) {
        try {
            var _ = RestoreHistory.parseFrom(part.getRestoreHistory());
            for (StoredRecord result : Stream.concat(
                            part.getResultsList().stream(), part.getListedResultsList().stream())
                    .toList()) {
                var _ = Response.parseFrom(
                        StoredResult.parseFrom(result.getValue()).getResponse());
                if (!result.getKey().startsWith(SystemKeys.FIRST_RESULT)
                        || result.getKey().size() > Limits.MAX_KEY_BYTES) {
                    return false;
                }
            }
            return true;
        } catch (InvalidProtocolBufferException _) {
            return false;
        }
    }

    private static Response.@Nullable Builder checkPredecessor(OwnedCustomer customer, RestoreRecords part) {
        Placement placement = customer.getPlacement();
        if (placement.getEpoch() != part.getPreviousEpoch()
                || Quarantine.getReason(placement) != QUARANTINE_REASON_UNFINISHED_RESTORE
                || placement.hasIntactSequence()
                || customer.hasLostRecords()) {
            return refuseCondition("another restore, a recovery or new damage has ended this restore");
        }
        return null;
    }

    private static Response.Builder refuseCondition(String detail) {
        return Failures.create(FailureCode.FAILURE_CODE_CONDITION_FAILED, detail);
    }
}
