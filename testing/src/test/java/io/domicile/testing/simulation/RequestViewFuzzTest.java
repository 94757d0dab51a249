package io.domicile.testing.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.MalformedMessageException;
import io.domicile.protocol.codec.OperationView;
import io.domicile.protocol.codec.RequestValidator;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.Transaction;
import java.lang.reflect.Method;
import java.util.Collections;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Compares one reused {@link RequestView} with protobuf-java. */
class RequestViewFuzzTest {
    private static final int REQUEST_COUNT = 20_000;

    /** The getters that have no counterpart in the generated message. */
    private static final Set<String> DERIVED_GETTERS =
            Set.of("getRemainingMillis", "getEncoded", "getEncodedCommand", "getOperationCount", "hasMutation");

    private final SplittableRandom random = new SplittableRandom(1);
    private final RequestView view = new RequestView();

    @Test
    void decodesValidRequestsLikeTheLibrary() throws ReflectiveOperationException {
        for (int index = 0; index < REQUEST_COUNT; index++) {
            Request request = drawRequest();
            view.wrap(embedBytes(request.toByteString()));
            assertSameRequest(request);
            if (request.hasTransaction()) {
                assertThat(view.getEncodedCommand().toByteString())
                        .isEqualTo(request.getTransaction().toByteString());
            }
        }
    }

    @Test
    void decodesOrRefusesDamagedRequestsLikeTheLibrary() throws ReflectiveOperationException {
        int acceptedCount = 0;
        for (int index = 0; index < REQUEST_COUNT; index++) {
            ByteString suffix = random.nextInt(4) == 0 ? drawRequest().toByteString() : ByteString.EMPTY;
            ByteString bytes =
                    RandomMessages.damageBytes(drawRequest().toByteString().concat(suffix), random);
            Request expected = parseOrNull(bytes);
            try {
                view.wrap(embedBytes(bytes));
            } catch (MalformedMessageException e) {
                if (expected != null) {
                    // The library accepts groups, and some varints whose tenth byte has the continuation bit.
                    assertThat(e)
                            .hasMessageMatching(
                                    "a request has two (commands|parts)|unsupported wire type 3|a varint .*");
                }
                continue;
            }
            assertThat(expected).isNotNull();
            assertSameRequest(expected);
            acceptedCount++;
        }
        assertThat(acceptedCount).isBetween(REQUEST_COUNT / 10, REQUEST_COUNT * 9 / 10);
    }

    @Test
    void countsOperationsAboveTheLimit() {
        Transaction.Builder transaction = Transaction.newBuilder()
                .addAllOperations(Collections.nCopies(2 * Limits.MAX_OPERATIONS, Operation.getDefaultInstance()))
                .addOperations(Operation.newBuilder().setType(OperationType.OPERATION_TYPE_PUT));
        view.wrap(embedBytes(
                Request.newBuilder().setTransaction(transaction).build().toByteString()));

        assertThat(view.getOperationCount()).isEqualTo(transaction.getOperationsCount());
        assertThat(view.isWrite()).isTrue();
        assertThat(RequestValidator.validate(view).getCode()).isEqualTo(FailureCode.FAILURE_CODE_TOO_LARGE);
    }

    private Request drawRequest() {
        Request.Builder request = RandomMessages.fillFields(Request.newBuilder(), random);
        switch (random.nextInt(3)) {
            case 0 -> request.setTransaction(RandomMessages.fillFields(Transaction.newBuilder(), random));
            case 1 -> request.setScan(RandomMessages.fillFields(Scan.newBuilder(), random));
            default -> {}
        }
        return request.build();
    }

    /** Surrounds {@code bytes} with random ones, which the decoder must not read. */
    private Slice embedBytes(ByteString bytes) {
        byte[] array = new byte[bytes.size() + 32];
        random.nextBytes(array);
        bytes.copyTo(array, 16);
        return new Slice().wrap(array, 16, bytes.size());
    }

    private void assertSameRequest(Request expected) throws ReflectiveOperationException {
        assertSameFields(view, expected);
        assertThat(view.isWrite()).isEqualTo(Requests.isWrite(expected));
        assertThat(view.toMessage()).isEqualTo(expected);
        assertThat(view.getOperationCount()).isEqualTo(expected.getTransaction().getOperationsCount());
        for (int index = 0; index < view.getOperationCount(); index++) {
            OperationView operation = view.getOperation(index);
            assertSameFields(operation, expected.getTransaction().getOperations(index));
        }
    }

    /** Compares each getter of {@code actual} with the generated getter of the same name. */
    private static void assertSameFields(Object actual, Object expected) throws ReflectiveOperationException {
        for (Method getter : actual.getClass().getDeclaredMethods()) {
            String name = getter.getName();
            if (getter.getParameterCount() > 0
                    || !(name.startsWith("get") || name.startsWith("has"))
                    || DERIVED_GETTERS.contains(name)) {
                continue;
            }
            Object value = getter.invoke(actual);
            Object expectedValue = expected.getClass().getMethod(name).invoke(expected);
            if (value instanceof Long && expectedValue instanceof Integer unsigned) {
                expectedValue = Integer.toUnsignedLong(unsigned);
            }
            if (value instanceof Slice slice) {
                ByteString bytes = slice.toByteString();
                value = expectedValue instanceof String ? bytes.toStringUtf8() : bytes;
            }
            if (value.getClass().getPackage().equals(RequestView.class.getPackage())) {
                assertSameFields(value, expectedValue);
            } else {
                assertThat(value).as(name).isEqualTo(expectedValue);
            }
        }
    }

    private static Request parseOrNull(ByteString bytes) {
        try {
            return DiscardUnknownFieldsParser.wrap(Request.parser()).parseFrom(bytes.toByteArray());
        } catch (InvalidProtocolBufferException _) {
            return null;
        }
    }
}
