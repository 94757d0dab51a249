package io.domicile.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import io.domicile.protocol.codec.Slice;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FrameWriterTest {
    @Test
    void deliversMessagesOfEverySizeAndLeavesOnlyZerosInReusedArrays() {
        SplittableRandom random = new SplittableRandom(1);
        List<ByteString> sent = new ArrayList<>();
        List<ByteString> received = new ArrayList<>();
        Set<byte[]> reusedArrays = new HashSet<>();
        FrameDecoder decoder = new FrameDecoder();
        decoder.setReceiver(frame -> {
            reusedArrays.add(frame.getArray());
            received.addAll(frame.parseMessage(Empty.parser())
                    .getUnknownFields()
                    .getField(1)
                    .getLengthDelimitedList());
        });
        EmbeddedChannel channel = new EmbeddedChannel(decoder);
        FrameWriter writer = new FrameWriter((array, byteCount) -> {
            reusedArrays.add(array);
            int splitOffset = random.nextInt(byteCount);
            channel.writeInbound(Unpooled.copiedBuffer(array, 0, splitOffset));
            channel.writeInbound(Unpooled.copiedBuffer(array, splitOffset, byteCount - splitOffset));
        });

        for (int index = 0; index < 2_000; index++) {
            byte[] message = new byte
                    [index % 10 == 0
                            ? TlsRecordWriter.MAX_PLAINTEXT_BYTES - random.nextInt(16)
                            : random.nextInt(1 << random.nextInt(16))];
            random.nextBytes(message);
            sent.add(ByteString.copyFrom(message));
            writer.addBatchedMessage(new Slice().wrap(message));
            if (random.nextInt(20) == 0) {
                writer.addFrame(new Slice());
            }
        }
        writer.finishRecord();

        assertThat(received).isEqualTo(sent);
        assertThat(reusedArrays)
                .hasSize(2)
                .allSatisfy(array -> assertThat(array).isEqualTo(new byte[array.length]));
    }
}
