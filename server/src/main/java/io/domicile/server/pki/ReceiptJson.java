package io.domicile.server.pki;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The JSON form of a receipt. Every field but {@code signed} repeats, readably, what the signed bytes say.
 *
 * @param destinationJurisdiction null for an erase
 * @param destinationHome null for an erase; it and both times are null in version 1
 * @param signedBy the node that drove the move
 */
public record ReceiptJson(
        int formatVersion,
        String clusterId,
        String moveId,
        String sourceJurisdiction,
        @Nullable String destinationJurisdiction,
        @Nullable String destinationHome,
        @Nullable String startedAt,
        @Nullable String finishedAt,
        String signedBy,
        List<HolderJson> holders,
        SignedJson signed) {
    public ReceiptJson {
        startedAt = Receipts.normalizeTime(startedAt);
        finishedAt = Receipts.normalizeTime(finishedAt);
    }

    public boolean describesPurge() {
        return sourceJurisdiction.equals(destinationJurisdiction);
    }

    /** Returns a clause that names the holders whose file system may have kept the erased bytes, if there are any. */
    public Optional<String> describeRemainingBytes() {
        List<String> nodes = holders.stream()
                .filter(holder -> Objects.equals(holder.overwritten(), false))
                .map(holder -> holder.node() + " (" + holder.fileSystem() + ")")
                .toList();
        return nodes.isEmpty()
                ? Optional.empty()
                : Optional.of("the bytes were not overwritten on " + String.join(", ", nodes));
    }

    /**
     * A disk that held the customer.
     *
     * @param diskId 16 hexadecimal digits
     * @param retired an operator attested that the disk was destroyed
     * @param erasedAt the time of the holder's statement, in RFC 3339 format; null if the disk is retired
     * @param overwritten whether {@code fileSystem} overwrites in place; null if retired, and in a version 1 statement
     * @param backup true if {@code node} is a backup agent, and otherwise null
     */
    public record HolderJson(
            String node,
            String diskId,
            boolean retired,
            @Nullable String erasedAt,
            @Nullable Boolean overwritten,
            @Nullable String fileSystem,
            @Nullable Boolean backup) {
        public HolderJson {
            erasedAt = Receipts.normalizeTime(erasedAt);
        }
    }

    /** The encoded receipt with all statements, its SHA256withECDSA signature and the signer's DER certificate. */
    public record SignedJson(String bodyBase64, String signatureBase64, String certificateBase64) {}
}
