package io.domicile.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.domicile.client.internal.TransactionParts;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Digester;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RequestValidator;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RestoreRecords;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.StartMove;
import io.domicile.protocol.wire.Transaction;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the fields of a customer's request that all its attempts share. Every
 * method throws {@link DomicileException} for a malformed customer id. Thread-safe.
 */
final class RequestEncoder {
    /** The digest, the tags and lengths, a scan's scalars, and the free space that the writer needs for a field. */
    private static final int OVERHEAD_BYTES = 60;

    private final String[] issuers;
    private final ByteString[] encodedIssuers;
    private final ByteString encodedJurisdiction;

    @SuppressWarnings("ThreadLocalUsage") // Each client has its own secret.
    private final ThreadLocal<Digester> digester;

    private volatile boolean limitsReplays;
    private volatile boolean restrictsHints;
    private volatile boolean keepHome;

    /** Provides the empty writer into which a request is encoded. */
    interface WriterSource {
        ProtoWriter getWriter(int minCapacityBytes);
    }

    RequestEncoder(List<String> jurisdictions, String jurisdiction, byte[] clusterSecret) {
        encodedJurisdiction = ByteString.copyFromUtf8(jurisdiction);
        issuers = jurisdictions.toArray(String[]::new);
        encodedIssuers = jurisdictions.stream().map(ByteString::copyFromUtf8).toArray(ByteString[]::new);
        digester = ThreadLocal.withInitial(() -> new Digester(clusterSecret));
    }

    void limitReplays() {
        limitsReplays = true;
    }

    void restrictTransactionHints() {
        restrictsHints = true;
    }

    /** With true, every request has {@link RequestOptions#keepHome}. */
    void setKeepHome(boolean keepHome) {
        this.keepHome = keepHome;
    }

    /** Validates a transaction, makes it the request of {@code call}, and returns its bytes. */
    Slice encodeTransaction(String customerId, List<Operation> transaction, RequestOptions options, ListenerCall call) {
        return encodeTransaction(customerId, transaction, options, /* importFields= */ null, call);
    }

    /** {@code importFields} is as in {@link OperatorCalls#transactInImport}. */
    Slice encodeTransaction(
            String customerId,
            List<Operation> transaction,
            RequestOptions options,
            @Nullable Request importFields,
            ListenerCall call) {
        Digest digest = computeDigest(customerId);
        ByteString issuer = getIssuer(customerId);
        // It copies no unmodifiable list. An index then needs no allocation, unlike an iterator.
        List<Operation> operations = List.copyOf(transaction);
        throwIfFailed(
                RequestValidator.validateIdempotencyKey(options.idempotencyKey().size()));
        throwIfFailed(RequestValidator.validateTransactionSize(operations.size(), 0));
        int byteCount = 0;
        int contentBytes = 0;
        boolean isWrite = importFields != null && importFields.hasImportBatch();
        for (int index = 0; index < operations.size(); index++) {
            Operation operation = operations.get(index);
            Failure failure = operation.findFailure();
            throwIfFailed(failure == null ? null : RequestValidator.addOperationIndex(failure, index));
            int size = operation.getEncodedBytes();
            byteCount += CodedOutputStream.computeUInt32Size(Transaction.OPERATIONS_FIELD_NUMBER, size) + size;
            contentBytes += operation.getContentBytes();
            isWrite |= operation.isMutation();
        }
        throwIfFailed(RequestValidator.validateTransactionSize(operations.size(), contentBytes));
        ProtoWriter writer = beginRequest(digest, issuer, options, byteCount, call);
        writer.writeBool(Request.LIMITS_REPLAY_FIELD_NUMBER, limitsReplays && options.maxReadBytes() > 0);
        if (importFields != null) {
            writer.writeFields(importFields);
        }
        writer.writeLengthPrefix(Request.TRANSACTION_FIELD_NUMBER, byteCount);
        for (int index = 0; index < operations.size(); index++) {
            Operation operation = operations.get(index);
            writer.writeLengthPrefix(Transaction.OPERATIONS_FIELD_NUMBER, operation.getEncodedBytes());
            operation.writeFields(writer);
        }
        Slice request = writer.getSlice();
        call.prepareTransaction(request, digest, issuer, options.quorumRead(), isWrite);
        return request;
    }

    /** Only the first part gets the idempotency key of {@code options}. */
    TransactionParts encodeParts(List<Part> parts, RequestOptions options) {
        throwIfFailed(TransactionParts.validatePartCount(parts.size()));
        RequestOptions withoutKey =
                new RequestOptions.Values(Contents.EMPTY, false, options.maxReadBytes(), options.keepHome());

        List<Slice> requests = new ArrayList<>(parts.size());
        for (Part part : parts) {
            try {
                requests.add(encodeTransaction(
                        part.customerId(),
                        part.operations(),
                        requests.isEmpty() ? options : withoutKey,
                        ListenerCall.acquireCall()));
            } catch (DomicileException e) {
                throw e.copyWithPartIndex(requests.size());
            }
        }
        return new TransactionParts(requests, digester.get(), restrictsHints);
    }

    Slice encodeScan(String customerId, ScanQuery query, RequestOptions options, WriterSource writers) {
        ProtoWriter writer = beginRequest(
                customerId, options, query.prefix().size() + query.afterKey().size(), writers);
        int scanOffset = writer.beginMessage(Request.SCAN_FIELD_NUMBER);
        writer.writeBytes(Scan.PREFIX_FIELD_NUMBER, query.prefix().toByteString());
        writer.writeVarint(Scan.LIMIT_FIELD_NUMBER, Integer.toUnsignedLong(query.limit()));
        writer.writeBool(Scan.REVERSE_FIELD_NUMBER, query.reverse());
        writer.writeBool(Scan.KEYS_ONLY_FIELD_NUMBER, query.keysOnly());
        writer.writeBytes(Scan.AFTER_KEY_FIELD_NUMBER, query.afterKey().toByteString());
        writer.endMessage(scanOffset);
        return writer.getSlice();
    }

    /** Encodes a move, or without a destination an erasure. */
    Slice encodeMove(String customerId, StartMove.Builder move, PlacementOptions options) {
        options.expectedEpoch().ifPresent(move::setExpectedEpoch);
        return encodeCommand(
                customerId,
                Request.newBuilder().setStartMove(move),
                new RequestOptions.Values(options.idempotencyKey(), false));
    }

    /** Encodes any other request. {@code command} has the fields that neither the customer nor {@code options} give. */
    Slice encodeCommand(String customerId, Request.Builder command, RequestOptions options) {
        ByteString key = options.idempotencyKey().toByteString();
        if (!key.isEmpty() && (command.hasStartMove() || command.hasCreateCustomer())) {
            // By the digest, a jurisdiction recognizes the key after the customer has left it.
            command.setIdempotencyKeyDigest(digester.get().computeKeyDigest(customerId, key));
        }
        Request fields = command.build();
        boolean acceptsDigest = fields.hasLocate()
                || fields.hasReleaseCustomer()
                || fields.hasEraseDuplicate()
                || (fields.hasStartMove()
                        && fields.getStartMove().getDestinationJurisdiction().isEmpty());
        // A digest names no issuer. As the issuer, this jurisdiction answers customer_not_found if it has no record.
        ProtoWriter writer = acceptsDigest && Digest.isHex(customerId)
                ? beginRequest(
                        Digest.parseHex(customerId),
                        encodedJurisdiction,
                        options,
                        fields.getSerializedSize(),
                        ProtoWriter::new)
                : beginRequest(customerId, options, fields.getSerializedSize(), ProtoWriter::new);
        writer.writeFields(fields);
        return writer.getSlice();
    }

    /** No customer id has the catalog's digest, so a caller's id can never address the catalog. */
    Slice encodeCatalogRequest(Request.Builder command) {
        command.setDigestHigh(Digest.MAX.high()).setDigestLow(Digest.MAX.low()).setIssuerBytes(encodedJurisdiction);
        return new Slice().wrap(command.build().toByteArray());
    }

    static RestoreRecords createRestore(String customerId, List<Operation> puts, RestoreOptions options) {
        RestoreRecords.Builder restore = RestoreRecords.newBuilder()
                .setCustomerId(customerId)
                .setPreviousEpoch(options.previousEpoch())
                .setHasMore(options.hasMore())
                .setAcceptsLostKeys(options.acceptsLostKeys())
                .setExportDigest(options.exportDigest())
                .addAllIdempotencyKeys(options.idempotencyKeys().stream()
                        .map(Contents::toByteString)
                        .toList());
        options.exportVersion().ifPresent(restore::setExportVersion);
        for (Operation put : puts) {
            ProtoWriter writer = new ProtoWriter(put.getEncodedBytes());
            put.writeFields(writer);
            restore.addOperations(writer.getSlice().parseMessage(io.domicile.protocol.wire.Operation.parser()));
        }
        return restore.build();
    }

    private ProtoWriter beginRequest(
            String customerId, RequestOptions options, int commandBytes, WriterSource writers) {
        return beginRequest(computeDigest(customerId), getIssuer(customerId), options, commandBytes, writers);
    }

    Digest computeDigest(String customerId) {
        Contents.requireWellFormed(customerId);
        throwIfFailed(Requests.validateCustomerId(customerId));
        return digester.get().computeDigest(customerId);
    }

    private static void throwIfFailed(@Nullable Failure failure) {
        if (failure != null) {
            throw new DomicileException(failure, RequestTrace.NOT_SENT);
        }
    }

    private ProtoWriter beginRequest(
            Digest digest, ByteString issuer, RequestOptions options, int commandBytes, WriterSource writers) {
        ByteString idempotencyKey = options.idempotencyKey().toByteString();
        ProtoWriter writer = writers.getWriter(OVERHEAD_BYTES + issuer.size() + idempotencyKey.size() + commandBytes);
        writer.writeFixed64(Request.DIGEST_HIGH_FIELD_NUMBER, digest.high());
        writer.writeFixed64(Request.DIGEST_LOW_FIELD_NUMBER, digest.low());
        writer.writeBytes(Request.ISSUER_FIELD_NUMBER, issuer);
        writer.writeBool(Request.QUORUM_READ_FIELD_NUMBER, options.quorumRead());
        writer.writeVarint(Request.MAX_READ_BYTES_FIELD_NUMBER, options.maxReadBytes());
        writer.writeBytes(Request.IDEMPOTENCY_KEY_FIELD_NUMBER, idempotencyKey);
        writer.writeBool(Request.KEEP_HOME_FIELD_NUMBER, keepHome || options.keepHome());
        return writer;
    }

    private ByteString getIssuer(String customerId) {
        int length = customerId.indexOf(':');
        for (int index = 0; index < issuers.length; index++) {
            if (issuers[index].length() == length && customerId.startsWith(issuers[index])) {
                return encodedIssuers[index];
            }
        }
        throw new DomicileException(
                ErrorCode.INVALID_ARGUMENT,
                "the customer id must start with one of the jurisdictions " + List.of(issuers));
    }
}
