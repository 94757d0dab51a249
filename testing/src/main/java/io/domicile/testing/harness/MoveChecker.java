package io.domicile.testing.harness;

import io.domicile.client.Move;
import io.domicile.server.pki.InvalidReceiptException;
import io.domicile.server.pki.ReceiptJson;
import io.domicile.server.pki.Receipts;
import io.domicile.testing.harness.RunLog.Check;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.Objects;

/** Checks the statuses of a move, its receipt, and the files of the jurisdiction that must be empty when it ends. */
final class MoveChecker {
    private final Map<String, X509Certificate> authorities;
    private final AllowedSets allowedSets;
    private final FileChecker fileChecker;
    private final RunLog log;

    /** Creates a checker that trusts {@code authorities}, by jurisdiction. */
    MoveChecker(
            Map<String, X509Certificate> authorities, AllowedSets allowedSets, FileChecker fileChecker, RunLog log) {
        this.authorities = authorities;
        this.allowedSets = allowedSets;
        this.fileChecker = fileChecker;
        this.log = log;
    }

    static boolean isCommitted(Move.State state) {
        return state == Move.State.ERASING || state == Move.State.DONE;
    }

    static boolean isDecided(Move.State state) {
        return state != Move.State.COPYING && state != Move.State.CUTTING_OVER;
    }

    /** Checks a status that was read after one in state {@code previous}. */
    void checkTransition(Move.State previous, Move move) {
        if (isDecided(previous) && (!isDecided(move.state()) || isCommitted(previous) != isCommitted(move.state()))) {
            log.reportViolation(
                    Check.MOVE_STATE, "move " + move.moveId() + " went from " + previous + " to " + move.state());
        }
    }

    /** Checks a move that is {@code done} or {@code aborted}. {@code grant} is that of its destination. */
    void checkFinishedMove(Move move, String source, AllowedSets.Grant grant) {
        String destination = move.destinationJurisdiction().orElse(AllowedSets.NO_JURISDICTION);
        if (move.state() == Move.State.DONE) {
            allowedSets.closeEarlierGrants(grant);
            fileChecker.checkJurisdiction(source);
            checkReceipt(move, source);
        } else {
            allowedSets.closeGrant(grant);
            fileChecker.checkJurisdiction(destination);
        }
        log.incrementCounter(
                (destination.isEmpty() ? "erasures_" : "moves_") + move.state().getStateName());
    }

    private void checkReceipt(Move move, String source) {
        if (move.receipt().isEmpty()) {
            log.reportViolation(Check.RECEIPT, "move " + move.moveId() + " is done without a receipt");
            return;
        }
        try {
            ReceiptJson receipt = Receipts.convertToJson(move.receipt().get());
            Receipts.verifyReceipt(receipt, Objects.requireNonNull(authorities.get(source)));
            if (!receipt.moveId().equals(move.moveId())) {
                log.reportViolation(Check.RECEIPT, "move " + move.moveId() + " has the receipt of " + receipt.moveId());
            }
        } catch (InvalidReceiptException e) {
            log.reportViolation(Check.RECEIPT, "move " + move.moveId() + ": " + e.getMessage());
        }
    }
}
