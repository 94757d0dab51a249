package io.domicile.transport;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** Verifies the certificates on a border port, and reports those of jurisdictions whose authority the node lacks. */
final class BorderTrustManager implements X509TrustManager {
    private final Map<String, List<X509Certificate>> authorities;
    private final Consumer<Identity> unknownIdentityListener;
    private final X509TrustManager delegate;

    /** {@code unknownIdentityListener} receives the unverified subject of each such certificate, which is refused. */
    BorderTrustManager(Map<String, List<X509Certificate>> authorities, Consumer<Identity> unknownIdentityListener)
            throws IOException {
        this.authorities = authorities;
        this.unknownIdentityListener = unknownIdentityListener;
        try {
            KeyStore store = KeyStore.getInstance("JKS");
            store.load(null, null);
            for (X509Certificate authority :
                    authorities.values().stream().flatMap(List::stream).toList()) {
                store.setCertificateEntry(Integer.toString(store.size()), authority);
            }
            TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(store);
            delegate = (X509TrustManager) factory.getTrustManagers()[0];
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot load the authorities of " + authorities.keySet(), e);
        }
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        Identity peer;
        try {
            peer = Identity.parseCertificate(chain[0]);
        } catch (IllegalArgumentException e) {
            throw new CertificateException(e);
        }
        if (!authorities.containsKey(peer.jurisdiction())) {
            unknownIdentityListener.accept(peer);
            throw new CertificateException("no authority of jurisdiction " + peer.jurisdiction() + " is installed");
        }
        delegate.checkClientTrusted(chain, authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        throw new CertificateException("this trust manager verifies only client certificates");
    }

    /** Returns none, because a client sends no certificate whose issuer a nonempty list lacks. */
    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return new X509Certificate[0];
    }
}
