package io.domicile.client;

import com.google.protobuf.ByteString;
import io.domicile.client.internal.Call;
import io.domicile.client.internal.RecordTable;
import io.domicile.client.internal.ResponseView;
import io.domicile.client.internal.SharedTopology;
import io.domicile.protocol.Deadlines;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.Requests;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.CustomerListEntry;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.MoveStatus;
import io.domicile.protocol.wire.PlacementResult;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Converts wire responses to the API's types, and region indexes to names. */
final class ResultDecoder {
    private static final String STATE_PREFIX = "MOVE_STATE_";
    private static final Failure RECORD_NOT_FOUND =
            Requests.createFailure(FailureCode.FAILURE_CODE_RECORD_NOT_FOUND, "the record does not exist");

    private final SharedTopology topology;
    private final String jurisdiction;
    private final int jurisdictionIndex;

    /** Immutable, so threads may race to replace it. */
    private DirectTraces directTraces;

    /** The traces of requests with one attempt and no probe, by serving region and then by home. */
    private record DirectTraces(Topology topology, List<RequestTrace> traces) {}

    ResultDecoder(SharedTopology topology, String jurisdiction) {
        this.topology = topology;
        this.jurisdiction = jurisdiction;
        this.jurisdictionIndex = topology.getTopology().jurisdictions().stream()
                .map(Topology.Jurisdiction::name)
                .toList()
                .indexOf(jurisdiction);
        directTraces = createDirectTraces();
    }

    String getJurisdiction() {
        return jurisdiction;
    }

    RequestTrace decodeTrace(Call call, ResponseView response) {
        if (call.getAttemptCount() == 1 && call.getProbeCount() == 0 && response.getResident()) {
            return getDirectTrace(call.getServedRegion(), response.getHome());
        }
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
        RecordTable records = response.getRecords();
        if (records.getVersion(0) == 0) {
            throw new DomicileException(RECORD_NOT_FOUND, trace);
        }
        return new GetResult(copyContents(records.getValue(0)), records.getVersion(0), jurisdiction, trace);
    }

    WriteResult decodeWrite(ResponseView response, RequestTrace trace) {
        return new WriteResult(response.getVersion(), trace);
    }

    TransactionResult decodeTransaction(ResponseView response, RequestTrace trace) {
        RecordTable records = response.getRecords();
        OperationResult[] results = new OperationResult[records.getCount()];
        for (int index = 0; index < results.length; index++) {
            results[index] = new OperationResult(records.getVersion(index), copyContents(records.getValue(index)));
        }
        return new TransactionResult(response.getVersion(), List.of(results), jurisdiction, trace);
    }

    ScanPage decodeScan(ScanQuery query, ResponseView response, RequestTrace trace) {
        RecordTable table = response.getRecords();
        List<ScanPage.Entry> records = new ArrayList<>(table.getCount());
        for (int index = 0; index < table.getCount(); index++) {
            records.add(new ScanPage.Entry(
                    copyContents(table.getKey(index)),
                    table.getVersion(index),
                    copyContents(table.getValue(index)),
                    Deadlines.findDeadline(table.getExpiresAtMillis(index))));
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

    List<CustomerPage.Entry> decodeCustomers(List<CustomerListEntry> entries) {
        return entries.stream()
                .map(entry -> new CustomerPage.Entry(
                        Optional.of(entry.getCustomerId().toStringUtf8()).filter(id -> !id.isEmpty()),
                        new Digest(entry.getDigestHigh(), entry.getDigestLow()),
                        entry.getVersion(),
                        getRegionName(entry.getHome()),
                        entry.getQuarantineReasonsList().stream()
                                .map(Quarantine::getName)
                                .toList()))
                .toList();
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
                status.getFinishedAtMillis(),
                status.getPurge());
    }

    private static Contents copyContents(ByteBuffer bytes) {
        return bytes.hasRemaining() ? Contents.wrap(ByteString.copyFrom(bytes)) : Contents.EMPTY;
    }

    @SuppressWarnings("ReferenceEquality") // The instance changes with the maps, and equals would compare every node.
    private RequestTrace getDirectTrace(int servedRegion, int home) {
        DirectTraces current = directTraces;
        if (current.topology() != topology.getTopology()) {
            current = createDirectTraces();
            directTraces = current;
        }
        return current.traces().get(servedRegion * Topology.REGION_COUNT + home);
    }

    private DirectTraces createDirectTraces() {
        return new DirectTraces(
                topology.getTopology(),
                IntStream.range(0, Topology.REGION_COUNT * Topology.REGION_COUNT)
                        .mapToObj(index -> new RequestTrace(
                                getRegionName(index / Topology.REGION_COUNT),
                                getRegionName(index % Topology.REGION_COUNT),
                                1,
                                0,
                                List.of()))
                        .toList());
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
                .orElseThrow(() -> new DomicileException(
                        ErrorCode.UNAVAILABLE,
                        "the client has no map of the added jurisdiction " + jurisdictionName + " yet"))
                .regions()
                .get(regionIndex)
                .name();
    }
}
