package io.domicile.core.result;

import io.domicile.protocol.Requests;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StartMove;
import io.domicile.protocol.wire.StoredResult;
import java.security.DigestException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** Decides whether a stored result belongs to the command of a request: by a fingerprint for an idempotency key, and by a checksum for a request id. */
final class CommandMatcher {
    private static final int FINGERPRINT_BYTES = 16;
    private static final int SHA256_BYTES = 32;

    /** The highest bit of a varint of four bytes. */
    private static final int TRANSACTION_CHECKSUM_BIT = 1 << 27;

    private final MessageDigest sha256;
    private final byte[] commandHash = new byte[SHA256_BYTES];
    private final Slice fingerprint = new Slice().wrap(commandHash, 0, FINGERPRINT_BYTES);
    private final CRC32C checksum = new CRC32C();

    CommandMatcher() {
        try {
            sha256 = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks SHA-256", e);
        }
    }

    boolean matchesKeyedResult(StoredResult result, Response.Builder response, RequestView request) {
        return hasSameCommand(result, response, request) && hasSameJurisdiction(result, response, request);
    }

    /** Returns the fingerprint of {@code request}, which is valid until the next call. */
    Slice computeKeyFingerprint(RequestView request) {
        return computeFingerprint(request, getKeyedCommand(request));
    }

    void clear() {
        Arrays.fill(commandHash, (byte) 0);
    }

    /** A result of release 0.4.0 has no checksum. Only a transaction may get records from it. */
    boolean matchesRequestIdResult(StoredResult result, Response.Builder response, RequestView request) {
        return result.getCommandChecksum() != 0
                ? result.getCommandChecksum() == computeChecksum(request)
                : request.hasTransaction() || !response.hasTransaction();
    }

    /**
     * Returns the field number of the command, or for a transaction a checksum above all of those. So a caller who may send no
     * transaction cannot craft a collision with one.
     */
    int computeChecksum(RequestView request) {
        if (!request.hasTransaction()) {
            return request.getCommandCase().getNumber();
        }
        Slice command = request.getEncodedCommand();
        checksum.reset();
        checksum.update(command.getArray(), command.getOffset(), command.getLength());
        return TRANSACTION_CHECKSUM_BIT | (int) (checksum.getValue() % TRANSACTION_CHECKSUM_BIT);
    }

    /** An epoch query stands for the same command without an epoch. A purge names the jurisdiction to which it is sent. */
    private boolean hasSameCommand(StoredResult result, Response.Builder response, RequestView request) {
        Slice command = getKeyedCommand(request);
        if (request.getCommandCase() == Request.CommandCase.START_MOVE) {
            StartMove.Builder move = request.toMessage().getStartMove().toBuilder();
            if (isEpochQuery(request)) {
                move.clearExpectedEpoch();
            }
            if (move.getPurge() && response.getMove().getPurge()) {
                move.setDestinationJurisdiction(response.getMove().getDestinationJurisdiction());
            }
            command = Slice.copyOf(move.build().toByteString());
        } else if (isEpochQuery(request)) {
            command = Slice.copyOf(Requests.normalizeRehome(request.toMessage()).toBuilder()
                    .clearExpectedEpoch()
                    .build()
                    .toByteString());
        } else if (request.getCommandCase() == Request.CommandCase.REHOME
                && request.toMessage().getRehome().getHome() >= Topology.REGION_COUNT) {
            command = Slice.copyOf(Requests.normalizeRehome(request.toMessage()).toByteString());
        }
        return result.getFingerprint()
                .equals(computeFingerprint(request, command).toByteString());
    }

    /** The command of a re-home has only the index of the region, which every jurisdiction has. */
    private static boolean hasSameJurisdiction(StoredResult result, Response.Builder response, RequestView request) {
        if (request.getCommandCase() != Request.CommandCase.REHOME) {
            return true;
        }
        String stored = result.getHomeJurisdiction().isEmpty()
                ? response.getPlacement().getJurisdiction()
                : result.getHomeJurisdiction();
        String requested = request.toMessage().getHomeJurisdiction();
        return stored.isEmpty() || requested.isEmpty() || stored.equals(requested);
    }

    static boolean isEpochQuery(RequestView request) {
        return !request.hasTransaction() && Requests.isEpochQuery(request.toMessage());
    }

    /** The key of a transaction across customers stands for all its parts. */
    private static Slice getKeyedCommand(RequestView request) {
        return request.hasPart() ? Slice.copyOf(request.getPart().getFingerprint()) : request.getEncodedCommand();
    }

    /** Hashes an encoded command. A client writes fields in the order of their numbers, and omits defaults. */
    Slice computeFingerprint(RequestView request, Slice command) {
        sha256.update((byte) request.getCommandCase().getNumber());
        sha256.update(command.getArray(), command.getOffset(), command.getLength());
        try {
            sha256.digest(commandHash, 0, SHA256_BYTES);
        } catch (DigestException e) {
            throw new IllegalStateException("a SHA-256 hash does not fit into " + SHA256_BYTES + " bytes", e);
        }
        // Until it is reset, the JDK's implementation keeps the last block of its input, which an erasure would miss.
        sha256.reset();
        return fingerprint;
    }
}
