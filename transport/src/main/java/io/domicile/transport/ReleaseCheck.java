package io.domicile.transport;

import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.OldReleases;
import io.domicile.protocol.wire.ConnectionKind;
import io.domicile.protocol.wire.Hello;
import io.domicile.protocol.wire.NodeFeatures;
import io.domicile.protocol.wire.Welcome;

/**
 * Refuses the handshake of a release before 0.5.0, wherever it differs from that of 0.5.0. The hello of a client of 0.4.0 does not
 * differ. Nor does the welcome to a link between nodes, but the link in the other direction is refused.
 */
final class ReleaseCheck {
    private ReleaseCheck() {}

    static void checkInitiator(Identity peer, Hello hello) throws HandshakeException {
        if (hello.getKind() != ConnectionKind.CONNECTION_KIND_CLIENT) {
            requireNode(peer, isSupported(hello.getFeatures()));
        } else if (!hello.getAcceptsFrameInterval()) {
            throw new HandshakeException(OldReleases.describeClient("the client of " + peer.name()));
        }
    }

    static void checkAcceptor(Identity peer, Hello hello, Welcome welcome) throws HandshakeException {
        if (hello.getKind() == ConnectionKind.CONNECTION_KIND_CLIENT) {
            // From 0.5.0 on, a welcome with the topology has the first field, and any other has the second.
            requireNode(peer, welcome.hasMaps() || welcome.getAcceptsShortFragments());
        } else if (hello.hasMaps()) {
            requireNode(peer, isSupported(welcome.getFeatures()));
        }
    }

    private static boolean isSupported(NodeFeatures features) {
        return features.getSupported().getLevel() >= FeatureSet.RELEASE_0_5_LEVEL;
    }

    private static void requireNode(Identity peer, boolean isSupported) throws HandshakeException {
        if (!isSupported) {
            throw new HandshakeException(OldReleases.describeNode(peer.name()));
        }
    }
}
