package io.domicile.client;

import io.domicile.client.internal.ResponseView;
import io.domicile.client.internal.ShardAddress;
import io.domicile.client.internal.SharedTopology;
import io.domicile.protocol.Digest;
import io.domicile.protocol.MoveId;
import io.domicile.protocol.Topology;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.CreateCustomer;
import io.domicile.protocol.wire.Empty;
import io.domicile.protocol.wire.ExportPage;
import io.domicile.protocol.wire.ForcedRebuild;
import io.domicile.protocol.wire.Holder;
import io.domicile.protocol.wire.ImportKeys;
import io.domicile.protocol.wire.LegalHold;
import io.domicile.protocol.wire.MoveReference;
import io.domicile.protocol.wire.PlacementResult;
import io.domicile.protocol.wire.PrepareRestore;
import io.domicile.protocol.wire.Rehome;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.RestoreRecords;
import io.domicile.protocol.wire.ResultPage;
import io.domicile.protocol.wire.Scan;
import io.domicile.protocol.wire.ScanResult;
import io.domicile.protocol.wire.ShardStatusQuery;
import io.domicile.protocol.wire.StartMove;
import io.domicile.protocol.wire.Transaction;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The asynchronous client of one jurisdiction. It is thread-safe; share one instance.
 *
 * <p>It routes, batches and retries by itself, and applies each write at most once. Every future completes within the
 * request timeout, with a result or a {@link DomicileException}. Futures complete on an I/O thread, so callbacks must
 * not block. Concurrent requests have no defined order.
 */
public final class DomicileClient implements AutoCloseable {
    private final SharedTopology topology;
    private final Topology.Location location;
    private final CallDispatcher dispatcher;
    private final ResultDecoder decoder;
    private final RequestEncoder encoder;
    private final RequestSender sender;
    private final CustomerPager pager;
    private final FeedReader feed;
    private final PartSender partSender;
    private final long requestTimeoutNanos;

    // Shared by all calls: a method reference per call would be one more cache miss on the I/O thread.
    private final BiFunction<ResponseView, RequestTrace, GetResult> getDecoder;
    private final BiFunction<ResponseView, RequestTrace, WriteResult> writeDecoder;
    private final BiFunction<ResponseView, RequestTrace, TransactionResult> transactionDecoder;

    DomicileClient(
            SharedTopology topology,
            byte[] clusterSecret,
            Topology.Location location,
            CallDispatcher dispatcher,
            long requestTimeoutMillis) {
        this.topology = topology;
        this.location = location;
        this.dispatcher = dispatcher;
        this.decoder = new ResultDecoder(topology, location.jurisdiction().name());
        this.encoder = new RequestEncoder(
                topology.getTopology().jurisdictions().stream()
                        .map(Topology.Jurisdiction::name)
                        .toList(),
                location.jurisdiction().name(),
                clusterSecret);
        this.sender = new RequestSender(topology.getTopology(), decoder, dispatcher);
        pager = new CustomerPager(topology.getTopology(), sender, decoder);
        feed = new FeedReader(topology.getTopology(), decoder.getJurisdiction(), sender, encoder);
        partSender = new PartSender(topology.getTopology(), encoder, decoder, dispatcher, requestTimeoutMillis);
        requestTimeoutNanos = TimeUnit.MILLISECONDS.toNanos(requestTimeoutMillis);
        getDecoder = decoder::decodeGet;
        writeDecoder = decoder::decodeWrite;
        transactionDecoder = decoder::decodeTransaction;
    }

    public static ClientBuilder builder() {
        return new ClientBuilder();
    }

    /** Returns a view whose methods wait for the result. */
    public BlockingClient asBlocking() {
        return new BlockingClient(this);
    }

    /** Returns the jurisdiction of the client's certificate. */
    public String getJurisdiction() {
        return location.jurisdiction().name();
    }

    /** Returns the region of the client's certificate. */
    public String getRegion() {
        return location.getRegion().name();
    }

    /** Returns the newest topology that the client knows. */
    public Topology getTopology() {
        return topology.getTopology();
    }

    /**
     * Adopts the maps in {@code update} that are newer than the known ones. Calling it is optional, since the client
     * fetches newer maps by itself.
     *
     * @throws DomicileException {@code invalid_argument} if {@code update} describes another cluster
     */
    public void updateTopology(Topology update) {
        try {
            topology.mergeTopology(update);
        } catch (IllegalArgumentException e) {
            throw new DomicileException(ErrorCode.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
        }
    }

    /** Creates a customer, whose id must start with this jurisdiction, as in {@code eu:12345}. */
    public CompletableFuture<Placement> createCustomer(String customerId, String home) {
        return createCustomer(customerId, home, RequestOptions.DEFAULT);
    }

    public CompletableFuture<Placement> createCustomer(String customerId, String home, RequestOptions options) {
        return createCustomer(customerId, home, options, /* awaitsImportedKeys= */ false);
    }

    CompletableFuture<Placement> createCustomer(
            String customerId, String home, RequestOptions options, boolean awaitsImportedKeys) {
        return sender.sendRequest(
                () -> {
                    // The core refuses another issuer as wrong_jurisdiction, which says more than an invalid home.
                    boolean isIssuer = customerId.startsWith(getJurisdiction() + ":");
                    CreateCustomer.Builder creation = CreateCustomer.newBuilder()
                            .setCustomerId(customerId)
                            .setHome(isIssuer ? getLocalRegionIndex(home) : 0);
                    return encoder.encodeCommand(
                            customerId,
                            Request.newBuilder().setCreateCustomer(creation).setAwaitsImportedKeys(awaitsImportedKeys),
                            options);
                },
                decoder::decodePlacement);
    }

    /** Returns the placement of a customer in any jurisdiction. */
    public CompletableFuture<Placement> locate(String customerId) {
        return locate(customerId, RequestOptions.DEFAULT);
    }

    public CompletableFuture<Placement> locate(String customerId, RequestOptions options) {
        return sender.sendRequest(
                () -> encoder.encodeCommand(
                        customerId,
                        Request.newBuilder().setLocate(Empty.getDefaultInstance()),
                        new RequestOptions.Values(Contents.EMPTY, options.quorumRead())),
                decoder::decodePlacement);
    }

    /**
     * Lists one page of this jurisdiction's customers. Continue with {@link CustomerPage#nextQuery}: the pages have each
     * customer who resides here throughout exactly once. It can take 500 ms more than the request timeout. Needs role admin or feed.
     */
    public CompletableFuture<CustomerPage> listCustomers(CustomerQuery query) {
        return pager.readPage(query, /* omitsIds= */ false);
    }

    CompletableFuture<CustomerPage> listDigests(CustomerQuery query) {
        return pager.readPage(query, /* omitsIds= */ true);
    }

    /** Returns the digest by which feeds, listings and receipts name a customer. */
    public Digest computeDigest(String customerId) {
        return encoder.computeDigest(customerId);
    }

    /** Opens a feed with the fewest ranges, which is one per 256 partitions. */
    public CompletableFuture<List<String>> openFeed(FeedStart start) {
        return openFeed(start, GapPolicy.FAIL);
    }

    public CompletableFuture<List<String>> openFeed(FeedStart start, GapPolicy gaps) {
        return openFeed(start, feed.getMinRangeCount(), gaps);
    }

    public CompletableFuture<List<String>> openFeed(FeedStart start, int rangeCount) {
        return openFeed(start, rangeCount, GapPolicy.FAIL);
    }

    /**
     * Opens a feed of this jurisdiction's changes, and returns the cursors of {@code rangeCount} disjoint ranges of customers. It
     * stores nothing, so no feed needs closing. It fails with {@code condition_failed} before {@code feed enable}. Needs role admin or feed.
     *
     * @param gaps is stored in the cursors, and in all that follow them
     */
    public CompletableFuture<List<String>> openFeed(FeedStart start, int rangeCount, GapPolicy gaps) {
        return feed.openFeed(start, rangeCount, gaps);
    }

    /**
     * Reads the events after {@code cursor}, and waits up to 1 s for some. Continue with {@link FeedPage#cursor}. After a {@code region
     * recover}, earlier cursors fail with {@code condition_failed}. It fails with {@code feed_gap} before it would skip a change, unless
     * the feed was opened with {@link GapPolicy#ACCEPT}. Needs role admin or feed.
     */
    public CompletableFuture<FeedPage> readChanges(String cursor) {
        return readChanges(cursor, GapPolicy.FAIL);
    }

    /** With {@link GapPolicy#ACCEPT}, this one page may have gaps, however the feed was opened. */
    public CompletableFuture<FeedPage> readChanges(String cursor, GapPolicy gaps) {
        return feed.readPage(cursor, gaps);
    }

    /** Reads the retained changes of a customer whose versions exceed {@code afterVersion}. Needs role admin or feed. */
    public CompletableFuture<CustomerChanges> readCustomerChanges(String customerId, long afterVersion) {
        return feed.readCustomerChanges(customerId, afterVersion);
    }

    /** Reads one record, or fails with {@code record_not_found}. */
    public CompletableFuture<GetResult> get(String customerId, String key) {
        return get(customerId, key, RequestOptions.DEFAULT);
    }

    public CompletableFuture<GetResult> get(String customerId, String key, RequestOptions options) {
        return sendTransaction(customerId, () -> List.of(Operation.get(key)), options, getDecoder);
    }

    /** Reads several records at one point in time. A missing record has version 0. */
    public CompletableFuture<TransactionResult> getAll(String customerId, List<String> keys) {
        return getAll(customerId, keys, RequestOptions.DEFAULT);
    }

    public CompletableFuture<TransactionResult> getAll(String customerId, List<String> keys, RequestOptions options) {
        return sendTransaction(
                customerId, () -> keys.stream().map(Operation::get).toList(), options, transactionDecoder);
    }

    public CompletableFuture<WriteResult> put(String customerId, String key, Contents value) {
        return put(customerId, key, value, Condition.NONE, RequestOptions.DEFAULT);
    }

    public CompletableFuture<WriteResult> put(
            String customerId, String key, Contents value, Condition condition, RequestOptions options) {
        return sendTransaction(
                customerId, () -> List.of(Operation.put(key, value).withCondition(condition)), options, writeDecoder);
    }

    /** Deletes a record. Without a condition, deleting a missing record succeeds. */
    public CompletableFuture<WriteResult> delete(String customerId, String key) {
        return delete(customerId, key, Condition.NONE, RequestOptions.DEFAULT);
    }

    public CompletableFuture<WriteResult> delete(
            String customerId, String key, Condition condition, RequestOptions options) {
        return sendTransaction(
                customerId, () -> List.of(Operation.delete(key).withCondition(condition)), options, writeDecoder);
    }

    /** Reads one page. Continue with {@link ScanPage#nextQuery}. */
    public CompletableFuture<ScanPage> scan(String customerId, ScanQuery query) {
        return scan(customerId, query, RequestOptions.DEFAULT);
    }

    public CompletableFuture<ScanPage> scan(String customerId, ScanQuery query, RequestOptions options) {
        if (options.maxReadBytes() > 0) {
            return sender.createFuture(
                    (response, trace) -> decoder.decodeScan(query, response, trace),
                    listener -> scan(customerId, query, options, listener));
        }
        ScanJoiner joiner = new ScanJoiner(
                query,
                partQuery -> readScanPart(customerId, partQuery, options),
                System.nanoTime() + requestTimeoutNanos);
        return sender.unwrapFailure(joiner.readPage());
    }

    private CompletableFuture<ScanJoiner.Part> readScanPart(
            String customerId, ScanQuery query, RequestOptions options) {
        return sender.createFuture(
                (response, trace) ->
                        new ScanJoiner.Part(decoder.decodeScan(query, response, trace), response.getScanVersion()),
                listener -> scan(customerId, query, options, listener));
    }

    /**
     * Reads one page, and passes it to {@code listener} without a copy. The page is one response, so omitted values count
     * toward its 1 MiB.
     */
    public void scan(String customerId, ScanQuery query, RequestOptions options, ResultListener listener) {
        ListenerCall call = ListenerCall.acquireCall();

        try {
            call.prepareRequest(encoder.encodeScan(customerId, query, options, call), null);
        } catch (DomicileException e) {
            listener.handleError(e);
            return;
        }
        sender.sendCall(call, listener);
    }

    /** Applies all operations atomically, or none. */
    public CompletableFuture<TransactionResult> transact(String customerId, List<Operation> operations) {
        return transact(customerId, operations, RequestOptions.DEFAULT);
    }

    public CompletableFuture<TransactionResult> transact(
            String customerId, List<Operation> operations, RequestOptions options) {
        return sendTransaction(customerId, () -> operations, options, transactionDecoder);
    }

    /** Applies all operations atomically, or none, and passes the result to {@code listener} without a copy. */
    public void transact(
            String customerId, List<Operation> operations, RequestOptions options, ResultListener listener) {
        ListenerCall call = ListenerCall.acquireCall();

        try {
            encoder.encodeTransaction(customerId, operations, options, call);
        } catch (DomicileException e) {
            listener.handleError(e);
            return;
        }
        sender.sendCall(call, listener);
    }

    /**
     * Applies the parts of 2 to 8 customers of this jurisdiction atomically, or none. All but the last are locked briefly, so
     * put the busiest customer last. See {@link DomicileException#getPartIndex}.
     */
    public CompletableFuture<PartResults> transactAcross(List<Part> parts) {
        return transactAcross(parts, RequestOptions.DEFAULT);
    }

    /** The first part's customer stores the idempotency key, so a repeat in another order is {@code idempotency_mismatch}. */
    public CompletableFuture<PartResults> transactAcross(List<Part> parts, RequestOptions options) {
        return partSender.sendParts(parts, options);
    }

    /** Makes another region of this jurisdiction the customer's home. No data is copied. */
    public CompletableFuture<Placement> rehome(String customerId, String home) {
        return rehome(customerId, home, null, RequestOptions.DEFAULT);
    }

    /** Re-homes a customer. A pinned home does not follow traffic; a null {@code pinned} keeps the setting. */
    public CompletableFuture<Placement> rehome(
            String customerId, String home, @Nullable Boolean pinned, RequestOptions options) {
        return rehome(customerId, home, pinned, PlacementOptions.of(options));
    }

    public CompletableFuture<Placement> rehome(
            String customerId, String home, @Nullable Boolean pinned, PlacementOptions options) {
        return sender.sendRequest(
                () -> {
                    // After a move, this jurisdiction has the result of a keyed re-home abroad.
                    Topology.Location target = getLocation(home);
                    boolean hasKey = !options.idempotencyKey().toByteString().isEmpty();
                    boolean isAbroad = !target.jurisdiction().name().equals(getJurisdiction());
                    Rehome.Builder rehome = Rehome.newBuilder()
                            .setHome(
                                    hasKey && isAbroad
                                            ? Topology.REGION_COUNT + target.regionIndex()
                                            : getLocalRegionIndex(home));
                    if (pinned != null) {
                        rehome.setPinned(pinned);
                    }
                    options.expectedEpoch().ifPresent(rehome::setExpectedEpoch);
                    return encoder.encodeCommand(
                            customerId,
                            Request.newBuilder()
                                    .setRehome(rehome)
                                    .setHomeJurisdiction(target.jurisdiction().name()),
                            new RequestOptions.Values(options.idempotencyKey(), false));
                },
                decoder::decodePlacement);
    }

    /**
     * Starts moving a customer to a region of another jurisdiction. Needs role operator. Repeating the call returns the
     * same move, until that is aborted or the customer has left its destination.
     */
    public CompletableFuture<Move> startMove(String customerId, String home) {
        return startMove(customerId, home, PlacementOptions.DEFAULT);
    }

    /** With an idempotency key, a repeat returns the first result wherever the customer is, and never moves it again. */
    public CompletableFuture<Move> startMove(String customerId, String home, PlacementOptions options) {
        return sendMoveRequest(() -> {
            Topology.Location destination = getLocation(home);
            // The destination has the result of a repeat.
            if (destination.jurisdiction().name().equals(getJurisdiction())
                    && options.idempotencyKey().toByteString().isEmpty()) {
                throw new DomicileException(
                        ErrorCode.INVALID_ARGUMENT,
                        "region " + home + " is in jurisdiction " + getJurisdiction() + "; use a re-home");
            }
            StartMove.Builder move = StartMove.newBuilder()
                    .setDestinationJurisdiction(destination.jurisdiction().name())
                    .setDestinationHome(destination.regionIndex());
            return encoder.encodeMove(customerId, move, options);
        });
    }

    /** Starts erasing a customer for good: a move without a destination. Needs role operator. */
    public CompletableFuture<Move> eraseCustomer(String customerId) {
        return eraseCustomer(customerId, PlacementOptions.DEFAULT);
    }

    public CompletableFuture<Move> eraseCustomer(String customerId, PlacementOptions options) {
        return sendMoveRequest(() -> encoder.encodeMove(customerId, StartMove.newBuilder(), options));
    }

    /**
     * Starts to erase the deleted and overwritten records of a customer from all disks and backups. The customer stays, and the result is
     * a move within this jurisdiction, which has a receipt once it is done. Needs role operator.
     */
    public CompletableFuture<Move> purgeCustomer(String customerId) {
        return purgeCustomer(customerId, PlacementOptions.DEFAULT);
    }

    public CompletableFuture<Move> purgeCustomer(String customerId, PlacementOptions options) {
        return sendMoveRequest(() -> encoder.encodeMove(
                customerId,
                StartMove.newBuilder()
                        .setDestinationJurisdiction(getJurisdiction())
                        .setPurge(true),
                options));
    }

    /** Adds a hold, or replaces the one of the same name. It aborts a purge that has not committed. One that blocks moves fails with
     * {@link ErrorCode#MOVE_IN_PROGRESS} during a move that can still be aborted. Needs role operator. */
    public CompletableFuture<Void> putHold(String customerId, Hold hold) {
        return putHold(customerId, hold, RequestOptions.DEFAULT);
    }

    public CompletableFuture<Void> putHold(String customerId, Hold hold, RequestOptions options) {
        return editHolds(
                customerId,
                options,
                () -> Request.newBuilder().setPutHold(encodeHold(hold.name()).setBlocksMove(hold.blocksMove())));
    }

    /** Removes a hold, or fails with {@code record_not_found}. Needs role operator. */
    public CompletableFuture<Void> removeHold(String customerId, String name) {
        return removeHold(customerId, name, RequestOptions.DEFAULT);
    }

    public CompletableFuture<Void> removeHold(String customerId, String name, RequestOptions options) {
        return editHolds(customerId, options, () -> Request.newBuilder().setRemoveHold(encodeHold(name)));
    }

    /** Needs role operator. */
    public CompletableFuture<List<Hold>> listHolds(String customerId) {
        return sender.sendRequest(
                () -> encoder.encodeCommand(
                        customerId,
                        Request.newBuilder().setListHolds(Empty.getDefaultInstance()),
                        RequestOptions.DEFAULT),
                (response, trace) -> response.toMessage().getHoldList().getHoldsList().stream()
                        .map(hold -> new Hold(hold.getName(), hold.getBlocksMove()))
                        .toList());
    }

    private CompletableFuture<Void> editHolds(
            String customerId, RequestOptions options, Supplier<Request.Builder> command) {
        return sender.sendRequest(
                        () -> encoder.encodeCommand(customerId, command.get(), options.withKeepHome(true)),
                        decoder::decodePlacement)
                .thenAccept(placement -> {});
    }

    private static LegalHold.Builder encodeHold(String name) {
        return LegalHold.newBuilder().setNameBytes(Contents.encodeUtf8(name));
    }

    /**
     * Atomically replaces all records of a customer whose requests fail with {@code records_damaged}. For any other, it
     * fails with {@code condition_failed}. If idempotency keys would be lost, it fails with {@code records_damaged}.
     * Needs role admin.
     */
    public CompletableFuture<Placement> restoreCustomer(String customerId, List<Operation> puts) {
        return restoreCustomer(customerId, puts, RestoreOptions.DEFAULT);
    }

    /**
     * Sends one part of a restore. The customer is refused until the last part. A first part ends any unfinished
     * restore, whose next part then fails with {@code condition_failed}.
     */
    public CompletableFuture<Placement> restoreCustomer(
            String customerId, List<Operation> puts, RestoreOptions options) {
        try {
            // A message would replace the unpaired surrogates of an id.
            encoder.computeDigest(customerId);
            return restoreRecords(RequestEncoder.createRestore(customerId, puts, options));
        } catch (DomicileException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    CompletableFuture<ResultPage> listResults(RestoreRecords query) {
        return sender.sendRequest(
                () -> encoder.encodeCommand(
                        query.getCustomerId(), Request.newBuilder().setRestoreRecords(query), RequestOptions.DEFAULT),
                (response, trace) -> response.toMessage().getResultPage());
    }

    CompletableFuture<Placement> restoreRecords(RestoreRecords restore) {
        String customerId = restore.getCustomerId();
        Supplier<CompletableFuture<Placement>> part = () -> sender.sendRequest(
                () -> encoder.encodeCommand(
                        customerId, Request.newBuilder().setRestoreRecords(restore), RequestOptions.DEFAULT),
                decoder::decodePlacement);
        return part.get().exceptionallyCompose(error -> {
            if (!(error instanceof DomicileException failure)
                    || failure.getCode() != ErrorCode.CUSTOMER_NOT_FOUND
                    || restore.hasExpectedVersion()
                    || restore.getPreviousEpoch() != 0) {
                return CompletableFuture.failedFuture(error);
            }
            // A lost customer is not resident, so no contents may be sent until this request has succeeded.
            PrepareRestore.Builder preparation =
                    PrepareRestore.newBuilder().setAcceptsLostKeys(restore.getAcceptsLostKeys());
            return sendQuarantineCommand(customerId, Request.newBuilder().setPrepareRestore(preparation))
                    .thenCompose(placement -> part.get());
        });
    }

    /**
     * Ends the quarantine of a customer, who is then served with the records that this jurisdiction has. It fails with {@code
     * condition_failed} if there is no quarantine, or its reason needs a restore. It also takes a digest. Needs role operator.
     */
    public CompletableFuture<Placement> releaseCustomer(String customerId) {
        return sendQuarantineCommand(customerId, Request.newBuilder().setReleaseCustomer(Empty.getDefaultInstance()));
    }

    /**
     * Erases the records that this jurisdiction has quarantined as {@code duplicate_id}, or fails with {@code condition_failed}.
     * The customer stays at its home abroad. It also takes a digest. Needs role operator.
     */
    public CompletableFuture<Void> eraseDuplicate(String customerId) {
        return sendQuarantineCommand(customerId, Request.newBuilder().setEraseDuplicate(Empty.getDefaultInstance()))
                .thenAccept(placement -> {});
    }

    private CompletableFuture<Placement> sendQuarantineCommand(String customerId, Request.Builder command) {
        return sender.sendRequest(
                () -> encoder.encodeCommand(customerId, command, RequestOptions.DEFAULT), decoder::decodePlacement);
    }

    /** Returns the status of a move whose source is this jurisdiction. Needs role operator. */
    public CompletableFuture<Move> getMove(String moveId) {
        return getMove(moveId, RequestOptions.DEFAULT);
    }

    public CompletableFuture<Move> getMove(String moveId, RequestOptions options) {
        return sendMoveRequest(() -> {
            MoveId id = parseMoveId(moveId);
            return encodeMoveReference(
                    id,
                    Request.newBuilder()
                            .setQuorumRead(options.quorumRead())
                            .setGetMove(MoveReference.newBuilder().setAttempt(id.attempt())));
        });
    }

    /** Aborts a move that has not been committed yet. Needs role operator. */
    public CompletableFuture<Move> abortMove(String moveId) {
        return sendMoveRequest(() -> {
            MoveId id = parseMoveId(moveId);
            return encodeMoveReference(
                    id,
                    Request.newBuilder().setAbortMove(MoveReference.newBuilder().setAttempt(id.attempt())));
        });
    }

    /** Returns a report for every shard of every node of this jurisdiction, reachable or not. Needs role operator. */
    public CompletableFuture<List<ShardReport>> getShardReports() {
        return getShardReports(ShardStatusQuery.getDefaultInstance());
    }

    CompletableFuture<List<ShardReport>> getShardReports(ShardStatusQuery query) {
        return sendToAllShards(Request.newBuilder().setGetShardStatus(query).build());
    }

    /**
     * Attests to every shard that a disk is destroyed, so that moves stop waiting for it. Needs role operator. Repeat the
     * call until no report lists the disk as a holder that is not retired.
     */
    public CompletableFuture<List<ShardReport>> retireDisk(int nodeId, long diskId) {
        return sendToAllShards(Request.newBuilder()
                .setRetireDisk(
                        Holder.newBuilder().setNodeId(nodeId).setDiskId(diskId).setRetired(true))
                .build());
    }

    CompletableFuture<List<ShardReport>> forceRebuild(ForcedRebuild order) {
        return sendToAllShards(Request.newBuilder().setForceRebuild(order).build());
    }

    CompletableFuture<io.domicile.protocol.wire.TransactionResult> transactOnCatalog(Transaction transaction) {
        return sender.sendRequest(
                () -> encoder.encodeCatalogRequest(Request.newBuilder().setTransaction(transaction)),
                (response, trace) -> response.toMessage().getTransaction());
    }

    CompletableFuture<TransactionResult> transactInImport(
            String customerId, List<Operation> operations, Request importFields) {
        return sender.createFuture(transactionDecoder, listener -> {
            ListenerCall call = ListenerCall.acquireCall();
            encoder.encodeTransaction(customerId, operations, RequestOptions.DEFAULT, importFields, call);
            sender.sendCall(call, listener);
        });
    }

    CompletableFuture<Placement> importKeys(String customerId, ImportKeys command) {
        return sender.sendRequest(
                () -> encoder.encodeCommand(
                        customerId, Request.newBuilder().setImportKeys(command), RequestOptions.DEFAULT),
                decoder::decodePlacement);
    }

    CompletableFuture<ExportPage> readExportPage(String customerId, Scan scan, RequestOptions options) {
        return sender.sendRequest(
                () -> encoder.encodeCommand(customerId, Request.newBuilder().setScan(scan), options),
                (response, trace) -> response.toMessage().getScan().getExportPage());
    }

    CompletableFuture<OptionalLong> probeResidence(String customerId, boolean acceptsLeaseDenial) {
        return sender.sendRequest(
                () -> encoder.encodeCommand(
                        customerId,
                        Request.newBuilder()
                                .setProbe(Empty.getDefaultInstance())
                                .setAcceptsLeaseDenial(acceptsLeaseDenial),
                        new RequestOptions.Values(Contents.EMPTY, false)),
                (response, trace) -> {
                    PlacementResult result = response.toMessage().getPlacement();
                    return result.hasPurgeAgeMillis()
                            ? OptionalLong.of(result.getPurgeAgeMillis())
                            : OptionalLong.empty();
                });
    }

    CompletableFuture<Response> sendRequest(Request request) {
        return sender.sendRequest(
                () -> new Slice().wrap(request.toByteArray()), (response, trace) -> response.toMessage());
    }

    CompletableFuture<ScanResult> scanCatalog(Scan scan) {
        return sender.sendRequest(
                () -> encoder.encodeCatalogRequest(Request.newBuilder().setScan(scan)),
                (response, trace) -> response.toMessage().getScan());
    }

    /** Closes all connections. Unfinished requests fail with {@code unavailable} or {@code outcome_unknown}. */
    @Override
    public void close() {
        partSender.awaitCleanup();
        dispatcher.close();
    }

    CompletableFuture<Response> callShard(ShardAddress target, Request request) {
        return sender.sendToShard(target, request);
    }

    void limitReplays() {
        encoder.limitReplays();
    }

    void restrictTransactionHints() {
        encoder.restrictTransactionHints();
    }

    void setKeepHome(boolean keepHome) {
        encoder.setKeepHome(keepHome);
    }

    boolean isIoThread() {
        return dispatcher.isIoThread();
    }

    private <T> CompletableFuture<T> sendTransaction(
            String customerId,
            Supplier<List<Operation>> operations,
            RequestOptions options,
            BiFunction<ResponseView, RequestTrace, T> resultFactory) {
        return sender.createFuture(
                resultFactory, listener -> transact(customerId, operations.get(), options, listener));
    }

    private static Slice encodeMoveReference(MoveId id, Request.Builder command) {
        command.setDigestHigh(id.digest().high()).setDigestLow(id.digest().low());
        return new Slice().wrap(command.build().toByteArray());
    }

    private CompletableFuture<Move> sendMoveRequest(Supplier<Slice> requestEncoder) {
        return sender.sendRequest(
                requestEncoder,
                (response, trace) -> decoder.decodeMove(response.toMessage().getMove()));
    }

    private CompletableFuture<List<ShardReport>> sendToAllShards(Request request) {
        List<CompletableFuture<ShardReport>> reports = new ArrayList<>();
        Topology current = getTopology();
        for (Topology.Region region :
                current.findJurisdiction(getJurisdiction()).orElseThrow().regions()) {
            for (Topology.Node node : region.nodes()) {
                if (node.state() == Topology.NodeState.REMOVED) {
                    continue;
                }
                for (int index = 0; index < current.shardCount(); index++) {
                    reports.add(requestReport(region, node, index, request));
                }
            }
        }
        // A stage that depends on a ClientFuture is one too, unlike the result of allOf.
        return reports.get(0)
                .thenCompose(first -> CompletableFuture.allOf(reports.toArray(CompletableFuture<?>[]::new)))
                .thenApply(done -> reports.stream().map(CompletableFuture::join).toList());
    }

    private CompletableFuture<ShardReport> requestReport(
            Topology.Region region, Topology.Node node, int shardIndex, Request request) {
        return sender.sendToShard(new ShardAddress(node.id(), shardIndex), request)
                .handle((response, error) -> {
                    var status = Optional.ofNullable(response).map(Response::getShardStatus);
                    List<Move> moves = status.stream()
                            .flatMap(each -> each.getMovesList().stream())
                            .map(decoder::decodeMove)
                            .toList();
                    return new ShardReport(
                            node.name(),
                            region.name(),
                            shardIndex,
                            status,
                            moves,
                            Optional.ofNullable((DomicileException) error));
                });
    }

    private int getLocalRegionIndex(String region) {
        Topology.Location home = getLocation(region);
        if (!home.jurisdiction().name().equals(getJurisdiction())) {
            throw new DomicileException(
                    ErrorCode.INVALID_ARGUMENT,
                    "region " + region + " is not in jurisdiction " + getJurisdiction()
                            + "; only a move changes the jurisdiction");
        }
        return home.regionIndex();
    }

    private Topology.Location getLocation(String region) {
        return getTopology()
                .findRegion(region)
                .orElseThrow(() -> new DomicileException(
                        ErrorCode.INVALID_ARGUMENT,
                        "home must be one of the regions "
                                + getTopology().listRegions().stream()
                                        .map(each -> each.getRegion().name())
                                        .toList()));
    }

    private static MoveId parseMoveId(String moveId) {
        try {
            return MoveId.parse(moveId);
        } catch (IllegalArgumentException e) {
            throw new DomicileException(ErrorCode.INVALID_ARGUMENT, String.valueOf(e.getMessage()));
        }
    }
}
