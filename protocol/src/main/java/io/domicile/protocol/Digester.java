package io.domicile.protocol;

import com.google.protobuf.ByteString;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Computes customer digests: HMAC-SHA-256 under the cluster secret, truncated. Not thread-safe. */
public final class Digester {
    private static final String ALGORITHM = "HmacSHA256";
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    /** No UTF-8 text contains this byte. */
    private static final byte KEY_SEPARATOR = (byte) 0xFF;

    private final SecretKeySpec secretKey;
    private final Mac mac;

    public Digester(byte[] clusterSecret) {
        this(new SecretKeySpec(clusterSecret, ALGORITHM));
    }

    private Digester(SecretKeySpec secretKey) {
        this.secretKey = secretKey;
        try {
            mac = Mac.getInstance(ALGORITHM);
            mac.init(secretKey);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK lacks " + ALGORITHM, e);
        }
    }

    /** Returns an instance for another thread. Any thread may call this method. */
    public Digester createCopy() {
        return new Digester(secretKey);
    }

    /** Identifies {@code clusterSecret} without revealing it. The hashed text is no valid customer id. */
    public static String computeFingerprint(byte[] clusterSecret) {
        return new Digester(clusterSecret).computeDigest("fingerprint").toString();
    }

    public Digest computeDigest(String customerId) {
        byte[] hash = mac.doFinal(customerId.getBytes(StandardCharsets.UTF_8));
        return new Digest((long) LONGS.get(hash, 0), (long) LONGS.get(hash, Long.BYTES));
    }

    /** Returns a digest of one customer's idempotency key, which is equal for both spellings of the key. */
    public ByteString computeKeyDigest(String customerId, ByteString idempotencyKey) {
        mac.update(customerId.getBytes(StandardCharsets.UTF_8));
        mac.update(KEY_SEPARATOR);
        // The JDK would copy a buffer into an array that it keeps.
        mac.update(IdempotencyKeys.getBareKey(idempotencyKey).toByteArray());
        return ByteString.copyFrom(mac.doFinal(), 0, Limits.KEY_DIGEST_BYTES);
    }

    /** Returns a digest of the encoded commands of several customers. */
    public ByteString computeCommandDigest(byte[] commands) {
        mac.update(KEY_SEPARATOR);
        return ByteString.copyFrom(mac.doFinal(commands), 0, Limits.KEY_DIGEST_BYTES);
    }

    /** Returns the digest of a customer who is named by id or, as in logs and reports, by digest. */
    public Digest resolveDigest(String idOrDigest) {
        return Digest.isHex(idOrDigest) ? Digest.parseHex(idOrDigest) : computeDigest(idOrDigest);
    }
}
