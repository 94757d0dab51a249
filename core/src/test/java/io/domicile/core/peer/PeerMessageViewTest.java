package io.domicile.core.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.protocol.codec.MalformedMessageException;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Append;
import io.domicile.protocol.wire.AppendReply;
import io.domicile.protocol.wire.PeerMessage;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Compares the in-place codec of appends and their replies with protobuf-java. */
class PeerMessageViewTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final PeerMessageView view = new PeerMessageView();

    @Test
    void coversEveryFieldOfTheSchema() {
        assertThat(Append.getDescriptor().getFields()).hasSize(7);
        assertThat(AppendReply.getDescriptor().getFields()).hasSize(6);
    }

    @Test
    void encodesLikeProtobuf() {
        ProtoWriter writer = new ProtoWriter();
        for (int count = 0; count < 1_000; count++) {
            Append.Builder header = drawAppend().clearEntries();
            AppendReply.Builder reply = drawReply();

            AppendCodec.writeHeader(header, writer);
            AppendCodec.writeReply(reply, writer);

            assertThat(writer.getSlice().toByteString())
                    .isEqualTo(
                            header.build().toByteString().concat(reply.build().toByteString()));
            writer.clear();
        }
    }

    @Test
    void decodesLikeProtobuf() {
        for (int count = 0; count < 1_000; count++) {
            PeerMessage message = drawMessage();

            assertThat(decodeWithView(message.toByteArray())).isEqualTo(message);
        }
    }

    @Test
    void acceptsDamagedMessageOnlyWithTheMeaningThatProtobufGivesIt() throws InvalidProtocolBufferException {
        int acceptedCount = 0;
        int refusedCount = 0;
        for (int count = 0; count < 20_000; count++) {
            byte[] encoded = drawMessage().toByteArray();
            encoded[random.nextInt(encoded.length)] = (byte) random.nextInt();
            try {
                PeerMessage decoded = decodeWithView(encoded);
                if (view.isAppendOrReply()) {
                    assertThat(decoded)
                            .isEqualTo(DiscardUnknownFieldsParser.wrap(PeerMessage.parser())
                                    .parseFrom(encoded));
                    acceptedCount++;
                }
            } catch (MalformedMessageException _) {
                refusedCount++;
            }
        }
        assertThat(acceptedCount).isGreaterThan(2_000);
        assertThat(refusedCount).isGreaterThan(2_000);
    }

    private PeerMessage decodeWithView(byte[] encoded) {
        view.wrap(new Slice().wrap(encoded));
        PeerMessage.Builder message = PeerMessage.newBuilder()
                .setPartition(view.getPartition())
                .setHome(view.getHome())
                .setFromReplicaId(view.getFromReplicaId())
                .setToReplicaId(view.getToReplicaId());
        if (view.getBodyCase() == PeerMessage.BodyCase.APPEND) {
            message.setAppend((Append.Builder) view.getAppendHeader());
            while (view.hasNextEntry()) {
                message.getAppendBuilder()
                        .addEntries(view.readNextEntry(new Slice()).toByteString());
            }
        } else if (view.getBodyCase() == PeerMessage.BodyCase.APPEND_REPLY) {
            message.setAppendReply((AppendReply.Builder) view.getAppendReply());
        }
        return message.build();
    }

    private PeerMessage drawMessage() {
        PeerMessage.Builder message = PeerMessage.newBuilder()
                .setPartition((int) drawNumber())
                .setHome((int) drawNumber())
                .setFromReplicaId((int) drawNumber())
                .setToReplicaId((int) drawNumber());
        return (random.nextBoolean() ? message.setAppend(drawAppend()) : message.setAppendReply(drawReply())).build();
    }

    private Append.Builder drawAppend() {
        Append.Builder append = Append.newBuilder()
                .setTerm(drawNumber())
                .setPreviousIndex(drawNumber())
                .setPreviousTerm(drawNumber())
                .setCommitIndex(drawNumber())
                .setLastIndex(drawNumber())
                .setTruncated(random.nextBoolean());
        for (int count = random.nextInt(4); count > 0; count--) {
            byte[] entry = new byte[random.nextInt(2) * random.nextInt(200)];
            random.nextBytes(entry);
            append.addEntries(ByteString.copyFrom(entry));
        }
        return append;
    }

    private AppendReply.Builder drawReply() {
        return AppendReply.newBuilder()
                .setTerm(drawNumber())
                .setAccepted(random.nextBoolean())
                .setIndex(drawNumber())
                .setHintIndex(drawNumber())
                .setRecovering(random.nextBoolean())
                .setMerging(random.nextBoolean());
    }

    private long drawNumber() {
        return random.nextInt(4) == 0 ? 0 : random.nextLong() >>> random.nextInt(Long.SIZE);
    }
}
