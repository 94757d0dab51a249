package io.domicile.protocol.codec;

import static io.domicile.protocol.Requests.reportInvalid;

import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.Decide;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.Prepare;
import io.domicile.protocol.wire.TransactionControl;
import io.domicile.protocol.wire.TransactionId;
import io.domicile.protocol.wire.TransactionPart;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Validates the fields of a request that belong to a transaction across customers. */
final class PartValidator {
    /** The year 3000. A higher time could make a hybrid clock overflow. */
    private static final long MAX_TIME = 32_503_680_000_000_000L;

    private static final int MAX_FAILURE_BYTES = 2_048;

    /** The number of orders of the parts after the first. */
    private static final int MAX_FINGERPRINT_COUNT =
            IntStream.range(1, Limits.MAX_PARTS).reduce(1, Math::multiplyExact);

    private PartValidator() {}

    static @Nullable Failure validatePart(RequestView request) {
        TransactionPart part = request.getPart();
        int fingerprintBytes = request.getIdempotencyKey().isEmpty() ? 0 : Limits.KEY_DIGEST_BYTES;
        boolean isValid = request.hasTransaction()
                && !request.isForCatalog()
                && isValid(part.getId())
                && part.getFingerprint().size() == fingerprintBytes
                && (part.getMarker().isEmpty() || part.getMarker().size() == Limits.KEY_DIGEST_BYTES)
                && request.getFirstKey().getLength() <= Limits.MAX_IDEMPOTENCY_KEY_BYTES
                && part.getKeyLookup().getFingerprintsCount() <= MAX_FINGERPRINT_COUNT
                && Integer.compareUnsigned(part.getPartCount(), Limits.MAX_PARTS) <= 0
                && switch (part.getStepCase()) {
                    case PREPARE -> isValid(part.getPrepare());
                    case DECIDE -> fingerprintBytes == 0 && isValid(part.getDecide());
                    case FAILURE ->
                        (fingerprintBytes != 0 || !part.getMarker().isEmpty() || part.hasKeyLookup())
                                && part.getFailure().getSerializedSize() <= MAX_FAILURE_BYTES;
                    case STEP_NOT_SET -> false;
                };
        return isValid
                ? null
                : reportInvalid(
                        "field part has an invalid id, fingerprint, marker, key lookup or step " + part.getStepCase());
    }

    static @Nullable Failure validateControl(TransactionControl control) {
        boolean isValid = switch (control.getStepCase()) {
            case RESOLVE ->
                isValid(control.getResolve().getId())
                        && isTime(control.getResolve().getDecisionTime());
            case INQUIRE ->
                isValid(control.getInquire().getId())
                        && isTime(control.getInquire().getPrepareTime())
                        && isTime(control.getInquire().getBallot());
            case FORGET ->
                control.getForget().getIdsCount() <= Limits.MAX_DECISIONS_PER_REQUEST
                        && control.getForget().getIdsList().stream().allMatch(PartValidator::isValid);
            case AWAIT_RELEASE, REPORT_UNREADABLE_DECISION -> true;
            case LIST_DECISIONS ->
                control.getListDecisions() > 0 && control.getListDecisions() <= Limits.MAX_DECISIONS_PER_REQUEST;
            case STEP_NOT_SET -> false;
        };
        return isValid ? null : reportInvalid("transaction_control has an invalid step " + control.getStepCase());
    }

    private static boolean isValid(TransactionId id) {
        return isTime(id.getStartTime()) && Integer.compareUnsigned(id.getIncarnation(), Limits.MAX_INCARNATION) <= 0;
    }

    private static boolean isValid(Prepare prepare) {
        return isTime(prepare.getMinTime())
                && prepare.getTimeoutMillis() >= Limits.MIN_INTENT_TIMEOUT_MILLIS
                && prepare.getTimeoutMillis() <= Limits.MAX_INTENT_TIMEOUT_MILLIS
                && Integer.compareUnsigned(prepare.getExtensionMillis(), Limits.MAX_INTENT_EXTENSION_MILLIS) <= 0
                && !Digest.isCatalog(prepare.getDeciderDigestHigh(), prepare.getDeciderDigestLow())
                && areValidParticipants(prepare.getParticipantDigestsList());
    }

    private static boolean isValid(Decide decide) {
        return isTime(decide.getBallot())
                && isTime(decide.getMaxPrepareTime())
                && areValidParticipants(decide.getParticipantDigestsList());
    }

    private static boolean areValidParticipants(List<Long> halves) {
        return halves.size() % 2 == 0
                && halves.size() / 2 < Limits.MAX_PARTS
                && !Digest.joinHalves(halves).contains(Digest.MAX);
    }

    private static boolean isTime(long time) {
        return time >= 0 && time <= MAX_TIME;
    }
}
