package io.domicile.server.audit;

import io.domicile.core.host.Responder;
import io.domicile.protocol.Permission;
import io.domicile.protocol.Requests;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.transport.Identity;
import io.domicile.transport.TopologySource;
import java.util.Locale;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Audits the orders that arrive over the client protocol. */
public record RequestAuditor(AuditLog log, TopologySource topologySource) {
    /** The shard refuses the orders of any other role, which therefore cannot fill the log. */
    public static boolean needsAudit(Request request, Identity user) {
        return user.role().hasPermission(Permission.OPERATE) && Order.isOrder(request);
    }

    /**
     * Records {@code request}. Then {@code executor} either calls {@code submitter} with a responder that also records
     * the result, or refuses the request.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // Only a stopped executor can fail it.
    public void auditRequest(
            Request request, Identity user, Responder responder, Executor executor, Consumer<Responder> submitter) {
        log.recordOrder(user, AuditLog.Protocol.CLIENT, Order.describeRequest(request, topologySource.getTopology()))
                .whenComplete((recorded, error) -> executor.execute(() -> {
                    if (error != null) {
                        responder.respond(Response.newBuilder()
                                .setCallId(request.getCallId())
                                .setFailure(Requests.createFailure(
                                        FailureCode.FAILURE_CODE_UNAVAILABLE, AuditLog.FAILURE_DETAIL))
                                .build());
                        return;
                    }
                    submitter.accept(response -> {
                        recorded.recordResult(
                                describeOutcome(response),
                                response.hasMove() ? response.getMove().getMoveId() : null);
                        responder.respond(response);
                    });
                }));
    }

    private static String describeOutcome(Response response) {
        return switch (response.getResultCase()) {
            case FAILURE ->
                response.getFailure()
                        .getCode()
                        .name()
                        .replace("FAILURE_CODE_", "")
                        .toLowerCase(Locale.ROOT);
            case REDIRECT -> "redirected";
            default -> "accepted";
        };
    }
}
