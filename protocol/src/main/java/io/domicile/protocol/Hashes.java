package io.domicile.protocol;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Creates the hash functions that every JDK has. */
public final class Hashes {
    private Hashes() {}

    public static MessageDigest createSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks SHA-256", e);
        }
    }
}
