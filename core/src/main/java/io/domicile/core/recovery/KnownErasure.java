package io.domicile.core.recovery;

import java.util.List;
import java.util.stream.Stream;

/**
 * An operator or a witness shows that an id was erased here, abroad or both, at {@code incarnations} as far as they are
 * known. The other {@code jurisdictions} report their own erasure.
 */
record KnownErasure(boolean isLocal, boolean isForeign, List<String> jurisdictions, List<Integer> incarnations) {
    static final KnownErasure NONE = new KnownErasure(false, false, List.of(), List.of());

    KnownErasure mergeWith(KnownErasure other) {
        return new KnownErasure(
                isLocal || other.isLocal,
                isForeign || other.isForeign,
                Stream.concat(jurisdictions.stream(), other.jurisdictions.stream())
                        .toList(),
                Stream.concat(incarnations.stream(), other.incarnations.stream())
                        .toList());
    }
}
