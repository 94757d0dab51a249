package io.domicile.client.internal;

import static io.domicile.client.internal.TransactionAdmission.BUSY_TRANSACTION_COUNT;
import static io.domicile.client.internal.TransactionAdmission.INITIAL_WINDOW_SIZE;
import static io.domicile.client.internal.TransactionAdmission.SLOW_STEP_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.domicile.client.internal.TransactionAdmission.Permit;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TransactionAdmissionTest {
    private static final Digest MERCHANT = new Digest(0, 0);
    private static final int MERCHANT_SLOT_COUNT = BUSY_TRANSACTION_COUNT + INITIAL_WINDOW_SIZE;

    private final ArrayDeque<Permit> permits = new ArrayDeque<>();
    private final List<Failure> refusals = new ArrayList<>();
    private long nowNanos;
    private TransactionAdmission admission = createAdmission(ClientSettings.DEFAULT);
    private Consumer<Permit> admissionListener = permits::add;

    @Test
    void admitsTheNeighborsOfAnOverloadedDecider() {
        requestPermits(MERCHANT, 1_000);
        assertThat(permits).hasSize(MERCHANT_SLOT_COUNT);

        requestPermits(new Digest(0, 1), 1);

        assertThat(permits).hasSize(MERCHANT_SLOT_COUNT + 1);
    }

    @Test
    void limitsEachPartitionOfDeciders() {
        for (int index = 0; index < 1_000; index++) {
            requestPermits(new Digest(index % 2, index), 1);
        }

        assertThat(permits).hasSize(2 * INITIAL_WINDOW_SIZE);
    }

    @Test
    void doesNotCountTransactionsThatWaitForTheirPayers() {
        requestPermits(MERCHANT, MERCHANT_SLOT_COUNT + 10);
        nowNanos += SLOW_STEP_NANOS;

        requestPermits(MERCHANT, 1);

        assertThat(permits).hasSize(MERCHANT_SLOT_COUNT + 11);
    }

    @Test
    void refusesWaitingTransactionsOnceTheRunningOnesTimeOut() {
        requestPermits(MERCHANT, MERCHANT_SLOT_COUNT + 10);
        permits.forEach(Permit::startDecide);
        nowNanos += MILLISECONDS.toNanos(ClientSettings.DEFAULT.requestTimeoutMillis());

        permits.getLast().finishDecide(0);
        permits.getLast().release();

        assertThat(permits).hasSize(MERCHANT_SLOT_COUNT);
        assertThat(refusals).hasSize(10).extracting(Failure::getCode).containsOnly(FailureCode.FAILURE_CODE_OVERLOADED);
    }

    @Test
    void leavesHalfOfTheFreeCapacityToOtherDeciders() {
        admission = createAdmission(new ClientSettings(4_500, MERCHANT_SLOT_COUNT + 100, 1 << 20, 16));
        requestPermits(MERCHANT, MERCHANT_SLOT_COUNT + 100);
        assertThat(refusals).hasSize(50);

        requestPermits(new Digest(1, 1), 1);

        assertThat(permits).hasSize(MERCHANT_SLOT_COUNT + 1);
    }

    @Test
    void limitsTheBytesOfUnfinishedTransactions() {
        admission = createAdmission(new ClientSettings(4_500, 100, 2, 16));
        requestPermits(MERCHANT, 3);
        assertThat(refusals).hasSize(1);

        permits.remove().release();
        requestPermits(MERCHANT, 1);

        assertThat(permits).hasSize(2);
    }

    @Test
    void drainsALongQueueWithoutRecursionIfTransactionsFailAtOnce() {
        requestPermits(MERCHANT, 40_000);
        List<Permit> failedPermits = new ArrayList<>();
        admissionListener = permit -> {
            failedPermits.add(permit);
            permit.release();
        };

        permits.getLast().release();

        assertThat(failedPermits).hasSize(40_000 - MERCHANT_SLOT_COUNT);
    }

    @Test
    void startsATransactionWithSeveralLocksOnceItHasAllTheirSlots() {
        Digest first = new Digest(1, 1);
        Digest second = new Digest(2, 2);
        requestPermits(MERCHANT, LockQueues.SLOTS_PER_CUSTOMER, first);
        requestPermits(MERCHANT, LockQueues.SLOTS_PER_CUSTOMER, second);
        List<Permit> holders = List.copyOf(permits);
        permits.clear();
        requestPermits(MERCHANT, 2, first, second);

        holders.stream().skip(1).forEach(Permit::release);
        assertThat(permits).isEmpty();
        holders.get(0).release();
        assertThat(permits).hasSize(1);
        permits.remove().release();
        assertThat(permits).hasSize(1);
    }

    @Test
    void refusesTheOverdueQueueOfALockedCustomerAndThenServesIt() {
        Digest payer = new Digest(1, 1);
        requestPermits(MERCHANT, LockQueues.SLOTS_PER_CUSTOMER + 20_000, payer);
        nowNanos += SECONDS.toNanos(4);
        requestPermits(MERCHANT, 1, payer);

        permits.remove().release();

        assertThat(refusals).hasSize(20_000);
        assertThat(permits).hasSize(LockQueues.SLOTS_PER_CUSTOMER);
    }

    /** A decider serves one queue, and is offered three times its capacity for 10 s. */
    @ParameterizedTest
    @CsvSource({"200, 10", "2000, 10", "20000, 10", "20000, 140"})
    void keepsAnOverloadedDeciderBusyAndItsQueueBelowTheIntentTimeout(int decidesPerSecond, int roundTripMillis) {
        record RunningDecide(Permit permit, long startNanos, long endNanos) {}
        ArrayDeque<RunningDecide> decides = new ArrayDeque<>();
        long serviceNanos = SECONDS.toNanos(1) / decidesPerSecond;
        admissionListener = permit -> {
            long endNanos = nowNanos + MILLISECONDS.toNanos(roundTripMillis);
            endNanos = decides.isEmpty()
                    ? endNanos
                    : Math.max(endNanos, decides.getLast().endNanos() + serviceNanos);
            permit.startDecide();
            decides.add(new RunningDecide(permit, nowNanos, endNanos));
        };
        List<Long> latenciesNanos = new ArrayList<>();
        for (; nowNanos < SECONDS.toNanos(10); nowNanos += serviceNanos / 3) {
            requestPermits(MERCHANT, 1);
            while (decides.element().endNanos() <= nowNanos) {
                RunningDecide decide = decides.remove();
                decide.permit().finishDecide(0);
                decide.permit().release();
                if (nowNanos >= SECONDS.toNanos(8)) {
                    latenciesNanos.add(nowNanos - decide.startNanos());
                }
            }
        }

        assertThat(latenciesNanos.size()).isGreaterThan(2 * decidesPerSecond * 9 / 10);
        assertThat(latenciesNanos).allMatch(nanos -> nanos < MILLISECONDS.toNanos(Limits.MIN_INTENT_TIMEOUT_MILLIS));
    }

    @ParameterizedTest
    @CsvSource({"0, false, 500", "300, true, 1200", "2000, true, 4000"})
    void shrinksWindowOnlyForTimeOutsideCommit(int commitMillis, boolean keepsWindow, int expectedTimeoutMillis) {
        for (int round = 0; round < 3; round++) {
            permits.clear();
            for (int index = 0; index < INITIAL_WINDOW_SIZE && permits.size() == index; index++) {
                requestPermits(new Digest(0, index), 1);
            }
            List<Permit> running = List.copyOf(permits);
            running.forEach(Permit::startDecide);
            nowNanos += MILLISECONDS.toNanos(Math.max(commitMillis, 300));
            running.forEach(permit -> permit.finishDecide(MILLISECONDS.toNanos(commitMillis)));
            assertThat(running.get(0).computeIntentTimeoutMillis()).isCloseTo(expectedTimeoutMillis, within(1));
            assertThat(running.size() == INITIAL_WINDOW_SIZE).isEqualTo(keepsWindow || round == 0);
            running.forEach(Permit::release);
        }
    }

    private TransactionAdmission createAdmission(ClientSettings settings) {
        return new TransactionAdmission(settings, () -> nowNanos, digest -> (int) digest.high());
    }

    private void requestPermits(Digest decider, int count, Digest... lockedCustomers) {
        for (int index = 0; index < count; index++) {
            admission.requestPermit(decider, List.of(lockedCustomers), 1, new TransactionAdmission.Listener() {
                @Override
                public void handleAdmission(Permit permit) {
                    admissionListener.accept(permit);
                }

                @Override
                public void handleRefusal(Failure failure) {
                    refusals.add(failure);
                }
            });
        }
    }
}
