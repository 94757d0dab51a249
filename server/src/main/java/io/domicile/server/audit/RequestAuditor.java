package io.domicile.server.audit;

import io.domicile.protocol.Permission;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.ForcedRebuild;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.transport.Identity;
import io.domicile.transport.TopologySource;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Audits the orders that arrive over the client protocol.
 *
 * @param hasRevocations whether the node has applied the revocations of enough peers since its start
 * @param recoveryPreparer must succeed before a shard receives the order of a recovery; an {@link IllegalArgumentException} refuses it for good
 */
public record RequestAuditor(
        AuditLog log,
        TopologySource topologySource,
        BooleanSupplier hasRevocations,
        Function<ForcedRebuild, CompletableFuture<Void>> recoveryPreparer) {
    private static final Logger LOG = LoggerFactory.getLogger(RequestAuditor.class);

    /** The shard refuses the orders of any other role, which therefore cannot fill the log. */
    public static boolean needsAudit(RequestView request, Identity user) {
        boolean accessesData = request.hasTransaction() || request.hasScan() || request.hasProbe();
        return user.role().hasPermission(Permission.OPERATE) && !accessesData && Order.isOrder(request.toMessage());
    }

    /**
     * Records {@code request}. Then {@code executor} either calls {@code submitter} with a responder that also records
     * the result, or refuses the request.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // Only a stopped executor can fail it.
    public void auditRequest(
            Request request,
            Identity user,
            Consumer<Response> responder,
            Executor executor,
            Consumer<Consumer<Response>> submitter) {
        log.recordOrder(user, AuditLog.Protocol.CLIENT, Order.describeRequest(request, topologySource.getTopology()))
                .whenComplete((recorded, error) -> executor.execute(() -> {
                    if (error != null) {
                        responder.accept(
                                createRefusal(request, FailureCode.FAILURE_CODE_UNAVAILABLE, AuditLog.FAILURE_DETAIL));
                        return;
                    }
                    Consumer<Response> audited = response -> {
                        recorded.recordResult(
                                describeOutcome(response),
                                response.hasMove() ? response.getMove().getMoveId() : null,
                                response.getPlacement().hasHolds()
                                        ? new AuditLog.Holds(
                                                response.getPlacement().getHolds())
                                        : null);
                        responder.accept(response);
                    };
                    if (!request.hasForceRebuild()) {
                        submitter.accept(audited);
                        return;
                    }
                    recoveryPreparer
                            .apply(request.getForceRebuild())
                            .whenCompleteAsync(
                                    (_, failure) -> {
                                        if (failure == null) {
                                            submitter.accept(audited);
                                        } else if (failure.getCause() instanceof IllegalArgumentException refusal) {
                                            LOG.warn("Refused a step of 'region recover': {}", refusal.getMessage());
                                            audited.accept(createRefusal(
                                                    request,
                                                    FailureCode.FAILURE_CODE_INVALID_ARGUMENT,
                                                    String.valueOf(refusal.getMessage())));
                                        } else {
                                            audited.accept(createRefusal(
                                                    request,
                                                    FailureCode.FAILURE_CODE_UNAVAILABLE,
                                                    "the node cannot fetch or store the revocations or the map"));
                                        }
                                    },
                                    executor);
                }));
    }

    private static Response createRefusal(Request request, FailureCode code, String detail) {
        return Response.newBuilder()
                .setCallId(request.getCallId())
                .setFailure(Requests.createFailure(code, detail))
                .build();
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
