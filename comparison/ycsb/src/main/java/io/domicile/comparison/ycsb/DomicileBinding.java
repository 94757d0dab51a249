package io.domicile.comparison.ycsb;

import io.domicile.client.BlockingClient;
import io.domicile.client.Contents;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.Operation;
import io.domicile.client.ScanPage;
import io.domicile.client.ScanQuery;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.Vector;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import site.ycsb.ByteArrayByteIterator;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.DBException;
import site.ycsb.Status;

/**
 * Maps a YCSB row to a customer, and each field to one of its records. An update is therefore one transaction without
 * a preceding read. Customers are homed in the region of the client's certificate.
 */
public final class DomicileBinding extends DB {
    private static final Logger LOGGER = LoggerFactory.getLogger(DomicileBinding.class);
    private static final SharedClient SHARED_CLIENT = new SharedClient();

    private @Nullable DomicileClient client;

    @Override
    public void init() throws DBException {
        try {
            client = SHARED_CLIENT.acquireClient(getProperties());
        } catch (DomicileException e) {
            throw new DBException(e);
        }
    }

    @Override
    public void cleanup() {
        if (client != null) {
            client = null;
            SHARED_CLIENT.releaseClient();
        }
    }

    @Override
    public Status read(String table, String key, @Nullable Set<String> fields, Map<String, ByteIterator> result) {
        return runOperation(() -> {
            Map<String, Contents> row = readRow(getCustomerId(table, key));
            row.forEach((field, value) -> {
                if (fields == null || fields.contains(field)) {
                    result.put(field, new ByteArrayByteIterator(value.toByteArray()));
                }
            });
            return row.isEmpty() ? Status.NOT_FOUND : Status.OK;
        });
    }

    /** Domicile has no order across customers. */
    @Override
    @SuppressWarnings("NonApiType") // YCSB defines the signature.
    public Status scan(
            String table,
            String startKey,
            int recordCount,
            @Nullable Set<String> fields,
            Vector<HashMap<String, ByteIterator>> result) {
        return Status.NOT_IMPLEMENTED;
    }

    @Override
    public Status update(String table, String key, Map<String, ByteIterator> values) {
        List<Operation> puts = values.entrySet().stream()
                .map(field -> Operation.put(
                        field.getKey(), Contents.copyOf(field.getValue().toArray())))
                .toList();
        return runOperation(() -> applyOperations(getCustomerId(table, key), puts));
    }

    @Override
    public Status insert(String table, String key, Map<String, ByteIterator> values) {
        return runOperation(() -> {
            try {
                getBlockingClient()
                        .createCustomer(getCustomerId(table, key), getClient().getRegion());
            } catch (DomicileException e) {
                if (e.getCode() != ErrorCode.CUSTOMER_EXISTS) {
                    throw e;
                }
            }
            return update(table, key, values);
        });
    }

    /** Deletes the records and keeps the customer, because the id of an erased customer cannot be used again. */
    @Override
    public Status delete(String table, String key) {
        return runOperation(() -> {
            String customerId = getCustomerId(table, key);
            List<Operation> deletes =
                    readRow(customerId).keySet().stream().map(Operation::delete).toList();
            return deletes.isEmpty() ? Status.NOT_FOUND : applyOperations(customerId, deletes);
        });
    }

    private Map<String, Contents> readRow(String customerId) {
        Map<String, Contents> row = new HashMap<>();
        Optional<ScanQuery> query = Optional.of(ScanQuery.ofPrefix(""));
        while (query.isPresent()) {
            ScanPage page = getBlockingClient().scan(customerId, query.get());
            page.records().forEach(entry -> row.put(entry.key().decodeUtf8(), entry.value()));
            query = page.nextQuery();
        }
        return row;
    }

    private Status applyOperations(String customerId, List<Operation> operations) {
        getBlockingClient().transact(customerId, operations);
        return Status.OK;
    }

    private String getCustomerId(String table, String key) {
        return getClient().getJurisdiction() + ":" + table + "." + key;
    }

    private BlockingClient getBlockingClient() {
        return getClient().asBlocking();
    }

    private DomicileClient getClient() {
        return Objects.requireNonNull(client, "init() has not been called");
    }

    private static Status runOperation(Supplier<Status> operation) {
        try {
            return operation.get();
        } catch (DomicileException e) {
            if (e.getCode() == ErrorCode.CUSTOMER_NOT_FOUND) {
                return Status.NOT_FOUND;
            }
            LOGGER.warn("Request failed: {}", e.getMessage());
            return e.isRetryable() ? Status.SERVICE_UNAVAILABLE : Status.ERROR;
        }
    }
}
