package io.domicile.server.net;

import io.domicile.protocol.Topology;
import io.domicile.transport.SettingsMismatchException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node's secret is the cluster's. A node with another one would deny that customers exist, and
 * create them again, so it serves no client until it has one of three proofs:
 *
 * <ul>
 *   <li>Its data directory has the secret's fingerprint, or customers whose digests the secret yields.
 *   <li>A node that has verified its secret accepts a handshake.
 *   <li>Nodes of both other regions and of every other jurisdiction accept one, as in a new cluster.
 * </ul>
 *
 * <p>Fewer unverified nodes prove nothing, since they may have been deployed from the same wrong file. Thread-safe.
 */
public final class SecretVerifier {
    private static final Logger LOG = LoggerFactory.getLogger(SecretVerifier.class);

    private final String jurisdiction;
    private final String fingerprint;

    /** The local regions and foreign jurisdictions in which no node has accepted a handshake. */
    private final Set<String> pendingNames = new HashSet<>();

    private final CompletableFuture<Void> verification = new CompletableFuture<>();
    private final CompletableFuture<Void> firstAgreement = new CompletableFuture<>();
    private final Consumer<String> refutationListener;
    private String lastMismatch = "";

    /**
     * Creates the verifier of the node at {@code location}.
     *
     * @param refutationListener receives the reason if a verified node of this jurisdiction refuses this one's unverified secret
     */
    public SecretVerifier(
            Topology topology, Topology.Location location, String fingerprint, Consumer<String> refutationListener) {
        this.refutationListener = refutationListener;
        this.jurisdiction = location.jurisdiction().name();
        this.fingerprint = fingerprint;
        topology.listRegions().forEach(other -> pendingNames.add(getDomainName(other)));
        pendingNames.remove(getDomainName(location));
    }

    public String getFingerprint() {
        return fingerprint;
    }

    /** Notes that the data directory proves the secret. */
    public void markVerified() {
        verification.complete(null);
    }

    public boolean isVerified() {
        return verification.isDone();
    }

    /** Runs {@code action} once the secret is verified, and another node has the same settings. */
    @SuppressWarnings("FutureReturnValueIgnored") // The action handles its errors.
    public void runWhenAgreed(Runnable action) {
        verification.runAfterBoth(firstAgreement, action);
    }

    /** Returns why the secret is not verified, or empty. */
    public synchronized Optional<String> describeWait() {
        return isVerified()
                ? Optional.empty()
                : Optional.of("the node has not verified its cluster secret, for which it must reach a node that has,"
                        + " or both other regions and every other jurisdiction" + lastMismatch);
    }

    synchronized void recordAgreement(Topology.Location peer, boolean isPeerVerified) {
        pendingNames.remove(getDomainName(peer));
        firstAgreement.complete(null);
        if (isPeerVerified || pendingNames.isEmpty()) {
            markVerified();
        }
    }

    synchronized void recordMismatch(Topology.Location peer, SettingsMismatchException mismatch) {
        if (lastMismatch.isEmpty()) {
            LOG.error("This node or the other has wrong files: {}", mismatch.getMessage());
        }
        lastMismatch = "; " + mismatch.getMessage();
        // A foreign node must not be able to stop this one.
        if (!isVerified()
                && mismatch.refutesSecret()
                && peer.jurisdiction().name().equals(jurisdiction)) {
            refutationListener.accept(
                    "cluster_secret_file is not this cluster's secret; correct it and start again" + lastMismatch);
        }
    }

    /** A region keeps its index when it is replaced, but not its name. */
    private String getDomainName(Topology.Location location) {
        String name = location.jurisdiction().name();
        return name.equals(jurisdiction) ? name + "/" + location.regionIndex() : name;
    }
}
