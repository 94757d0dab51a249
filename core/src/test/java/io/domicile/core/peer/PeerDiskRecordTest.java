package io.domicile.core.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.wire.HeartbeatReply;
import io.domicile.protocol.wire.Lineage;
import io.domicile.protocol.wire.PeerDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Judges a session on disk 2 by the records of log format 4, which list no superseded disks. */
class PeerDiskRecordTest {
    private static final long NEW_SESSION = 8;
    private static final HeartbeatReply REPLY =
            HeartbeatReply.newBuilder().setDiskId(2).build();

    @Test
    void diskOfEarlierRecordIsStale() {
        assertThat(replayRecords(Lineage.getDefaultInstance(), 1, 2, 1)
                        .isStale(NEW_SESSION, REPLY, List.of(), List.of(1L)))
                .isTrue();
        assertThat(replayRecords(1, 2, 1).isStale(NEW_SESSION, REPLY, List.of(), List.of(1L)))
                .isTrue();
    }

    @Test
    void holderBesideKnownDiskIsStale() {
        assertThat(replayRecords(1).isStale(NEW_SESSION, REPLY, List.of(), List.of(1L, 2L)))
                .isTrue();
    }

    @Test
    void replacementThatWasNeverMetIsNotStale() {
        assertThat(replayRecords(1).isStale(NEW_SESSION, REPLY, List.of(), List.of(1L)))
                .isFalse();
        assertThat(replayRecords(1).isStale(NEW_SESSION, REPLY, List.of(), List.of(2L)))
                .isFalse();
    }

    @Test
    void replacementOfDiskThatNeverRecoveredIsNotStale() {
        PeerDiskRecord record = replayRecords(Lineage.getDefaultInstance(), 1);

        assertThat(record.isStale(NEW_SESSION, REPLY, List.of(), List.of(1L, 2L)))
                .isFalse();
    }

    @Test
    void replacementThatKnowsRetirementOfRecordedDiskIsNotStale() {
        HeartbeatReply reply =
                REPLY.toBuilder().addSupersededDiskIds(1).addRetiredDiskIds(1).build();

        assertThat(replayRecords(1).isStale(NEW_SESSION, reply, List.of(), List.of(1L, 2L)))
                .isFalse();
        assertThat(replayRecords(3).isStale(NEW_SESSION, reply, List.of(), List.of(1L, 2L, 3L)))
                .isTrue();
    }

    /** The record of 0.2.0 equals that of a return to disk 1, after which trust in disk 2 would lose writes. */
    @Test
    void replacementOfUnretiredDiskThatRecoveredIsStale() {
        HeartbeatReply reply = REPLY.toBuilder().addSupersededDiskIds(1).build();

        assertThat(replayRecords(1).isStale(NEW_SESSION, reply, List.of(), List.of(1L, 2L)))
                .isTrue();
    }

    /** The recorded disks have recovered, as a disk does when its node returns to it. */
    private static PeerDiskRecord replayRecords(long... diskIds) {
        return replayRecords(Lineage.newBuilder().setId(1).setRecoveryCount(1).build(), diskIds);
    }

    private static PeerDiskRecord replayRecords(Lineage lineage, long... diskIds) {
        // Replay and verdicts append nothing.
        PeerDiskRecord record = new PeerDiskRecord(null, 0);
        for (long diskId : diskIds) {
            record.restoreRecord(PeerDisk.newBuilder()
                    .setSession(NEW_SESSION - 1)
                    .setDiskId(diskId)
                    .setLineage(lineage)
                    .build());
        }
        return record;
    }
}
