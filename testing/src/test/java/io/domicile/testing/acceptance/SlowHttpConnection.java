package io.domicile.testing.acceptance;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;

/** An HTTPS connection with a small receive buffer, which transfers just enough bytes to avoid the node's timeouts. */
final class SlowHttpConnection implements AutoCloseable {
    private static final Duration TRANSFER_INTERVAL = Duration.ofMillis(100);
    private static final int READ_BYTES = 1_000;

    private final Socket tcpSocket = new Socket();
    private final Socket tlsSocket;

    SlowHttpConnection(Curl caller) throws IOException {
        ClusterExtension cluster = caller.cluster();
        JdkSslContext tls = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(cluster.getCredentialFile(caller.region(), caller.role(), "ca")
                        .toFile())
                .keyManager(
                        cluster.getCredentialFile(caller.region(), caller.role(), "cert")
                                .toFile(),
                        cluster.getCredentialFile(caller.region(), caller.role(), "key")
                                .toFile())
                .build();
        URI url = URI.create(cluster.getNodeField(caller.region(), "http_url"));
        tcpSocket.setReceiveBufferSize(16 << 10);
        tcpSocket.setSoTimeout(60_000);
        tcpSocket.connect(new InetSocketAddress(url.getHost(), url.getPort()));
        tlsSocket = tls.context().getSocketFactory().createSocket(tcpSocket, url.getHost(), url.getPort(), true);
    }

    /** Requests {@code path}, returns the response's status code, and reads the rest at 10 kB/s. */
    int startDownload(String path) throws IOException {
        writeText("GET " + path + " HTTP/1.1\r\nHost: node\r\n\r\n");
        String prefix = new String(tlsSocket.getInputStream().readNBytes("HTTP/1.1 200".length()), US_ASCII);
        repeatInBackground(() -> tlsSocket.getInputStream().readNBytes(READ_BYTES).length > 0);
        return Integer.parseInt(prefix.substring(prefix.indexOf(' ') + 1));
    }

    /** Sends a body of 1 MB. It starts with {@code prefix}, and the rest follows at 10 bytes/s. */
    void startUpload(String methodAndPath, String prefix) throws IOException {
        writeText(methodAndPath + " HTTP/1.1\r\nHost: node\r\nContent-Length: 1000000\r\n\r\n" + prefix);
        repeatInBackground(() -> {
            writeText("x");
            return true;
        });
    }

    @Override
    public void close() throws IOException {
        tcpSocket.close();
    }

    private void writeText(String text) throws IOException {
        tlsSocket.getOutputStream().write(text.getBytes(US_ASCII));
    }

    /** Calls {@code transfer} until it returns false, or throws because either side has closed the connection. */
    private static void repeatInBackground(Callable<Boolean> transfer) {
        Thread.ofPlatform().daemon().start(new FutureTask<>(() -> {
            while (transfer.call()) {
                Thread.sleep(TRANSFER_INTERVAL);
            }
            return null;
        }));
    }
}
