package io.domicile.core.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.domicile.core.customer.SystemKeys;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.ChangeEvent;
import io.domicile.protocol.wire.StoredRecord;
import java.nio.ByteBuffer;

/**
 * The format of a customer's history in the store. Each mutation is a record of its own, a <em>version</em>, whose key is the
 * <em>prefix</em> of the mutated key and the inverted {@link Stamp}. So the versions of a key are adjacent, the newest comes first,
 * and storing one twice has no effect. Each write also has a version under {@link #WRITES}.
 */
final class Versions {
    /** The key of the {@code BackupChains}. */
    static final ByteString CHAINS = ByteString.copyFrom(new byte[] {'b'});

    /** The prefix of the versions that have a write's customer version, and the decision time of its transaction if any. */
    static final ByteString WRITES = ByteString.copyFrom(new byte[] {'c', 0, 0});

    static final ByteString FIRST_RECORD = ByteString.copyFrom(new byte[] {'r'});
    static final ByteString FIRST_SYSTEM_RECORD = FIRST_RECORD.concat(SystemKeys.FIRST);
    static final ByteString END = ByteString.copyFrom(new byte[] {'s'});

    private static final int STAMP_BYTES = Short.BYTES + Long.BYTES;

    /** Two zeros end a prefix, and this byte follows each zero of the key. Prefixes therefore have the order of the keys. */
    private static final byte ESCAPE = (byte) 0xFF;

    private static final int TERMINATOR_BYTES = 2;

    /** The prefix of the versions of {@link SystemKeys#RESTORES}. */
    static final ByteString RESTORES = createPrefix(SystemKeys.RESTORES);

    /** The prefix of the versions of {@link SystemKeys#HOLDS}. */
    static final ByteString HOLDS = createPrefix(SystemKeys.HOLDS);

    private Versions() {}

    private static ByteString createPrefix(ByteString key) {
        StoredRecord mutation = StoredRecord.newBuilder().setKey(key).build();
        return getPrefix(
                Slice.copyOf(encodeMutation(mutation, 0, new Stamp(0, 0)).getKey()));
    }

    /** {@code version} is that of the mutated record. */
    static StoredRecord encodeMutation(StoredRecord mutation, long version, Stamp stamp) {
        ByteString key = mutation.getKey();
        ByteBuffer encoded = ByteBuffer.allocate(1 + 2 * key.size() + TERMINATOR_BYTES + STAMP_BYTES)
                .put(FIRST_RECORD.byteAt(0));
        for (int index = 0; index < key.size(); index++) {
            encoded.put(key.byteAt(index));
            if (key.byteAt(index) == 0) {
                encoded.put(ESCAPE);
            }
        }
        return mutation.toBuilder()
                .setKey(finishKey(encoded.putShort((short) 0), stamp))
                .setVersion((version << 1) | (mutation.getDeleted() ? 1 : 0))
                .clearDeleted()
                .build();
    }

    /** The inverse of {@link #encodeMutation}. */
    static StoredRecord decodeMutation(RecordView version) {
        Slice encoded = version.getKey();
        ByteBuffer key = ByteBuffer.allocate(encoded.getLength());
        int endIndex = encoded.getLength() - STAMP_BYTES - TERMINATOR_BYTES;
        for (int index = 1; index < endIndex; index += encoded.getByte(index) == 0 ? 2 : 1) {
            key.put(encoded.getByte(index));
        }
        return version.toMessage().toBuilder()
                .setKey(UnsafeByteOperations.unsafeWrap(key.array(), 0, key.position()))
                .setVersion(version.getVersion() >>> 1)
                .build();
    }

    static boolean isDeletion(RecordView version) {
        return (version.getVersion() & 1) != 0;
    }

    /** A part that only stores an idempotency key counts, and so does a restore that changes no record. */
    static boolean isWrite(ChangeEvent change) {
        return change.hasCommittedPart()
                || change.getMutationsList().stream()
                        .map(StoredRecord::getKey)
                        .anyMatch(key -> !SystemKeys.isSystemKey(key) || key.equals(SystemKeys.RESTORES));
    }

    static StoredRecord encodeWrite(ChangeEvent change, Stamp stamp) {
        StoredRecord.Builder write =
                StoredRecord.newBuilder().setKey(createKey(WRITES, stamp)).setVersion(change.getVersion() << 1);
        return (change.hasCommittedPart()
                        ? write.setValue(ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES)
                                .putLong(0, change.getCommittedPart().getDecisionTime())))
                        : write)
                .build();
    }

    static long getCustomerVersion(StoredRecord write) {
        return write.getVersion() >>> 1;
    }

    /** Returns the earliest cut that includes {@code write}. */
    static long getEffectiveTime(StoredRecord write) {
        return write.getValue().isEmpty()
                ? getStamp(write).time()
                : write.getValue().asReadOnlyByteBuffer().getLong();
    }

    static ByteString createKey(ByteString prefix, Stamp stamp) {
        ByteBuffer key = ByteBuffer.allocate(prefix.size() + STAMP_BYTES);
        prefix.copyTo(key);
        return finishKey(key, stamp);
    }

    static Stamp getStamp(StoredRecord version) {
        return getStamp(Slice.copyOf(version.getKey()));
    }

    static Stamp getStamp(Slice key) {
        ByteBuffer fields = ByteBuffer.wrap(key.getArray(), key.getEndOffset() - STAMP_BYTES, STAMP_BYTES);
        return new Stamp(Short.MAX_VALUE - fields.getShort(), Long.MAX_VALUE - fields.getLong());
    }

    static ByteString getPrefix(Slice key) {
        return ByteString.copyFrom(key.getArray(), key.getOffset(), key.getLength() - STAMP_BYTES);
    }

    /** Returns whether both keys are those of versions of one record. */
    static boolean haveSameRecordPrefix(ByteString key, ByteString otherKey) {
        return key.startsWith(FIRST_RECORD)
                && otherKey.startsWith(FIRST_RECORD)
                && getPrefix(Slice.copyOf(key)).equals(getPrefix(Slice.copyOf(otherKey)));
    }

    /** Returns a key that follows all versions of {@code prefix}, and precedes those of every later prefix. */
    static ByteString skipVersions(ByteString prefix) {
        byte[] key = prefix.toByteArray();
        key[key.length - 1]++;
        return UnsafeByteOperations.unsafeWrap(key);
    }

    static boolean isBefore(ByteString key, ByteString otherKey) {
        return ByteString.unsignedLexicographicalComparator().compare(key, otherKey) < 0;
    }

    private static ByteString finishKey(ByteBuffer key, Stamp stamp) {
        key.putShort((short) (Short.MAX_VALUE - stamp.incarnation())).putLong(Long.MAX_VALUE - stamp.time());
        return UnsafeByteOperations.unsafeWrap(key.array(), 0, key.position());
    }
}
