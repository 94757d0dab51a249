package io.domicile.client;

import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One of {@code count} disjoint parts of a listing, which together are complete and have about equal sizes.
 *
 * @param index from 0 to {@code count - 1}
 */
public record ListSlice(int index, int count) {
    public static final ListSlice ALL = new ListSlice(0, 1);

    private static final Pattern SYNTAX = Pattern.compile("([0-9]{1,9})/([0-9]{1,9})");

    public ListSlice {
        if (index < 0 || index >= count || count > Limits.MAX_LISTING_SLICES) {
            throw reportInvalid();
        }
    }

    /** Parses {@code I/N}, or fails with {@code invalid_argument}. */
    public static ListSlice parse(String text) {
        Matcher matcher = SYNTAX.matcher(text);
        if (!matcher.matches()) {
            throw reportInvalid();
        }
        return new ListSlice(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
    }

    @Override
    public String toString() {
        return index + "/" + count;
    }

    public Digest getFirstDigest() {
        return new Digest(computeFirstHigh(index), 0);
    }

    /** The last slice ends before {@link Digest#MAX}, which is the catalog. */
    public Digest getLastDigest() {
        return new Digest(computeFirstHigh(index + 1L) - 1, index == count - 1 ? -2 : -1);
    }

    private long computeFirstHigh(long sliceIndex) {
        return ((sliceIndex << Integer.SIZE) / count) << Integer.SIZE;
    }

    private static DomicileException reportInvalid() {
        return new DomicileException(
                ErrorCode.INVALID_ARGUMENT,
                "slice must be I/N, with N from 1 to " + Limits.MAX_LISTING_SLICES + " and I from 0 to N-1");
    }
}
