package io.domicile.transport;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.interfaces.ECKey;
import java.security.interfaces.RSAKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Arrays;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads private keys in the PEM forms of common tools. Bouncy Castle would add 0.3 s and 8 MB to every client. */
public final class KeyFiles {
    private static final Pattern KEY_BLOCK = Pattern.compile("-----BEGIN (EC |RSA |)PRIVATE KEY-----([^-]+)-----END");
    private static final int SEQUENCE_TAG = 0x30;
    private static final int OCTET_STRING_TAG = 0x04;
    private static final byte[] VERSION_ZERO = {0x02, 0x01, 0x00};

    private KeyFiles() {}

    /** Returns the first unencrypted PKCS#8, SEC1 or PKCS#1 key of {@code file}, of the algorithm of {@code publicKey}. */
    public static PrivateKey readPrivateKey(Path file, PublicKey publicKey) throws IOException {
        Matcher block = KEY_BLOCK.matcher(Files.readString(file, StandardCharsets.ISO_8859_1));
        if (!block.find()) {
            throw new IOException(
                    file
                            + " does not hold an unencrypted PKCS#8 key, nor one in SEC1 or PKCS#1; convert it to PEM with 'openssl pkey -in FILE'");
        }
        try {
            byte[] key = Base64.getMimeDecoder().decode(block.group(2));
            return KeyFactory.getInstance(publicKey.getAlgorithm())
                    .generatePrivate(
                            new PKCS8EncodedKeySpec(block.group(1).isEmpty() ? key : wrapInPkcs8(key, publicKey)));
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new IOException(
                    file + " does not hold a valid key of the certificate's algorithm, " + publicKey.getAlgorithm(), e);
        }
    }

    /** Returns whether {@code key} is the private key of {@code publicKey}. */
    public static boolean isKeyPair(PrivateKey key, PublicKey publicKey) {
        if (key instanceof RSAKey rsaKey && publicKey instanceof RSAKey rsaPublicKey) {
            return rsaKey.getModulus().equals(rsaPublicKey.getModulus());
        }
        try {
            Signature signature = Signature.getInstance(key instanceof ECKey ? "SHA256withECDSA" : key.getAlgorithm());
            signature.initSign(key);
            signature.update((byte) 0);
            byte[] signed = signature.sign();
            signature.initVerify(publicKey);
            signature.update((byte) 0);
            return signature.verify(signed);
        } catch (GeneralSecurityException otherParameters) {
            return false;
        }
    }

    /** PKCS#8 adds a version and an algorithm identifier, which is the first element of the encoded public key. */
    private static byte[] wrapInPkcs8(byte[] key, PublicKey publicKey) {
        byte[] encoded = publicKey.getEncoded();
        int offset = 2 + (encoded[1] < 0 ? encoded[1] & 0x7F : 0);
        byte[] algorithm = Arrays.copyOfRange(encoded, offset, offset + 2 + encoded[offset + 1]);
        return encodeDer(SEQUENCE_TAG, VERSION_ZERO, algorithm, encodeDer(OCTET_STRING_TAG, key));
    }

    private static byte[] encodeDer(int tag, byte[]... parts) {
        int length = Arrays.stream(parts).mapToInt(part -> part.length).sum();
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.write(tag);
        if (length > 0xFF) {
            output.write(0x82);
            output.write(length >> 8);
        } else if (length > 0x7F) {
            output.write(0x81);
        }
        output.write(length);
        Arrays.stream(parts).forEach(output::writeBytes);
        return output.toByteArray();
    }
}
