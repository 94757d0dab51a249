package io.domicile.core.state;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.Moves;
import io.domicile.core.customer.SystemRecordKind;
import io.domicile.core.customer.Timers;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.OperationResult;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StoredResult;
import io.domicile.protocol.wire.TransactionResult;
import io.domicile.storage.RecordStore;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One replica's copy of a customer's live records into the generation of a purge. The result depends only on the records, so all
 * replicas get the same one, and no log or frame carries it. The commit of the purge and all later changes are held meanwhile.
 */
public final class RecordRewrite implements PendingRewrite {
    private static final Pattern SUM = Pattern.compile("-?[0-9]{0,19}");

    private static final ByteString PURGED_RESPONSE = Response.newBuilder()
            .setFailure(Requests.createFailure(
                    FailureCode.FAILURE_CODE_OUTCOME_UNKNOWN,
                    "an earlier attempt has run, and a purge has erased the values of its result"))
            .build()
            .toByteString();

    private final Customers customers;
    private final Digest digest;
    private final int generation;

    /** Null before the first batch, and after the end. */
    private RecordStore.@Nullable Import target;

    /** Null after the last batch. */
    private @Nullable ByteString nextKey = ByteString.EMPTY;

    private boolean isOpen = true;

    private RecordRewrite(Customers customers, Digest digest, int generation) {
        this.customers = customers;
        this.digest = digest;
        this.generation = generation;
    }

    public static RecordRewrite openRewrite(Customers customers, Digest digest, int generation) {
        return customers.addRewrite(digest, new RecordRewrite(customers, digest, generation));
    }

    public boolean isOpen() {
        return isOpen;
    }

    @Override
    public boolean hasStarted() {
        return target != null;
    }

    @Override
    public boolean isComplete() {
        return nextKey == null;
    }

    /** Makes the reads of {@link #copyBatch} as a trial. */
    public void tryScan(long maxBytes) {
        customers.tryScan(digest, Objects.requireNonNull(nextKey), 0, maxBytes);
    }

    /** Copies about {@code maxBytes}. The customer has no other import. */
    public void copyBatch(ProtoWriter batch, long maxBytes) {
        nextKey = scanLiveRecords(customers, digest, Objects.requireNonNull(nextKey), maxBytes, batch);
        target = customers.stageRewrite(digest, generation, target, batch.getSlice());
    }

    /** Writes what a rewrite keeps of about {@code maxBytes} to {@code batch}. Returns the next key, or null after the last record. */
    static @Nullable ByteString scanLiveRecords(
            Customers customers, Digest digest, ByteString startKey, long maxBytes, ProtoWriter batch) {
        CustomerHeader header = customers.getHeader(digest);
        long watermarkMillis = header.getWatermarkMillis();
        Move purge = Moves.findUndecided(header.getPlacement());
        boolean erasesReadNumbers = purge != null && purge.getErasesReadNumbers();
        RecordStore.ScannedSlice slice = customers.getStore().scanSlice(digest, startKey, 0, maxBytes, record -> {
            if (record.getExpiresAtMillis() == 0 || record.getExpiresAtMillis() > watermarkMillis) {
                copyRecord(record, erasesReadNumbers, batch);
            }
            return true;
        });
        return slice.nextKey();
    }

    @Override
    public RecordStore.Import takeImport() {
        RecordStore.Import records = Objects.requireNonNull(target);
        target = null;
        close();
        return records;
    }

    /** Only the repair of a gap can precede the held commit, which it supersedes. */
    @Override
    public void observe(Change change) {
        close();
    }

    @Override
    public void close() {
        if (target != null) {
            target.discard();
            target = null;
        }
        isOpen = false;
        nextKey = ByteString.EMPTY;
        customers.removeRewrite(digest, this);
    }

    private static void copyRecord(RecordView record, boolean erasesReadNumbers, ProtoWriter batch) {
        SystemRecordKind kind = SystemRecordKind.findKind(record.getKey());
        if (kind == null) {
            record.writeTo(batch, Change.MUTATIONS_FIELD_NUMBER);
            if (record.getExpiresAtMillis() != 0) {
                batch.writeMessage(Change.MUTATIONS_FIELD_NUMBER, Timers.createTimer(record.toMessage()));
            }
        } else if (kind.getPurge() == SystemRecordKind.Purge.REDACTED) {
            batch.writeMessage(
                    Change.MUTATIONS_FIELD_NUMBER,
                    record.toMessage().toBuilder()
                            .setValue(removeReadValues(record.getValue(), erasesReadNumbers))
                            .build());
        } else if (kind.getPurge() == SystemRecordKind.Purge.KEPT) {
            record.writeTo(batch, Change.MUTATIONS_FIELD_NUMBER);
        }
    }

    /** The result still prevents a second execution. The sums of adds stay, so that the retry of a payment gets its answer. */
    private static ByteString removeReadValues(Slice encodedResult, boolean erasesReadNumbers) {
        StoredResult result = encodedResult.parseMessage(StoredResult.parser());
        Response response = Slice.copyOf(result.getResponse()).parseMessage(Response.parser());
        // Releases before 0.4.0 did not set has_get.
        boolean hasReadValue = response.getTransaction().getResultsList().stream()
                .map(OperationResult::getValue)
                .anyMatch(value -> result.getHasGet()
                        ? !value.isEmpty()
                        : !SUM.matcher(value.toString(StandardCharsets.ISO_8859_1))
                                .matches());
        boolean isWithoutGet = result.getHasNoGet() || result.getCommandChecksum() != 0;
        hasReadValue |= erasesReadNumbers && !isWithoutGet && mayHaveGet(response.getTransaction());
        StoredResult.Builder kept = hasReadValue ? result.toBuilder().setResponse(PURGED_RESPONSE) : result.toBuilder();
        if (erasesReadNumbers
                && result.getCommandChecksum() != 0
                && (response.hasTransaction() || response.hasFailure())) {
            // The checksum would confirm a guess of a purged value.
            kept.clearCommandChecksum().setHasNoGet(!result.getHasGet());
        }
        return kept.build().toByteString();
    }

    /** A sum has the version of its transaction. So has the value of a get only after a put, whose result has no value. */
    private static boolean mayHaveGet(TransactionResult transaction) {
        boolean followsPut = false;
        for (OperationResult result : transaction.getResultsList()) {
            boolean isWritten = result.getVersion() == transaction.getVersion();
            if (!result.getValue().isEmpty() && (followsPut || !isWritten)) {
                return true;
            }
            followsPut |= isWritten && result.getValue().isEmpty();
        }
        return false;
    }
}
