package io.domicile.comparison.driver;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import org.junit.jupiter.api.Test;

class AnswerCheckerTest {
    private final AnswerChecker checker = new AnswerChecker(2);

    @Test
    void rejectsOverwrittenValue() {
        int oldWriteId = performWrite();
        performWrite();
        assertThatIllegalStateException()
                .isThrownBy(() -> performRead(oldWriteId))
                .withMessageContaining("stale");
    }

    @Test
    void rejectsOldValueAfterPendingWriteWasObserved() {
        int oldWriteId = performWrite();
        performRead(checker.startWrite());
        assertThatIllegalStateException()
                .isThrownBy(() -> performRead(oldWriteId))
                .withMessageContaining("stale");
    }

    @Test
    void acceptsOverlappingWritesInReverseOrder() {
        int firstWriteId = checker.startWrite();
        performWrite();
        checker.completeWrite(0, firstWriteId);
        assertThatCode(() -> performRead(firstWriteId)).doesNotThrowAnyException();
    }

    @Test
    void rejectsCorruptTruncatedAndForeignValues() {
        int writeId = performWrite();
        byte[] corruptValue = AnswerChecker.createValue(0, writeId);
        corruptValue[200] ^= 1;
        for (byte[] value : new byte[][] {corruptValue, new byte[2], AnswerChecker.createValue(1, writeId)}) {
            assertThatIllegalStateException()
                    .isThrownBy(() -> checker.checkRead(0, writeId, value))
                    .withMessageContaining("never written");
        }
    }

    private int performWrite() {
        int writeId = checker.startWrite();
        checker.completeWrite(0, writeId);
        return writeId;
    }

    private void performRead(int returnedWriteId) {
        checker.checkRead(0, checker.startRead(0), AnswerChecker.createValue(0, returnedWriteId));
    }
}
