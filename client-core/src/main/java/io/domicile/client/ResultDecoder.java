package io.domicile.client;

import io.domicile.client.internal.Call;
import io.domicile.client.internal.SharedTopology;
import io.domicile.protocol.Requests;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.MoveStatus;
import io.domicile.protocol.wire.PlacementResult;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StoredRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Converts wire responses to the API's types, and region indexes to names. */
final class ResultDecoder {
    private static final String STATE_PREFIX = "MOVE_STATE_";
    private static final Failure RECORD_NOT_FOUND =
            Requests.createFailure(FailureCode.FAILURE_CODE_RECORD_NOT_FOUND, "the record does not exist");

    private final SharedTopology topology;
    private final String jurisdiction;
    private final int jurisdictionIndex;

    ResultDecoder(SharedTopology topology, String jurisdiction) {
        this.topology = topology;
        this.jurisdiction = jurisdiction;
        this.jurisdictionIndex = topology.getTopology().jurisdictions().stream()
                .map(Topology.Jurisdiction::name)
                .toList()
                .indexOf(jurisdiction);
    }

    RequestTrace decodeTrace(Call call, Response response) {
        List<Integer> redirects = call.getRedirectRegions();
        return new RequestTrace(
                call.getServedRegion() == Call.NONE ? null : getRegionName(call.getServedRegion()),
                response.getResident() ? getRegionName(response.getHome()) : null,
                call.getAttemptCount(),
                call.getProbeCount(),
                redirects.isEmpty()
                        ? List.of()
                        : redirects.stream().map(this::getRegionName).toList());
    }

    GetResult decodeGet(Response response, RequestTrace trace) {
        var result = response.getTransaction().getResults(0);
        if (result.getVersion() == 0) {
            throw new DomicileException(RECORD_NOT_FOUND, trace);
        }
        return new GetResult(Contents.wrap(result.getValue()), result.getVersion(), jurisdiction, trace);
    }

    WriteResult decodeWrite(Response response, RequestTrace trace) {
        return new WriteResult(response.getTransaction().getVersion(), trace);
    }

    TransactionResult decodeTransaction(Response response, RequestTrace trace) {
        var transaction = response.getTransaction();
        OperationResult[] results = new OperationResult[transaction.getResultsCount()];
        for (int index = 0; index < results.length; index++) {
            var result = transaction.getResults(index);
            results[index] = new OperationResult(result.getVersion(), Contents.wrap(result.getValue()));
        }
        return new TransactionResult(transaction.getVersion(), List.of(results), jurisdiction, trace);
    }

    ScanPage decodeScan(ScanQuery query, Response response, RequestTrace trace) {
        List<ScanPage.Entry> records = new ArrayList<>(response.getScan().getRecordsCount());
        for (StoredRecord record : response.getScan().getRecordsList()) {
            records.add(new ScanPage.Entry(
                    Contents.wrap(record.getKey()), record.getVersion(), Contents.wrap(record.getValue())));
        }
        Optional<ScanQuery> nextQuery = response.getScan().getHasMore()
                ? Optional.of(query.withAfterKey(records.get(records.size() - 1).key()))
                : Optional.empty();
        return new ScanPage(records, nextQuery, jurisdiction, trace);
    }

    Placement decodePlacement(Response response, RequestTrace trace) {
        PlacementResult placement = response.getPlacement();
        return new Placement(
                placement.getJurisdiction(),
                getRegionName(placement.getJurisdiction(), placement.getHome()),
                placement.getEpoch(),
                placement.getPinned(),
                trace);
    }

    Move decodeMove(MoveStatus status) {
        Optional<String> destination =
                Optional.of(status.getDestinationJurisdiction()).filter(name -> !name.isEmpty());
        return new Move(
                status.getMoveId(),
                Move.State.valueOf(status.getState().name().substring(STATE_PREFIX.length())),
                destination,
                destination
                        .filter(name -> status.getStartedAtMillis() != 0)
                        .map(name -> getRegionName(name, status.getDestinationHome())),
                List.copyOf(status.getWaitingForList()),
                status.hasReceipt() ? Optional.of(status.getReceipt()) : Optional.empty(),
                status.getStartedAtMillis(),
                status.getFinishedAtMillis());
    }

    private String getRegionName(int regionIndex) {
        return topology.getTopology()
                .jurisdictions()
                .get(jurisdictionIndex)
                .regions()
                .get(regionIndex)
                .name();
    }

    private String getRegionName(String jurisdictionName, int regionIndex) {
        return topology.getTopology()
                .findJurisdiction(jurisdictionName)
                .orElseThrow()
                .regions()
                .get(regionIndex)
                .name();
    }
}
