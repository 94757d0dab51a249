package io.domicile.bench.check;

import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.Part;
import io.domicile.client.RequestTrace;
import io.domicile.client.ResultListener;
import io.domicile.client.ResultView;
import io.domicile.client.TransactionResult;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Pays from one customer to another in one transaction, with a ledger entry at each. The caller holds only the payer's monitor,
 * so this class updates the payee's model outside the caller's calls.
 */
public final class TransferRequest implements CheckedRequest {
    /** It is small beside a balance, so nearly every transfer commits. */
    public static final int MAX_AMOUNT = 100;

    private final Customer payer;
    private final Customer payee;
    private final int amount;
    private final PaymentRequest debit;
    private @Nullable PaymentRequest credit;
    private @Nullable Violation creditViolation;
    private volatile @Nullable RequestTrace payeeTrace;

    public TransferRequest(Customer payer, Customer payee, int amount) {
        this.payer = payer;
        this.payee = payee;
        this.amount = amount;
        debit = PaymentRequest.createPart(payer, -amount);
    }

    public Customer getPayee() {
        return payee;
    }

    /** Returns null unless the transfer has a result for the payee. */
    public @Nullable RequestTrace getPayeeTrace() {
        return payeeTrace;
    }

    @Override
    public boolean isWrite() {
        return true;
    }

    @Override
    public void sendAttempt(DomicileClient client, ResultListener listener) {
        PaymentRequest payeePart = getCredit();
        List<Part> parts = List.of(
                new Part(payer.getId(), debit.createOperations()),
                new Part(payee.getId(), payeePart.createOperations()));
        var _ = client.transactAcross(parts, debit.createOptions()).whenComplete((results, error) -> {
            if (error != null) {
                listener.handleError((DomicileException) error);
                return;
            }
            if (!results.replayed()) {
                payeeTrace = results.parts().getLast().trace();
                synchronized (payee) {
                    creditViolation = payeePart.checkResult(
                            new CopiedResult(results.parts().getLast()));
                }
            }
            listener.handleResult(new CopiedResult(results.parts().getFirst()));
        });
    }

    @Override
    public @Nullable Violation checkResult(ResultView result) {
        Violation violation = debit.checkResult(result);
        return violation != null ? violation : creditViolation;
    }

    @Override
    public @Nullable Violation checkFailedCondition(int operationIndex) {
        return debit.checkFailedCondition(operationIndex);
    }

    @Override
    public void noteUnknownOutcome() {
        debit.noteUnknownOutcome();
    }

    /** The credit stays pending. If it has taken effect, the final sum of all transfers shows that. */
    @Override
    public @Nullable Violation reject() {
        return debit.reject();
    }

    private PaymentRequest getCredit() {
        synchronized (payee) {
            if (credit == null) {
                credit = PaymentRequest.createPart(payee, amount);
            }
            return credit;
        }
    }

    private record CopiedResult(TransactionResult result) implements ResultView {
        @Override
        public long getVersion() {
            return result.version();
        }

        @Override
        public boolean hasMore() {
            return false;
        }

        @Override
        public String getJurisdiction() {
            return result.jurisdiction();
        }

        @Override
        public RequestTrace getTrace() {
            return result.trace();
        }

        @Override
        public int getRecordCount() {
            return result.results().size();
        }

        @Override
        public long getRecordVersion(int index) {
            return result.results().get(index).version();
        }

        @Override
        public ByteBuffer getKey(int index) {
            return Contents.EMPTY.asReadOnlyByteBuffer();
        }

        @Override
        public ByteBuffer getValue(int index) {
            return result.results().get(index).value().asReadOnlyByteBuffer();
        }
    }
}
