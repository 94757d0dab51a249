package io.domicile.core.request;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.RecordReader;
import io.domicile.core.expiry.RecordExpirer;
import io.domicile.core.feed.CustomerChangeReader;
import io.domicile.core.host.Responder;
import io.domicile.core.move.MoveDriver;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.LocalShard;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.PlacementResult;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.storage.RecordStore;

/** Answers a request that changes nothing from applied state, at once and without allocation. */
final class ReadExecutor {
    private final LocalShard localShard;
    private final Slice jurisdictionName;
    private final RecordStore store;
    private final ResponseWriter responses;
    private final ScanPage scanPage;
    private final CustomerChangeReader customerChanges;
    private final ExportSessions exports;
    private final MoveDriver driver;
    private final TransactionEvaluator evaluator = new TransactionEvaluator();
    private final RecordReader recordReader = this::readRecord;
    private long digestHigh;
    private long digestLow;

    ReadExecutor(
            LocalShard localShard,
            RecordStore store,
            CustomerChangeReader customerChanges,
            ExportSessions exports,
            MoveDriver driver,
            ResponseWriter responses) {
        jurisdictionName = Slice.copyOf(
                ByteString.copyFromUtf8(localShard.getJurisdiction().name()));
        this.localShard = localShard;
        this.store = store;
        this.customerChanges = customerChanges;
        this.exports = exports;
        this.driver = driver;
        this.responses = responses;
        scanPage = new ScanPage(store);
    }

    /** Returns false if the request has done one step of its work, and must run again. */
    boolean executeRead(OwnedCustomer customer, RequestView request, Responder responder) {
        if (!request.hasTransaction() && !request.hasScan()) {
            if (request.readsCustomerChanges()) {
                responses.sendResponse(
                        responder, request.getCallId(), customerChanges.readChanges(request.toMessage()));
            } else if (request.getCommandCase() == Request.CommandCase.LIST_HOLDS) {
                responses.sendResponse(
                        responder,
                        request.getCallId(),
                        Response.newBuilder().setHoldList(HoldCommands.readHolds(customer)));
            } else {
                sendPlacement(customer.getPlacement(), request, responder);
            }
            return true;
        }
        ProtoWriter response = responses.beginResponse();
        try {
            if (!request.hasScan()) {
                evaluateTransaction(customer, request, response);
            } else if (request.getScan().isExport()) {
                // Until level 2, a rollback can follow, and the 'import' of release 0.4.0 rejects the keys.
                boolean includesKeys = request.getScan().getIncludesIdempotencyKeys()
                        && localShard.isLevelActive(FeatureSet.RELEASE_0_5_LEVEL);
                exports.writePage(customer, request, includesKeys, response);
            } else if (!scanPage.tryWritePage(
                    request,
                    customer.getHeader().getVersion(),
                    customer.getScanCutoffMillis(),
                    customer.getExpiryCutoffMillis(),
                    getMaxBatchCount(request) * RecordExpirer.MAX_BATCH_SIZE,
                    response)) {
                responses.discardResponse();
                customer.requestNextStep();
                return false;
            }
        } catch (RuntimeException e) {
            responses.discardResponse();
            throw e;
        } finally {
            evaluator.clear();
        }
        responses.markResidence(customer.getPlacement());
        responses.sendResponse(responder, request.getCallId());
        return true;
    }

    /** Returns how many batches of expired records a scan or an export may delete. One marked request per customer and commit does so. */
    static int getMaxBatchCount(RequestView request) {
        return request.isAwaitingExpiry() ? RecordExpirer.MAX_BATCH_COUNT : 1;
    }

    long getReadByteCount() {
        return evaluator.getReadByteCount() + scanPage.getReadByteCount() + exports.getReadByteCount();
    }

    void sendPlacement(Placement placement, RequestView request, Responder responder) {
        ProtoWriter response = responses.beginResponse();
        int resultOffset = response.beginMessage(Response.PLACEMENT_FIELD_NUMBER);
        response.writeBytes(PlacementResult.JURISDICTION_FIELD_NUMBER, jurisdictionName);
        response.writeVarint(PlacementResult.HOME_FIELD_NUMBER, placement.getHome());
        response.writeVarint(PlacementResult.EPOCH_FIELD_NUMBER, placement.getEpoch());
        response.writeBool(PlacementResult.PINNED_FIELD_NUMBER, placement.getPinned());
        long purgeAgeMillis =
                request.hasProbe() ? driver.getPurgeAgeMillis(request.getDigestHigh(), request.getDigestLow()) : -1;
        if (purgeAgeMillis >= 0) {
            response.writeOptionalVarint(PlacementResult.PURGE_AGE_MILLIS_FIELD_NUMBER, purgeAgeMillis);
        }
        response.endMessage(resultOffset);
        responses.markResidence(placement);
        responses.sendResponse(responder, request.getCallId());
    }

    void tryCustomerChanges(RequestView request) {
        customerChanges.readChanges(request.toMessage());
    }

    /** Reads the page of the request's scan, and discards it. */
    void tryScan(RequestView request) {
        if (request.getScan().isExport()) {
            exports.tryReads(request);
            return;
        }
        try {
            scanPage.tryWritePage(request, 0, 0, 0, 0, responses.beginResponse());
        } finally {
            responses.discardResponse();
        }
    }

    private void evaluateTransaction(OwnedCustomer customer, RequestView request, ProtoWriter response) {
        digestHigh = customer.getDigestHigh();
        digestLow = customer.getDigestLow();
        Failure failure = evaluator.evaluate(
                customer, request, recordReader, customer.getHeader().getVersion(), response);
        if (failure != null) {
            response.writeMessage(Response.FAILURE_FIELD_NUMBER, failure);
        }
    }

    private boolean readRecord(Slice key, RecordView target) {
        return store.readRecord(digestHigh, digestLow, key, target);
    }
}
