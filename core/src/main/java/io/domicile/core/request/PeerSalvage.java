package io.domicile.core.request;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.Failures;
import io.domicile.core.customer.ResultKeys;
import io.domicile.core.customer.StoredResults;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.replica.Partition;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.state.Customers;
import io.domicile.core.state.Damage;
import io.domicile.protocol.Digest;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Failure;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.protocol.wire.SalvageReply;
import io.domicile.protocol.wire.SalvageRequest;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.storage.RecordStore;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Collects the {@link SalvagedResults} of a customer from all its replicas, whose damage can be in different blocks. */
final class PeerSalvage {
    static final Failure AWAITING_PEERS = Failures.createUnavailable(
                    "the home replica cannot read all idempotency keys of the customer, and waits for those of the other replicas; start any that is down")
            .getFailure();

    private PeerSalvage() {}

    /** Returns what {@code store} can read. */
    static SalvageReply salvageLocally(RecordStore store, Digest digest, long watermarkMillis) {
        SalvagedResults results = new SalvagedResults(watermarkMillis);
        boolean isReadable = store.salvageRecords(digest, SystemKeys.FIRST_RESULT, SystemKeys.END, results::addRecord);
        return SalvageReply.newBuilder()
                .addAllRecords(results.listRecords())
                .setIsReadable(isReadable)
                .setHasDroppedResults(results.hasDroppedResults())
                .build();
    }

    /** Returns {@code local} with the peers' results, or null after it has asked the peers that have not answered. */
    static @Nullable SalvageReply addPeerResults(OwnedCustomer customer, Damage damage, SalvageReply local) {
        List<SalvageReply> replies = new ArrayList<>(List.of(local));
        List<RemoteReplica> awaitedPeers = new ArrayList<>();
        for (RemoteReplica peer : customer.getPartition().getReplicas().getListedOthers()) {
            SalvageReply reply = damage.findSalvage(peer.id());
            if (reply == null) {
                awaitedPeers.add(peer);
            } else if (reply.getIsReadable()) {
                return reply;
            } else {
                replies.add(reply);
            }
        }
        SalvageRequest request = SalvageRequest.newBuilder()
                .setDigestHigh(customer.getDigestHigh())
                .setDigestLow(customer.getDigestLow())
                .setSequence(customer.getHeader().getSequence())
                .build();
        if (!awaitedPeers.isEmpty() && damage.tryStartSalvage(customer.getClockReading())) {
            awaitedPeers.forEach(peer -> peer.sendBulk(PeerMessage.newBuilder().setSalvageRequest(request)));
        }
        return awaitedPeers.isEmpty()
                ? mergeReplies(replies, customer.getNextHeader().getWatermarkMillis())
                : null;
    }

    /** Handles a {@link SalvageRequest} or a {@link SalvageReply}. Either is valid only for one sequence number. */
    static void receiveMessage(Customers customers, Partition partition, RemoteReplica from, PeerMessage message) {
        SalvageRequest request = message.hasSalvageRequest()
                ? message.getSalvageRequest()
                : message.getSalvageReply().getRequest();
        Digest digest = new Digest(request.getDigestHigh(), request.getDigestLow());
        CustomerHeader header = customers.getHeader(digest);
        Damage damage = customers.findDamage(digest);
        if (damage == null || header.getSequence() != request.getSequence()) {
            return;
        } else if (message.hasSalvageReply()) {
            damage.recordSalvage(from.id(), message.getSalvageReply());
        } else if (partition.isHolder(from)) {
            SalvageReply reply = salvageLocally(customers.getStore(), digest, header.getWatermarkMillis());
            from.sendBulk(
                    PeerMessage.newBuilder().setSalvageReply(reply.toBuilder().setRequest(request)));
        }
    }

    /** An unreadable block can uncover an earlier state of a record, so the highest version counts. Holds and failures raise no version. */
    private static StoredRecord mergeStates(StoredRecord first, StoredRecord second) {
        if (first.getVersion() != second.getVersion() || first.equals(second)) {
            return second.getVersion() > first.getVersion() ? second : first;
        } else if (first.getKey().equals(SystemKeys.HOLDS)) {
            return HoldCommands.mergeHolds(first, second);
        }
        return ResultKeys.isResultKey(Slice.copyOf(first.getKey()))
                        && Long.compareUnsigned(
                                        StoredResults.readCounter(Slice.copyOf(second.getValue())),
                                        StoredResults.readCounter(Slice.copyOf(first.getValue())))
                                > 0
                ? second
                : first;
    }

    static SalvageReply mergeReplies(List<SalvageReply> replies, long watermarkMillis) {
        NavigableMap<ByteString, StoredRecord> recordsByKey =
                new TreeMap<>(ByteString.unsignedLexicographicalComparator());
        for (SalvageReply reply : replies) {
            for (StoredRecord record : reply.getRecordsList()) {
                recordsByKey.merge(record.getKey(), record, PeerSalvage::mergeStates);
            }
        }
        SalvagedResults results = new SalvagedResults(watermarkMillis);
        for (StoredRecord record : recordsByKey.descendingMap().values()) {
            if (!results.addRecord(record)) {
                break;
            }
        }
        return SalvageReply.newBuilder().addAllRecords(results.listRecords()).build();
    }
}
