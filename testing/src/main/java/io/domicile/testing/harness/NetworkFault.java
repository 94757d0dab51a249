package io.domicile.testing.harness;

import io.domicile.transport.Identity;
import java.util.function.BiPredicate;

/**
 * A fault of some links, active until it is removed from the proxy. No effect resets a connection.
 *
 * @param links whether the direction from the first identity to the second is affected
 */
record NetworkFault(Effect effect, BiPredicate<Identity, Identity> links) {
    /** What happens to the bytes of an affected direction. */
    enum Effect {
        /** They arrive after the fault, as TCP retransmits them, unless their sender has closed the connection. */
        DELAY,
        /** They are discarded, and so is the rest of their stream. Only a new connection works again. */
        DROP
    }

    /** Returns a fault of both directions of {@code links}. */
    static NetworkFault createSymmetric(Effect effect, BiPredicate<Identity, Identity> links) {
        return new NetworkFault(effect, links.or((sender, receiver) -> links.test(receiver, sender)));
    }
}
