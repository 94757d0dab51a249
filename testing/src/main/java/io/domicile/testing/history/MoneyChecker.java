package io.domicile.testing.history;

import com.google.protobuf.ByteString;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationResult;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.StoredRecord;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks final balances by arithmetic alone, so that the verdict does not depend on the linearization search.
 *
 * <p>An account is a record that only {@code add} changes. A read after its last acknowledged payment must see the sum
 * of the acknowledged payments, give or take those with an unknown outcome.
 */
final class MoneyChecker {
    private static final class Account {
        BigInteger minBalance = BigInteger.ZERO;
        BigInteger maxBalance = BigInteger.ZERO;
        long lastPaymentNanos = Long.MIN_VALUE;
        boolean isOverwritten;
    }

    private final Map<ByteString, Account> accounts = new HashMap<>();
    private final List<Violation> violations = new ArrayList<>();

    private MoneyChecker() {}

    static List<Violation> findViolations(CustomerHistory history) {
        MoneyChecker checker = new MoneyChecker();
        history.getSteps().stream().filter(step -> step.isWrite).forEach(checker::addPayments);
        history.getSteps().stream().filter(step -> !step.isWrite).forEach(step -> checker.checkRead(step.call));
        return checker.violations;
    }

    private void addPayments(Step step) {
        for (Operation operation : step.listMutations()) {
            Account account = accounts.computeIfAbsent(operation.getKey(), _ -> new Account());
            BigInteger amount = BigInteger.valueOf(operation.getAmount());
            account.isOverwritten |= operation.getType() != OperationType.OPERATION_TYPE_ADD;
            account.minBalance = account.minBalance.add(step.isUnknown() ? amount.min(BigInteger.ZERO) : amount);
            account.maxBalance = account.maxBalance.add(step.isUnknown() ? amount.max(BigInteger.ZERO) : amount);
            if (!step.isUnknown()) {
                account.lastPaymentNanos = Math.max(account.lastPaymentNanos, step.completeNanos);
            }
        }
    }

    private void checkRead(Call call) {
        if (!call.request().getScan().getKeysOnly()) {
            for (StoredRecord record : call.response().getScan().getRecordsList()) {
                checkBalance(call, record.getKey(), record.getValue().toStringUtf8());
            }
        }
        List<Operation> operations = call.request().getTransaction().getOperationsList();
        List<OperationResult> results = call.response().getTransaction().getResultsList();
        for (int index = 0; index < Math.min(operations.size(), results.size()); index++) {
            if (operations.get(index).getType() == OperationType.OPERATION_TYPE_GET) {
                OperationResult result = results.get(index);
                String text = result.getVersion() == 0 ? "0" : result.getValue().toStringUtf8();
                checkBalance(call, operations.get(index).getKey(), text);
            }
        }
    }

    private void checkBalance(Call call, ByteString key, String text) {
        Account account = accounts.get(key);
        if (account == null || account.isOverwritten || call.invokeNanos() <= account.lastPaymentNanos) {
            return;
        }
        if (!text.matches("-?[0-9]+")
                || new BigInteger(text).compareTo(account.minBalance) < 0
                || new BigInteger(text).compareTo(account.maxBalance) > 0) {
            violations.add(new Violation(
                    Violation.Kind.MONEY_NOT_CONSERVED,
                    call.customerId(),
                    call.id(),
                    "the balance is " + text + ", expected " + account.minBalance + " to " + account.maxBalance));
        }
    }
}
