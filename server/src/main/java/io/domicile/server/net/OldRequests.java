package io.domicile.server.net;

import io.domicile.protocol.OldReleases;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.ReadChanges;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.TransactionPart;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the unsafe requests of release 0.4.0, whose clients and backup agents have the same handshake as those of 0.5.0. The other
 * requests of that release are valid ones of 0.5.0.
 */
final class OldRequests {
    private OldRequests() {}

    /** Returns the failure of {@code request}, or null. */
    static @Nullable Failure findRefusal(RequestView request) {
        if (lacksMarker(request)) {
            return createRefusal(OldReleases.describeClient("the sender of this transaction across customers")
                    + ", and repeat it with the same idempotency key");
        }
        return isOldBackupRead(request) ? createRefusal(OldReleases.describeAgent()) : null;
    }

    /** Without markers, a repeat with another first part would take effect again. */
    private static boolean lacksMarker(RequestView request) {
        TransactionPart part = request.getPart();
        return part.getPartCount() > 0
                && part.getMarker().isEmpty()
                && !request.getIdempotencyKey().isEmpty();
    }

    /** That agent would store transactions without their links. Its erasure polls still run, and report this refusal as its problem. */
    private static boolean isOldBackupRead(RequestView request) {
        if (request.getCommandCase() != Request.CommandCase.READ_CHANGES) {
            return false;
        }
        ReadChanges read = request.toMessage().getReadChanges();
        return read.hasBackup() && !read.getIncludesLinks();
    }

    private static Failure createRefusal(String detail) {
        return Requests.createFailure(FailureCode.FAILURE_CODE_PERMISSION_DENIED, detail);
    }
}
