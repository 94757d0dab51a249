package io.domicile.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.ByteString;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Digester;
import io.domicile.protocol.Limits;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RequestValidator;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.Transaction;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A stored idempotency key has the hash of protobuf-java's bytes, so equal messages would not be enough. */
class RequestEncoderTest {
    private static final byte[] SECRET = {1, 2, 3};
    private static final String CUSTOMER_ID = "us:é1";

    private final RequestEncoder encoder = new RequestEncoder(List.of("eu", "us"), "eu", SECRET);
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void encodesRandomTransactionsAsProtobufJavaDoesOrRefusesThemAsANodeDoes() {
        int validCount = 0;
        for (int count = 0; count < 25_000; count++) {
            Transaction.Builder expected = Transaction.newBuilder();
            List<Operation> operations = new ArrayList<>();
            for (int remaining = random.nextInt(5); remaining > 0; remaining--) {
                operations.add(drawOperation(expected.addOperationsBuilder()));
            }
            RequestOptions options = drawOptions();

            Request request = createRequest(options).setTransaction(expected).build();
            Failure failure = RequestValidator.validate(RequestView.copyOf(request));

            if (failure == null) {
                validCount++;
                assertThat(encoder.encodeTransaction(CUSTOMER_ID, operations, options, ListenerCall.acquireCall())
                                .toByteArray())
                        .isEqualTo(request.toByteArray());
            } else {
                assertThatExceptionOfType(DomicileException.class)
                        .isThrownBy(() ->
                                encoder.encodeTransaction(CUSTOMER_ID, operations, options, ListenerCall.acquireCall()))
                        .withMessage(new DomicileException(failure, RequestTrace.NOT_SENT).getMessage());
            }
        }
        assertThat(validCount).isBetween(5_000, 18_000);
    }

    @Test
    void encodesRandomScansExactlyAsProtobufJavaDoes() {
        for (int count = 0; count < 2_000; count++) {
            ScanQuery query = new ScanQuery(
                    Contents.ofUtf8(drawText()),
                    (int) drawLong(),
                    random.nextBoolean(),
                    random.nextBoolean(),
                    Contents.ofUtf8(drawText()));
            Scan.Builder expected = Scan.newBuilder()
                    .setPrefix(query.prefix().toByteString())
                    .setLimit(query.limit())
                    .setReverse(query.reverse())
                    .setKeysOnly(query.keysOnly())
                    .setAfterKey(query.afterKey().toByteString());
            RequestOptions options = drawOptions();

            assertThat(encoder.encodeScan(CUSTOMER_ID, query, options, ProtoWriter::new)
                            .toByteArray())
                    .isEqualTo(createRequest(options).setScan(expected).build().toByteArray());
        }
    }

    @Test
    void refusesAHugeTransactionWithoutEncodingIt() {
        Operation put = Operation.put("key", Contents.copyOf(new byte[Limits.MAX_VALUE_BYTES]));

        for (List<Operation> operations : List.of(
                Collections.nCopies(1_000, put),
                Collections.nCopies(RequestView.MAX_DECODED_OPERATIONS + 1, Operation.get("key")))) {
            assertThatExceptionOfType(DomicileException.class)
                    .isThrownBy(() -> encoder.encodeTransaction(
                            CUSTOMER_ID, operations, RequestOptions.DEFAULT, ListenerCall.acquireCall()))
                    .matches(error -> error.getCode() == ErrorCode.TOO_LARGE);
        }
    }

    /** Returns a random operation, and sets the same fields in {@code expected}. */
    private Operation drawOperation(io.domicile.protocol.wire.Operation.Builder expected) {
        String key = drawText(11);
        Condition condition = new Condition(
                random.nextBoolean() ? OptionalLong.of(drawLong()) : OptionalLong.empty(),
                random.nextInt(4) == 0,
                random.nextBoolean());
        expected.setKey(ByteString.copyFromUtf8(key))
                .setType(OperationType.forNumber(random.nextInt(5)))
                .setIfAbsent(condition.absent())
                .setIfPresent(condition.present());
        condition.version().ifPresent(expected::setIfVersion);
        Operation operation = switch (expected.getType()) {
            case OPERATION_TYPE_GET -> Operation.get(key);
            case OPERATION_TYPE_CHECK -> Operation.check(key, Condition.ifVersion(7));
            case OPERATION_TYPE_DELETE -> Operation.delete(key);
            case OPERATION_TYPE_PUT ->
                Operation.put(
                        key,
                        Contents.wrap(expected.setValue(ByteString.copyFromUtf8(drawText()))
                                .getValue()));
            default -> {
                long amount = expected.setAmount(drawLong()).getAmount();
                yield random.nextBoolean()
                        ? Operation.add(key, amount)
                        : Operation.add(key, amount, expected.setMin(drawLong()).getMin());
            }
        };
        return operation.withCondition(condition);
    }

    private RequestOptions drawOptions() {
        return new RequestOptions.Values(Contents.ofUtf8(drawText(9)), random.nextBoolean());
    }

    /** Returns text whose encoded length is 0, or needs a varint of one to three bytes. */
    private String drawText() {
        return drawText(15);
    }

    private String drawText(int lengthBitLimit) {
        return (random.nextBoolean() ? "k" : "€").repeat(random.nextInt(1 << random.nextInt(lengthBitLimit)));
    }

    private long drawLong() {
        return random.nextInt(4) == 0 ? 0 : random.nextLong() >> random.nextInt(Long.SIZE);
    }

    private static Request.Builder createRequest(RequestOptions options) {
        Digest digest = new Digester(SECRET).computeDigest(CUSTOMER_ID);
        return Request.newBuilder()
                .setDigestHigh(digest.high())
                .setDigestLow(digest.low())
                .setIssuer("us")
                .setQuorumRead(options.quorumRead())
                .setIdempotencyKey(options.idempotencyKey().toByteString());
    }
}
