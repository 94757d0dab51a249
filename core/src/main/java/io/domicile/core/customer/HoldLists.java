package io.domicile.core.customer;

import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.HoldList;
import io.domicile.protocol.wire.LegalHold;
import io.domicile.protocol.wire.StoredRecord;
import java.util.ArrayList;
import java.util.List;

/** Edits the list in a {@link SystemKeys#HOLDS} record. */
public final class HoldLists {
    private HoldLists() {}

    /** Returns the holds of {@code record}, with one that stands for those whose names are lost. */
    public static List<LegalHold> addRecoveredHold(StoredRecord record, boolean blocksMove) {
        List<LegalHold> holds = new ArrayList<>(
                Slice.copyOf(record.getValue()).parseMessage(HoldList.parser()).getHoldsList());
        boolean wasBlocking =
                holds.removeIf(hold -> hold.getName().equals(Requests.RECOVERED_HOLD_NAME) && hold.getBlocksMove());
        holds.removeIf(hold -> hold.getName().equals(Requests.RECOVERED_HOLD_NAME));
        holds.add(LegalHold.newBuilder()
                .setName(Requests.RECOVERED_HOLD_NAME)
                .setBlocksMove(blocksMove || wasBlocking)
                .build());
        return holds;
    }
}
