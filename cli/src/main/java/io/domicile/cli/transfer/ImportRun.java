package io.domicile.cli.transfer;

import io.domicile.cli.transfer.ConditionalPuts.TransactionSender;
import io.domicile.client.BlockingClient;
import io.domicile.client.DomicileException;
import io.domicile.client.OperatorCalls;
import io.domicile.client.TransactionResult;
import java.security.SecureRandom;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * One run of {@code import}. Its first write of a customer makes the nodes refuse the delayed writes of earlier runs, which no
 * condition on a record can do once that is deleted. Thread-safe.
 */
public final class ImportRun {
    private final long runId = new SecureRandom().nextLong() | 1;
    private final Function<Supplier<TransactionResult>, TransactionResult> requestRunner;

    public ImportRun() {
        this(Supplier::get);
    }

    /** {@code requestRunner} sends each request, so that a test can delay one. */
    public ImportRun(Function<Supplier<TransactionResult>, TransactionResult> requestRunner) {
        this.requestRunner = requestRunner;
    }

    /** Returns a sender that repeats a write which another run has made fail, so concurrent runs all finish. */
    public TransactionSender createSender(BlockingClient client, String customerId) {
        return (operations, options) -> {
            long lastRunId = 0;
            while (true) {
                long replacedRunId = lastRunId;
                try {
                    return requestRunner.apply(() -> OperatorCalls.transactInImport(
                            client, customerId, operations, options, runId, replacedRunId));
                } catch (DomicileException e) {
                    lastRunId = OperatorCalls.getFailure(e).getImportRunId();
                    if (lastRunId == 0) {
                        throw e;
                    }
                }
            }
        };
    }
}
