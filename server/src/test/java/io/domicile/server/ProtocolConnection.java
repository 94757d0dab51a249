package io.domicile.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Digester;
import io.domicile.protocol.wire.Hello;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RequestFrame;
import io.domicile.protocol.wire.RequestId;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.ResponseFrame;
import io.domicile.protocol.wire.Welcome;
import io.domicile.transport.Connection;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLContext;

/** A connection to the client port of node eu-1-0, without the checks of the Java client. */
final class ProtocolConnection implements AutoCloseable {
    private static final AtomicLong LAST_ID = new AtomicLong();

    private final Socket socket;
    private final Welcome welcome;
    private final Digester digester;

    ProtocolConnection(RunningCluster nodes, String user) throws IOException {
        socket = nodes.createSslContext(user)
                .getSocketFactory()
                .createSocket(RunningCluster.HOST, nodes.getAddress("eu-1-0").port());
        socket.setSoTimeout(30_000);
        socket.setTcpNoDelay(true);
        writeFrame(
                socket,
                Hello.newBuilder()
                        .setFormatVersion(Connection.FORMAT_VERSION)
                        .setAcceptsFrameInterval(true)
                        .build());
        welcome = Welcome.parseFrom(readFrame(socket));
        assertThat(welcome.getRefusal()).isEmpty();
        digester = new Digester(welcome.getClusterSecret().toByteArray());
    }

    /** Returns the answer to {@code hello} at {@code port}, and closes the connection. */
    static Welcome sendHello(SSLContext tls, int port, Hello hello) throws IOException {
        try (Socket socket = tls.getSocketFactory().createSocket(RunningCluster.HOST, port)) {
            socket.setSoTimeout(30_000);
            writeFrame(socket, hello);
            return Welcome.parseFrom(readFrame(socket));
        }
    }

    Welcome getWelcome() {
        return welcome;
    }

    /** Returns a request without a command, which the node relays to the leader. */
    Request.Builder createRequest(String customerId) {
        Digest digest = digester.computeDigest(customerId);
        return Request.newBuilder()
                .setDigestHigh(digest.high())
                .setDigestLow(digest.low())
                .setIssuer(customerId.substring(0, 2))
                .setRelay(true)
                .setRequestId(RequestId.newBuilder()
                        .setCounter(LAST_ID.incrementAndGet())
                        .setCreatedAtMillis(System.currentTimeMillis()));
    }

    /** Repeats {@code request} while it is redirected, as during an election. */
    Response sendRequest(Request.Builder request) throws IOException {
        while (true) {
            writeFrame(
                    socket,
                    RequestFrame.newBuilder()
                            .addRequests(request.setCallId(LAST_ID.incrementAndGet()))
                            .build());
            ResponseFrame frame;
            do {
                frame = ResponseFrame.parseFrom(readFrame(socket));
            } while (frame.getResponsesCount() == 0);
            if (!frame.getResponses(0).hasRedirect()) {
                return frame.getResponses(0);
            }
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private static void writeFrame(Socket socket, MessageLite message) throws IOException {
        new DataOutputStream(socket.getOutputStream()).writeInt(message.getSerializedSize());
        socket.getOutputStream().write(message.toByteArray());
    }

    private static byte[] readFrame(Socket socket) throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        return input.readNBytes(input.readInt());
    }
}
