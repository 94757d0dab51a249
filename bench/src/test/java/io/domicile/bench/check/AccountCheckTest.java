package io.domicile.bench.check;

import static io.domicile.bench.check.Account.INITIAL_BALANCE;
import static io.domicile.bench.check.CustomerFixture.assertViolation;
import static io.domicile.bench.check.CustomerFixture.createBalanceResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.bench.check.Violation.Kind;
import io.domicile.client.Contents;
import io.domicile.client.ScanPage;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The loaded ledger has entries 0 to 2, so the first payment has sequence number 3. */
class AccountCheckTest {
    private final Customer customer = CustomerFixture.createCustomer(0);
    private final long firstAmount = customer.getAccount().getAmount(3);
    private final long paidBalance = INITIAL_BALANCE + firstAmount;

    @Test
    void rejectsPaymentAppliedTwice() {
        assertViolation(
                new PaymentRequest(customer).checkResult(createBalanceResult(2, paidBalance + firstAmount)),
                Kind.WRONG_BALANCE);
    }

    @Test
    void rejectsPaymentThatIgnoresAcknowledgedPayment() {
        acknowledgeFirstPayment();
        long balanceWithoutFirst = INITIAL_BALANCE + customer.getAccount().getAmount(4);
        assertViolation(
                new PaymentRequest(customer).checkResult(createBalanceResult(3, balanceWithoutFirst)),
                Kind.WRONG_BALANCE);
    }

    @Test
    void acceptsOldBalanceOnlyIfReadWasSentBeforeAcknowledgement() {
        GetRequest concurrentGet = beginBalanceGet();
        acknowledgeFirstPayment();
        assertThat(concurrentGet.checkResult(createBalanceResult(1, INITIAL_BALANCE)))
                .isNull();
        assertViolation(beginBalanceGet().checkResult(createBalanceResult(1, INITIAL_BALANCE)), Kind.STALE_READ);
        assertViolation(beginBalanceGet().checkResult(createBalanceResult(2, INITIAL_BALANCE)), Kind.WRONG_BALANCE);
    }

    @Test
    void rejectsFailedConditionWithSufficientBalanceOrAtLedgerEntry() {
        assertViolation(new PaymentRequest(customer).checkFailedCondition(0), Kind.WRONG_CONDITION);
        assertViolation(new PaymentRequest(customer).checkFailedCondition(1), Kind.REPEATED_WRITE);
    }

    @Test
    void acceptsSerialHistoryWithOverdrafts() {
        long balance = INITIAL_BALANCE;
        int refusalCount = 0;
        for (int sequence = 3; sequence < 5000; sequence++) {
            PaymentRequest payment = new PaymentRequest(customer);
            long amount = customer.getAccount().getAmount(sequence);
            if (balance + amount < 0) {
                refusalCount++;
                assertThat(payment.checkFailedCondition(0)).isNull();
            } else {
                balance += amount;
                assertThat(payment.checkResult(createBalanceResult(sequence, balance)))
                        .isNull();
            }
        }
        assertThat(refusalCount).isPositive();
    }

    @Test
    void checksScanAgainstAcknowledgedEntries() {
        LedgerScanRequest concurrentScan = new LedgerScanRequest(customer, 2);
        acknowledgeFirstPayment();
        assertThat(concurrentScan.checkResult(createPage(true, 2, 1))).isNull();
        LedgerScanRequest scan = new LedgerScanRequest(customer, 2);
        assertThat(scan.checkResult(createPage(true, 3, 2))).isNull();
        assertViolation(scan.checkResult(createPage(true, 2, 1)), Kind.WRONG_SCAN);
        assertViolation(scan.checkResult(createPage(true, 3, 1)), Kind.WRONG_SCAN);
        assertViolation(scan.checkResult(createPage(true, 2, 3)), Kind.WRONG_SCAN);
        assertViolation(scan.checkResult(createPage(false, 3, 2)), Kind.WRONG_SCAN);
        assertViolation(scan.checkResult(createPage(true, 3)), Kind.WRONG_SCAN);
        assertViolation(scan.checkResult(createPage(true, 3, 2, 1)), Kind.WRONG_SCAN);
        assertViolation(scan.checkResult(createPage(true, 4, 3)), Kind.UNCOMMITTED_READ);
    }

    @Test
    void rejectsEveryFlippedBitOfALedgerKey() {
        for (int sequence : new int[] {0x0123_4567, 0x789a_bcde, 0xff}) {
            ScanPage.Entry entry = CustomerFixture.createLedgerEntry(customer, sequence);
            ByteBuffer value = entry.value().asReadOnlyByteBuffer();
            assertThat(customer.parseLedgerEntry(entry.key().asReadOnlyByteBuffer(), value))
                    .isEqualTo(sequence);
            for (int bit = 0; bit < entry.key().size() * Byte.SIZE; bit++) {
                byte[] key = entry.key().toByteArray();
                key[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
                assertThat(customer.parseLedgerEntry(ByteBuffer.wrap(key), value))
                        .isEqualTo(ContentGenerator.INVALID);
            }
        }
    }

    @Test
    void parsesOnlyNonNegativeDecimalBalances() {
        assertThat(Stream.of("0", "10490", "", "-1", "1/", "1:", "18446744073709551617")
                        .map(text -> Customer.parseBalance(Contents.ofUtf8(text).asReadOnlyByteBuffer())))
                .containsExactly(0L, 10_490L, -1L, -1L, -1L, -1L, -1L);
    }

    @Test
    void rejectsFailureOfPaymentThatScanReturned() {
        PaymentRequest payment = new PaymentRequest(customer);
        assertThat(new LedgerScanRequest(customer, 1).checkResult(createPage(true, 3)))
                .isNull();
        assertViolation(payment.reject(), Kind.UNCOMMITTED_READ);
    }

    @Test
    void finalCheckFindsLostAndRepeatedPayments() {
        acknowledgeFirstPayment();
        assertThat(checkFinalState(2, paidBalance, 0, 1, 2, 3)).isEmpty();
        assertThat(checkFinalState(2, paidBalance, 0, 1, 2)).containsExactly("lost_write");
        assertThat(checkFinalState(2, paidBalance, 1, 2, 3)).containsExactly("lost_write");
        assertThat(checkFinalState(2, paidBalance + firstAmount, 0, 1, 2, 3)).containsExactly("wrong_balance");
        assertThat(checkFinalState(1, paidBalance, 0, 1, 2, 3)).containsExactly("lost_write");
        assertThat(checkFinalState(2, paidBalance, 0, 1, 2, 3, 4)).containsExactly("uncommitted_read");
    }

    @Test
    void finalCheckRequiresUnknownPaymentToBeAtomic() {
        PaymentRequest payment = new PaymentRequest(customer);
        payment.noteUnknownOutcome();
        assertThat(payment.reject()).isNull();
        assertThat(checkFinalState(2, INITIAL_BALANCE, 0, 1, 2)).isEmpty();
        assertThat(checkFinalState(2, paidBalance, 0, 1, 2)).containsExactly("wrong_balance");
    }

    private void acknowledgeFirstPayment() {
        assertThat(new PaymentRequest(customer).checkResult(createBalanceResult(2, paidBalance)))
                .isNull();
    }

    private GetRequest beginBalanceGet() {
        return new GetRequest(customer, GetRequest.BALANCE_SLOT);
    }

    private FixedResult createPage(boolean hasMore, int... sequences) {
        return new FixedResult(
                0,
                Arrays.stream(sequences)
                        .mapToObj(sequence -> CustomerFixture.createLedgerEntry(customer, sequence))
                        .toList(),
                hasMore,
                CustomerFixture.TRACE);
    }

    /** Returns the kinds of violation in a final state with the first {@code cardCount} cards. */
    private Set<String> checkFinalState(int cardCount, long balance, int... sequences) {
        ViolationLog violations = new ViolationLog();
        FinalStateCheck check = new FinalStateCheck(customer, violations);
        check.checkEntry(new ScanPage.Entry(Contents.ofUtf8("balance"), 2, Contents.ofUtf8(Long.toString(balance))));
        for (int slot = 0; slot < cardCount; slot++) {
            Contents value = Contents.copyOf(customer.createRecordValue(slot, 0));
            check.checkEntry(new ScanPage.Entry(Contents.ofUtf8(customer.formatRecordKey(slot)), 1, value));
        }
        createPage(false, sequences).records().forEach(check::checkEntry);
        check.finishCheck();
        return violations.getCounts().keySet();
    }
}
