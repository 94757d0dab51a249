package io.domicile.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.protocol.codec.MalformedMessageException;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RequestFrame;
import io.domicile.protocol.wire.Transaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class RequestQueueTest {
    private static final RequestFrame FRAME = RequestFrame.newBuilder()
            .addRequests(Request.newBuilder()
                    .setCallId(1)
                    .setTransaction(Transaction.newBuilder()
                            .addOperations(Operation.newBuilder().setKey(ByteString.copyFromUtf8("first")))
                            .addOperations(Operation.newBuilder().setValue(ByteString.copyFrom(new byte[1 << 20])))))
            .build();

    @Property(seed = "1", tries = 300)
    void agreesWithTheLibraryOnDamagedFrames(@ForAll @IntRange(max = 32) int index, @ForAll byte replacement)
            throws InvalidProtocolBufferException {
        byte[] bytes = FRAME.toByteArray();
        bytes[index] = replacement;
        RequestFrame expected = parseOrNull(bytes);
        boolean isValid = expected != null && expected.getUnknownFields().isEmpty();

        RequestFrame.Builder actual = RequestFrame.newBuilder();
        try {
            RequestQueue queue = new RequestQueue();
            queue.addFrame(new Slice().wrap(bytes));
            while (queue.hasUndecodedRequests()) {
                actual.addRequests(
                        Request.parseFrom(decodeRequest(queue).getEncoded().toByteArray()));
            }
        } catch (MalformedMessageException e) {
            if (isValid) {
                assertThat(e).hasMessageMatching("a request has two commands|unsupported wire type 3");
            }
            return;
        }
        assertThat(actual.build()).isEqualTo(expected);
    }

    @Example
    void zeroesSubmittedRequestsAndKeepsTheOthersInOrder() {
        RequestQueue queue = new RequestQueue();
        queue.addFrame(createFrame(1, 2));
        RequestView first = decodeRequest(queue);
        assertThat(decodeRequest(queue).getCallId()).isEqualTo(2);

        queue.markSubmitted(first);
        queue.finishBatch();
        queue.addFrame(createFrame(3));

        assertThat(first.getEncoded().toByteArray()).containsOnly(0);
        assertThat(decodeRequest(queue).getCallId()).isEqualTo(2);
        RequestView last = decodeRequest(queue);
        assertThat(last.getCallId()).isEqualTo(3);
        queue.markSubmitted(last);
        queue.finishBatch();
        assertThat(queue.isEmpty()).isTrue();
        assertThat(last.getEncoded().getArray()).containsOnly(0);
    }

    @Property(seed = "1", tries = 100)
    void keepsTheOrderOfFramesOfAnySize(@ForAll @Size(max = 20) List<@IntRange(max = 100_000) Integer> keySizes) {
        RequestQueue queue = new RequestQueue();
        List<Integer> decodedSizes = new ArrayList<>();
        for (int keySize : keySizes) {
            queue.addFrame(Slice.copyOf(RequestFrame.newBuilder()
                    .addRequests(
                            Request.newBuilder().setCallId(1).setIdempotencyKey(ByteString.copyFrom(new byte[keySize])))
                    .setSentMillis(keySize)
                    .build()
                    .toByteString()));
            assertThat(queue.getSentMillis()).isEqualTo(keySize);
            if (keySize % 3 == 0) {
                decodedSizes.add(removeRequest(queue));
            }
        }
        while (!queue.isEmpty()) {
            decodedSizes.add(removeRequest(queue));
        }

        assertThat(decodedSizes).isEqualTo(keySizes);
        assertThat(queue.getChargedBytes()).isZero();
    }

    /** Returns the size of the removed request's idempotency key. */
    private static int removeRequest(RequestQueue queue) {
        RequestView request = decodeRequest(queue);
        queue.markSubmitted(request);
        queue.finishBatch();
        return request.getIdempotencyKey().getLength();
    }

    private static Slice createFrame(long... callIds) {
        RequestFrame.Builder frame = RequestFrame.newBuilder();
        Arrays.stream(callIds).forEach(callId -> frame.addRequestsBuilder().setCallId(callId));
        return new Slice().wrap(frame.build().toByteArray());
    }

    private static RequestView decodeRequest(RequestQueue queue) {
        RequestView request = new RequestView();
        queue.decodeNextRequest(request);
        return request;
    }

    private static RequestFrame parseOrNull(byte[] bytes) {
        try {
            return RequestFrame.parseFrom(bytes);
        } catch (InvalidProtocolBufferException _) {
            return null;
        }
    }
}
