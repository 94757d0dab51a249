package io.domicile.core.customer;

import com.google.protobuf.ByteString;
import io.domicile.protocol.IdempotencyKeys;
import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.RequestIdView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.StoredResult;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Builds the {@link SystemKeys} of stored results in a reusable buffer. A key is valid until the next call. */
public final class ResultKeys {
    private static final int PREFIX_BYTES = 2;
    private static final Set<SystemRecordKind> RESULT_KINDS =
            EnumSet.of(SystemRecordKind.KEYED_RESULT, SystemRecordKind.REQUEST_ID_RESULT, SystemRecordKind.SLOT_RESULT);

    /** A marker is an idempotency key that no caller can guess. It sorts first, so a descending salvage reaches it last. */
    private static final ByteString MARKER_PREFIX = SystemKeys.FIRST_RESULT.concat(ByteString.copyFrom(new byte[4]));

    private final byte[] bytes =
            new byte[PREFIX_BYTES + 1 + IdempotencyKeys.computeMaxSpellingBytes(Limits.MAX_IDEMPOTENCY_KEY_BYTES)];
    private final ByteBuffer buffer = ByteBuffer.wrap(bytes);
    private final Slice key = new Slice();
    private int usedBytes;

    public static boolean isResultKey(Slice key) {
        return SystemRecordKind.matchesKey(key, RESULT_KINDS::contains);
    }

    /** Returns whether {@code record} is the result of a caller's idempotency key. */
    public static boolean isKeyedResult(StoredRecord record) {
        return record.getKey().startsWith(SystemKeys.FIRST_RESULT) && !isMarker(record);
    }

    /** Returns the idempotency key of a {@code result} that {@link #isKeyedResult} accepts. */
    public static ByteString getIdempotencyKey(StoredRecord result) {
        return result.getKey().substring(PREFIX_BYTES);
    }

    /** Returns whether {@code result} can be in the namespace of role {@code operator}. A binary key can have the same first byte. */
    static boolean hasOperatorPrefix(StoredRecord result) {
        return getIdempotencyKey(result).startsWith(SystemKeys.FIRST_RESULT.substring(0, 1));
    }

    /** A binary idempotency key can have the prefix and the size of a marker, but its result has a response. */
    public static boolean isMarker(StoredRecord record) {
        return record.getKey().size() == MARKER_PREFIX.size() + Limits.KEY_DIGEST_BYTES
                && record.getKey().startsWith(MARKER_PREFIX)
                && Slice.copyOf(record.getValue())
                        .parseMessage(StoredResult.parser())
                        .getResponse()
                        .isEmpty();
    }

    /** Returns the key of the record for {@code TransactionPart.marker}. */
    public static Slice encodeMarker(ByteString marker) {
        return Slice.copyOf(MARKER_PREFIX.concat(marker));
    }

    public Slice encodeRequestId(RequestIdView id) {
        buffer.position(PREFIX_BYTES);
        if (id.getSlot() != 0) {
            buffer.putLong(id.getClientId()).putInt(id.getSlot());
        } else {
            buffer.putLong(id.getCreatedAtMillis()).putLong(id.getClientId()).putLong(id.getCounter());
        }
        return finishKey(
                id.getSlot() != 0 ? SystemRecordKind.SLOT_RESULT : SystemRecordKind.REQUEST_ID_RESULT,
                buffer.position());
    }

    /** The keys of commands that role {@code operator} may send have a namespace of their own, because that role sees no contents. */
    public Slice encodeIdempotencyKey(Slice idempotencyKey, boolean isForOperators) {
        int offset = beginIdempotencyKey(isForOperators);
        idempotencyKey.copyTo(bytes, offset);
        return finishKey(SystemRecordKind.KEYED_RESULT, offset + idempotencyKey.getLength());
    }

    /** Returns null if {@code idempotencyKey} has only one spelling. */
    public @Nullable Slice encodeOtherSpelling(Slice idempotencyKey, boolean isForOperators) {
        int offset = beginIdempotencyKey(isForOperators);
        usedBytes = Math.max(usedBytes, offset + IdempotencyKeys.computeMaxSpellingBytes(idempotencyKey.getLength()));
        int spellingBytes = IdempotencyKeys.writeOtherSpelling(
                idempotencyKey.getArray(), idempotencyKey.getOffset(), idempotencyKey.getEndOffset(), bytes, offset);
        return spellingBytes < 0 ? null : finishKey(SystemRecordKind.KEYED_RESULT, offset + spellingBytes);
    }

    /** Zeroes the buffer. */
    public void clear() {
        Arrays.fill(bytes, 0, usedBytes, (byte) 0);
        usedBytes = 0;
    }

    /** Returns the offset of the key. No UTF-8 key starts with the byte of the operators' namespace. */
    private int beginIdempotencyKey(boolean isForOperators) {
        bytes[PREFIX_BYTES] = SystemKeys.PREFIX;
        return PREFIX_BYTES + (isForOperators ? 1 : 0);
    }

    private Slice finishKey(SystemRecordKind kind, int keyBytes) {
        bytes[0] = SystemKeys.PREFIX;
        bytes[1] = kind.getCode();
        usedBytes = Math.max(usedBytes, keyBytes);
        return key.wrap(bytes, 0, keyBytes);
    }
}
