package io.domicile.core.transaction;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.customer.SystemRecordKind;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.TransactionId;
import java.nio.ByteBuffer;

/** The {@link SystemKeys} of transactions across customers. */
public final class TransactionKeys {
    public static final ByteString INTENT = SystemKeys.INTENT;

    static final ByteString DECISION_PREFIX = SystemRecordKind.DECISION.getPrefix();
    static final ByteString DECISION_END = SystemRecordKind.DECISION.computeEndKey();

    /** Decision time 0 is the key of the link horizon. */
    public static final ByteString LINK_PREFIX = SystemRecordKind.LINK.getPrefix();

    public static final ByteString LINK_END = SystemRecordKind.LINK.computeEndKey();

    private static final int PREFIX_BYTES = 2;

    private TransactionKeys() {}

    static Slice encodeDecisionKey(TransactionId id) {
        ByteBuffer key = ByteBuffer.allocate(PREFIX_BYTES + 2 * Long.BYTES + Short.BYTES);
        DECISION_PREFIX.copyTo(key);
        key.putLong(id.getStartTime()).putLong(id.getNonce()).putShort((short) id.getIncarnation());
        return new Slice().wrap(key.array());
    }

    static TransactionId decodeDecisionKey(Slice key) {
        ByteBuffer fields = skipPrefix(key);
        return TransactionId.newBuilder()
                .setStartTime(fields.getLong())
                .setNonce(fields.getLong())
                .setIncarnation(fields.getShort())
                .build();
    }

    /** The decision times of one customer's transactions increase, because it takes part in one at a time. */
    public static Slice encodeLinkKey(long decisionTime) {
        ByteBuffer key = ByteBuffer.allocate(PREFIX_BYTES + Long.BYTES);
        LINK_PREFIX.copyTo(key);
        return new Slice().wrap(key.putLong(decisionTime).array());
    }

    public static long decodeLinkKey(Slice key) {
        return skipPrefix(key).getLong();
    }

    private static ByteBuffer skipPrefix(Slice key) {
        return ByteBuffer.wrap(key.getArray(), key.getOffset() + PREFIX_BYTES, key.getLength() - PREFIX_BYTES);
    }
}
