package io.domicile.core.request;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.domicile.core.customer.SystemKeys;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.HoldList;
import io.domicile.protocol.wire.LegalHold;
import io.domicile.protocol.wire.SalvageReply;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.StoredResult;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PeerSalvageTest {
    @Test
    void keepsHoldsOfBothStatesWithEqualVersions() {
        LegalHold hold = LegalHold.newBuilder().setName("case-1").build();
        LegalHold stricterHold = hold.toBuilder().setBlocksMove(true).build();
        LegalHold addedHold = LegalHold.newBuilder().setName("case-2").build();
        HoldList older = HoldList.newBuilder().addHolds(hold).build();
        HoldList newer =
                HoldList.newBuilder().addHolds(stricterHold).addHolds(addedHold).build();

        assertThat(mergeValues(SystemKeys.HOLDS, older, newer).parseMessage(HoldList.parser()))
                .isEqualTo(newer);
        assertThat(mergeValues(SystemKeys.HOLDS, newer, older).parseMessage(HoldList.parser()))
                .isEqualTo(newer);
    }

    /** A stored failure has the version of the next successful write. */
    @Test
    void keepsNewerResultOfSlotWithEqualVersions() {
        ByteString slotKey = ByteString.copyFrom(new byte[] {SystemKeys.FIRST_RESULT.byteAt(0), 's', 1});
        StoredResult older = StoredResult.newBuilder().setCounter(1).build();
        StoredResult newer = StoredResult.newBuilder().setCounter(2).build();

        assertThat(mergeValues(slotKey, older, newer).parseMessage(StoredResult.parser()))
                .isEqualTo(newer);
        assertThat(mergeValues(slotKey, newer, older).parseMessage(StoredResult.parser()))
                .isEqualTo(newer);
    }

    private static Slice mergeValues(ByteString key, Message... values) {
        SalvageReply merged = PeerSalvage.mergeReplies(
                Stream.of(values)
                        .map(value -> SalvageReply.newBuilder()
                                .addRecords(StoredRecord.newBuilder()
                                        .setKey(key)
                                        .setValue(value.toByteString())
                                        .setVersion(7)
                                        .setExpiresAtMillis(1))
                                .build())
                        .toList(),
                0);
        return Slice.copyOf(merged.getRecords(0).getValue());
    }
}
