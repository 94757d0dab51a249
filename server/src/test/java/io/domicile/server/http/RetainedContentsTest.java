package io.domicile.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.sun.management.HotSpotDiagnosticMXBean;
import io.domicile.protocol.Digester;
import io.domicile.server.json.InvalidJsonException;
import io.domicile.server.json.StrictJson;
import io.domicile.server.json.TransactionJson;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Searches a live heap for the contents of a finished request. */
class RetainedContentsTest {
    @TempDir
    Path directory;

    /** The child process, whose heap is small. It passes one marker to each object, and dumps its heap. */
    static void main(String[] arguments) throws IOException {
        EmbeddedChannel channel = new EmbeddedChannel(new RequestDecoder());
        Digester digester = new Digester(new byte[] {1});
        passMarkers(channel, digester);
        String retainedMarker = createMarker("control");
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class).dumpHeap(arguments[0], true);
        Reference.reachabilityFence(List.of(channel, digester, retainedMarker));
    }

    @Test
    void decoderDigesterAndJsonParserKeepNoContents() throws IOException, InterruptedException {
        Path dumpFile = directory.resolve("heap.hprof");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--class-path=" + System.getProperty("java.class.path"),
                        RetainedContentsTest.class.getName(),
                        dumpFile.toString())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), ISO_8859_1);
        assertThat(process.waitFor()).as(output).isZero();
        String dump = Files.readString(dumpFile, ISO_8859_1);

        assertThat(List.of("path", "header", "digester", "json", "control"))
                .filteredOn(name -> dump.contains(createMarker(name)))
                .containsExactly("control");
    }

    private static void passMarkers(EmbeddedChannel channel, Digester digester) {
        String request = "GET /" + "p".repeat(200) + createMarker("path")
                + " HTTP/1.1\r\nHost: node\r\nIdempotency-Key: " + createMarker("header") + "\r\n\r\n";
        channel.writeInbound(Unpooled.wrappedBuffer(request.getBytes(ISO_8859_1)));
        channel.releaseInbound();
        digester.computeKeyDigest("eu:1", ByteString.copyFromUtf8(createMarker("digester")));
        assertThatThrownBy(() -> StrictJson.parse(
                        ("{\"" + createMarker("json") + "\": 1}").getBytes(ISO_8859_1), TransactionJson.class))
                .isInstanceOf(InvalidJsonException.class);
    }

    private static String createMarker(String name) {
        return ("marker-" + name).repeat(3);
    }
}
