package io.domicile.client;

import io.domicile.client.internal.Call;
import io.domicile.client.internal.ResponseView;
import io.domicile.client.internal.SharedTopology;
import io.domicile.protocol.Requests;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.MoveStatus;
import io.domicile.protocol.wire.PlacementResult;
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

    RequestTrace decodeTrace(Call call, ResponseView response) {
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

    GetResult decodeGet(ResponseView response, RequestTrace trace) {
        RecordView result = response.readNextRecord();
        if (result.getVersion() == 0) {
            throw new DomicileException(RECORD_NOT_FOUND, trace);
        }
        return new GetResult(copyContents(result.getValue()), result.getVersion(), jurisdiction, trace);
    }

    WriteResult decodeWrite(ResponseView response, RequestTrace trace) {
        return new WriteResult(response.getVersion(), trace);
    }

    TransactionResult decodeTransaction(ResponseView response, RequestTrace trace) {
        OperationResult[] results = new OperationResult[response.getRecordCount()];
        for (int index = 0; index < results.length; index++) {
            RecordView result = response.readNextRecord();
            results[index] = new OperationResult(result.getVersion(), copyContents(result.getValue()));
        }
        return new TransactionResult(response.getVersion(), List.of(results), jurisdiction, trace);
    }

    ScanPage decodeScan(ScanQuery query, ResponseView response, RequestTrace trace) {
        List<ScanPage.Entry> records = new ArrayList<>(response.getRecordCount());
        while (records.size() < response.getRecordCount()) {
            RecordView record = response.readNextRecord();
            records.add(new ScanPage.Entry(
                    copyContents(record.getKey()), record.getVersion(), copyContents(record.getValue())));
        }
        Optional<ScanQuery> nextQuery = response.getHasMore()
                ? Optional.of(query.withAfterKey(records.get(records.size() - 1).key()))
                : Optional.empty();
        return new ScanPage(records, nextQuery, jurisdiction, trace);
    }

    Placement decodePlacement(ResponseView response, RequestTrace trace) {
        PlacementResult placement = response.toMessage().getPlacement();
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
                status.hasReceipt() ? Optional.of(SignedReceipt.of(status.getReceipt())) : Optional.empty(),
                status.getStartedAtMillis(),
                status.getFinishedAtMillis());
    }

    private static Contents copyContents(Slice bytes) {
        return bytes.isEmpty() ? Contents.EMPTY : Contents.wrap(bytes.toByteString());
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
