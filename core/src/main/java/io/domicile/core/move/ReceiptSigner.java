package io.domicile.core.move;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.core.runtime.BackgroundSigner;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.wire.CertificateState;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.Receipt;
import io.domicile.protocol.wire.Signed;
import org.jspecify.annotations.Nullable;

/** Dates and signs the receipt of one move. It is the last step, so the receipt covers every field of the status. */
final class ReceiptSigner {
    private static final int RECEIPT_FORMAT_VERSION = 2;

    private final LocalShard localShard;
    private final LocalClock clock;
    private final BackgroundSigner signer;
    private ByteString signedDraft = ByteString.EMPTY;
    private @Nullable Signed signedReceipt;
    private @Nullable CertificateState refusal;
    private boolean isSigning;
    private long finishedAtMillis;

    ReceiptSigner(LocalShard localShard, LocalClock clock, BackgroundSigner signer) {
        this.localShard = localShard;
        this.clock = clock;
        this.signer = signer;
    }

    /**
     * Returns the signed receipt, or null after starting to sign it.
     *
     * @param draft an encoded receipt with the holders, which can change between calls
     */
    @Nullable
    Signed pollReceipt(Move move, ByteString draft) {
        if (isSigning) {
            return null;
        }
        if (signedReceipt != null && signedDraft.equals(draft)) {
            return signedReceipt;
        }
        signedReceipt = null;
        signedDraft = draft;
        finishedAtMillis = clock.getWallMillis();
        CertificateState state = signer.signBody(completeDraft(move, draft), finishedAtMillis, receipt -> {
            isSigning = false;
            signedReceipt = receipt;
        });
        isSigning = state == CertificateState.CERTIFICATE_STATE_VALID;
        refusal = isSigning ? null : state;
        return null;
    }

    /** Returns the time in the receipt that {@link #pollReceipt} returned. */
    long getFinishedAtMillis() {
        return finishedAtMillis;
    }

    /** Returns why the last poll could not sign, or null. */
    @Nullable
    CertificateState getRefusal() {
        return refusal;
    }

    private ByteString completeDraft(Move move, ByteString draft) {
        String destinationHome = localShard
                .getTopology()
                .findJurisdiction(move.getDestinationJurisdiction())
                .filter(_ -> move.getStartedAtMillis() != 0)
                .map(map -> map.regions().get(move.getDestinationHome()).name())
                .orElse("");
        try {
            return Receipt.parseFrom(draft).toBuilder()
                    .setFormatVersion(RECEIPT_FORMAT_VERSION)
                    .setDestinationHome(destinationHome)
                    .setStartedAtMillis(move.getStartedAtMillis())
                    .setFinishedAtMillis(finishedAtMillis)
                    .build()
                    .toByteString();
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the stored receipt of attempt " + move.getAttempt() + " is malformed", e);
        }
    }
}
