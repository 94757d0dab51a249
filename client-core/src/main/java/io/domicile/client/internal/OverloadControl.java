package io.domicile.client.internal;

import io.domicile.protocol.Digest;
import io.domicile.protocol.Requests;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Keeps the attempts that a shard would refuse as overloaded in the client. After such a refusal, a call's next attempt needs
 * a token of the link's {@link RetryBudget}. If the cause is one customer, all calls of that customer need a token of its
 * own budget.
 */
final class OverloadControl {
    /** The failure of a call that times out before the client may send it. */
    static final Failure THROTTLED = Requests.createFailure(
            FailureCode.FAILURE_CODE_OVERLOADED,
            "the customer or its shard gets more requests than it can serve, so the request was not sent");

    /** One second. */
    private static final int MAX_IDLE_TICKS = 100;

    private final CallTable calls;
    private final Consumer<Call> router;
    private final Map<Digest, RetryBudget> budgetsByCustomer = new LinkedHashMap<>();

    OverloadControl(CallTable calls, Consumer<Call> router) {
        this.calls = calls;
        this.router = router;
    }

    /** Returns whether {@code call} may be sent without a further token. Otherwise the router gets it again with one. */
    boolean admitCall(Call call, long nowNanos) {
        if (call.tokenSource != null || (budgetsByCustomer.isEmpty() && call.refusingBudget == null)) {
            return true;
        }
        // A residence check is never sent, so no response would return its token.
        boolean needsToken = call.accessesRecords() && !(call instanceof ResidenceCheck);
        RetryBudget customerBudget = needsToken ? budgetsByCustomer.get(call.getDigest()) : null;
        RetryBudget budget = customerBudget != null ? customerBudget : call.refusingBudget;
        if (budget == null) {
            return true;
        }
        call.refusingBudget = null;
        call.lastFailure = call.lastFailure != null ? call.lastFailure : THROTTLED;
        budget.addCall(call);
        budget.releaseCalls(nowNanos, router);
        Call excess = customerBudget == null ? null : customerBudget.pollExcessCall(calls.getMaxCustomerCalls());
        if (excess != null && !excess.isDone) {
            calls.failCall(excess, THROTTLED);
        }
        return false;
    }

    /** Accounts for the response to an attempt, before the router acts on it. */
    void recordResponse(Call call, Link link, ResponseView response, long nowNanos) {
        RetryBudget source = call.tokenSource;
        if (!response.hasFailure() || response.getFailure().getCode() != FailureCode.FAILURE_CODE_OVERLOADED) {
            (source != null ? source : link.retryBudget).recordSuccess();
            if (source != null) {
                call.tokenSource = null;
                source.returnToken();
                source.releaseCalls(nowNanos, router);
            }
            return;
        }
        call.tokenSource = null;
        call.refusingBudget = link.retryBudget;
        if (response.getFailure().getHotCustomer()) {
            budgetsByCustomer.computeIfAbsent(call.getDigest(), digest -> new RetryBudget());
        }
    }

    void tick(long nowNanos) {
        if (!budgetsByCustomer.isEmpty()) {
            for (RetryBudget budget : budgetsByCustomer.values()) {
                budget.tick(nowNanos, router);
                budget.releaseCalls(nowNanos, router);
            }
            budgetsByCustomer.values().removeIf(budget -> budget.getIdleTickCount() >= MAX_IDLE_TICKS);
        }
    }
}
