package io.domicile.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import io.domicile.protocol.codec.Slice;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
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
        Set<ByteBuffer> reusedBuffers = Collections.newSetFromMap(new IdentityHashMap<>());
        FrameWriter writer = new FrameWriter(plaintext -> {
            reusedBuffers.add(plaintext);
            int splitOffset = random.nextInt(plaintext.limit());
            channel.writeInbound(Unpooled.copiedBuffer(plaintext.slice(0, splitOffset)));
            channel.writeInbound(Unpooled.copiedBuffer(plaintext.position(splitOffset)));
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
        assertThat(reusedBuffers).containsExactly(ByteBuffer.allocate(TlsRecordWriter.MAX_PLAINTEXT_BYTES));
        assertThat(reusedArrays)
                .hasSize(1)
                .allSatisfy(array -> assertThat(array).isEqualTo(new byte[array.length]));
    }
}
