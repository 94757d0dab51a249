package io.domicile.bench.load;

import io.domicile.bench.check.Customer;
import io.domicile.bench.check.RecordHistory;
import io.domicile.bench.workload.Cohort;
import io.domicile.client.DomicileClient;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.Operation;
import io.domicile.client.RequestOptions;
import io.domicile.protocol.Limits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** Creates one customer, writes its initial records in few transactions, and starts their models. */
final class CustomerLoader {
    private static final int MAX_BATCH_VALUE_BYTES = 1 << 20;

    private final Customer customer;
    private final DomicileClient client;
    private final List<Operation> batch = new ArrayList<>();
    private final List<LongConsumer> versionConsumers = new ArrayList<>();
    private int batchBytes;
    private int batchIndex;

    private CustomerLoader(Customer customer, DomicileClient client) {
        this.customer = customer;
        this.client = client;
    }

    static void loadCustomer(ClientPool clients, Customer customer, long initialBalance)
            throws IOException, InterruptedException {
        CustomerLoader loader = new CustomerLoader(customer, clients.getHomeClient(customer));
        try {
            createCustomer(loader.client, customer.getId());
            loader.writeRecords(initialBalance);
        } catch (DomicileException error) {
            throw new IOException(
                    "cannot load customer number " + customer.getIndex() + " in region " + loader.client.getRegion()
                            + ": " + error.getMessage(),
                    error);
        }
    }

    /** Creates a customer at home in the region of {@code client}, unless it exists. */
    static void createCustomer(DomicileClient client, String customerId) throws InterruptedException {
        try {
            CustomerSweep.callWithRetries(() -> client.createCustomer(customerId, client.getRegion()));
        } catch (DomicileException error) {
            // Ids are new in every run, so it comes from an attempt with an unknown outcome or another generator.
            if (error.getCode() != ErrorCode.CUSTOMER_EXISTS) {
                throw error;
            }
        }
    }

    private void writeRecords(long initialBalance) throws InterruptedException {
        if (customer.hasLedger()) {
            batch.add(Operation.add(Cohort.BALANCE, initialBalance));
            versionConsumers.add(version -> customer.initializeAccount(version, initialBalance));
        }
        for (int slot = 0; slot < customer.getSlotCount(); slot++) {
            addPut(customer.formatRecordKey(slot), customer.createRecordValue(slot, RecordHistory.INITIAL_WRITE_ID));
            int loadedSlot = slot;
            versionConsumers.add(version -> customer.initializeRecord(loadedSlot, version));
        }
        int entryCount = customer.getInitialEntryCount();
        for (int sequence = 0; sequence < entryCount; sequence++) {
            addPut(customer.formatLedgerKey(sequence), customer.createLedgerValue(sequence));
        }
        if (!batch.isEmpty()) {
            sendBatch();
        }
    }

    private void addPut(String key, byte[] value) throws InterruptedException {
        if (batch.size() == Limits.MAX_OPERATIONS || batchBytes >= MAX_BATCH_VALUE_BYTES) {
            sendBatch();
        }
        batch.add(Operation.put(key, Customer.wrapValue(value)));
        batchBytes += value.length;
    }

    private void sendBatch() throws InterruptedException {
        RequestOptions options = RequestOptions.withIdempotencyKey(customer.formatIdempotencyKey('L', batchIndex++));
        long version = CustomerSweep.callWithRetries(() -> client.transact(customer.getId(), batch, options))
                .version();
        versionConsumers.forEach(consumer -> consumer.accept(version));
        versionConsumers.clear();
        batch.clear();
        batchBytes = 0;
    }
}
