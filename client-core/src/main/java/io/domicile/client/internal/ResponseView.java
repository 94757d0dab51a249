package io.domicile.client.internal;

import static io.domicile.protocol.codec.ProtoReader.FIXED64;
import static io.domicile.protocol.codec.ProtoReader.LENGTH_DELIMITED;
import static io.domicile.protocol.codec.ProtoReader.VARINT;

import com.google.protobuf.WireFormat;
import io.domicile.protocol.codec.MalformedMessageException;
import io.domicile.protocol.codec.ProtoReader;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.Redirect;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.ScanResult;
import io.domicile.protocol.wire.TransactionResult;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of an encoded {@link Response}. The results of transactions and scans are decoded without allocation.
 * The other results are in {@link #toMessage}.
 */
public final class ResponseView {
    private static final int VERSION_TAG = (TransactionResult.VERSION_FIELD_NUMBER << 3) | VARINT;
    private static final int OPERATION_RESULT_TAG = (TransactionResult.RESULTS_FIELD_NUMBER << 3) | LENGTH_DELIMITED;
    private static final int SCAN_RECORD_TAG = (ScanResult.RECORDS_FIELD_NUMBER << 3) | LENGTH_DELIMITED;
    private static final int SCAN_VERSION_TAG = (ScanResult.CUSTOMER_VERSION_FIELD_NUMBER << 3) | VARINT;
    private static final int HAS_MORE_TAG = (ScanResult.HAS_MORE_FIELD_NUMBER << 3) | VARINT;

    /** A failure has no records, so threads can share these. */
    private static final RecordTable.Buffers NO_BUFFERS = new RecordTable.Buffers();

    private final ProtoReader reader = new ProtoReader();
    private final Slice encoded = new Slice();
    private final Slice encodedResult = new Slice();
    private final RecordTable records;

    private long callId;
    private boolean resident;
    private int home;
    private long clockReading;
    private long partTime;
    private long commitMillis;
    private long ballot;
    private long readDeadlineMillis;
    private boolean needsLinks;
    private boolean isReadUndone;
    private boolean isDeclineReplayed;
    private int incarnation;
    private int resultNumber;
    private long version;
    private long scanVersion;
    private boolean hasMore;
    private @Nullable Response message;

    ResponseView(RecordTable.Buffers buffers) {
        records = new RecordTable(buffers);
    }

    /** Returns a response that the client has decided by itself. */
    static ResponseView of(Failure failure) {
        ResponseView view = new ResponseView(NO_BUFFERS);
        view.resultNumber = Response.FAILURE_FIELD_NUMBER;
        view.message = Response.newBuilder().setFailure(failure).build();
        return view;
    }

    /** Returns a response without a result. */
    static ResponseView ofIncarnation(int incarnation) {
        ResponseView view = new ResponseView(NO_BUFFERS);
        view.incarnation = incarnation;
        return view;
    }

    /**
     * Decodes {@code response}, whose bytes must not change until the next {@code wrap} or {@link #clear}. No other
     * method finds it malformed afterwards.
     *
     * @throws MalformedMessageException also for a second result, which protobuf-java would merge with the first
     */
    ResponseView wrap(Slice response) {
        callId = 0;
        resident = false;
        home = 0;
        clockReading = 0;
        partTime = 0;
        commitMillis = 0;
        ballot = 0;
        readDeadlineMillis = 0;
        needsLinks = false;
        isReadUndone = false;
        isDeclineReplayed = false;
        incarnation = 0;
        resultNumber = 0;
        version = 0;
        scanVersion = 0;
        hasMore = false;
        records.resetRecords(response.getArray());
        message = null;
        reader.wrap(encoded.wrap(response));
        while (reader.hasRemaining()) {
            readField(reader.readTag());
        }
        if (hasRecords()) {
            readRecords();
        } else {
            message = encoded.parseMessage(Response.parser());
        }
        return this;
    }

    /** Drops the references to the response's bytes. */
    void clear() {
        reader.clear();
        encoded.clear();
        encodedResult.clear();
        records.resetRecords(null);
        message = null;
    }

    /** Returns a copy of the response that shares no bytes with the view. */
    public Response toMessage() {
        return message != null ? message : encoded.parseMessage(Response.parser());
    }

    long getCallId() {
        return callId;
    }

    public boolean getResident() {
        return resident;
    }

    public int getHome() {
        return home;
    }

    long getClockReading() {
        return clockReading;
    }

    long getPartTime() {
        return partTime;
    }

    long getCommitMillis() {
        return commitMillis;
    }

    long getBallot() {
        return Math.max(partTime, ballot);
    }

    long getReadDeadlineMillis() {
        return readDeadlineMillis;
    }

    int getByteCount() {
        return encoded.getLength();
    }

    boolean needsLinks() {
        return needsLinks;
    }

    boolean isDeclineReplayed() {
        return isDeclineReplayed;
    }

    boolean isReadUndone() {
        return isReadUndone;
    }

    int getIncarnation() {
        return incarnation;
    }

    /** Returns whether the result is that of a transaction or a scan. */
    public boolean hasRecords() {
        return resultNumber == Response.TRANSACTION_FIELD_NUMBER || isScan();
    }

    public boolean hasFailure() {
        return resultNumber == Response.FAILURE_FIELD_NUMBER;
    }

    public Failure getFailure() {
        return message == null ? Failure.getDefaultInstance() : message.getFailure();
    }

    boolean hasRedirect() {
        return resultNumber == Response.REDIRECT_FIELD_NUMBER;
    }

    Redirect getRedirect() {
        return message == null ? Redirect.getDefaultInstance() : message.getRedirect();
    }

    /** Returns the customer's version after a transaction. */
    public long getVersion() {
        return version;
    }

    /** Returns {@link ScanResult#getCustomerVersion}. */
    public long getScanVersion() {
        return scanVersion;
    }

    /** Returns whether a scan has another page. */
    public boolean getHasMore() {
        return hasMore;
    }

    /** Returns the records of a scan, or the results of a transaction. */
    public RecordTable getRecords() {
        return records;
    }

    private boolean isScan() {
        return resultNumber == Response.SCAN_FIELD_NUMBER;
    }

    private void readField(int tag) {
        switch (tag) {
            case (Response.CALL_ID_FIELD_NUMBER << 3) | VARINT -> callId = reader.readVarint();
            case (Response.RESIDENT_FIELD_NUMBER << 3) | VARINT -> resident = reader.readBool();
            case (Response.HOME_FIELD_NUMBER << 3) | VARINT -> home = (int) reader.readVarint();
            case (Response.CLOCK_READING_FIELD_NUMBER << 3) | FIXED64 -> clockReading = reader.readFixed64();
            case (Response.PART_TIME_FIELD_NUMBER << 3) | FIXED64 -> partTime = reader.readFixed64();
            case (Response.COMMIT_MILLIS_FIELD_NUMBER << 3) | VARINT -> commitMillis = reader.readVarint();
            case (Response.BALLOT_FIELD_NUMBER << 3) | FIXED64 -> ballot = reader.readFixed64();
            case (Response.READ_DEADLINE_MILLIS_FIELD_NUMBER << 3) | VARINT -> readDeadlineMillis = reader.readVarint();
            case (Response.NEEDS_LINKS_FIELD_NUMBER << 3) | VARINT -> needsLinks = reader.readVarint() != 0;
            case (Response.IS_DECLINE_REPLAYED_FIELD_NUMBER << 3) | VARINT ->
                isDeclineReplayed = reader.readVarint() != 0;
            case (Response.IS_READ_UNDONE_FIELD_NUMBER << 3) | VARINT -> isReadUndone = reader.readVarint() != 0;
            case (Response.INCARNATION_FIELD_NUMBER << 3) | VARINT -> incarnation = (int) reader.readVarint();
            default -> {
                int fieldNumber = WireFormat.getTagFieldNumber(tag);
                if (WireFormat.getTagWireType(tag) != LENGTH_DELIMITED
                        || Response.ResultCase.forNumber(fieldNumber) == null) {
                    reader.skipField(tag);
                } else if (resultNumber != 0) {
                    throw new MalformedMessageException("a response has two results");
                } else {
                    resultNumber = fieldNumber;
                    reader.readBytes(encodedResult);
                }
            }
        }
    }

    private void readRecords() {
        boolean isScan = isScan();
        int recordTag = isScan ? SCAN_RECORD_TAG : OPERATION_RESULT_TAG;
        reader.wrap(encodedResult);
        while (reader.hasRemaining()) {
            int tag = reader.readTag();
            if (tag == recordTag) {
                records.readRecord(reader, isScan);
            } else if (tag == VERSION_TAG && !isScan) {
                version = reader.readVarint();
            } else if (tag == SCAN_VERSION_TAG && isScan) {
                scanVersion = reader.readVarint();
            } else if (tag == HAS_MORE_TAG && isScan) {
                hasMore = reader.readBool();
            } else {
                reader.skipField(tag);
            }
        }
    }
}
