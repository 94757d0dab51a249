package io.domicile.protocol;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** The keyed 128-bit digest of a customer id. Digests are ordered as unsigned integers. */
public record Digest(long high, long low) implements Comparable<Digest> {
    public static final Digest MIN = new Digest(0, 0);
    /** The highest digest, which is reserved for the catalog. */
    public static final Digest MAX = new Digest(-1, -1);

    private static final int HEX_LENGTH = 32;

    /** Parses the output of {@link #toString}. */
    public static Digest parseHex(String text) {
        if (text.length() != HEX_LENGTH) {
            throw new IllegalArgumentException("a digest has 32 hexadecimal digits, not " + text.length());
        }
        return new Digest(HexFormat.fromHexDigitsToLong(text, 0, 16), HexFormat.fromHexDigitsToLong(text, 16, 32));
    }

    /** Returns whether {@code text} is a digest. No customer id is one, since an id has a colon. */
    public static boolean isHex(String text) {
        return text.length() == HEX_LENGTH && text.chars().allMatch(HexFormat::isHexDigit);
    }

    /** Returns the digests whose high and low halves alternate in {@code halves}. */
    public static List<Digest> joinHalves(List<Long> halves) {
        List<Digest> digests = new ArrayList<>(halves.size() / 2);
        for (int index = 0; index + 1 < halves.size(); index += 2) {
            digests.add(new Digest(halves.get(index), halves.get(index + 1)));
        }
        return digests;
    }

    /** The inverse of {@link #joinHalves}. */
    public static List<Long> splitHalves(Collection<Digest> digests) {
        return digests.stream()
                .flatMap(digest -> Stream.of(digest.high, digest.low))
                .toList();
    }

    public boolean isCatalog() {
        return isCatalog(high, low);
    }

    public static boolean isCatalog(long high, long low) {
        return high == -1 && low == -1;
    }

    /** Returns the home of the group that owns this digest until its first release. */
    public int getInitialHome() {
        return (int) Long.remainderUnsigned(low, Topology.REGION_COUNT);
    }

    /** Returns the next digest in order. {@link #MAX} wraps to {@link #MIN}. */
    public Digest getSuccessor() {
        return new Digest(low == -1 ? high + 1 : high, low + 1);
    }

    @Override
    public int compareTo(Digest other) {
        return high != other.high ? Long.compareUnsigned(high, other.high) : Long.compareUnsigned(low, other.low);
    }

    // The generated methods of a record go through method handles, which are slow unless they are inlined.
    @Override
    public boolean equals(Object other) {
        return other instanceof Digest digest && low == digest.low && high == digest.high;
    }

    @Override
    public int hashCode() {
        return 31 * Long.hashCode(high) + Long.hashCode(low);
    }

    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
    }
}
