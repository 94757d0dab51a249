package io.domicile.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.StoredRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Compares the view with protobuf-java. */
class ChangeViewTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final ChangeView view = new ChangeView();
    private final ProtoWriter writer = new ProtoWriter();

    @Test
    void decodesEncodesAndScrubsRandomChanges() {
        for (int round = 0; round < 5_000; round++) {
            Change change = drawChange();
            assertSameFields(change, view.wrap(embedBytes(change.toByteArray())));

            writer.clear();
            view.getHeader().writeTo(writer, Change.HEADER_FIELD_NUMBER);
            assertThat(writer.getSlice().toByteString())
                    .isEqualTo(Change.newBuilder()
                            .setHeader(change.getHeader())
                            .build()
                            .toByteString());

            writer.clear();
            view.writeWithoutContents(writer);
            assertThat(writer.getSlice().parseMessage(Change.parser()))
                    .isEqualTo(change.toBuilder()
                            .clearMutations()
                            .setScrubbed(true)
                            .build());
            if (view.hasMutations()) {
                assertThat(writer.getLength()).isLessThanOrEqualTo(change.getSerializedSize());
            }
        }
    }

    @Test
    void rejectsCorruptBytesOrAgreesWithProtobuf() throws InvalidProtocolBufferException {
        int rejectedCount = 0;
        for (int round = 0; round < 20_000; round++) {
            byte[] bytes = drawChange().toByteArray();
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            bytes = round % 4 == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length)) : bytes;
            try {
                new MutationCursor()
                        .validateMutations(view.wrap(embedBytes(bytes)).getEncodedMutations());
            } catch (MalformedMessageException e) {
                rejectedCount++;
                continue;
            }
            // A placement and work keep their unknown fields.
            view.getHeader()
                    .copyFrom(DiscardUnknownFieldsParser.wrap(CustomerHeader.parser())
                            .parseFrom(view.getHeader().toMessage().toByteArray()));
            assertSameFields(DiscardUnknownFieldsParser.wrap(Change.parser()).parseFrom(bytes), view);
        }
        assertThat(rejectedCount).isBetween(2_000, 18_000);
    }

    @Test
    void rejectsMutationsThatAreNotAdjacent() {
        ByteString half = Change.newBuilder()
                .setClear(true)
                .addMutations(StoredRecord.getDefaultInstance())
                .build()
                .toByteString();
        assertThatThrownBy(() -> view.wrap(Slice.copyOf(half.concat(half))))
                .isInstanceOf(MalformedMessageException.class);
    }

    private static void assertSameFields(Change expected, ChangeView actual) {
        List<StoredRecord> mutations = new ArrayList<>();
        for (RecordView each = actual.readFirstMutation(); each != null; each = actual.readNextMutation()) {
            mutations.add(each.toMessage());
        }
        assertThat(mutations).isEqualTo(expected.getMutationsList());
        assertThat(actual.hasMutations()).isEqualTo(!mutations.isEmpty());
        assertThat(actual.getDigest()).isEqualTo(new Digest(expected.getDigestHigh(), expected.getDigestLow()));
        assertThat(actual.getHeader().toMessage()).isEqualTo(expected.getHeader());
        assertThat(actual.isClear()).isEqualTo(expected.getClear());
        assertThat(actual.isScrubbed()).isEqualTo(expected.getScrubbed());
        assertThat(actual.getLostChangeCount()).isEqualTo(expected.getLostChangeCount());
        assertThat(actual.getSequenceOffset()).isEqualTo(expected.getSequenceOffset());
    }

    /** Surrounds {@code bytes} with random ones. */
    private Slice embedBytes(byte[] bytes) {
        byte[] array = drawBytes(bytes.length + 20).toByteArray();
        int offset = random.nextInt(20);
        System.arraycopy(bytes, 0, array, offset, bytes.length);
        return new Slice().wrap(array, offset, bytes.length);
    }

    private Change drawChange() {
        Change.Builder change = Change.newBuilder()
                .setDigestHigh(drawNumber())
                .setDigestLow(drawNumber())
                .setClear(random.nextBoolean())
                .setScrubbed(random.nextBoolean())
                .setLostChangeCount(drawNumber())
                .setSequenceOffset(drawNumber());
        change.getHeaderBuilder()
                .setSequence(drawNumber())
                .setVersion(drawNumber())
                .setWatermarkMillis(drawNumber())
                .setLatestRequestMillis(drawNumber())
                .setRequestOffsetMillis(drawNumber())
                .setGeneration((int) drawNumber())
                .setHasUnfinishedMoves(random.nextBoolean())
                .setClockReading(drawNumber())
                .setCommitTime(drawNumber());
        if (random.nextBoolean()) {
            change.getHeaderBuilder().getWorkBuilder().setDueTime(drawNumber());
        }
        if (random.nextBoolean()) {
            change.getHeaderBuilder().getPlacementBuilder().setEpoch(drawNumber());
        }
        for (int count = random.nextInt(4); count > 0; count--) {
            change.addMutationsBuilder()
                    .setKey(drawBytes(random.nextInt(4)))
                    .setValue(drawBytes(random.nextInt(random.nextInt(8) == 0 ? 300 : 4)))
                    .setVersion(drawNumber())
                    .setDeleted(random.nextBoolean())
                    .setExpiresAtMillis(drawNumber());
        }
        return change.build();
    }

    private long drawNumber() {
        return random.nextInt(3) == 0 ? 0 : random.nextLong() >>> random.nextInt(Long.SIZE);
    }

    private ByteString drawBytes(int byteCount) {
        byte[] bytes = new byte[byteCount];
        random.nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }
}
