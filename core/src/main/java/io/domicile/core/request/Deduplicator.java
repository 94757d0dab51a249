package io.domicile.core.request;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.core.customer.ResultKeys;
import io.domicile.core.customer.StoredResults;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.host.ShardSettings;
import io.domicile.core.request.TransactionEvaluator.RecordReader;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.SteadyClock;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Requests;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.HeaderView;
import io.domicile.protocol.codec.ProtoReader;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.RequestIdView;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.KeyLookup;
import io.domicile.protocol.wire.KeyedResult;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StartMove;
import io.domicile.protocol.wire.StoredResult;
import io.domicile.protocol.wire.TransactionPart;
import io.domicile.storage.ReadLimitException;
import io.domicile.storage.RecordStore;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Applies each write at most once. A write's result is stored in the same change, as an expiring record of the customer
 * under the idempotency key, or else under the request id. It therefore travels with the customer. Request ids of one
 * slot share a record, which holds the newest result and refuses the older ids.
 *
 * <p>No wall clock can expire a result. The watermark advances only by time that monotonic clocks have measured,
 * and an attempt whose result may have expired must prove that its call is still open.
 */
final class Deduplicator {
    private static final int FINGERPRINT_BYTES = 16;
    private static final int SHA256_BYTES = 32;
    private static final int COUNTER_TAG = (StoredResult.COUNTER_FIELD_NUMBER << 3) | ProtoReader.VARINT;

    /** The highest bit of a varint of four bytes. */
    private static final int TRANSACTION_CHECKSUM_BIT = 1 << 27;

    private final LocalShard localShard;
    private final ShardSettings settings;
    private final LocalClock clock;
    private final Counters counters;
    private final SteadyClock steadyClock;
    private final MessageDigest sha256;
    private final byte[] commandHash = new byte[SHA256_BYTES];
    private final Slice fingerprint = new Slice().wrap(commandHash, 0, FINGERPRINT_BYTES);
    private final CRC32C checksum = new CRC32C();
    private final ResultKeys keys = new ResultKeys();
    private final Slice restoresKey = Slice.copyOf(SystemKeys.RESTORES);
    private final Slice pendingKeysKey = Slice.copyOf(SystemKeys.PENDING_KEYS);
    private final RecordView record = new RecordView();
    private final ProtoWriter resultWriter = new ProtoWriter();

    private long readByteCount;

    Deduplicator(
            LocalShard localShard,
            ShardSettings settings,
            LocalClock clock,
            Counters counters,
            SteadyClock steadyClock) {
        this.localShard = localShard;
        this.settings = settings;
        this.clock = clock;
        this.counters = counters;
        this.steadyClock = steadyClock;
        try {
            sha256 = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks SHA-256", e);
        }
    }

    /**
     * Returns the answer that an earlier request has determined, or null if {@code request} is new. The answer comes from
     * the last record that this method reads, so {@link OwnedCustomer#wasLastReadPending} applies to it.
     */
    Response.@Nullable Builder findAnswer(OwnedCustomer customer, RequestView request) {
        if (request.isRestoreWithoutId()) {
            return null;
        }
        HeaderView header = customer.getNextHeader();
        RequestIdView id = request.getRequestId();
        long createdAtMillis = id.getCreatedAtMillis();
        if (createdAtMillis <= header.getLatestRequestMillis()
                && customer.readLatestRecord(keys.encodeRequestId(id), record)) {
            int order = id.getSlot() == 0 ? 0 : Long.compareUnsigned(id.getCounter(), readCounter(record.getValue()));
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
    long getReadByteCount() {
        return readByteCount;
    }

    /** Makes the reads of {@link #findAnswer} as a trial. */
    void tryReads(RecordStore store, RequestView request) {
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
            ImportRuns.readLastRunId(reader, request);
            if (request.hasPart()) {
                KeyMarkers.findMismatch(reader, request);
                lookUpFirstKey(reader, request);
            }
        } finally {
            clear();
        }
    }

    /** Refuses a keyed transaction without a stored result while an import may still store its key, or returns null. */
    Response.@Nullable Builder checkPendingKeys(RecordReader reader, RequestView request) {
        return request.hasTransaction()
                        && (usesKey(request) || request.getPart().hasKeyLookup())
                        && reader.readRecord(pendingKeysKey, record)
                        && !record.getValue().isEmpty()
                ? Failures.createUnavailable(
                        "an import has not stored all idempotency keys and records of the customer; if it was interrupted, an operator must repeat it")
                : null;
    }

    /** Returns the failure of a part's {@link KeyLookup}, or null if the customer has not run the transaction as its first part. */
    @Nullable
    Failure lookUpFirstKey(RecordReader reader, RequestView request) {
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
                .anyMatch(candidate -> stored.equals(
                        computeFingerprint(request, Slice.copyOf(candidate)).toByteString()));
        return isReordered ? KeyMarkers.REORDERED : null;
    }

    /** Returns the answer that the header keeps for the key of a move or an erasure, or null. It needs no records. */
    Response.@Nullable Builder findMoveAnswer(OwnedCustomer customer, RequestView request) {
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

    /**
     * Refuses an attempt that has no stored result and may be older than the retention of one, or returns null. An id
     * that is newer than every id ever stored was never applied. Any other id, and one that the wall clock contradicts,
     * needs a recent reading of this shard's clock, which a client adds only while the call is open.
     */
    Response.@Nullable Builder checkDelay(OwnedCustomer customer, RequestView request) {
        long createdAtMillis = request.getRequestId().getCreatedAtMillis();
        if (mayHaveExpiredResult(customer.getNextHeader(), request)) {
            counters.count(Counter.REQUEST_IDS_EXPIRED);
            return Failures.create(
                    FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN, "the result of an earlier attempt may have expired");
        }
        if (request.isRestoreWithoutId()
                || steadyClock.isRecent(request.getClockReading(), customer.getClockReading())
                || (createdAtMillis > customer.getNextHeader().getLatestRequestMillis()
                        && Math.abs(clock.getWallMillis() - createdAtMillis) <= SteadyClock.MAX_ATTEMPT_DELAY_MILLIS)) {
            return null;
        }
        counters.count(Counter.REQUEST_IDS_EXPIRED);
        Response.Builder refusal = Failures.createUnavailable(
                "the attempt may have been delayed for more than " + SteadyClock.MAX_ATTEMPT_DELAY_MILLIS + " ms");
        refusal.getFailureBuilder().setNeedsClockReading(true);
        return refusal;
    }

    /** A transaction across customers of which no part writes ignores its idempotency key, like any read. */
    static boolean usesKey(RequestView request) {
        return !request.getIdempotencyKey().isEmpty()
                && (!request.hasPart() || request.getPart().getPartCount() > 0);
    }

    /** Returns whether a response uses up the idempotency key. Any other failure leaves it free, and so does a prepare. */
    static boolean isStoredUnderKey(RequestView request, @Nullable Failure failure) {
        return usesKey(request)
                && !isEpochQuery(request)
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
    RecordView encodeResult(RequestView request, Slice encodedResponse, @Nullable Failure failure, HeaderView header) {
        long retentionMillis = Limits.REQUEST_ID_RETENTION_MILLIS;
        long counter = 0;
        if (isStoredUnderKey(request, failure)) {
            retentionMillis = computeKeyRetentionMillis();
            resultWriter.writeBytes(
                    StoredResult.FINGERPRINT_FIELD_NUMBER, computeFingerprint(request, getKeyedCommand(request)));
            if (request.getCommandCase() == Request.CommandCase.REHOME) {
                resultWriter.writeBytes(
                        StoredResult.HOME_JURISDICTION_FIELD_NUMBER,
                        request.toMessage().getHomeJurisdictionBytes());
            }
            record.getKey()
                    .wrap(keys.encodeIdempotencyKey(request.getIdempotencyKey(), usesOperatorNamespace(request)));
        } else {
            RequestIdView id = request.getRequestId();
            header.setRequestOffsetMillis(computeRequestOffset(header, id.getCreatedAtMillis()));
            header.setLatestRequestMillis(Math.max(header.getLatestRequestMillis(), id.getCreatedAtMillis()));
            counter = id.getSlot() != 0 ? id.getCounter() : 0;
            record.getKey().wrap(keys.encodeRequestId(id));
            resultWriter.writeVarint(StoredResult.COMMAND_CHECKSUM_FIELD_NUMBER, computeChecksum(request));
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

    /**
     * Adds the mutation that uses up the key of a prepared part to its {@code intent}, with a relative expiry time.
     *
     * @param raisesVersion every node and backup agent counts the commit of a stored result as a write
     */
    void addKeyedResult(RequestView request, Slice encodedResponse, boolean raisesVersion, ProtoWriter intent) {
        resultWriter.writeBytes(
                StoredResult.FINGERPRINT_FIELD_NUMBER, computeFingerprint(request, getKeyedCommand(request)));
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

    /** Adds the marker of a part that is not prepared to the {@code change} with {@code header}, whose version it has raised if it {@code isWrite}. */
    void addMarker(TransactionPart part, boolean isWrite, HeaderView header, ProtoWriter change) {
        KeyMarkers.writeMarker(
                part,
                header.getVersion() + (isWrite ? 0 : 1),
                header.getWatermarkMillis() + computeKeyRetentionMillis(),
                change);
    }

    /** Adds the marker of a prepared part to its {@code intent}, with a relative expiry time. */
    void addPreparedMarker(TransactionPart part, ProtoWriter intent) {
        KeyMarkers.writeMarker(part, 0, computeKeyRetentionMillis(), intent);
    }

    private static boolean hasGet(RequestView request) {
        for (int index = 0; index < request.getOperationCount(); index++) {
            if (request.getOperation(index).getType() == OperationType.OPERATION_TYPE_GET) {
                return true;
            }
        }
        return false;
    }

    long computeKeyRetentionMillis() {
        long retentionMillis = Math.max(Limits.REQUEST_ID_RETENTION_MILLIS, settings.idempotencyRetentionMillis());
        // The watermark follows a monotonic clock, which may be up to 10% fast.
        return retentionMillis + retentionMillis / 10;
    }

    /** The key of a transaction across customers stands for all its parts. */
    private static Slice getKeyedCommand(RequestView request) {
        return request.hasPart() ? Slice.copyOf(request.getPart().getFingerprint()) : request.getEncodedCommand();
    }

    /** Zeroes or drops the contents of the last request. */
    void clear() {
        keys.clear();
        record.clear();
        resultWriter.clear();
        Arrays.fill(commandHash, (byte) 0);
    }

    /** The sender cannot decide this, because both of its clocks may have stood still since its earlier attempt. */
    private static boolean mayHaveExpiredResult(HeaderView header, RequestView request) {
        long idMillis = request.getRequestId().getCreatedAtMillis();
        return request.getAfterUnknownOutcome()
                && !request.isRestoreWithoutId()
                && !usesKey(request)
                && idMillis <= header.getLatestRequestMillis()
                && idMillis - header.getRequestOffsetMillis() + Limits.REQUEST_ID_RETENTION_MILLIS
                        <= header.getWatermarkMillis();
    }

    /**
     * Returns the offset that also covers a request id that is stored now. An offset at which all earlier ids count as
     * expired covers those too, so a high value from a wrong clock ends after an idle period.
     */
    private static long computeRequestOffset(HeaderView header, long createdAtMillis) {
        long allExpiredOffsetMillis =
                header.getLatestRequestMillis() + Limits.REQUEST_ID_RETENTION_MILLIS - header.getWatermarkMillis();
        long newIdOffsetMillis = Math.max(0, createdAtMillis - header.getWatermarkMillis());
        return Math.max(newIdOffsetMillis, Math.min(header.getRequestOffsetMillis(), allExpiredOffsetMillis));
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

    static long readCounter(Slice encodedResult) {
        ProtoReader reader = new ProtoReader().wrap(encodedResult);
        while (reader.hasRemaining()) {
            int tag = reader.readTag();
            if (tag == COUNTER_TAG) {
                return reader.readVarint();
            }
            reader.skipField(tag);
        }
        return 0;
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
            if (!result.getFingerprint().isEmpty()
                    && !(hasSameCommand(result, response, request) && hasSameJurisdiction(result, response, request))) {
                return isEpochQuery(request) ? null : Failures.createMismatch();
            }
            if (result.getFingerprint().isEmpty() && !isResultOfCommand(result, response, request)) {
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

    /** A result of release 0.4.0 has no checksum. Only a transaction may get records from it. */
    private boolean isResultOfCommand(StoredResult result, Response.Builder response, RequestView request) {
        return result.getCommandChecksum() != 0
                ? result.getCommandChecksum() == computeChecksum(request)
                : request.hasTransaction() || !response.hasTransaction();
    }

    /**
     * Returns the field number of the command, or for a transaction a checksum above all of those. So a caller who may send no
     * transaction cannot craft a collision with one.
     */
    private int computeChecksum(RequestView request) {
        if (!request.hasTransaction()) {
            return request.getCommandCase().getNumber();
        }
        Slice command = request.getEncodedCommand();
        checksum.reset();
        checksum.update(command.getArray(), command.getOffset(), command.getLength());
        return TRANSACTION_CHECKSUM_BIT | (int) (checksum.getValue() % TRANSACTION_CHECKSUM_BIT);
    }

    /** An epoch query stands for the same command without an epoch. A purge names the jurisdiction to which it is sent. */
    private boolean hasSameCommand(StoredResult result, Response.Builder response, RequestView request) {
        Slice command = getKeyedCommand(request);
        if (request.getCommandCase() == Request.CommandCase.START_MOVE) {
            StartMove.Builder move = request.toMessage().getStartMove().toBuilder();
            if (isEpochQuery(request)) {
                move.clearExpectedEpoch();
            }
            if (move.getPurge() && response.getMove().getPurge()) {
                move.setDestinationJurisdiction(response.getMove().getDestinationJurisdiction());
            }
            command = Slice.copyOf(move.build().toByteString());
        } else if (isEpochQuery(request)) {
            command = Slice.copyOf(Requests.normalizeRehome(request.toMessage()).toBuilder()
                    .clearExpectedEpoch()
                    .build()
                    .toByteString());
        } else if (request.getCommandCase() == Request.CommandCase.REHOME
                && request.toMessage().getRehome().getHome() >= Topology.REGION_COUNT) {
            command = Slice.copyOf(Requests.normalizeRehome(request.toMessage()).toByteString());
        }
        return result.getFingerprint()
                .equals(computeFingerprint(request, command).toByteString());
    }

    /** The command of a re-home has only the index of the region, which every jurisdiction has. */
    private static boolean hasSameJurisdiction(StoredResult result, Response.Builder response, RequestView request) {
        if (request.getCommandCase() != Request.CommandCase.REHOME) {
            return true;
        }
        String stored = result.getHomeJurisdiction().isEmpty()
                ? response.getPlacement().getJurisdiction()
                : result.getHomeJurisdiction();
        String requested = request.toMessage().getHomeJurisdiction();
        return stored.isEmpty() || requested.isEmpty() || stored.equals(requested);
    }

    private static boolean isEpochQuery(RequestView request) {
        return !request.hasTransaction() && PlacementCommands.isEpochQuery(request.toMessage());
    }

    /** Hashes an encoded command. A client writes fields in the order of their numbers, and omits defaults. */
    private Slice computeFingerprint(RequestView request, Slice command) {
        sha256.update((byte) request.getCommandCase().getNumber());
        sha256.update(command.getArray(), command.getOffset(), command.getLength());
        try {
            sha256.digest(commandHash, 0, SHA256_BYTES);
        } catch (DigestException e) {
            throw new IllegalStateException("a SHA-256 hash does not fit into " + SHA256_BYTES + " bytes", e);
        }
        // Until it is reset, the JDK's implementation keeps the last block of its input, which an erasure would miss.
        sha256.reset();
        return fingerprint;
    }
}
