package io.domicile.server;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.domicile.core.customer.SystemKeys;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Digester;
import io.domicile.protocol.codec.EntryRecordView;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Entry;
import io.domicile.protocol.wire.LogRecord;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.DamagedCustomerException;
import io.domicile.storage.RecordStore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tests a cluster secret against a few of a node's customer ids and their digests. Thread-safe. */
final class CustomerIdSample {
    private static final int MAX_ID_COUNT = 64;

    /** The log has only the newest customers, which one misconfigured node may all have created. */
    private static final int MAX_LOGGED_ID_COUNT = MAX_ID_COUNT / 2;

    /** An erased or departed customer has a header but no id. */
    private static final int MAX_HEADER_COUNT = 10_000;

    private static final Logger LOG = LoggerFactory.getLogger(CustomerIdSample.class);

    private final NodeSetup setup;
    private final Digester digester;
    private int idCount;
    private int matchCount;

    CustomerIdSample(NodeSetup setup) {
        this.setup = setup;
        digester = new Digester(setup.clusterSecret);
    }

    /**
     * Returns whether the sample has ids, and the secret yields the stored digest of each.
     *
     * @throws IllegalArgumentException if it yields that of none
     */
    synchronized boolean provesSecret() {
        if (idCount > 0 && matchCount == 0) {
            throw new IllegalArgumentException(
                    setup.describeWrongSecret("the stored customers were created with another one"));
        }
        if (matchCount < idCount) {
            LOG.error(
                    "{} of {} sampled customers were created by a node with another cluster secret",
                    idCount - matchCount,
                    idCount);
        }
        return idCount > 0 && matchCount == idCount;
    }

    /** Before the first checkpoint, only the write-ahead log has the customers. */
    void addLogRecord(ByteString record) {
        if (getIdCount() >= MAX_LOGGED_ID_COUNT) {
            return;
        }
        try {
            Change change = Entry.parseFrom(EntryRecordView.copyEntry(LogRecord.parseFrom(record))
                            .toByteArray())
                    .getChange();
            change.getMutationsList().stream()
                    .filter(mutation -> mutation.getKey().equals(SystemKeys.CUSTOMER_ID))
                    .forEach(mutation -> addId(new Digest(change.getDigestHigh(), change.getDigestLow()), mutation));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a replayed write-ahead log record does not decode", e);
        }
    }

    void addStoredCustomers(RecordStore store) {
        for (RecordStore.IndexEntry customer : store.listCustomers(new Digest(0, 0), Digest.MAX, MAX_HEADER_COUNT)) {
            if (getIdCount() < MAX_ID_COUNT) {
                addId(customer.digest(), readIdRecord(store, customer.digest()));
            }
        }
    }

    private static @Nullable StoredRecord readIdRecord(RecordStore store, Digest digest) {
        try {
            return store.getRecord(digest, SystemKeys.CUSTOMER_ID);
        } catch (DamagedCustomerException repairedLater) {
            return null;
        }
    }

    private synchronized int getIdCount() {
        return idCount;
    }

    private synchronized void addId(Digest digest, @Nullable StoredRecord idRecord) {
        if (idRecord != null && !idRecord.getValue().isEmpty()) {
            idCount++;
            matchCount +=
                    digester.computeDigest(idRecord.getValue().toStringUtf8()).equals(digest) ? 1 : 0;
        }
    }
}
