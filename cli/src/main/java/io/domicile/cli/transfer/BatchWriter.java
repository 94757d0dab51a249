package io.domicile.cli.transfer;

import com.google.protobuf.ByteString;
import io.domicile.cli.connection.Router;
import io.domicile.cli.console.CommandException;
import io.domicile.cli.directory.ClusterDirectory;
import io.domicile.cli.transfer.ConditionalPuts.Conflict;
import io.domicile.cli.transfer.ConditionalPuts.Outcome;
import io.domicile.cli.transfer.ImportWindow.Batch;
import io.domicile.client.BlockingClient;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.OperatorCalls;
import io.domicile.client.RequestOptions;
import io.domicile.client.ScanQuery;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.ImportKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Writes one batch of an import, and creates its customer if that is missing. Thread-safe. */
class BatchWriter {
    private final Router router;
    private final ForeignCreator foreignCreator;
    private final ImportRun run;

    /** The customers who lack a record that an earlier run may not have written. They keep refusing keyed transactions, if they do. */
    private final Set<String> incompleteCustomers = ConcurrentHashMap.newKeySet();

    /** Locating a region merges the clients' maps, which costs more than a small batch. */
    private final Map<String, Topology.Location> locationsByHome = new ConcurrentHashMap<>();

    BatchWriter(Router router, ForeignCreator foreignCreator, ImportRun run) {
        this.run = run;
        this.router = router;
        this.foreignCreator = foreignCreator;
    }

    /** Offers the batch's jurisdiction to the router. Call it in the order of the lines, which writes do not keep. */
    void selectJurisdiction(Batch batch) {
        String home = batch.target().home();
        try {
            router.selectJurisdiction(
                    home == null
                            ? Router.getIssuer(batch.target().customerId())
                            : locateHome(home).jurisdiction().name());
        } catch (CommandException unknownRegion) {
            // The line selects nothing, and writeBatch reports it.
        }
    }

    /** Throws the {@link DomicileException} of a batch that failed. */
    Outcome writeBatch(Batch batch) {
        String customerId = batch.target().customerId();
        String home = batch.target().home();
        return home == null
                ? Retries.sendRequest(() ->
                        router.routeClient(customerId, client -> createAndWrite(client, batch, client.getRegion())))
                : writeAtHome(batch, home);
    }

    /** Ends the refusal of keyed transactions by a customer whose keys and records are written. It is idempotent. */
    void finishCustomer(ImportWindow.Target target) {
        if (incompleteCustomers.remove(target.customerId())) {
            return;
        }
        String home = target.home();
        Retries.sendRequest(() -> home == null
                ? router.routeClient(target.customerId(), client -> clearPendingKeys(client, target))
                : clearPendingKeys(
                        router.getClient(locateHome(home).jurisdiction().name()), target));
    }

    private static ImportWindow.Target clearPendingKeys(DomicileClient client, ImportWindow.Target target) {
        try {
            OperatorCalls.importKeys(
                    client.asBlocking(),
                    target.customerId(),
                    ImportKeys.newBuilder().setIsLast(true).build());
        } catch (DomicileException e) {
            // Before 'upgrade finalize', the nodes refuse the command, and no customer awaits keys.
            boolean isRefused = e.getCode() == ErrorCode.CONDITION_FAILED || e.getCode() == ErrorCode.INVALID_ARGUMENT;
            if (!isRefused) {
                throw e;
            }
        }
        return target;
    }

    /** No hint is followed: the line says in which jurisdiction its contents belong. */
    private Outcome writeAtHome(Batch batch, String home) {
        String customerId = batch.target().customerId();
        String jurisdiction = locateHome(home).jurisdiction().name();
        DomicileClient client = Retries.sendRequest(() -> router.getClient(jurisdiction));
        Supplier<Outcome> write = () -> createAndWrite(client, batch, resolveHome(home, client.getTopology()));
        try {
            return Retries.sendRequest(write);
        } catch (DomicileException e) {
            if (e.getCode() != ErrorCode.WRONG_JURISDICTION || jurisdiction.equals(Router.getIssuer(customerId))) {
                throw e;
            }
            // Another batch of the customer may have created it meanwhile, so the write is repeated in any case.
            foreignCreator.createIfMissing(
                    customerId,
                    resolveHome(home, client.getTopology()),
                    batch.awaitsKeys() && RecordLine.supportsIdempotencyKeys(client),
                    () -> run.addNewCustomer(client, customerId));
            return Retries.sendRequest(write);
        }
    }

    /** Returns the name of {@code home} in {@code currentTopology}, which can be newer than the cluster directory's. */
    String resolveHome(String home, Topology currentTopology) {
        Topology.Location location = locateHome(home);
        return currentTopology
                .findJurisdiction(location.jurisdiction().name())
                .orElseThrow()
                .regions()
                .get(location.regionIndex())
                .name();
    }

    /** Returns the region named {@code home}, or the one that has replaced it since the line was exported. */
    private Topology.Location locateHome(String home) {
        return locationsByHome.computeIfAbsent(home, _ -> {
            Topology topology = router.getTopology();
            return topology.listRegions().stream()
                    .filter(location -> location.getRegion().formerNames().contains(home))
                    .findFirst()
                    .orElseGet(() -> ClusterDirectory.locateRegion(topology, home));
        });
    }

    /** Most imported customers are new, so it tries the creation first. */
    private Outcome createAndWrite(DomicileClient client, Batch batch, String home) {
        String customerId = batch.target().customerId();
        boolean created = client.getJurisdiction().equals(Router.getIssuer(customerId))
                && createCustomer(client.asBlocking(), batch, home);
        if (created) {
            run.addNewCustomer(client, customerId);
        }
        boolean mayCreateRecords = run.mayCreateRecords(client, customerId);
        // A move refuses the pin but not the records, and a rejected line must write no record.
        if (batch.target().pinned()) {
            pinCustomer(client.asBlocking(), batch, home);
        }
        importKeys(client.asBlocking(), batch);
        if (batch.puts().isEmpty()) {
            if (!created) {
                // The cheapest request that fails unless the customer resides in the client's jurisdiction.
                client.asBlocking()
                        .scan(customerId, ScanQuery.ofPrefix("").withLimit(1).withKeysOnly(true));
            }
            return new Outcome(0, Map.of());
        }
        // Like the hash of a request with an idempotency key, it is keyed, because it outlasts a purge.
        long batchId = client.computeDigest(Router.getIssuer(customerId) + ":" + batch.computeFingerprint())
                .low();
        Outcome outcome = run.writeBatch(client, customerId, batchId, batch.puts(), mayCreateRecords);
        if (!mayCreateRecords && outcome.conflictsByKey().containsValue(Conflict.POSSIBLY_DELETED)) {
            incompleteCustomers.add(customerId);
        }
        return outcome;
    }

    /** The idempotency key keeps the repeat of an input from undoing a later re-home. */
    private void pinCustomer(BlockingClient client, Batch batch, String home) {
        client.rehome(
                batch.target().customerId(),
                home,
                true,
                run.isOverwriting()
                        ? RequestOptions.DEFAULT
                        : RequestOptions.withIdempotencyKey("import/pin/%s/%x".formatted(home, batch.inputChecksum())));
    }

    private static void importKeys(BlockingClient client, Batch batch) {
        List<ImportKeys.Builder> commands = new ArrayList<>();
        addKeyCommands(batch, /* isSingleCustomer= */ false, commands);
        addKeyCommands(batch, /* isSingleCustomer= */ true, commands);
        commands.forEach(
                command -> OperatorCalls.importKeys(client, batch.target().customerId(), command.build()));
    }

    private static void addKeyCommands(Batch batch, boolean isSingleCustomer, List<ImportKeys.Builder> commands) {
        List<ByteString> keys = batch.idempotencyKeys().stream()
                .filter(key -> key.isSingleCustomer() == isSingleCustomer)
                .map(key -> key.bytes().toByteString())
                .distinct()
                .toList();
        for (int offset = 0; offset < keys.size(); offset += Limits.MAX_IMPORTED_KEYS) {
            commands.add(ImportKeys.newBuilder()
                    .addAllIdempotencyKeys(
                            keys.subList(offset, Math.min(keys.size(), offset + Limits.MAX_IMPORTED_KEYS)))
                    .setIsSingleCustomer(isSingleCustomer));
        }
    }

    /** Returns false if the id is already in use. */
    private static boolean createCustomer(BlockingClient client, Batch batch, String home) {
        try {
            OperatorCalls.createCustomer(
                    client, batch.target().customerId(), home, RequestOptions.DEFAULT, batch.awaitsKeys());
            return true;
        } catch (DomicileException e) {
            if (e.getCode() != ErrorCode.CUSTOMER_EXISTS) {
                throw e;
            }
            return false;
        }
    }
}
