package io.domicile.testing.history;

import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import java.util.List;

/** One unit of a linearization: an observation, or all calls that share one effect. */
final class Step {
    /** The completion time of a write that need not have taken effect. */
    static final long NEVER = Long.MAX_VALUE;

    /** The call whose request and response represent the step. */
    final Call call;

    final boolean isWrite;

    /** The write's condition fails, so its only effect is that its idempotency key is used. */
    final boolean isDeclined;

    final long completeNanos;
    long invokeNanos;

    Step(Call call, boolean isWrite, long invokeNanos, long completeNanos) {
        this(call, isWrite, false, invokeNanos, completeNanos);
    }

    private Step(Call call, boolean isWrite, boolean isDeclined, long invokeNanos, long completeNanos) {
        this.call = call;
        this.isDeclined = isDeclined;
        this.isWrite = isWrite;
        this.invokeNanos = invokeNanos;
        this.completeNanos = completeNanos;
    }

    /** Returns the other possible effect of this unknown write. */
    Step createDeclinedStep() {
        return new Step(call, true, true, invokeNanos, NEVER);
    }

    boolean needsVersion() {
        return call.request().hasTransaction() && !isDeclined;
    }

    boolean isUnknown() {
        return completeNanos == NEVER;
    }

    /** Returns the operations that change a record. */
    List<Operation> listMutations() {
        return call.request().getTransaction().getOperationsList().stream()
                .filter(operation -> !isDeclined
                        && operation.getType() != OperationType.OPERATION_TYPE_GET
                        && operation.getType() != OperationType.OPERATION_TYPE_CHECK)
                .toList();
    }
}
