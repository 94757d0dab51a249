package io.domicile.client.internal;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Digester;
import io.domicile.protocol.IdempotencyKeys;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RequestValidator;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The encoded parts of a transaction across customers. Immutable. */
public final class TransactionParts {
    /** {@code request} is an encoded {@link Request} with a transaction. */
    record Part(Digest digest, ByteString issuer, Slice request, boolean hasMutation) {
        /** Starts another request for the part's customer. */
        Request.Builder createRequest() {
            return Request.newBuilder()
                    .setDigestHigh(digest.high())
                    .setDigestLow(digest.low())
                    .setIssuerBytes(issuer);
        }
    }

    final List<Part> parts = new ArrayList<>();
    final int writingPartCount;
    /** Empty without an idempotency key. */
    final ByteString fingerprint;

    /** That of the first part. Empty unless the transaction writes with an idempotency key. */
    final ByteString marker;

    private final ByteString laterPartMarker;

    final ByteString idempotencyKey;

    final @Nullable Failure validationFailure;

    /** A failure has only a hint that applies to all parts, because the caller has no residence check of its own. */
    final boolean restrictsHints;

    /** That of the creating thread, so later steps use a copy. */
    private final Digester digester;

    /** Validates {@code requests}, whose bytes must not change. Only the first may have an idempotency key. */
    public TransactionParts(List<Slice> requests, Digester digester, boolean restrictsHints) {
        this.restrictsHints = restrictsHints;
        this.digester = digester;
        Failure failure = validatePartCount(requests.size());
        RequestView view = new RequestView();
        List<ByteString> commands = new ArrayList<>();
        ByteString idempotencyKey = ByteString.EMPTY;
        int writingCount = 0;
        for (int index = 0; index < requests.size() && failure == null; index++) {
            view.wrap(requests.get(index));
            Digest digest = new Digest(view.getDigestHigh(), view.getDigestLow());
            failure = validatePart(view, digest);
            failure = failure == null ? null : addPartIndex(failure, index);
            parts.add(new Part(digest, view.getIssuer().toByteString(), requests.get(index), view.hasMutation()));
            writingCount += view.hasMutation() ? 1 : 0;
            idempotencyKey = index == 0 ? view.getIdempotencyKey().toByteString() : idempotencyKey;
            if (!idempotencyKey.isEmpty()) {
                commands.add(encodeCommand(digest, view));
            }
        }
        this.idempotencyKey = idempotencyKey;
        validationFailure = failure;
        writingPartCount = writingCount;
        // The first customer stores it, so it must reveal nothing of the others' contents without the secret.
        fingerprint = idempotencyKey.isEmpty() ? ByteString.EMPTY : computeFingerprint(commands, digester);
        if (idempotencyKey.isEmpty() || writingCount == 0) {
            marker = ByteString.EMPTY;
            laterPartMarker = marker;
        } else if (commands.size() == 2) {
            marker = IdempotencyKeys.computePairMarker(idempotencyKey, fingerprint);
            laterPartMarker = IdempotencyKeys.computePairMarker(
                    idempotencyKey, computeFingerprint(List.of(commands.get(1), commands.get(0)), digester));
        } else {
            marker = computeMarker(idempotencyKey, commands, digester);
            laterPartMarker = marker;
        }
    }

    /** A customer's marker does not depend on the order of the parts. */
    ByteString getMarker(int partIndex) {
        return partIndex == 0 || marker.isEmpty() ? marker : laterPartMarker;
    }

    /** Returns the fingerprint of each order of the parts that starts with the one at {@code firstIndex}. */
    List<ByteString> computeReorderedFingerprints(int firstIndex) {
        List<ByteString> commands = new ArrayList<>();
        parts.forEach(part -> commands.add(encodeCommand(part.digest(), new RequestView().wrap(part.request()))));
        Collections.swap(commands, 0, firstIndex);
        List<ByteString> fingerprints = new ArrayList<>();
        addPermutations(commands, 1, digester.createCopy(), fingerprints);
        return fingerprints;
    }

    /** Returns about how many bytes {@link #computeReorderedFingerprints} hashes. */
    long computeReorderedByteCount() {
        return LongStream.range(1, parts.size()).reduce(computeByteCount(), Math::multiplyExact);
    }

    private static void addPermutations(
            List<ByteString> commands, int fixedCount, Digester digester, List<ByteString> fingerprints) {
        if (fixedCount == commands.size()) {
            fingerprints.add(computeFingerprint(commands, digester));
        }
        for (int index = fixedCount; index < commands.size(); index++) {
            Collections.swap(commands, fixedCount, index);
            addPermutations(commands, fixedCount + 1, digester, fingerprints);
            Collections.swap(commands, fixedCount, index);
        }
    }

    private static ByteString computeFingerprint(List<ByteString> commands, Digester digester) {
        return digester.computeCommandDigest(ByteString.copyFrom(commands).toByteArray());
    }

    private static ByteString encodeCommand(Digest digest, RequestView request) {
        ProtoWriter command = new ProtoWriter();
        command.writeFixed64(Request.DIGEST_HIGH_FIELD_NUMBER, digest.high());
        command.writeFixed64(Request.DIGEST_LOW_FIELD_NUMBER, digest.low());
        command.writeBytes(Request.TRANSACTION_FIELD_NUMBER, request.getEncodedCommand());
        return command.getSlice().toByteString();
    }

    private static ByteString computeMarker(ByteString idempotencyKey, List<ByteString> commands, Digester digester) {
        ByteString sortedCommands = ByteString.copyFrom(commands.stream()
                .sorted(ByteString.unsignedLexicographicalComparator())
                .toList());
        ByteString keyDigest = digester.computeKeyDigest(/* customerId= */ "", idempotencyKey);
        return digester.computeCommandDigest(keyDigest.concat(sortedCommands).toByteArray());
    }

    /** Returns why a transaction cannot have {@code partCount} parts, or null. */
    public static @Nullable Failure validatePartCount(int partCount) {
        if (partCount < 2) {
            return Requests.reportInvalid("a transaction across customers needs at least 2 parts, not " + partCount);
        }
        return partCount <= Limits.MAX_PARTS
                ? null
                : addPartIndex(
                        Requests.createFailure(
                                FailureCode.FAILURE_CODE_TOO_LARGE,
                                "the transaction has " + partCount + " parts; the limit is " + Limits.MAX_PARTS),
                        Limits.MAX_PARTS);
    }

    /** Returns the failure of a transaction whose part at {@code index} has {@code failure}, unless that names a part. */
    public static Failure addPartIndex(Failure failure, int index) {
        return failure.hasPartIndex()
                ? failure
                : failure.toBuilder()
                        .setDetail("part " + index + ": " + failure.getDetail())
                        .setPartIndex(index)
                        .build();
    }

    Digest getDecider() {
        return parts.get(parts.size() - 1).digest();
    }

    List<Digest> listLockedCustomers() {
        return parts.subList(0, parts.size() - 1).stream().map(Part::digest).toList();
    }

    long computeByteCount() {
        long byteCount = 0;
        for (Part part : parts) {
            byteCount += part.request().getLength();
        }
        return byteCount;
    }

    private @Nullable Failure validatePart(RequestView request, Digest digest) {
        for (int index = 0; index < parts.size(); index++) {
            if (parts.get(index).digest().equals(digest)) {
                return Requests.reportInvalid("part " + index + " has the same customer; join their operations");
            }
        }
        Failure failure = RequestValidator.validate(request);
        return failure != null ? failure : RequestValidator.validatePartSize(request);
    }
}
