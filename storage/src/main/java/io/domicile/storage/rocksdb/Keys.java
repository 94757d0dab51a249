package io.domicile.storage.rocksdb;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The key space. Every key starts with a table byte and a digest. A record's key continues with its generation, its slot
 * and the user's key. A customer's records are in one of two slots, and an import fills the other.
 */
final class Keys {
    /** The slot, then the header. */
    static final byte HEADERS = 'h';

    /** Each record without its key. */
    static final byte RECORDS = 'r';

    /** The customers with unfinished moves. */
    static final byte UNFINISHED_MOVES = 'u';

    /** The record prefix of each import in progress. */
    static final byte IMPORTS = 'i';

    /** The digests that have no header, but whose discarded import may remain in files. */
    static final byte DISCARDED_IMPORTS = 'd';

    /** The generation below which a customer's records await a purge. */
    static final byte PENDING_PURGES = 'p';

    /** Present while removed customers await a purge. */
    static final byte[] PENDING_REMOVAL = {'x'};

    /** The number of the latest flush. */
    static final byte[] FLUSH_NUMBER = {'t'};

    private static final int CUSTOMER_KEY_BYTES = 1 + 2 * Long.BYTES;
    static final int RECORD_PREFIX_BYTES = CUSTOMER_KEY_BYTES + Integer.BYTES + 1;

    private Keys() {}

    static byte[] encodeCustomerKey(byte table, Digest digest) {
        return startKey(CUSTOMER_KEY_BYTES, table, digest).array();
    }

    static byte[] encodeRecordPrefix(Digest digest, int generation, int slot) {
        return startKey(RECORD_PREFIX_BYTES, RECORDS, digest)
                .putInt(generation)
                .put((byte) slot)
                .array();
    }

    static byte[] encodeRecordKey(byte[] prefix, ByteString userKey) {
        byte[] key = Arrays.copyOf(prefix, prefix.length + userKey.size());
        userKey.copyTo(key, prefix.length);
        return key;
    }

    /** Returns the first key after all that start with {@code prefix}, a table byte or a record prefix. */
    static byte[] getPrefixEnd(byte... prefix) {
        byte[] end = prefix.clone();
        end[end.length - 1]++;
        return end;
    }

    /** Returns the first key after {@code key}. */
    static byte[] getSuccessor(byte[] key) {
        return Arrays.copyOf(key, key.length + 1);
    }

    static Digest decodeDigest(byte[] key) {
        ByteBuffer buffer = ByteBuffer.wrap(key).position(1);
        return new Digest(buffer.getLong(), buffer.getLong());
    }

    private static ByteBuffer startKey(int keyBytes, byte table, Digest digest) {
        return ByteBuffer.allocate(keyBytes).put(table).putLong(digest.high()).putLong(digest.low());
    }
}
