package io.domicile.client.internal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.protocol.codec.MalformedMessageException;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.ScanResult;
import io.domicile.protocol.wire.TransactionResult;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Compares one reused view with protobuf-java, so a field that survives from the previous response fails too. */
class ResponseViewTest {
    private static final int PADDING_BYTES = 16;

    private final ResponseView view = new ResponseView(new RecordTable.Buffers());
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void decodesRandomResponsesInEitherFieldOrder() {
        for (int count = 0; count < 10_000; count++) {
            Response header = drawHeader();
            Response result = drawResult();
            ByteString encoded = random.nextBoolean()
                    ? header.toByteString().concat(result.toByteString())
                    : result.toByteString().concat(header.toByteString());

            wrapWithPadding(encoded.toByteArray());

            assertThat(readView())
                    .isEqualTo(header.toBuilder().mergeFrom(result).build());
        }
    }

    @Test
    void refusesMutatedResponsesOrAgreesWithProtobufJava() throws InvalidProtocolBufferException {
        var parser = DiscardUnknownFieldsParser.wrap(Response.parser());
        int acceptedCount = 0;
        for (int count = 0; count < 100_000; count++) {
            byte[] encoded = drawHeader()
                    .toByteString()
                    .concat(drawResult().toByteString())
                    .toByteArray();
            for (int remaining = random.nextInt(1, 4); remaining > 0; remaining--) {
                encoded[random.nextInt(encoded.length)] = (byte) random.nextInt();
            }
            encoded = Arrays.copyOf(encoded, random.nextInt(8) == 0 ? random.nextInt(encoded.length) : encoded.length);
            try {
                wrapWithPadding(encoded);
            } catch (MalformedMessageException refusal) {
                continue;
            }
            acceptedCount++;
            Response.Builder expected = parser.parseFrom(encoded).toBuilder();
            if (expected.hasScan()) {
                // Only a store uses these two fields.
                expected.getScanBuilder()
                        .getRecordsBuilderList()
                        .forEach(record -> record.clearDeleted().clearExpiresAtMillis());
            }
            assertThat(parser.parseFrom(readView().toByteString())).isEqualTo(expected.build());
        }
        assertThat(acceptedCount).isBetween(10_000, 90_000);
    }

    @Test
    void refusesASecondResult() {
        byte[] encoded =
                drawResult().toByteString().concat(drawResult().toByteString()).toByteArray();

        assertThatExceptionOfType(MalformedMessageException.class).isThrownBy(() -> wrapWithPadding(encoded));
    }

    /** The padding stands for the responses of other customers in the same frame. */
    private void wrapWithPadding(byte[] encoded) {
        byte[] frame = new byte[encoded.length + 2 * PADDING_BYTES];
        random.nextBytes(frame);
        System.arraycopy(encoded, 0, frame, PADDING_BYTES, encoded.length);
        view.wrap(new Slice().wrap(frame, PADDING_BYTES, encoded.length));
    }

    private Response readView() {
        Response.Builder response = view.toMessage().toBuilder()
                .setCallId(view.getCallId())
                .setResident(view.getResident())
                .setHome(view.getHome())
                .setClockReading(view.getClockReading())
                .setIncarnation(view.getIncarnation());
        assertThat(view.hasRecords()).isEqualTo(response.hasScan() || response.hasTransaction());
        assertThat(view.hasFailure()).isEqualTo(response.hasFailure());
        assertThat(view.getFailure()).isEqualTo(response.getFailure());
        assertThat(view.hasRedirect()).isEqualTo(response.hasRedirect());
        assertThat(view.getRedirect()).isEqualTo(response.getRedirect());
        ScanResult.Builder scan =
                ScanResult.newBuilder().setHasMore(view.getHasMore()).setCustomerVersion(view.getScanVersion());
        TransactionResult.Builder transaction = TransactionResult.newBuilder().setVersion(view.getVersion());
        RecordTable records = view.getRecords();
        for (int index = 0; index < records.getCount(); index++) {
            ByteString value = ByteString.copyFrom(records.getValue(index));
            scan.addRecordsBuilder()
                    .setKey(ByteString.copyFrom(records.getKey(index)))
                    .setVersion(records.getVersion(index))
                    .setValue(value);
            transaction
                    .addResultsBuilder()
                    .setVersion(records.getVersion(index))
                    .setValue(value);
        }
        if (response.hasScan()) {
            response.setScan(scan);
        } else if (response.hasTransaction()) {
            response.setTransaction(transaction);
        }
        return response.build();
    }

    private Response drawHeader() {
        return Response.newBuilder()
                .setCallId(drawLong())
                .setResident(random.nextBoolean())
                .setHome(random.nextInt(3))
                .setClockReading(drawLong())
                .setIncarnation((int) drawLong())
                .build();
    }

    private Response drawResult() {
        Response.Builder response = Response.newBuilder();
        switch (random.nextInt(6)) {
            case 0 ->
                response.getFailureBuilder().setCodeValue(random.nextInt(14)).setDetail("detail");
            case 1 -> response.getRedirectBuilder().setSequence(drawLong());
            case 2, 3 ->
                response.getScanBuilder().setHasMore(random.nextBoolean()).setCustomerVersion(drawLong());
            default -> response.getTransactionBuilder().setVersion(drawLong());
        }
        for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
            if (response.hasScan()) {
                response.getScanBuilder()
                        .addRecordsBuilder()
                        .setKey(drawBytes())
                        .setValue(drawBytes())
                        .setVersion(drawLong());
            } else if (response.hasTransaction()) {
                response.getTransactionBuilder()
                        .addResultsBuilder()
                        .setValue(drawBytes())
                        .setVersion(drawLong());
            }
        }
        return response.build();
    }

    private ByteString drawBytes() {
        byte[] bytes = new byte[random.nextInt(1 << random.nextInt(9))];
        random.nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }

    private long drawLong() {
        return random.nextInt(4) == 0 ? 0 : random.nextLong() >> random.nextInt(Long.SIZE);
    }
}
