package io.domicile.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.StoredRecord;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CodecTest {
    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {0, 127, 128, 16_384, (1 << 21) + 1})
    void libraryReadsAPaddedLength(int byteCount) {
        ProtoWriter padded = new ProtoWriter();
        int valueOffset = padded.beginPaddedMessage(StoredRecord.VALUE_FIELD_NUMBER);
        padded.reserveBytes(byteCount);
        padded.endPaddedMessage(valueOffset);
        padded.writeVarint(StoredRecord.VERSION_FIELD_NUMBER, 7);

        StoredRecord record = padded.getSlice().parseMessage(StoredRecord.parser());
        assertThat(record.getValue().size()).isEqualTo(byteCount);
        assertThat(record.getVersion()).isEqualTo(7);
    }

    @Test
    void encodesAndDecodesLikeProtobufJava() {
        ProtoWriter writer = new ProtoWriter();
        for (int iteration = 0; iteration < 2_000; iteration++) {
            StoredRecord record = createRecord(1 << random.nextInt(17));
            long digestHigh = createNumber();
            RecordView view = RecordView.copyOf(record);
            writer.writeFixed64(Change.DIGEST_HIGH_FIELD_NUMBER, digestHigh);
            view.writeTo(writer, Change.MUTATIONS_FIELD_NUMBER);
            writer.writeMessage(Change.MUTATIONS_FIELD_NUMBER, record);

            Change expected = Change.newBuilder()
                    .setDigestHigh(digestHigh)
                    .addMutations(record)
                    .addMutations(record)
                    .build();
            assertThat(view.toMessage()).isEqualTo(record);
            assertThat(writer.getSlice().toByteString()).isEqualTo(expected.toByteString());
            writer.clear();
        }
        assertThat(writer.getSlice().getArray()).containsOnly(0);
    }

    @Test
    void acceptsDamagedInputOnlyWithTheResultOfProtobufJava() throws InvalidProtocolBufferException {
        RecordView view = new RecordView();
        int rejectedCount = 0;
        for (int iteration = 0; iteration < 50_000; iteration++) {
            byte[] encoded = createRecord(8).toByteArray();
            // The padding shows a read past the end of the message.
            byte[] padded = Arrays.copyOf(encoded, encoded.length + 300);
            padded[random.nextInt(encoded.length + 1)] = (byte) random.nextInt();
            int length = Math.max(0, encoded.length - random.nextInt(2));
            try {
                view.readFields(new ProtoReader().wrap(new Slice().wrap(padded, 0, length)));
            } catch (MalformedMessageException e) {
                rejectedCount++;
                continue;
            }
            assertThat(view.toMessage())
                    .isEqualTo(DiscardUnknownFieldsParser.wrap(StoredRecord.parser())
                            .parseFrom(padded, 0, length));
        }
        assertThat(rejectedCount).isBetween(10_000, 45_000);
    }

    @Test
    void wordsIgnoreTheBytesAroundASlice() {
        for (int iteration = 0; iteration < 5_000; iteration++) {
            byte[] array = new byte[random.nextInt(40)];
            random.nextBytes(array);
            int offset = random.nextInt(array.length + 1);
            Slice slice = new Slice().wrap(array, offset, random.nextInt(array.length - offset + 1));
            ByteBuffer padded =
                    ByteBuffer.wrap(Arrays.copyOf(slice.toByteArray(), 48)).order(ByteOrder.LITTLE_ENDIAN);

            for (int index = 0; index < slice.getLength(); index++) {
                assertThat(slice.getWord(index)).isEqualTo(padded.getLong(index));
            }
            assertThat(slice.computeHash())
                    .isEqualTo(Slice.copyOf(slice.toByteString()).computeHash());
            assertThat(slice.isValidUtf8()).isEqualTo(slice.toByteString().isValidUtf8());
        }
    }

    /** An iteration over keys reads only the first field, so it would miss this key. */
    @Test
    void rejectsAKeyAfterAnotherField() {
        ProtoWriter writer = new ProtoWriter();
        writer.writeVarint(StoredRecord.VERSION_FIELD_NUMBER, 7);
        writer.writeBytes(StoredRecord.KEY_FIELD_NUMBER, ByteString.copyFromUtf8("key"));

        assertThatThrownBy(() -> new RecordView().readFields(new ProtoReader().wrap(writer.getSlice())))
                .isInstanceOf(MalformedMessageException.class)
                .hasMessageContaining("first field");
    }

    private StoredRecord createRecord(int maxValueBytes) {
        return StoredRecord.newBuilder()
                .setKey(createBytes(8))
                .setValue(createBytes(maxValueBytes))
                .setVersion(createNumber())
                .setDeleted(random.nextBoolean())
                .setExpiresAtMillis(createNumber())
                .build();
    }

    private long createNumber() {
        return random.nextInt(4) == 0 ? 0 : random.nextLong() >>> random.nextInt(Long.SIZE);
    }

    private ByteString createBytes(int maxBytes) {
        byte[] bytes = new byte[random.nextInt(maxBytes + 1)];
        random.nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }
}
