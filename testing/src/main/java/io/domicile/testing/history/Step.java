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
    final long completeNanos;
    long invokeNanos;

    Step(Call call, boolean isWrite, long invokeNanos, long completeNanos) {
        this.call = call;
        this.isWrite = isWrite;
        this.invokeNanos = invokeNanos;
        this.completeNanos = completeNanos;
    }

    boolean isUnknown() {
        return completeNanos == NEVER;
    }

    /** Returns the operations that change a record. */
    List<Operation> listMutations() {
        return call.request().getTransaction().getOperationsList().stream()
                .filter(operation -> operation.getType() != OperationType.OPERATION_TYPE_GET
                        && operation.getType() != OperationType.OPERATION_TYPE_CHECK)
                .toList();
    }
}
