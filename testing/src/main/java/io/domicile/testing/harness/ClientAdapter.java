package io.domicile.testing.harness;

import io.domicile.client.BlockingClient;
import io.domicile.client.Condition;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.Move;
import io.domicile.client.Operation;
import io.domicile.client.Part;
import io.domicile.client.RequestOptions;
import io.domicile.client.ScanPage;
import io.domicile.client.ScanQuery;
import io.domicile.client.TransactionResult;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.MoveState;
import io.domicile.protocol.wire.MoveStatus;
import io.domicile.protocol.wire.OperationResult;
import io.domicile.protocol.wire.PlacementResult;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.ScanResult;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.testing.history.PartCalls;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** Runs requests in the history checker's representation through the public client API. */
final class ClientAdapter {
    private ClientAdapter() {}

    /** Blocks until the call ends. The only {@code start_move} that it accepts is an erase. */
    static Response executeRequest(DomicileClient client, String customerId, Request request) {
        BlockingClient blocking = client.asBlocking();
        RequestOptions options =
                new RequestOptions.Values(Contents.wrap(request.getIdempotencyKey()), request.getQuorumRead());
        try {
            return switch (request.getCommandCase()) {
                case TRANSACTION -> convertResult(blocking.transact(customerId, convertOperations(request), options));
                case SCAN -> convertPage(blocking.scan(customerId, convertScan(request.getScan()), options));
                case CREATE_CUSTOMER -> {
                    String home =
                            getRegionName(client, request.getCreateCustomer().getHome());
                    yield convertEpoch(
                            blocking.createCustomer(customerId, home, options).epoch());
                }
                case REHOME -> {
                    String home = getRegionName(client, request.getRehome().getHome());
                    yield convertEpoch(blocking.rehome(customerId, home).epoch());
                }
                case START_MOVE -> convertMove(blocking.eraseCustomer(customerId));
                default -> throw new IllegalArgumentException("unsupported command " + request.getCommandCase());
            };
        } catch (DomicileException e) {
            return Response.newBuilder().setFailure(convertFailure(e)).build();
        }
    }

    /** Returns the response of each part, as {@link PartCalls} defines it. */
    static List<Response> executeParts(DomicileClient client, List<String> customerIds, List<Request> requests) {
        List<Part> parts = IntStream.range(0, requests.size())
                .mapToObj(index -> new Part(customerIds.get(index), convertOperations(requests.get(index))))
                .toList();
        try {
            var results = client
                    .asBlocking()
                    .transactAcross(
                            parts,
                            new RequestOptions.Values(
                                    Contents.wrap(requests.getFirst().getIdempotencyKey()), false))
                    .parts()
                    .stream()
                    .map(result -> convertResult(result).getTransaction())
                    .toList();
            return IntStream.range(0, parts.size())
                    .mapToObj(index -> PartCalls.createResponse(index, results, null))
                    .toList();
        } catch (DomicileException e) {
            return IntStream.range(0, parts.size())
                    .mapToObj(index -> PartCalls.createResponse(index, List.of(), convertFailure(e)))
                    .toList();
        }
    }

    private static Failure convertFailure(DomicileException error) {
        Failure.Builder failure = Failure.newBuilder()
                .setCode(FailureCode.valueOf("FAILURE_CODE_" + error.getCode().name()))
                .setDetail(error.getDetail());
        error.getOperationIndex().ifPresent(failure::setOperationIndex);
        error.getPartIndex().ifPresent(failure::setPartIndex);
        error.getHintJurisdiction().ifPresent(failure::setHintJurisdiction);
        return failure.build();
    }

    private static String getRegionName(DomicileClient client, int regionIndex) {
        return client.getTopology()
                .findJurisdiction(client.getJurisdiction())
                .orElseThrow()
                .regions()
                .get(regionIndex)
                .name();
    }

    private static List<Operation> convertOperations(Request request) {
        return request.getTransaction().getOperationsList().stream()
                .map(ClientAdapter::convertOperation)
                .toList();
    }

    private static Operation convertOperation(io.domicile.protocol.wire.Operation message) {
        String key = message.getKey().toStringUtf8();
        Condition condition = new Condition(
                message.hasIfVersion() ? OptionalLong.of(message.getIfVersion()) : OptionalLong.empty(),
                message.getIfAbsent(),
                message.getIfPresent());
        Operation operation = switch (message.getType()) {
            case OPERATION_TYPE_PUT -> Operation.put(key, Contents.wrap(message.getValue()));
            case OPERATION_TYPE_DELETE -> Operation.delete(key);
            case OPERATION_TYPE_CHECK -> Operation.check(key, condition);
            case OPERATION_TYPE_ADD ->
                message.hasMin()
                        ? Operation.add(key, message.getAmount(), message.getMin())
                        : Operation.add(key, message.getAmount());
            case OPERATION_TYPE_GET, UNRECOGNIZED -> Operation.get(key);
        };
        return operation.withCondition(condition);
    }

    private static ScanQuery convertScan(Scan scan) {
        return new ScanQuery(
                Contents.wrap(scan.getPrefix()),
                scan.getLimit(),
                scan.getReverse(),
                scan.getKeysOnly(),
                Contents.wrap(scan.getAfterKey()));
    }

    private static Response convertResult(TransactionResult result) {
        Response.Builder response = Response.newBuilder();
        var transaction = response.getTransactionBuilder().setVersion(result.version());
        result.results()
                .forEach(each -> transaction.addResults(OperationResult.newBuilder()
                        .setVersion(each.version())
                        .setValue(each.value().toByteString())));
        return response.build();
    }

    private static Response convertPage(ScanPage page) {
        ScanResult.Builder result =
                ScanResult.newBuilder().setHasMore(page.nextQuery().isPresent());
        for (ScanPage.Entry entry : page.records()) {
            result.addRecords(StoredRecord.newBuilder()
                    .setKey(entry.key().toByteString())
                    .setVersion(entry.version())
                    .setValue(entry.value().toByteString()));
        }
        return Response.newBuilder().setScan(result).build();
    }

    private static Response convertEpoch(long epoch) {
        return Response.newBuilder()
                .setPlacement(PlacementResult.newBuilder().setEpoch(epoch))
                .build();
    }

    private static Response convertMove(Move move) {
        return Response.newBuilder()
                .setMove(MoveStatus.newBuilder()
                        .setMoveId(move.moveId())
                        .setState(MoveState.valueOf("MOVE_STATE_" + move.state().name())))
                .build();
    }
}
