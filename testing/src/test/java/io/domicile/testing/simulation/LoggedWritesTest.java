package io.domicile.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CommittedPart;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.StoredRecord;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class LoggedWritesTest {
    static final Digest DIGEST = new Digest(1, 2);

    private static final int FORMER_LEADER_ID = 0;
    private static final int SUCCESSOR_ID = 1;
    private static final long RECOVERED_VERSION = 10_000_000_000_000L;

    private final LoggedWrites writes = new LoggedWrites();

    @Test
    void acceptsPrefixOfEitherBranchAndRejectsMixOfBoth() {
        LoggedChange common = createWrite(1, "common");
        LoggedChange firstDiscarded = createWrite(2, "first discarded");
        LoggedChange secondDiscarded = createWrite(3, "second discarded");
        LoggedChange firstCommitted = createWrite(2, "first committed");
        LoggedChange secondCommitted = createWrite(3, "second committed");
        commitWrite(FORMER_LEADER_ID, common);
        commitWrite(SUCCESSOR_ID, common);
        writes.addChange(FORMER_LEADER_ID, firstDiscarded);
        commitWrite(SUCCESSOR_ID, firstCommitted);
        writes.addChange(FORMER_LEADER_ID, secondDiscarded);
        commitWrite(SUCCESSOR_ID, secondCommitted);

        assertThat(canProduce(common, firstDiscarded)).isTrue();
        assertThat(canProduce(common, firstDiscarded, secondDiscarded)).isTrue();
        assertThat(canProduce(common, firstCommitted, secondCommitted)).isTrue();
        assertThat(canProduce(common, firstDiscarded, secondCommitted)).isFalse();
        assertThat(canProduce(common, firstCommitted, secondDiscarded)).isFalse();
        assertThat(canProduce(common, secondCommitted)).isFalse();
    }

    @Test
    void acceptsPartThatIsResolvedAfterRecoveryOnlyOnItsOwnPrefix() {
        LoggedChange first = createWrite(1, "first");
        LoggedChange second = createWrite(2, "second");
        Change.Builder resolve = createWrite(3, "part").change().toBuilder()
                .setCommittedPart(CommittedPart.newBuilder().setPartCount(2));
        resolve.getHeaderBuilder().setVersion(RECOVERED_VERSION + 1);
        LoggedChange part = new LoggedChange(DIGEST, 0, resolve.build());
        LoggedChange later = createWrite(RECOVERED_VERSION + 2, "later");
        List.of(first, second, part, later).forEach(write -> commitWrite(SUCCESSOR_ID, write));

        assertThat(canProduce(first, second, part)).isTrue();
        assertThat(canProduce(first, second, part, later)).isTrue();
        assertThat(canProduce(first, part)).isFalse();
        assertThat(canProduce(first, second, later)).isFalse();
    }

    static LoggedChange createWrite(long sequence, String key) {
        return new LoggedChange(
                DIGEST,
                0,
                Change.newBuilder()
                        .setHeader(CustomerHeader.newBuilder()
                                .setSequence(sequence)
                                .setVersion(sequence)
                                .setClockReading(key.hashCode()))
                        .addMutations(StoredRecord.newBuilder()
                                .setKey(ByteString.copyFromUtf8(key))
                                .setVersion(sequence))
                        .build());
    }

    private void commitWrite(int machineId, LoggedChange write) {
        writes.addChange(machineId, write);
        writes.observeHeader(machineId, write.change().getHeader());
    }

    private boolean canProduce(LoggedChange... changes) {
        return writes.canProduce(Arrays.stream(changes)
                .flatMap(change -> change.listUserMutations().stream())
                .toList());
    }
}
