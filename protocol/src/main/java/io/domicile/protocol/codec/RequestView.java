package io.domicile.protocol.codec;

import static io.domicile.protocol.codec.ProtoReader.FIXED64;
import static io.domicile.protocol.codec.ProtoReader.LENGTH_DELIMITED;
import static io.domicile.protocol.codec.ProtoReader.VARINT;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Requests;
import io.domicile.protocol.wire.ImportBatch;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Request.CommandCase;
import io.domicile.protocol.wire.Transaction;
import io.domicile.protocol.wire.TransactionPart;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of an encoded {@link Request}. Transactions, scans and probes are decoded without allocation. The
 * fields of the other commands are in {@link #toMessage}.
 */
public final class RequestView {
    /** Bounds the objects that {@link #toMessage} can allocate. A request with more operations is malformed. */
    public static final int MAX_DECODED_OPERATIONS = 1 << 14;

    /** Bounds the time that decoding takes on the shard's thread. The largest restore has 40,000 fields. */
    private static final int MAX_FIELDS = 70_000;

    /**
     * Bounds the other fields of a command. Each can become an object of 80 bytes, for every request of a batch and before
     * the sender's role is checked.
     */
    private static final int MAX_COMMAND_FIELDS = 1 << 14;

    /** Has null for each number that is no command's. */
    private static final CommandCase[] COMMANDS_BY_NUMBER = IntStream.rangeClosed(
                    0,
                    Stream.of(CommandCase.values())
                            .mapToInt(CommandCase::getNumber)
                            .max()
                            .orElseThrow())
            .mapToObj(CommandCase::forNumber)
            .toArray(CommandCase[]::new);

    private static final Parser<Request> PARSER = DiscardUnknownFieldsParser.wrap(Request.parser());

    private static final Parser<ImportBatch> BATCH_PARSER = DiscardUnknownFieldsParser.wrap(ImportBatch.parser());
    private static final Parser<TransactionPart> PART_PARSER =
            DiscardUnknownFieldsParser.wrap(TransactionPart.parser());
    private static final int OPERATION_TAG = (Transaction.OPERATIONS_FIELD_NUMBER << 3) | LENGTH_DELIMITED;

    private final ProtoReader reader = new ProtoReader();
    private final Slice encoded = new Slice();
    private final Slice encodedCommand = new Slice();
    private final Slice issuer = new Slice();
    private final Slice idempotencyKey = new Slice();
    private final Slice firstKey = new Slice();
    private @Nullable ImportBatch importBatch;
    private final RequestIdView requestId = new RequestIdView();
    private final ScanView scan = new ScanView();

    /** The elements from {@link #operationCount} on are cleared. Operations above the limit share the last one. */
    private OperationView[] operations = {new OperationView()};

    private int operationCount;
    private int commandNumber;
    private int commandOffset;
    private int commandBytes;
    /** A read has neither a request id nor an idempotency key, so it need not touch their objects. */
    private boolean hasWriteFields;

    private boolean isWrite;
    private @Nullable TransactionPart part;
    private long callId;
    private long digestHigh;
    private long digestLow;
    private long minSequence;
    private boolean relay;
    private boolean quorumRead;
    private boolean afterUnknownOutcome;
    private boolean hasClientRegion;
    private int clientRegion;
    private boolean keepHome;
    private long clockReading;
    private long deadlineMillis;
    private int maxReadBytes;
    private boolean limitsReplay;
    private long importRunId;
    private long replacedImportRunId;
    private long remainingMillis = Long.MAX_VALUE;
    private boolean isAwaitingExpiry;
    private @Nullable Request message;

    public static RequestView copyOf(Request request) {
        return new RequestView().wrap(new Slice().wrap(request.toByteArray()));
    }

    /**
     * Decodes {@code request}, whose bytes must not change until the next {@code wrap} or {@link #clear}.
     *
     * @throws MalformedMessageException also for a second command, which protobuf-java would merge with the first
     */
    public RequestView wrap(Slice request) {
        clear();
        reader.wrap(encoded.wrap(request)).limitFieldCount(MAX_FIELDS);
        readFields(reader);
        if (!hasTransaction() && !hasScan() && !hasProbe()) {
            isWrite = Requests.isWrite(toMessage());
        }
        return this;
    }

    /** Returns a view of a copy of the bytes, which outlives this one. */
    public RequestView copyRequest() {
        return new RequestView().wrap(new Slice().wrap(encoded.toByteArray()));
    }

    /** Resets every field, and drops the references to the bytes. */
    public void clear() {
        if (encoded.getArray().length == 0) {
            return;
        }
        reader.clear();
        encoded.clear();
        if (!encodedCommand.isEmpty()) {
            encodedCommand.clear();
        }
        commandBytes = 0;
        issuer.clear();
        if (hasWriteFields) {
            hasWriteFields = false;
            idempotencyKey.clear();
            firstKey.clear();
            requestId.clear();
        }
        if (hasScan()) {
            scan.clear();
        }
        for (int index = Math.min(operationCount, operations.length) - 1; index >= 0; index--) {
            operations[index].clear();
        }
        operationCount = 0;
        commandNumber = 0;
        isWrite = false;
        part = null;
        callId = 0;
        digestHigh = 0;
        digestLow = 0;
        minSequence = 0;
        relay = false;
        quorumRead = false;
        afterUnknownOutcome = false;
        hasClientRegion = false;
        clientRegion = 0;
        keepHome = false;
        clockReading = 0;
        deadlineMillis = 0;
        maxReadBytes = 0;
        limitsReplay = false;
        importRunId = 0;
        importBatch = null;
        replacedImportRunId = 0;
        remainingMillis = Long.MAX_VALUE;
        isAwaitingExpiry = false;
        message = null;
    }

    /** Returns the request without its unknown fields. It shares no bytes with the view. */
    public Request toMessage() {
        if (encoded.isEmpty()) {
            return Request.getDefaultInstance();
        }
        if (message == null) {
            message = encoded.parseMessage(PARSER);
        }
        return message;
    }

    public Slice getEncoded() {
        return encoded;
    }

    public long getCallId() {
        return callId;
    }

    public long getDigestHigh() {
        return digestHigh;
    }

    public long getDigestLow() {
        return digestLow;
    }

    public Slice getIssuer() {
        return issuer;
    }

    public long getMinSequence() {
        return minSequence;
    }

    public boolean getRelay() {
        return relay;
    }

    public boolean getQuorumRead() {
        return quorumRead;
    }

    public RequestIdView getRequestId() {
        return requestId;
    }

    public Slice getIdempotencyKey() {
        return idempotencyKey;
    }

    public Slice getFirstKey() {
        return firstKey;
    }

    public boolean getAfterUnknownOutcome() {
        return afterUnknownOutcome;
    }

    public boolean hasClientRegion() {
        return hasClientRegion;
    }

    public int getClientRegion() {
        return clientRegion;
    }

    /** Overrides the decoded field. A copy and {@link #toMessage} still have the sender's value. */
    public void keepHome() {
        keepHome = true;
    }

    public boolean getKeepHome() {
        return keepHome;
    }

    public long getClockReading() {
        return clockReading;
    }

    /**
     * Returns the limit that applies, or 0. After an unknown outcome, which only a result makes definite, there is one only for a
     * sender whose memory depends on it.
     */
    public int computeReadLimit() {
        return maxReadBytes > 0 && (!afterUnknownOutcome || limitsReplay) && (hasTransaction() || hasScan())
                ? maxReadBytes
                : 0;
    }

    public int getMaxReadBytes() {
        return maxReadBytes;
    }

    public boolean getLimitsReplay() {
        return limitsReplay;
    }

    public long getImportRunId() {
        return importRunId;
    }

    public boolean hasImportBatch() {
        return importBatch != null;
    }

    public ImportBatch getImportBatch() {
        return importBatch != null ? importBatch : ImportBatch.getDefaultInstance();
    }

    public long getReplacedImportRunId() {
        return replacedImportRunId;
    }

    public long getDeadlineMillis() {
        return deadlineMillis;
    }

    /** Returns the time until the deadline, which only the host can compute. It is unlimited in a copy. */
    public long getRemainingMillis() {
        return remainingMillis;
    }

    public void setRemainingMillis(long remainingMillis) {
        this.remainingMillis = remainingMillis;
    }

    /** Notes that the shard has found many expired records in the request's range. A copy does not have the mark. */
    public void markAwaitingExpiry() {
        isAwaitingExpiry = true;
    }

    public boolean isAwaitingExpiry() {
        return isAwaitingExpiry;
    }

    public boolean isForCatalog() {
        return Digest.isCatalog(digestHigh, digestLow);
    }

    public CommandCase getCommandCase() {
        return COMMANDS_BY_NUMBER[commandNumber];
    }

    /** Returns the command's message, without its tag and length. */
    public Slice getEncodedCommand() {
        return commandBytes == 0
                ? encodedCommand
                : encodedCommand.wrap(encoded.getArray(), commandOffset, commandBytes);
    }

    /** See {@link Requests#isWrite}. */
    public boolean isWrite() {
        return isWrite || ((part != null || importBatch != null) && hasTransaction());
    }

    /** Returns whether an operation of the transaction changes a record. */
    public boolean hasMutation() {
        return isWrite && hasTransaction();
    }

    /** Returns whether the request is one part of a transaction across customers. */
    public boolean hasPart() {
        return part != null;
    }

    public TransactionPart getPart() {
        return part != null ? part : TransactionPart.getDefaultInstance();
    }

    /** Returns whether the request is a write, or a command that takes effect without a request id. */
    public boolean canChangeState() {
        return isWrite()
                || commandNumber == Request.TRANSACTION_CONTROL_FIELD_NUMBER
                || commandNumber == Request.ABORT_MOVE_FIELD_NUMBER
                || commandNumber == Request.ERASE_DUPLICATE_FIELD_NUMBER
                || commandNumber == Request.RETIRE_DISK_FIELD_NUMBER
                || commandNumber == Request.FORCE_REBUILD_FIELD_NUMBER;
    }

    public boolean hasTransaction() {
        return commandNumber == Request.TRANSACTION_FIELD_NUMBER;
    }

    public boolean hasTransactionControl() {
        return commandNumber == Request.TRANSACTION_CONTROL_FIELD_NUMBER;
    }

    public boolean hasTransactionAudit() {
        return commandNumber == Request.TRANSACTION_AUDIT_FIELD_NUMBER;
    }

    public boolean hasScan() {
        return commandNumber == Request.SCAN_FIELD_NUMBER;
    }

    public boolean hasProbe() {
        return commandNumber == Request.PROBE_FIELD_NUMBER;
    }

    public boolean readsCustomerChanges() {
        return commandNumber == Request.READ_CUSTOMER_CHANGES_FIELD_NUMBER;
    }

    public boolean sharesTime() {
        return commandNumber == Request.SHARE_TIME_FIELD_NUMBER;
    }

    public boolean hasRestoreRecords() {
        return commandNumber == Request.RESTORE_RECORDS_FIELD_NUMBER;
    }

    /** Returns whether the request reads or writes a customer's records. */
    public boolean isDataOperation() {
        return (hasTransaction() || hasScan()) && !isForCatalog();
    }

    /** Returns whether the request names a move by its id, which holds the digest but no issuer. */
    public boolean refersToMove() {
        return commandNumber == Request.GET_MOVE_FIELD_NUMBER || commandNumber == Request.ABORT_MOVE_FIELD_NUMBER;
    }

    /** See {@link Requests#needsResidence}. */
    public boolean needsResidence() {
        return hasTransaction()
                || (hasScan() && !scan.getReadsDuplicate())
                || hasRestoreRecords()
                || commandNumber == Request.IMPORT_KEYS_FIELD_NUMBER
                || commandNumber == Request.PUT_HOLD_FIELD_NUMBER
                || ((!idempotencyKey.isEmpty()
                                || commandNumber == Request.REMOVE_HOLD_FIELD_NUMBER
                                || commandNumber == Request.READ_CHANGES_FIELD_NUMBER)
                        && Requests.needsResidence(toMessage()));
    }

    public ScanView getScan() {
        return scan;
    }

    public int getOperationCount() {
        return operationCount;
    }

    /** Returns an operation of the transaction. {@code index} must also be below {@link Limits#MAX_OPERATIONS}. */
    public OperationView getOperation(int index) {
        return operations[Objects.checkIndex(index, Math.min(operationCount, Limits.MAX_OPERATIONS))];
    }

    private void readFields(ProtoReader reader) {
        while (reader.hasRemaining()) {
            int tag = reader.readTag();
            switch (tag) {
                case (Request.CALL_ID_FIELD_NUMBER << 3) | VARINT -> callId = reader.readVarint();
                case (Request.DIGEST_HIGH_FIELD_NUMBER << 3) | FIXED64 -> digestHigh = reader.readFixed64();
                case (Request.DIGEST_LOW_FIELD_NUMBER << 3) | FIXED64 -> digestLow = reader.readFixed64();
                case (Request.ISSUER_FIELD_NUMBER << 3) | LENGTH_DELIMITED -> readString("issuer", issuer);
                case (Request.MIN_SEQUENCE_FIELD_NUMBER << 3) | VARINT -> minSequence = reader.readVarint();
                case (Request.RELAY_FIELD_NUMBER << 3) | VARINT -> relay = reader.readBool();
                case (Request.QUORUM_READ_FIELD_NUMBER << 3) | VARINT -> quorumRead = reader.readBool();
                case (Request.REQUEST_ID_FIELD_NUMBER << 3) | LENGTH_DELIMITED -> {
                    int outerLimit = reader.enterMessage();
                    hasWriteFields = true;
                    requestId.mergeFields(reader);
                    reader.exitMessage(outerLimit);
                }
                case (Request.IDEMPOTENCY_KEY_FIELD_NUMBER << 3) | LENGTH_DELIMITED -> {
                    hasWriteFields = true;
                    reader.readBytes(idempotencyKey);
                }
                case (Request.FIRST_KEY_FIELD_NUMBER << 3) | LENGTH_DELIMITED -> {
                    hasWriteFields = true;
                    reader.readBytes(firstKey);
                }
                case (Request.AFTER_UNKNOWN_OUTCOME_FIELD_NUMBER << 3) | VARINT ->
                    afterUnknownOutcome = reader.readBool();
                case (Request.CLIENT_REGION_FIELD_NUMBER << 3) | VARINT -> {
                    hasClientRegion = true;
                    clientRegion = (int) reader.readVarint();
                }
                case (Request.KEEP_HOME_FIELD_NUMBER << 3) | VARINT -> keepHome = reader.readBool();
                case (Request.CLOCK_READING_FIELD_NUMBER << 3) | FIXED64 -> clockReading = reader.readFixed64();
                case (Request.DEADLINE_MILLIS_FIELD_NUMBER << 3) | VARINT -> deadlineMillis = reader.readVarint();
                case (Request.MAX_READ_BYTES_FIELD_NUMBER << 3) | VARINT -> maxReadBytes = (int) reader.readVarint();
                case (Request.LIMITS_REPLAY_FIELD_NUMBER << 3) | VARINT -> limitsReplay = reader.readBool();
                case (Request.IMPORT_RUN_ID_FIELD_NUMBER << 3) | FIXED64 -> importRunId = reader.readFixed64();
                case (Request.REPLACED_IMPORT_RUN_ID_FIELD_NUMBER << 3) | FIXED64 ->
                    replacedImportRunId = reader.readFixed64();
                case (Request.IMPORT_BATCH_FIELD_NUMBER << 3) | LENGTH_DELIMITED -> importBatch = readImportBatch(tag);
                case (Request.PART_FIELD_NUMBER << 3) | LENGTH_DELIMITED -> part = readPart(tag);
                case (Request.HOME_JURISDICTION_FIELD_NUMBER << 3) | LENGTH_DELIMITED ->
                    readString("home jurisdiction", new Slice());
                case (Request.TRANSACTION_FIELD_NUMBER << 3) | LENGTH_DELIMITED ->
                    readCommand(Request.TRANSACTION_FIELD_NUMBER);
                default -> {
                    int fieldNumber = WireFormat.getTagFieldNumber(tag);
                    if (WireFormat.getTagWireType(tag) == LENGTH_DELIMITED
                            && CommandCase.forNumber(fieldNumber) != null) {
                        readCommand(fieldNumber);
                    } else {
                        reader.skipField(tag);
                    }
                }
            }
        }
    }

    private TransactionPart readPart(int tag) {
        if (part != null) {
            throw new MalformedMessageException("a request has two parts");
        }
        return readNestedMessage(tag).parseMessage(PART_PARSER);
    }

    private ImportBatch readImportBatch(int tag) {
        if (importBatch != null) {
            throw new MalformedMessageException("a request has two import batches");
        }
        return readNestedMessage(tag).parseMessage(BATCH_PARSER);
    }

    private Slice readNestedMessage(int tag) {
        int offset = reader.getPosition();
        skipNestedFields(Request.getDescriptor(), tag);
        Slice field = new Slice().wrap(encoded.getArray(), offset, reader.getPosition() - offset);
        return new ProtoReader().wrap(field).readBytes(new Slice());
    }

    private void readString(String name, Slice target) {
        if (!reader.readBytes(target).isValidUtf8()) {
            throw new MalformedMessageException("the " + name + " is not valid UTF-8");
        }
    }

    private void readCommand(int fieldNumber) {
        if (commandNumber != 0) {
            throw new MalformedMessageException("a request has two commands");
        }
        commandNumber = fieldNumber;
        int outerLimit = reader.enterMessage();
        commandOffset = reader.getPosition();
        if (hasScan()) {
            scan.mergeFields(reader);
        }
        int fieldCount = 0;
        while (reader.hasRemaining()) {
            int tag = reader.readTag();
            if (tag == OPERATION_TAG && hasTransaction()) {
                readOperation();
            } else if (++fieldCount > MAX_COMMAND_FIELDS) {
                throw new MalformedMessageException(
                        "command " + getCommandCase() + " has more than " + MAX_COMMAND_FIELDS + " fields");
            } else {
                skipNestedFields(
                        Request.getDescriptor().findFieldByNumber(commandNumber).getMessageType(), tag);
            }
        }
        reader.exitMessage(outerLimit);
        commandBytes = reader.getPosition() - commandOffset;
    }

    /** Skips a field of a message of type {@code parent}, and reads the nested tags that {@link #toMessage} would parse. */
    private void skipNestedFields(Descriptor parent, int tag) {
        FieldDescriptor field = parent.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
        if (field == null
                || field.getType() != FieldDescriptor.Type.MESSAGE
                || WireFormat.getTagWireType(tag) != LENGTH_DELIMITED) {
            reader.skipField(tag);
            return;
        }
        int outerLimit = reader.enterMessage();
        while (reader.hasRemaining()) {
            skipNestedFields(field.getMessageType(), reader.readTag());
        }
        reader.exitMessage(outerLimit);
    }

    private void readOperation() {
        if (operationCount == MAX_DECODED_OPERATIONS) {
            throw new MalformedMessageException(
                    "a transaction has more than " + MAX_DECODED_OPERATIONS + " operations");
        }
        int index = Math.min(operationCount++, Limits.MAX_OPERATIONS);
        if (index == operations.length) {
            operations = Arrays.copyOf(operations, index + 1);
            operations[index] = new OperationView();
        }
        OperationView operation = operations[index];
        if (index == Limits.MAX_OPERATIONS) {
            operation.clear();
        }
        int outerLimit = reader.enterMessage();
        operation.mergeFields(reader);
        reader.exitMessage(outerLimit);
        isWrite |= operation.isMutation();
    }
}
