package io.domicile.client.internal;

import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.wire.RequestId;
import java.util.random.RandomGenerator;

/**
 * Issues the ids of writes. An id has a slot that no unfinished write of the same customer has, and the lowest such slot
 * is used. A node keeps one result per slot, so a customer's stored results grow with its concurrency, not its rate.
 */
final class RequestIds {
    private static final int STRIPE_COUNT = 4096;

    private final RandomGenerator random;

    /** Bit {@code n} is set while slot {@code n + 1} is in use. Customers with equal low digest bits share a mask. */
    private final long[] slotMasks = new long[STRIPE_COUNT];

    private long clientId;
    private long counter;
    private long lastWallMillis;

    /** The fields of a {@link RequestId}. */
    record Id(long clientId, long counter, long createdAtMillis, int slot) {
        void writeTo(ProtoWriter writer, int fieldNumber) {
            int messageOffset = writer.beginMessage(fieldNumber);
            writer.writeFixed64(RequestId.CLIENT_ID_FIELD_NUMBER, clientId);
            writer.writeVarint(RequestId.COUNTER_FIELD_NUMBER, counter);
            writer.writeVarint(RequestId.CREATED_AT_MILLIS_FIELD_NUMBER, createdAtMillis);
            writer.writeVarint(RequestId.SLOT_FIELD_NUMBER, slot);
            writer.endMessage(messageOffset);
        }
    }

    RequestIds(RandomGenerator random) {
        this.random = random;
        clientId = random.nextLong();
    }

    /** Returns the id for {@code call}, which must be passed to {@link #releaseSlot} when it finishes. */
    Id createId(Call call, long wallMillis) {
        // Nodes rely on creation times that never decrease within a client id.
        if (wallMillis < lastWallMillis) {
            clientId = random.nextLong();
        }
        lastWallMillis = wallMillis;
        int stripe = getStripe(call);
        long freeBit = Long.lowestOneBit(~slotMasks[stripe]);
        slotMasks[stripe] |= freeBit;
        return new Id(clientId, ++counter, wallMillis, freeBit == 0 ? 0 : Long.numberOfTrailingZeros(freeBit) + 1);
    }

    void releaseSlot(Call call) {
        if (call.requestId != null && call.requestId.slot() != 0) {
            slotMasks[getStripe(call)] &= ~(1L << (call.requestId.slot() - 1));
        }
    }

    private static int getStripe(Call call) {
        return (int) call.digestLow & (STRIPE_COUNT - 1);
    }
}
