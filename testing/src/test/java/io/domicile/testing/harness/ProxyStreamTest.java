package io.domicile.testing.harness;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.domicile.protocol.Role;
import io.domicile.testing.harness.NetworkFault.Effect;
import io.domicile.transport.Identity;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProxyStreamTest {
    private static final Identity SENDER = new Identity("test", "eu", "eu-1", Role.NODE, "eu-1-0");
    private static final Identity RECEIVER = new Identity("test", "us", "us-1", Role.NODE, "us-1-0");
    private static final Marker MARKER = new Marker(1, Marker.Field.VALUE);

    private final EmbeddedChannel output = new EmbeddedChannel();
    private final List<NetworkFault> faults = new ArrayList<>();
    private final List<Marker> markers = new ArrayList<>();
    private final ProxyStream stream =
            new ProxyStream(SENDER, RECEIVER, output, faults, (_, _, marker, _) -> markers.add(marker));

    @Test
    void ignoresFaultOfOppositeDirection() {
        faults.add(new NetworkFault(Effect.DROP, (sender, _) -> sender.equals(RECEIVER)));
        sendText("request");
        assertThat(readOutput()).isEqualTo("request");
    }

    @Test
    void deliversAndReportsDelayedBytesAfterFault() {
        addFault(Effect.DELAY);
        sendText(MARKER.getText());
        assertThat(readOutput()).isEmpty();
        assertThat(markers).isEmpty();

        healFaults();
        assertThat(readOutput()).isEqualTo(MARKER.getText());
        assertThat(markers).containsExactly(MARKER);
    }

    @Test
    void discardsDelayedBytesOfClosedSenderAndDelaysClose() {
        addFault(Effect.DELAY);
        sendText("request");
        stream.closeInput();
        assertThat(output.isOpen()).isTrue();

        healFaults();
        assertThat(readOutput()).isEmpty();
        assertThat(output.isOpen()).isFalse();
    }

    @Test
    void staysOpenAndSilentAfterDroppingBytes() {
        addFault(Effect.DROP);
        sendText("first");
        healFaults();
        sendText("second");
        assertThat(readOutput()).isEmpty();
        assertThat(output.isOpen()).isTrue();
    }

    private void addFault(Effect effect) {
        faults.add(NetworkFault.createSymmetric(effect, (sender, _) -> sender.equals(RECEIVER)));
    }

    private void healFaults() {
        faults.clear();
        stream.forwardBytes();
    }

    private void sendText(String text) {
        stream.receiveBytes(Unpooled.wrappedBuffer(text.getBytes(US_ASCII)));
    }

    private String readOutput() {
        StringBuilder text = new StringBuilder();
        for (ByteBuf bytes = output.readOutbound(); bytes != null; bytes = output.readOutbound()) {
            text.append(bytes.toString(US_ASCII));
        }
        return text.toString();
    }
}
