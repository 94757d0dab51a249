package io.domicile.core.raft;

import io.domicile.protocol.wire.Append;
import io.domicile.protocol.wire.AppendReply;
import io.domicile.protocol.wire.Heartbeat;
import io.domicile.protocol.wire.HeartbeatReply;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.protocol.wire.VoteReply;
import io.domicile.protocol.wire.VoteRequest;
import java.util.List;
import java.util.stream.Collectors;

/** The notation of messages in a script's traces. A position is {@code index@term}. */
final class TraceFormat {
    private TraceFormat() {}

    static String formatMessage(PeerMessage message, List<LogEntry> entries) {
        return switch (message.getBodyCase()) {
            case APPEND -> formatAppend(message.getAppend(), entries);
            case APPEND_REPLY -> formatAppendReply(message.getAppendReply());
            case VOTE_REQUEST -> formatVoteRequest(message.getVoteRequest());
            case VOTE_REPLY -> formatVoteReply(message.getVoteReply());
            case TIMEOUT_NOW -> "TimeoutNow term=" + message.getTimeoutNow().getTerm();
            case TERM_QUERY -> "TermQuery";
            case TERM_REPLY ->
                "TermReply term=" + message.getTermReply().getTerm()
                        + formatFlag(message.getTermReply().getRecovering(), "recovering")
                        + formatFlag(message.getTermReply().getCommanded(), "commanded");
            default -> throw new IllegalArgumentException(message.getBodyCase() + " is not a Raft message");
        };
    }

    static String formatHeartbeat(Heartbeat heartbeat) {
        return "Heartbeat"
                + heartbeat.getClaimsList().stream()
                        .map(claim -> " claim term=%d commit=%d".formatted(claim.getTerm(), claim.getCommitIndex()))
                        .collect(Collectors.joining());
    }

    static String formatHeartbeatReply(HeartbeatReply reply) {
        return "HeartbeatReply"
                + reply.getClaimsList().stream()
                        .map(claim ->
                                " term=" + claim.getTerm() + (claim.getSupported() ? " supported" : " unsupported"))
                        .collect(Collectors.joining());
    }

    private static String formatAppend(Append append, List<LogEntry> entries) {
        return "Append term=%d previous=%d@%d commit=%d"
                        .formatted(
                                append.getTerm(),
                                append.getPreviousIndex(),
                                append.getPreviousTerm(),
                                append.getCommitIndex())
                + formatFlag(!entries.isEmpty(), entries.toString());
    }

    private static String formatAppendReply(AppendReply reply) {
        return "AppendReply term=" + reply.getTerm() + (reply.getAccepted() ? " accepted=" : " rejected=")
                + reply.getIndex()
                + formatFlag(!reply.getAccepted(), "hint=" + reply.getHintIndex())
                + formatFlag(reply.getRecovering(), "recovering")
                + formatFlag(reply.getMerging(), "merging");
    }

    private static String formatVoteRequest(VoteRequest request) {
        return (request.getPreVote() ? "PreVote" : "Vote")
                + " term=%d last=%d@%d".formatted(request.getTerm(), request.getLastIndex(), request.getLastTerm())
                + formatFlag(request.getLeadershipTransfer(), "transfer");
    }

    private static String formatVoteReply(VoteReply reply) {
        return (reply.getPreVote() ? "PreVoteReply" : "VoteReply") + " term=" + reply.getTerm()
                + (reply.getGranted() ? " granted" : " refused")
                + formatFlag(reply.getRecovering(), "recovering")
                + formatFlag(reply.getCommanded(), "commanded");
    }

    private static String formatFlag(boolean isSet, String name) {
        return isSet ? " " + name : "";
    }
}
