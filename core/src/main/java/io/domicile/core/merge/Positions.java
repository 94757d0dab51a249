package io.domicile.core.merge;

import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.CustomerPosition;

/** Converts between digests and their wire form with a sequence number. */
public final class Positions {
    private Positions() {}

    public static CustomerPosition create(Digest digest, long sequence) {
        return CustomerPosition.newBuilder()
                .setDigestHigh(digest.high())
                .setDigestLow(digest.low())
                .setSequence(sequence)
                .build();
    }

    public static Digest getDigest(CustomerPosition position) {
        return new Digest(position.getDigestHigh(), position.getDigestLow());
    }
}
