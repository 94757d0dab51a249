package io.domicile.storage.segment.index;

import io.domicile.protocol.Digest;

/** The digests from {@code first} to {@code last} inclusive. */
public record DigestRange(Digest first, Digest last) {
    public static final DigestRange ALL = new DigestRange(Digest.MIN, Digest.MAX);

    /** Returns the smallest range that also contains {@code digest}. */
    DigestRange includeDigest(Digest digest) {
        return new DigestRange(
                digest.compareTo(first) < 0 ? digest : first, digest.compareTo(last) > 0 ? digest : last);
    }
}
