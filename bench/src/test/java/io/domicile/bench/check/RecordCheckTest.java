package io.domicile.bench.check;

import static io.domicile.bench.check.CustomerFixture.assertViolation;
import static io.domicile.bench.check.CustomerFixture.createResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.bench.check.Violation.Kind;
import io.domicile.client.Contents;
import org.junit.jupiter.api.Test;

/** Write ids count from 1 in the order in which a test begins writes. */
class RecordCheckTest {
    private static final FixedResult ABSENT = createResult(0, Contents.EMPTY);

    private final Customer customer = CustomerFixture.createCustomer(0);

    @Test
    void rejectsEveryFlippedByteAndTruncation() {
        byte[] value = customer.createRecordValue(0, 0);
        assertThat(beginGet().checkResult(createResult(1, Contents.copyOf(value))))
                .isNull();
        for (int index = 0; index < value.length; index++) {
            byte[] flipped = value.clone();
            flipped[index] ^= 1;
            assertViolation(beginGet().checkResult(createResult(1, Contents.copyOf(flipped))), Kind.CORRUPT_VALUE);
            Contents truncated =
                    Contents.wrap(Contents.copyOf(value).toByteString().substring(0, index));
            assertViolation(beginGet().checkResult(createResult(1, truncated)), Kind.CORRUPT_VALUE);
        }
    }

    @Test
    void rejectsValueOfAnotherRecordOrCustomer() {
        Contents otherRecord = Contents.copyOf(customer.createRecordValue(1, 0));
        Contents otherCustomer =
                Contents.copyOf(CustomerFixture.createCustomer(1).createRecordValue(0, 0));
        assertViolation(beginGet().checkResult(createResult(1, otherRecord)), Kind.CORRUPT_VALUE);
        assertViolation(beginGet().checkResult(createResult(1, otherCustomer)), Kind.CORRUPT_VALUE);
    }

    @Test
    void acceptsOldValueOnlyIfReadWasSentBeforeAcknowledgement() {
        GetRequest concurrentGet = beginGet();
        assertThat(beginPut().checkResult(createAck(2))).isNull();
        assertThat(concurrentGet.checkResult(createValue(0, 1))).isNull();
        assertViolation(beginGet().checkResult(createValue(0, 1)), Kind.STALE_READ);
        assertViolation(beginGet().checkResult(createValue(0, 2)), Kind.STALE_READ);
    }

    @Test
    void rejectsOldValueAfterAnotherReadSawPendingWrite() {
        beginPut();
        assertThat(beginGet().checkResult(createValue(1, 2))).isNull();
        assertViolation(beginGet().checkResult(createValue(0, 1)), Kind.STALE_READ);
    }

    @Test
    void acceptsAbsentRecordOnlyWithDelete() {
        assertViolation(beginGet().checkResult(ABSENT), Kind.LOST_WRITE);
        RecordWriteRequest delete = new RecordWriteRequest(customer, 0, true, true);
        assertThat(beginGet().checkResult(ABSENT)).isNull();
        assertThat(delete.checkResult(createAck(2))).isNull();
        assertViolation(beginGet().checkResult(createValue(0, 1)), Kind.STALE_READ);
        assertThat(beginConditionalPut().checkResult(createAck(3))).isNull();
        assertViolation(beginGet().checkResult(ABSENT), Kind.LOST_WRITE);
    }

    @Test
    void rejectsVersionRegression() {
        assertThat(beginPut().checkResult(createAck(5))).isNull();
        assertViolation(beginPut().checkResult(createAck(4)), Kind.VERSION_REGRESSION);
    }

    @Test
    void rejectsWriteAppliedTwice() {
        RecordWriteRequest put = beginPut();
        assertThat(beginGet().checkResult(createValue(1, 2))).isNull();
        assertViolation(put.checkResult(createAck(3)), Kind.REPEATED_WRITE);
        assertViolation(beginGet().checkResult(createValue(1, 4)), Kind.REPEATED_WRITE);
    }

    @Test
    void rejectsReadOfFailedWriteInEitherOrder() {
        RecordWriteRequest observedPut = beginPut();
        assertThat(beginGet().checkResult(createValue(1, 2))).isNull();
        assertViolation(observedPut.reject(), Kind.UNCOMMITTED_READ);
        assertThat(beginPut().reject()).isNull();
        assertViolation(beginGet().checkResult(createValue(2, 3)), Kind.UNCOMMITTED_READ);
    }

    @Test
    void acceptsFailedConditionOnlyWithCompetingWrite() {
        assertViolation(beginConditionalPut().checkFailedCondition(0), Kind.WRONG_CONDITION);
        RecordWriteRequest first = beginConditionalPut();
        RecordWriteRequest second = beginConditionalPut();
        assertThat(first.checkFailedCondition(0)).isNull();
        assertViolation(second.checkFailedCondition(0), Kind.WRONG_CONDITION);
    }

    @Test
    void rejectsTwoSuccessesWithSameExpectedVersionInEitherOrder() {
        for (long[] versions : new long[][] {{2, 3}, {5, 4}}) {
            RecordWriteRequest first = beginConditionalPut();
            RecordWriteRequest second = beginConditionalPut();
            assertThat(first.checkResult(createAck(versions[0]))).isNull();
            assertViolation(second.checkResult(createAck(versions[1])), Kind.WRONG_CONDITION);
        }
    }

    @Test
    void rejectsTwoInsertsWithoutDeleteBetween() {
        assertThat(new RecordWriteRequest(customer, 0, true, true).checkResult(createAck(2)))
                .isNull();
        RecordWriteRequest first = beginConditionalPut();
        RecordWriteRequest second = beginConditionalPut();
        assertThat(first.checkResult(createAck(3))).isNull();
        assertViolation(second.checkResult(createAck(4)), Kind.WRONG_CONDITION);
    }

    @Test
    void acceptsLateEffectOfUnknownOutcome() {
        RecordWriteRequest put = beginPut();
        put.noteUnknownOutcome();
        assertThat(put.checkResult(createAck(2))).isNull();
        assertThat(beginConditionalPut().checkFailedCondition(0)).isNull();
        assertThat(beginGet().checkResult(createValue(1, 3))).isNull();
    }

    private GetRequest beginGet() {
        return new GetRequest(customer, 0);
    }

    private RecordWriteRequest beginPut() {
        return new RecordWriteRequest(customer, 0, false, false);
    }

    private RecordWriteRequest beginConditionalPut() {
        return new RecordWriteRequest(customer, 0, false, true);
    }

    private FixedResult createValue(int writeId, long version) {
        return createResult(version, Contents.copyOf(customer.createRecordValue(0, writeId)));
    }

    private static FixedResult createAck(long version) {
        return createResult(version, Contents.EMPTY);
    }
}
