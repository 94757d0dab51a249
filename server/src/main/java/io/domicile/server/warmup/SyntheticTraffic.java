package io.domicile.server.warmup;

import com.google.protobuf.ByteString;
import io.domicile.core.host.Responder;
import io.domicile.protocol.Clock;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Operation;
import io.domicile.protocol.wire.OperationType;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.RequestId;
import io.domicile.protocol.wire.Response;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Draws requests of every common kind for a fixed set of customers and keys, and follows redirects. */
final class SyntheticTraffic implements Responder {
    private static final int CUSTOMER_COUNT = 512;
    private static final int RECORD_COUNT = 8;
    private static final int LEDGER_LENGTH = 24;
    private static final int MAX_VALUE_BYTES = 4_096;
    private static final int LARGE_VALUE_BYTES = 32 << 10;

    private final String issuer;
    private final Clock clock;
    private final SplittableRandom random = new SplittableRandom(1);
    private final long[] digests = random.longs(CUSTOMER_COUNT).toArray();
    private final int[] leaderRegions = new int[CUSTOMER_COUNT];
    private final boolean[] isCreated = new boolean[CUSTOMER_COUNT];
    private final ByteString valueBytes = ByteString.copyFrom(new byte[LARGE_VALUE_BYTES]);
    private final Map<Response.ResultCase, Integer> resultCounts = new EnumMap<>(Response.ResultCase.class);
    private long requestCount;
    private int largeWriteCount;

    SyntheticTraffic(String issuer, Clock clock) {
        this.clock = clock;
        this.issuer = issuer;
    }

    /** Sends the next requests of every customer to another region than the first. */
    void avoidFirstRegion() {
        Arrays.setAll(
                leaderRegions, customer -> leaderRegions[customer] == 0 ? 1 + customer % 2 : leaderRegions[customer]);
    }

    /** Makes some of the next requests write large records of one customer, with {@code byteCount} bytes in total. */
    void startLargeWrites(int byteCount) {
        largeWriteCount = byteCount / LARGE_VALUE_BYTES;
    }

    /** Adds one request to the batch of the region that probably leads its customer. */
    void addRequest(List<List<RequestView>> batchesByRegion) {
        boolean isLargeWrite = largeWriteCount > 0 && drawChance(5);
        int customer = isLargeWrite ? 0 : random.nextInt(1 + random.nextInt(CUSTOMER_COUNT));
        Request.Builder request = Request.newBuilder()
                .setCallId(++requestCount * CUSTOMER_COUNT + customer)
                .setDigestHigh(digests[customer])
                .setDigestLow(Long.reverse(digests[customer]))
                .setIssuer(issuer)
                .setMinSequence(isCreated[customer] ? random.nextInt(2) : 0)
                .setClientRegion(drawChance(10) ? random.nextInt(Topology.REGION_COUNT) : leaderRegions[customer]);
        if (requestCount == 1) {
            request.getGetTopologyBuilder().setMinVersion(0);
        } else if (isLargeWrite) {
            largeWriteCount--;
            setRequestId(request);
            addOperation(request, OperationType.OPERATION_TYPE_PUT, "document/" + largeWriteCount)
                    .setValue(valueBytes);
        } else if (isCreated[customer] && drawChance(70)) {
            setRead(request);
        } else {
            setWrite(request, customer);
        }
        batchesByRegion
                .get(drawChance(2) ? request.getClientRegion() : leaderRegions[customer])
                .add(RequestView.copyOf(request.build()));
    }

    @Override
    public void respond(Slice encoded) {
        Response response = encoded.parseMessage(Response.parser());
        int customer = (int) (response.getCallId() % CUSTOMER_COUNT);
        resultCounts.merge(response.getResultCase(), 1, Integer::sum);
        if (response.hasRedirect()) {
            leaderRegions[customer] = response.getRedirect().hasLeaderRegion()
                    ? response.getRedirect().getLeaderRegion()
                    : random.nextInt(Topology.REGION_COUNT);
        } else if (!(response.hasFailure() || response.hasTopologyJson())
                || response.getFailure().getCode() == FailureCode.FAILURE_CODE_CUSTOMER_EXISTS) {
            isCreated[customer] = true;
        }
    }

    int getResultCount(Response.ResultCase kind) {
        return resultCounts.getOrDefault(kind, 0);
    }

    private void setRead(Request.Builder request) {
        if (drawChance(10)) {
            request.setProbe(Empty.getDefaultInstance());
        } else if (drawChance(20)) {
            request.getScanBuilder()
                    .setPrefix(ByteString.copyFromUtf8("ledger/"))
                    .setLimit(10)
                    .setReverse(drawChance(90));
        } else {
            for (int count = drawChance(75) ? 1 : 4; count > 0; count--) {
                addOperation(request, OperationType.OPERATION_TYPE_GET, drawChance(20) ? "balance" : drawKey());
            }
        }
    }

    private void setRequestId(Request.Builder request) {
        request.setRequestId(RequestId.newBuilder()
                .setClientId(1 + random.nextInt(2))
                .setCounter(requestCount)
                .setCreatedAtMillis(clock.getWallMillis())
                .setSlot(1 + random.nextInt(2)));
    }

    private void setWrite(Request.Builder request, int customer) {
        setRequestId(request);
        if (!isCreated[customer]) {
            request.getCreateCustomerBuilder()
                    .setCustomerId(issuer + ":" + customer)
                    .setHome(customer % Topology.REGION_COUNT);
        } else if (drawChance(30)) {
            request.setIdempotencyKey(ByteString.copyFromUtf8("payment-" + requestCount));
            addOperation(request, OperationType.OPERATION_TYPE_ADD, "balance")
                    .setAmount(random.nextInt(-100, 120))
                    .setMin(0);
            addOperation(
                            request,
                            OperationType.OPERATION_TYPE_PUT,
                            "ledger/" + (1_000_000_000 + random.nextInt(LEDGER_LENGTH)))
                    .setValue(valueBytes.substring(0, 128))
                    .setIfAbsent(drawChance(10));
        } else if (drawChance(10)) {
            addOperation(request, OperationType.OPERATION_TYPE_DELETE, drawKey())
                    .setIfPresent(drawChance(50));
        } else {
            Operation.Builder put = addOperation(request, OperationType.OPERATION_TYPE_PUT, drawKey())
                    .setValue(valueBytes.substring(0, random.nextInt(drawChance(5) ? MAX_VALUE_BYTES : 600)));
            if (drawChance(10)) {
                put.setIfVersion(1 + random.nextInt(LEDGER_LENGTH));
            }
        }
    }

    private static Operation.Builder addOperation(Request.Builder request, OperationType type, String key) {
        return request.getTransactionBuilder()
                .addOperationsBuilder()
                .setType(type)
                .setKey(ByteString.copyFromUtf8(key));
    }

    private String drawKey() {
        return "record/" + random.nextInt(RECORD_COUNT);
    }

    private boolean drawChance(int percent) {
        return random.nextInt(100) < percent;
    }
}
