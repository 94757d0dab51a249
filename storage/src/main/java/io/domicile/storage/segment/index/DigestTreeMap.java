package io.domicile.storage.segment.index;

import io.domicile.protocol.Digest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A sorted map with one tree per prefix of the digest. Digests are uniform, so a lookup among thousands visits one or two nodes,
 * and unlike in a hash table no insertion moves other entries.
 */
final class DigestTreeMap<V> {
    private static final int PREFIX_BITS = 11;

    private final List<@Nullable NavigableMap<Digest, V>> trees =
            new ArrayList<>(Collections.nCopies(1 << PREFIX_BITS, null));

    @Nullable
    V get(Digest digest) {
        NavigableMap<Digest, V> tree = trees.get(getPrefix(digest));
        return tree == null ? null : tree.get(digest);
    }

    void put(Digest digest, V value) {
        NavigableMap<Digest, V> tree = trees.get(getPrefix(digest));
        if (tree == null) {
            tree = new TreeMap<>();
            trees.set(getPrefix(digest), tree);
        }
        tree.put(digest, value);
    }

    void remove(Digest digest) {
        NavigableMap<Digest, V> tree = trees.get(getPrefix(digest));
        if (tree != null) {
            tree.remove(digest);
        }
    }

    /** Lists the digests from {@code first} to {@code last} inclusive, in ascending order. */
    List<Digest> listDigests(Digest first, Digest last) {
        return trees.subList(getPrefix(first), getPrefix(last) + 1).stream()
                .filter(Objects::nonNull)
                .flatMap(tree -> tree.subMap(first, true, last, true).keySet().stream())
                .toList();
    }

    private static int getPrefix(Digest digest) {
        return (int) (digest.high() >>> (Long.SIZE - PREFIX_BITS));
    }
}
