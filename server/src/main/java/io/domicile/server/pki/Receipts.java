package io.domicile.server.pki;

import static io.domicile.server.pki.CertificateAuthority.getSubjectAttribute;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.domicile.client.SignedReceipt;
import io.domicile.protocol.Role;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.CertificateState;
import io.domicile.protocol.wire.ErasureStatement;
import io.domicile.protocol.wire.Receipt;
import io.domicile.protocol.wire.ReceiptHolder;
import io.domicile.protocol.wire.ReleaseStatement;
import io.domicile.protocol.wire.Signed;
import io.domicile.server.json.InvalidJsonException;
import io.domicile.server.json.StrictJson;
import io.domicile.server.pki.ReceiptJson.HolderJson;
import io.domicile.server.pki.ReceiptJson.SignedJson;
import io.domicile.transport.TlsContexts;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Base64;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.jspecify.annotations.Nullable;

/** Converts erasure receipts to and from JSON, and verifies them offline. Failures are InvalidReceiptExceptions. */
public final class Receipts {
    /** The newest version of receipts and statements. A receipt can hold statements of an older one. */
    private static final int FORMAT_VERSION = 2;

    /** A move finishes only while a quorum runs, and each running holder signs. So one key cannot make a receipt. */
    private static final int MIN_SIGNING_REGION_COUNT = Topology.REGION_COUNT / 2 + 1;

    private Receipts() {}

    public static ReceiptJson convertToJson(SignedReceipt receipt) {
        return convertToJson(receipt.toMessage());
    }

    /** Returns the JSON form of a signed {@link Receipt}, without verifying it. */
    public static ReceiptJson convertToJson(Signed signed) {
        Receipt receipt = parseBody(Receipt.parser(), signed);
        return new ReceiptJson(
                receipt.getFormatVersion(),
                receipt.getClusterId(),
                receipt.getMoveId(),
                receipt.getSourceJurisdiction(),
                convertEmptyToNull(receipt.getDestinationJurisdiction()),
                convertEmptyToNull(receipt.getDestinationHome()),
                formatTime(receipt.getStartedAtMillis()),
                formatTime(receipt.getFinishedAtMillis()),
                getSubjectAttribute(parseCertificate(signed), BCStyle.CN),
                receipt.getHoldersList().stream().map(Receipts::convertHolder).toList(),
                new SignedJson(
                        encodeBase64(signed.getBody()),
                        encodeBase64(signed.getSignature()),
                        encodeBase64(signed.getCertificate())));
    }

    /** Returns the time in RFC 3339 format, or null for 0. */
    public static @Nullable String formatTime(long millis) {
        return millis == 0 ? null : Instant.ofEpochMilli(millis).toString();
    }

    /**
     * Returns {@code time} as {@link #formatTime} writes it, since clients store a time with other fraction digits,
     * offsets and separators. Any other text is returned unchanged, and then fails the verification.
     */
    static @Nullable String normalizeTime(@Nullable String time) {
        try {
            return time == null
                    ? null
                    : OffsetDateTime.parse(time.replace(' ', 'T')).toInstant().toString();
        } catch (DateTimeParseException notATime) {
            return time;
        }
    }

    /** Parses a receipt file, without verifying it. */
    public static ReceiptJson parseJson(byte[] json) {
        try {
            return StrictJson.parse(json, ReceiptJson.class);
        } catch (InvalidJsonException e) {
            throw new InvalidReceiptException("the receipt is malformed: " + e.getMessage(), e);
        }
    }

    /** Verifies a receipt whose certificates all come from one authority. */
    public static void verifyReceipt(ReceiptJson json, X509Certificate authority) {
        verifyReceipt(json, List.of(authority));
    }

    /**
     * Verifies that a node of the source jurisdiction signed the receipt, that the readable fields are the signed
     * ones, and that every holder either signed a statement for this move or is retired.
     *
     * @param authorities only the source jurisdiction's count; a receipt from the time of a replacement needs the old
     *     and the new
     */
    public static void verifyReceipt(ReceiptJson json, List<X509Certificate> authorities) {
        Signed signed = Signed.newBuilder()
                .setBody(decodeBase64(json.signed().bodyBase64()))
                .setSignature(decodeBase64(json.signed().signatureBase64()))
                .setCertificate(decodeBase64(json.signed().certificateBase64()))
                .build();
        Receipt receipt = parseBody(Receipt.parser(), signed);
        List<X509Certificate> sourceAuthorities = authorities.stream()
                .filter(authority -> CertificateAuthority.isAuthorityOf(
                        authority, receipt.getClusterId(), receipt.getSourceJurisdiction()))
                .toList();
        require(
                !sourceAuthorities.isEmpty(),
                "the authority is not that of the receipt's cluster and source jurisdiction");
        X509Certificate signer = verifySignature("the receipt", signed, Role.NODE, sourceAuthorities);
        requireKnownVersion("the receipt", receipt.getFormatVersion());
        if (receipt.getFormatVersion() > 1) {
            requireValidAt("the receipt", signer, receipt.getFinishedAtMillis());
        }
        require(convertToJson(signed).equals(json), "the readable fields differ from the signed bytes");
        verifyHolders(receipt, sourceAuthorities);
    }

    /**
     * A partition has a replica in each region, so a receipt that accounts for fewer regions lacks a holder. While
     * replicas move it has more holders, and a disk that got the partition back is listed once per replica.
     */
    private static void verifyHolders(Receipt receipt, List<X509Certificate> authorities) {
        Set<String> signingRegions = new HashSet<>();
        Set<String> signingNodes = new HashSet<>();
        Set<String> retiredNodes = new HashSet<>();
        for (ReceiptHolder holder : receipt.getHoldersList()) {
            String name = "holder " + holder.getNode();
            require(
                    holder.getRetired() != (holder.hasStatement() || holder.hasRelease())
                            && !(holder.hasStatement() && holder.hasRelease()),
                    name + " must either have a statement or be retired");
            if (holder.getBackup()) {
                if (!holder.getRetired()) {
                    verifyStatement(receipt, holder, authorities);
                }
            } else if (holder.getRetired()) {
                retiredNodes.add(holder.getNode());
            } else if (holder.hasRelease()) {
                // The partition had left this disk, so the disk accounts for no region.
                verifyStatement(receipt, holder, authorities);
            } else {
                signingRegions.add(getSubjectAttribute(verifyStatement(receipt, holder, authorities), BCStyle.L));
                signingNodes.add(holder.getNode());
            }
        }
        retiredNodes.removeAll(signingNodes);
        int regionCount = signingRegions.size() + retiredNodes.size();
        require(
                regionCount >= Topology.REGION_COUNT,
                "a holder is missing: the receipt accounts for " + regionCount + " of " + Topology.REGION_COUNT
                        + " regions");
        require(
                signingRegions.size() >= MIN_SIGNING_REGION_COUNT,
                "the receipt has statements from %d of %d regions, and needs at least %d"
                        .formatted(signingRegions.size(), Topology.REGION_COUNT, MIN_SIGNING_REGION_COUNT));
    }

    private static X509Certificate verifyStatement(
            Receipt receipt, ReceiptHolder holder, List<X509Certificate> authorities) {
        String name = "the statement of holder " + holder.getNode();
        X509Certificate signer = verifySignature(
                name,
                holder.hasRelease() ? holder.getRelease() : holder.getStatement(),
                holder.getBackup() ? Role.BACKUP : Role.NODE,
                authorities);
        ErasureStatement statement = parseStatement(holder);
        requireKnownVersion(name, statement.getFormatVersion());
        require(statement.getClusterId().equals(receipt.getClusterId()), name + " is for another cluster");
        require(
                holder.hasRelease() || statement.getMoveId().equals(receipt.getMoveId()),
                name + " is for another move");
        require(statement.getNode().equals(holder.getNode()), name + " is for another node");
        require(statement.getDiskId() == holder.getDiskId(), name + " is for another disk");
        require(getSubjectAttribute(signer, BCStyle.CN).equals(holder.getNode()), name + " is signed by another node");
        requireValidAt(name, signer, statement.getErasedAtMillis());
        return signer;
    }

    /** The signed time counts, so that a receipt stays valid after the certificate has expired. */
    private static void requireValidAt(String name, X509Certificate signer, long wallMillis) {
        require(
                Credential.getCertificateState(signer, wallMillis) == CertificateState.CERTIFICATE_STATE_VALID,
                name + " is dated outside the validity of its certificate");
    }

    private static void requireKnownVersion(String name, int version) {
        require(
                version >= 1 && version <= FORMAT_VERSION,
                name + " has format_version " + version + "; the supported versions are 1 to " + FORMAT_VERSION);
    }

    private static X509Certificate verifySignature(
            String name, Signed signed, Role role, List<X509Certificate> authorities) {
        X509Certificate signer = parseCertificate(signed);
        require(
                authorities.stream().anyMatch(authority -> TlsContexts.isSignedBy(signer, authority)),
                name + " has a certificate that was not issued by "
                        + authorities.stream()
                                .map(X509Certificate::getSubjectX500Principal)
                                .distinct()
                                .toList());
        require(
                getSubjectAttribute(signer, BCStyle.OU).equals(role.getRoleName()),
                name + " is not signed by a " + role.getRoleName());
        require(Credential.hasValidSignature(signed, signer), name + " does not match its signature");
        return signer;
    }

    private static HolderJson convertHolder(ReceiptHolder holder) {
        ErasureStatement statement = parseStatement(holder);
        return new HolderJson(
                holder.getNode(),
                HexFormat.of().toHexDigits(holder.getDiskId()),
                holder.getRetired(),
                formatTime(statement.getErasedAtMillis()),
                statement.hasVolume() ? Boolean.valueOf(statement.getVolume().getOverwritesInPlace()) : null,
                convertEmptyToNull(statement.getVolume().getFileSystem()),
                holder.getBackup() ? Boolean.TRUE : null);
    }

    /** A release becomes a statement without a move id. The statement of a retired disk has no field. */
    private static ErasureStatement parseStatement(ReceiptHolder holder) {
        if (!holder.hasRelease()) {
            return parseBody(ErasureStatement.parser(), holder.getStatement());
        }
        ReleaseStatement release = parseBody(ReleaseStatement.parser(), holder.getRelease());
        return ErasureStatement.newBuilder()
                .setFormatVersion(release.getFormatVersion())
                .setClusterId(release.getClusterId())
                .setNode(release.getNode())
                .setDiskId(release.getDiskId())
                .setErasedAtMillis(release.getErasedAtMillis())
                .setVolume(release.getVolume())
                .build();
    }

    private static @Nullable String convertEmptyToNull(String text) {
        return text.isEmpty() ? null : text;
    }

    private static <T> T parseBody(Parser<T> parser, Signed signed) {
        try {
            return parser.parseFrom(signed.getBody());
        } catch (InvalidProtocolBufferException e) {
            throw new InvalidReceiptException("a signed body in the receipt is malformed", e);
        }
    }

    private static X509Certificate parseCertificate(Signed signed) {
        try {
            X509Certificate certificate =
                    PemFiles.decodeCertificate(signed.getCertificate().toByteArray());
            require(
                    ByteString.copyFrom(certificate.getEncoded()).equals(signed.getCertificate()),
                    "a certificate in the receipt is not in DER format");
            return certificate;
        } catch (CertificateException e) {
            throw new InvalidReceiptException("a certificate in the receipt is malformed", e);
        }
    }

    private static String encodeBase64(ByteString bytes) {
        return Base64.getEncoder().encodeToString(bytes.toByteArray());
    }

    private static ByteString decodeBase64(String text) {
        try {
            return ByteString.copyFrom(Base64.getDecoder().decode(text));
        } catch (IllegalArgumentException e) {
            throw new InvalidReceiptException("a field of 'signed' is not valid base64", e);
        }
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new InvalidReceiptException(message);
        }
    }
}
