package io.domicile.server.pki;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The JSON form of a receipt. Every field but {@code signed} repeats, readably, what the signed bytes say.
 *
 * @param destinationJurisdiction null for an erase
 * @param signedBy the node that drove the move
 */
public record ReceiptJson(
        int formatVersion,
        String clusterId,
        String moveId,
        String sourceJurisdiction,
        @Nullable String destinationJurisdiction,
        String signedBy,
        List<HolderJson> holders,
        SignedJson signed) {
    /**
     * A disk that held the customer.
     *
     * @param diskId 16 hexadecimal digits
     * @param retired an operator attested that the disk was destroyed
     * @param erasedAt the time of the holder's statement, in RFC 3339 format; null if the disk is retired
     */
    public record HolderJson(
            String node,
            String diskId,
            boolean retired,
            @Nullable String erasedAt) {}

    /** The encoded receipt with all statements, its SHA256withECDSA signature and the signer's DER certificate. */
    public record SignedJson(String bodyBase64, String signatureBase64, String certificateBase64) {}
}
