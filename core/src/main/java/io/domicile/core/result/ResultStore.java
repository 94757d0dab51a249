package io.domicile.core.result;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.core.customer.EvidenceHorizons;
import io.domicile.core.customer.Failures;
import io.domicile.core.customer.Moves;
import io.domicile.core.customer.RecordReader;
import io.domicile.core.customer.ResultKeys;
import io.domicile.core.customer.StoredResults;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.SteadyClock;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Requests;
import io.domicile.protocol.Role;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.RequestIdView;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.ImportKeys;
import io.domicile.protocol.wire.KeyLookup;
import io.domicile.protocol.wire.KeyedResult;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.StoredResult;
import io.domicile.protocol.wire.TransactionPart;
import io.domicile.storage.ReadLimitException;
import io.domicile.storage.RecordStore;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Applies each write at most once. A write's result is stored in the same change, as an expiring record of the customer
 * under the idempotency key, or else under the request id. It therefore travels with the customer. Request ids of one
 * slot share a record, which holds the newest result and refuses the older ids.
 */
public final class ResultStore {
    private final LocalShard localShard;
    private final ShardSettings settings;
    private final RecordStore store;
    private final Counters counters;
    private final RequestIdExpiry requestIds;
    private final CommandMatcher matcher = new CommandMatcher();
    private final ResultKeys keys = new ResultKeys();
    private final Slice restoresKey = Slice.copyOf(SystemKeys.RESTORES);
    private final Slice pendingKeysKey = Slice.copyOf(SystemKeys.PENDING_KEYS);
    private final RecordView record = new RecordView();
    private final ProtoWriter resultWriter = new ProtoWriter();

    private long readByteCount;

    public ResultStore(
            LocalShard localShard,
            ShardSettings settings,
            LocalClock clock,
            Counters counters,
            SteadyClock steadyClock,
            RecordStore store) {
        this.localShard = localShard;
        this.settings = settings;
        this.store = store;
        this.counters = counters;
        requestIds = new RequestIdExpiry(clock, steadyClock, counters);
    }

    /**
     * Returns the answer that an earlier request has determined, or null if {@code request} is new. The answer comes from
     * the last record that this method reads, so {@link OwnedCustomer#wasLastReadPending} applies to it.
     */
    public Response.@Nullable Builder findAnswer(OwnedCustomer customer, RequestView request) {
        // The read limit does not cover a stored result, since its refusal would deny a write that has taken effect.
        store.setReadLimit(0);
        Response.Builder answer = readAnswer(customer, request);
        store.setReadLimit(request.computeReadLimit());
        return answer;
    }

    /** Returns why a request without an earlier answer must not run, or null. Such a refusal is not stored. */
    public Response.@Nullable Builder checkNewRequest(OwnedCustomer customer, RequestView request) {
        Response.Builder refusal = requestIds.checkDelay(customer, request, usesKey(request));
        if (refusal == null && customer.getPlacement().hasMissingEvidence()) {
            refusal = checkLostResults(customer, request);
        }
        return refusal != null ? refusal : checkPendingKeys(customer::readLatestRecord, request);
    }

    /** Returns the failure of a part whose transaction has already run with its parts in another order, or null. */
    public @Nullable Failure checkPartOrder(OwnedCustomer customer, RequestView request) {
        Failure failure = KeyMarkers.findMismatch(customer::readLatestRecord, request);
        if (failure == null) {
            store.setReadLimit(0);
            failure = lookUpFirstKey(customer::readLatestRecord, request);
            store.setReadLimit(request.computeReadLimit());
        }
        return failure;
    }

    /** Answers a part without the idempotency key that asks for the outcome of an earlier call. Returns null if none has committed. */
    public Response.@Nullable Builder findMarkerAnswer(OwnedCustomer customer, RequestView request) {
        return KeyMarkers.findReplay(customer, request);
    }

    /** Adds to the {@code absence} of a customer what its tombstone knows about the results and markers that have left with it. */
    public Response.Builder describeDepartedResults(OwnedCustomer customer, Response.Builder absence) {
        Placement placement = customer.getPlacement();
        long retentionStartMillis =
                Math.max(0, customer.getMedianClock().getLowerWallMillis() - computeKeyRetentionMillis());
        absence.getFailureBuilder()
                .setHasRecentDeparture(Moves.findLastDeparture(placement) != null
                        && Moves.mayHaveLeftAfter(placement, TimeUnit.MILLISECONDS.toMicros(retentionStartMillis)))
                .setMayHaveUndoneWrites(EvidenceHorizons.mayHaveUndoneWrites(
                        placement, customer.getHeader().getWatermarkMillis()));
        return absence;
    }

    private static Response.@Nullable Builder checkLostResults(OwnedCustomer customer, RequestView request) {
        Placement placement = customer.getPlacement();
        if (!request.hasTransaction()) {
            return null;
        } else if (usesKey(request)) {
            return EvidenceHorizons.refusesUnknownKeys(
                            placement, customer.getNextHeader().getWatermarkMillis())
                    ? Failures.create(
                            FailureCode.FAILURE_CODE_RECORDS_DAMAGED,
                            "a restore has lost idempotency keys of the customer, so an earlier call with this key may have taken effect;"
                                    + " new keys are refused until the lost ones have expired, or an operator runs 'customer release'")
                    : null;
        }
        return request.getAfterUnknownOutcome()
                        && EvidenceHorizons.mayLackRequestId(
                                placement,
                                customer.getNextHeader().getWatermarkMillis(),
                                request.getRequestId().getCreatedAtMillis())
                ? Failures.markPermanent(Failures.create(
                        FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN,
                        "a restore may have lost the result of an earlier attempt"))
                : null;
    }

    /** Returns the answer that the header of an absent customer keeps for the key of a creation, a move or an erasure, or null. */
    public Response.@Nullable Builder findTombstoneAnswer(OwnedCustomer customer, RequestView request) {
        return request.getCommandCase() == Request.CommandCase.CREATE_CUSTOMER
                ? CreationResults.findAnswer(customer.getPlacement(), request.toMessage())
                : findMoveAnswer(customer, request);
    }

    private Response.@Nullable Builder readAnswer(OwnedCustomer customer, RequestView request) {
        HeaderView header = customer.getNextHeader();
        RequestIdView id = request.getRequestId();
        long createdAtMillis = id.getCreatedAtMillis();
        if (createdAtMillis <= header.getLatestRequestMillis()
                && customer.readLatestRecord(keys.encodeRequestId(id), record)) {
            int order = id.getSlot() == 0
                    ? 0
                    : Long.compareUnsigned(id.getCounter(), StoredResults.readCounter(record.getValue()));
            if (order == 0) {
                return replayResult(record.getValue(), request);
            } else if (order < 0) {
                counters.count(Counter.REQUEST_IDS_SUPERSEDED);
                return Failures.createInvalid("a later request has used the slot of this request id");
            }
        }
        Slice idempotencyKey = request.getIdempotencyKey();
        if (!usesKey(request)) {
            return null;
        } else if (isOperatorCommand(request) && readKeyedResult(customer::readLatestRecord, idempotencyKey, true)) {
            return replayResult(record.getValue(), request);
        } else if (!readKeyedResult(customer::readLatestRecord, idempotencyKey, false)
                || (usesOperatorNamespace(request) && ImportedKeys.lacksFingerprint(record.getValue()))) {
            return null;
        }
        Response.Builder answer = replayResult(record.getValue(), request);
        if (answer != null
                && answer.getFailure().getCode() == FailureCode.FAILURE_CODE_IDEMPOTENCY_MISMATCH
                && usesOperatorNamespace(request)) {
            // Only this command's own result from below level 2 may be revealed.
            return null;
        }
        if (answer != null
                && request.hasPart()
                && answer.getFailure().getCode() == FailureCode.FAILURE_CODE_CONDITION_FAILED) {
            return answer.setIsDeclineReplayed(true);
        } else if (answer != null && answer.hasTransaction()) {
            Response.Builder refusal = RestoredKeys.findRefusal(customer::readLatestRecord, request, record);
            if (refusal != null) {
                // The answer rests on the restores.
                customer.readLatestRecord(restoresKey, record);
                if (request.hasMutation() || !refusal.getFailure().getWriteUndone()) {
                    return refusal;
                }
                // The writes belong to other customers. Only a client that sends markers can ask those.
                return request.getPart().getMarker().isEmpty()
                        ? Failures.createPossiblyUndone()
                        : answer.setIsReadUndone(true);
            }
            readKeyedResult(customer::readLatestRecord, idempotencyKey, false);
        }
        return answer;
    }

    /** Returns the total size of the stored results that were decoded. */
    public long getReadByteCount() {
        return readByteCount;
    }

    /** Makes the reads of {@link #findAnswer} as a trial. */
    public void tryReads(RequestView request) {
        RecordReader reader =
                (key, target) -> store.readRecord(request.getDigestHigh(), request.getDigestLow(), key, target);
        HeaderView header = new HeaderView();
        try {
            if (store.readHeader(request.getDigestHigh(), request.getDigestLow(), header)
                    && request.getRequestId().getCreatedAtMillis() <= header.getLatestRequestMillis()) {
                reader.readRecord(keys.encodeRequestId(request.getRequestId()), record);
            }
            if (usesKey(request) && isOperatorCommand(request)) {
                readKeyedResult(reader, request.getIdempotencyKey(), true);
            }
            if (usesKey(request) && readKeyedResult(reader, request.getIdempotencyKey(), false)) {
                reader.readRecord(restoresKey, record);
            }
            checkPendingKeys(reader, request);
            if (request.hasPart()) {
                KeyMarkers.findMismatch(reader, request);
                lookUpFirstKey(reader, request);
            }
        } finally {
            clear();
        }
    }

    /** Refuses a keyed transaction without a stored result while an import may still store its key, or returns null. */
    private Response.@Nullable Builder checkPendingKeys(RecordReader reader, RequestView request) {
        return request.hasTransaction()
                        && (usesKey(request) || request.getPart().hasKeyLookup())
                        && reader.readRecord(pendingKeysKey, record)
                        && !record.getValue().isEmpty()
                ? Failures.createUnavailable(
                        "an import has not stored all idempotency keys and records of the customer; if it was interrupted, an operator must repeat it")
                : null;
    }

    /** Returns the failure of a part's {@link KeyLookup}, or null if the customer has not run the transaction as its first part. */
    private @Nullable Failure lookUpFirstKey(RecordReader reader, RequestView request) {
        if (!request.getPart().hasKeyLookup()) {
            return null;
        } else if (request.getFirstKey().isEmpty()) {
            return KeyMarkers.FIRST_KEY_OMITTED;
        } else if (!readKeyedResult(reader, request.getFirstKey(), false)
                || (request.getPart().getKeyLookup().getIgnoresDeclines()
                        && StoredResults.decodeResponse(record.toMessage())
                                        .getFailure()
                                        .getCode()
                                == FailureCode.FAILURE_CODE_CONDITION_FAILED)) {
            return null;
        }
        List<ByteString> partFingerprints = request.getPart().getKeyLookup().getFingerprintsList();
        if (ImportedKeys.lacksFingerprint(record.getValue())) {
            return StoredResults.isSingleCustomer(record.toMessage()) ? null : KeyMarkers.POSSIBLY_REORDERED;
        } else if (partFingerprints.isEmpty()) {
            return KeyMarkers.FIRST_KEY_FOUND;
        }
        ByteString stored =
                record.getValue().parseMessage(StoredResult.parser()).getFingerprint();
        boolean isReordered = partFingerprints.stream()
                .anyMatch(candidate -> stored.equals(matcher.computeFingerprint(request, Slice.copyOf(candidate))
                        .toByteString()));
        return isReordered ? KeyMarkers.REORDERED : null;
    }

    private Response.@Nullable Builder findMoveAnswer(OwnedCustomer customer, RequestView request) {
        ByteString keyDigest = request.toMessage().getIdempotencyKeyDigest();
        if (keyDigest.isEmpty()) {
            return null;
        }
        for (Move move : customer.getPlacement().getMovesList().reversed()) {
            if (keyDigest.equals(move.getIdempotencyKeyDigest())) {
                return replayResult(Slice.copyOf(move.getStoredResult()), request);
            }
            for (KeyedResult earlier : move.getEarlierResultsList().reversed()) {
                if (keyDigest.equals(earlier.getIdempotencyKeyDigest())) {
                    return replayResult(Slice.copyOf(earlier.getStoredResult()), request);
                }
            }
        }
        return null;
    }

    /** A transaction across customers of which no part writes ignores its idempotency key, like any read. */
    public static boolean usesKey(RequestView request) {
        return !request.getIdempotencyKey().isEmpty()
                && (!request.hasPart() || request.getPart().getPartCount() > 0);
    }

    /** Returns whether a response uses up the idempotency key. Any other failure leaves it free, and so does a prepare. */
    public static boolean isStoredUnderKey(RequestView request, @Nullable Failure failure) {
        return usesKey(request)
                && !CommandMatcher.isEpochQuery(request)
                && (failure == null
                        ? !request.hasPart()
                        : failure.getCode() == FailureCode.FAILURE_CODE_CONDITION_FAILED);
    }

    /**
     * Returns the record that answers every later attempt of {@code request}, which is valid until {@link #clear}.
     *
     * @param failure that in {@code encodedResponse}, if any
     * @param header of the record's change, which this method updates
     */
    public RecordView encodeResult(
            RequestView request, Slice encodedResponse, @Nullable Failure failure, HeaderView header) {
        long retentionMillis = Limits.REQUEST_ID_RETENTION_MILLIS;
        long counter = 0;
        if (isStoredUnderKey(request, failure)) {
            retentionMillis = computeKeyRetentionMillis();
            resultWriter.writeBytes(StoredResult.FINGERPRINT_FIELD_NUMBER, matcher.computeKeyFingerprint(request));
            if (request.getCommandCase() == Request.CommandCase.REHOME) {
                resultWriter.writeBytes(
                        StoredResult.HOME_JURISDICTION_FIELD_NUMBER,
                        request.toMessage().getHomeJurisdictionBytes());
            }
            record.getKey()
                    .wrap(keys.encodeIdempotencyKey(request.getIdempotencyKey(), usesOperatorNamespace(request)));
        } else {
            RequestIdView id = request.getRequestId();
            RequestIdExpiry.recordRequestId(id, header);
            counter = id.getSlot() != 0 ? id.getCounter() : 0;
            record.getKey().wrap(keys.encodeRequestId(id));
            resultWriter.writeVarint(StoredResult.COMMAND_CHECKSUM_FIELD_NUMBER, matcher.computeChecksum(request));
        }
        resultWriter.writeBytes(StoredResult.RESPONSE_FIELD_NUMBER, encodedResponse);
        resultWriter.writeVarint(StoredResult.COUNTER_FIELD_NUMBER, counter);
        resultWriter.writeBool(StoredResult.HAS_GET_FIELD_NUMBER, hasGet(request));
        resultWriter.writeBool(
                StoredResult.HAS_NO_GET_FIELD_NUMBER,
                isStoredUnderKey(request, failure) && request.hasTransaction() && !hasGet(request));
        resultWriter.writeBool(
                StoredResult.IS_SINGLE_CUSTOMER_FIELD_NUMBER,
                isStoredUnderKey(request, failure) && request.hasTransaction() && !request.hasPart());
        record.getValue().wrap(resultWriter.getSlice());
        // A delta selects records by version, and only a successful transaction has raised the header's.
        long version =
                header.getVersion() + (failure == null && request.hasTransaction() && !request.hasPart() ? 0 : 1);
        record.setMetadata(version, false, header.getWatermarkMillis() + retentionMillis);
        return record;
    }

    /** Adds the keyed result and the marker of a successful part to its {@code mutations}. The expiry times of a prepared part are relative. */
    public void addPartResults(RequestView request, Slice encodedResponse, HeaderView header, ProtoWriter mutations) {
        if (usesKey(request)) {
            addKeyedResult(request, encodedResponse, mutations);
        }
        if (request.getPart().hasPrepare()) {
            KeyMarkers.writeMarker(request.getPart(), 0, computeKeyRetentionMillis(), mutations);
        } else {
            addMarker(request.getPart(), request.hasMutation(), header, mutations);
        }
    }

    /** Adds the marker to the {@code change} that stores {@code failure}, if that uses up the key of a part. */
    public void addFailureMarker(RequestView request, Failure failure, HeaderView header, ProtoWriter change) {
        if (request.hasPart() && isStoredUnderKey(request, failure)) {
            addMarker(request.getPart(), /* isWrite= */ false, header, change);
        }
    }

    /**
     * Adds the result of a successful command other than a transaction to its {@code change}.
     *
     * @param header a copy of the customer's next header, which this method modifies
     */
    public void addCommandResult(
            OwnedCustomer customer,
            RequestView request,
            Slice encodedResponse,
            HeaderView header,
            Change.Builder change) {
        Request command = request.toMessage();
        if (command.hasCreateCustomer()
                && command.getAwaitsImportedKeys()
                && localShard.isLevelActive(FeatureSet.RELEASE_0_5_LEVEL)) {
            ImportedKeys.markPending(computeKeyRetentionMillis(), change);
        }
        StoredRecord result =
                encodeResult(request, encodedResponse, null, header).toMessage();
        CustomerHeader.Builder newHeader = change.getHeaderBuilder()
                .setLatestRequestMillis(header.getLatestRequestMillis())
                .setRequestOffsetMillis(header.getRequestOffsetMillis());
        if (command.hasStartMove() && newHeader.hasPlacement() && isStoredUnderKey(request, null)) {
            newHeader
                    .getPlacementBuilder()
                    .getMovesBuilderList()
                    .getLast()
                    .setIdempotencyKeyDigest(command.getIdempotencyKeyDigest())
                    .setStoredResult(result.getValue());
        }
        if (!change.getClear() || command.hasRestoreRecords()) {
            change.addMutations(result);
        }
        CreationResults.recordSummary(
                customer, command, localShard.getJurisdiction().name(), change);
    }

    /** Adds the idempotency keys of an import to {@code change}. */
    public void importKeys(OwnedCustomer customer, ImportKeys command, Change.Builder change) {
        ImportedKeys.addResults(
                command.getIdempotencyKeysList(),
                command.getIsSingleCustomer(),
                customer::getLatestRecord,
                change.getHeader().getVersion() + 1,
                computeKeyRetentionMillis(),
                change);
        if (command.getIsLast()) {
            ImportedKeys.clearPending(customer, change);
        }
    }

    /** Adds each of the {@code keys} of an export that {@code reader} does not find to the {@code change} of a restore, whose version is raised. */
    public void restoreExportedKeys(
            List<ByteString> keys, Function<ByteString, @Nullable StoredRecord> reader, Change.Builder change) {
        ImportedKeys.addResults(
                keys,
                /* isSingleCustomer= */ false,
                reader,
                change.getHeader().getVersion(),
                computeKeyRetentionMillis(),
                change);
    }

    /**
     * Keeps the result of the customer's creation in the {@code change} with which a recovery removes its records from
     * {@code jurisdiction}. Returns false if they are damaged.
     */
    public static boolean tryKeepCreationResult(
            RecordStore store, Digest digest, String jurisdiction, Change.Builder change) {
        return CreationResults.tryRecordRecoveredSummary(store, digest, jurisdiction, change);
    }

    /** Adds the marker of a part that is not prepared to the {@code change} with {@code header}, whose version it has raised if it {@code isWrite}. */
    private void addMarker(TransactionPart part, boolean isWrite, HeaderView header, ProtoWriter change) {
        KeyMarkers.writeMarker(
                part,
                header.getVersion() + (isWrite ? 0 : 1),
                header.getWatermarkMillis() + computeKeyRetentionMillis(),
                change);
    }

    private void addKeyedResult(RequestView request, Slice encodedResponse, ProtoWriter intent) {
        // From this level on, every node and backup agent counts the commit of a stored result as a write.
        boolean raisesVersion = localShard.isLevelActive(FeatureSet.RELEASE_0_5_LEVEL);
        resultWriter.writeBytes(StoredResult.FINGERPRINT_FIELD_NUMBER, matcher.computeKeyFingerprint(request));
        resultWriter.writeBytes(StoredResult.RESPONSE_FIELD_NUMBER, encodedResponse);
        resultWriter.writeBool(StoredResult.HAS_GET_FIELD_NUMBER, hasGet(request));
        resultWriter.writeBool(StoredResult.HAS_NO_GET_FIELD_NUMBER, !hasGet(request));
        resultWriter.writeBool(StoredResult.HAS_OWN_VERSION_FIELD_NUMBER, raisesVersion && !request.hasMutation());
        record.getKey().wrap(keys.encodeIdempotencyKey(request.getIdempotencyKey(), false));
        record.getValue().wrap(resultWriter.getSlice());
        record.setMetadata(0, false, computeKeyRetentionMillis());
        record.writeTo(intent, Change.MUTATIONS_FIELD_NUMBER);
        clear();
    }

    private static boolean hasGet(RequestView request) {
        for (int index = 0; index < request.getOperationCount(); index++) {
            if (request.getOperation(index).getType() == OperationType.OPERATION_TYPE_GET) {
                return true;
            }
        }
        return false;
    }

    public long computeKeyRetentionMillis() {
        long retentionMillis = Math.max(Limits.REQUEST_ID_RETENTION_MILLIS, settings.idempotencyRetentionMillis());
        // The watermark follows a monotonic clock, which may be up to 10% fast.
        return retentionMillis + retentionMillis / 10;
    }

    /** Zeroes or drops the contents of the last request. */
    public void clear() {
        keys.clear();
        record.clear();
        resultWriter.clear();
        matcher.clear();
    }

    private static boolean isOperatorCommand(RequestView request) {
        return Role.OPERATOR.hasPermission(Requests.getRequiredPermission(
                request.getCommandCase(), /* isForCatalog= */ false, /* isWrite= */ true));
    }

    private boolean usesOperatorNamespace(RequestView request) {
        return isOperatorCommand(request) && localShard.isLevelActive(FeatureSet.RELEASE_0_5_LEVEL);
    }

    private boolean readKeyedResult(RecordReader reader, Slice idempotencyKey, boolean isForOperators) {
        if (reader.readRecord(keys.encodeIdempotencyKey(idempotencyKey, isForOperators), record)) {
            return true;
        }
        Slice otherKey = keys.encodeOtherSpelling(idempotencyKey, isForOperators);
        return otherKey != null && reader.readRecord(otherKey, record);
    }

    /** Returns null for an epoch query whose key belongs to another request. */
    private Response.@Nullable Builder replayResult(Slice encodedResult, RequestView request) {
        readByteCount += encodedResult.getLength();
        // The store cannot apply this limit, since the record of a slot may hold the result of another request.
        int readLimit = request.getLimitsReplay() ? request.computeReadLimit() : 0;
        if (readLimit > 0 && encodedResult.getLength() > readLimit) {
            throw new ReadLimitException();
        }
        try {
            StoredResult result = StoredResult.parseFrom(encodedResult.toByteArray());
            Response.Builder response = Response.newBuilder().mergeFrom(result.getResponse());
            if (!result.getFingerprint().isEmpty() && !matcher.matchesKeyedResult(result, response, request)) {
                return CommandMatcher.isEpochQuery(request) ? null : Failures.createMismatch();
            }
            if (result.getFingerprint().isEmpty() && !matcher.matchesRequestIdResult(result, response, request)) {
                return Failures.createInvalid("the request id was already used for another command");
            }
            counters.count(Counter.RESULTS_REPLAYED);
            return response.hasFailure() && response.getFailure().getCode() == FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN
                    ? Failures.markPermanent(response)
                    : response;
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a stored result does not decode", e);
        }
    }
}
