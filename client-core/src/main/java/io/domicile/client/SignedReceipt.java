package io.domicile.client;

import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.protocol.wire.Signed;
import java.util.Base64;

/**
 * The receipt of a move or an erasure. It holds no contents, and any JSON library can serialize it.
 *
 * @param base64 the bytes that {@code domicile receipt verify} checks
 */
public record SignedReceipt(String base64) {
    /** Like {@link #toMessage}, it needs artifact {@code domicile-client-core}. */
    public static SignedReceipt of(Signed message) {
        return new SignedReceipt(Base64.getEncoder().encodeToString(message.toByteArray()));
    }

    public byte[] toByteArray() {
        return Base64.getDecoder().decode(base64);
    }

    /** Decodes the bytes, or throws {@link IllegalArgumentException} if they are malformed. */
    public Signed toMessage() {
        try {
            return Signed.parseFrom(toByteArray());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("base64 does not encode a signed receipt", e);
        }
    }
}
