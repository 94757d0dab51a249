package io.domicile.core.request;

import com.google.protobuf.ByteString;
import io.domicile.core.command.CommandEvaluator;
import io.domicile.core.command.Evaluation;
import io.domicile.core.command.ResponseWriter;
import io.domicile.core.customer.EvidenceHorizons;
import io.domicile.core.customer.Failures;
import io.domicile.core.customer.RecordReader;
import io.domicile.core.expiry.RecordExpirer;
import io.domicile.core.feed.CustomerChangeReader;
import io.domicile.core.move.MoveDriver;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.state.Customers;
import io.domicile.protocol.FeatureSet;
import io.domicile.protocol.codec.ProtoWriter;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.FailureCode;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.PlacementResult;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.storage.RecordStore;

/** Answers a request that changes nothing from applied state, at once and without allocation. */
final class ReadEvaluator implements CommandEvaluator {
    private final LocalShard localShard;
    private final Slice jurisdictionName;
    private final RecordStore store;
    private final ResponseWriter responses;

    private final ScanPage scanPage;
    private final CustomerChangeReader customerChanges;
    private final ExportSessions exports;
    private final MoveDriver driver;
    private final TransactionEvaluator operations;
    private final RecordReader recordReader = this::readRecord;
    private long digestHigh;
    private long digestLow;

    ReadEvaluator(
            LocalShard localShard,
            RecordStore store,
            CustomerChangeReader customerChanges,
            ExportSessions exports,
            MoveDriver driver,
            ResponseWriter responses,
            TransactionEvaluator operations) {
        jurisdictionName = Slice.copyOf(
                ByteString.copyFromUtf8(localShard.getJurisdiction().name()));
        this.localShard = localShard;
        this.store = store;
        this.customerChanges = customerChanges;
        this.exports = exports;
        this.driver = driver;
        this.responses = responses;
        this.operations = operations;
        scanPage = new ScanPage(store);
    }

    @Override
    public Evaluation evaluate(OwnedCustomer customer, RequestView request, Evaluation evaluation) {
        if (request.hasTransaction()) {
            evaluateTransaction(customer, request, evaluation.getResponse());
        } else if (request.hasScan() && exportsIncompleteKeys(customer, request)) {
            return evaluation.reply(Failures.create(
                    FailureCode.FAILURE_CODE_RECORDS_DAMAGED,
                    "a restore has lost idempotency keys of the customer, so a retry could take effect again after an import;"
                            + " wait until they have expired, run 'customer release', or pass --include-quarantined"));
        } else if (request.hasScan()) {
            if (!tryWritePage(customer, request, evaluation.getResponse())) {
                customer.requestNextStep();
                return evaluation.retry();
            }
        } else if (request.readsCustomerChanges()) {
            return evaluation.reply(customerChanges.readChanges(request.toMessage()));
        } else if (request.getCommandCase() == Request.CommandCase.LIST_HOLDS) {
            return evaluation.reply(Response.newBuilder().setHoldList(HoldCommands.readHolds(customer)));
        } else {
            writePlacement(customer.getPlacement(), request, evaluation.getResponse());
        }
        return evaluation.addResidence(customer.getPlacement()).reply();
    }

    @Override
    public void tryReads(RequestView request) {
        if (request.hasTransaction()) {
            TransactionEvaluator.tryReads(store, request);
        } else if (request.hasScan()) {
            tryScan(request);
        } else if (request.readsCustomerChanges()) {
            customerChanges.readChanges(request.toMessage());
        }
    }

    /** An export has no horizons, so the imported customer would not refuse the lost keys. */
    private static boolean exportsIncompleteKeys(OwnedCustomer customer, RequestView request) {
        return request.getScan().getIncludesIdempotencyKeys()
                && Customers.isResident(customer.getPlacement())
                && EvidenceHorizons.refusesUnknownKeys(
                        customer.getPlacement(), customer.getNextHeader().getWatermarkMillis())
                && !request.toMessage().getScan().getAllowsGap();
    }

    /** Returns false if the scan has done one step of its work, and must run again. */
    private boolean tryWritePage(OwnedCustomer customer, RequestView request, ProtoWriter response) {
        if (request.getScan().isExport()) {
            // Until level 2, a rollback can follow, and the 'import' of release 0.4.0 rejects the keys.
            boolean includesKeys = request.getScan().getIncludesIdempotencyKeys()
                    && localShard.isLevelActive(FeatureSet.RELEASE_0_5_LEVEL);
            exports.writePage(customer, request, includesKeys, response);
            return true;
        }
        return scanPage.tryWritePage(
                request,
                customer.getHeader().getVersion(),
                customer.getScanCutoffMillis(),
                customer.getExpiryCutoffMillis(),
                getMaxBatchCount(request) * RecordExpirer.MAX_BATCH_SIZE,
                response);
    }

    /** Returns how many batches of expired records a scan or an export may delete. One marked request per customer and commit does so. */
    static int getMaxBatchCount(RequestView request) {
        return request.isAwaitingExpiry() ? RecordExpirer.MAX_BATCH_COUNT : 1;
    }

    void trimExportSessions() {
        exports.trimSessions();
    }

    /** Returns the size of the records that all scans have read. */
    long getReadByteCount() {
        return scanPage.getReadByteCount() + exports.getReadByteCount();
    }

    void writePlacement(Placement placement, RequestView request, ProtoWriter response) {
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
    }

    /** Reads the page of the request's scan, and discards it. */
    private void tryScan(RequestView request) {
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
        try {
            Failure failure = operations.evaluate(
                    customer, request, recordReader, customer.getHeader().getVersion(), response);
            if (failure != null) {
                response.writeMessage(Response.FAILURE_FIELD_NUMBER, failure);
            }
        } finally {
            operations.clear();
        }
    }

    private boolean readRecord(Slice key, RecordView target) {
        return store.readRecord(digestHigh, digestLow, key, target);
    }
}
