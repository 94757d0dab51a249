package io.domicile.core.scrub;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.merge.Positions;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.replica.Partition;
import io.domicile.core.replica.Partitions;
import io.domicile.core.runtime.Counter;
import io.domicile.core.runtime.Counters;
import io.domicile.core.runtime.LocalShard;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.runtime.ShardHealth;
import io.domicile.core.state.Customers;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.Digest;
import io.domicile.protocol.wire.HashRequest;
import io.domicile.protocol.wire.PeerMessage;
import io.domicile.protocol.wire.Residence;
import io.domicile.storage.RecordStore;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs two independent series of passes over a shard. One verifies the store's checksums against the device. The other
 * compares each customer with the other replicas, which finds records that are wrong under a valid checksum. Both only
 * mark customers as damaged, and leave the repair to catch-up.
 */
public final class Scrubber {
    private static final int MAX_BATCH_CUSTOMERS = 64;
    /** Records that expire within this time are not compared. It exceeds the time to hash a large customer. */
    private static final long HORIZON_MILLIS = 3_600_000;

    private record DigestRange(Digest first, Digest last) {}

    private final LocalShard localShard;
    private final ShardSettings settings;
    private final LocalClock clock;
    private final RandomGenerator random;
    private final Counters counters;
    private final LoopScheduler scheduler;
    private final Partitions partitions;
    private final Customers customers;
    private final HashResponder responder;
    private final Pacer devicePacer;
    private final Pacer comparisonPacer;
    /** What the current comparison pass has yet to cover. */
    private final ArrayDeque<DigestRange> remainingRanges = new ArrayDeque<>();
    /** Customers on which a peer found this replica in the minority. They do not wait for the pass. */
    private final SequencedSet<Digest> suspects = new LinkedHashSet<>();

    private boolean verifying;
    private @Nullable Comparison comparison;
    private long comparisonStartMillis;
    /** The running comparison belongs to the pass. */
    private boolean comparesRange;

    public Scrubber(
            LocalShard localShard,
            ShardSettings settings,
            LocalClock clock,
            RandomGenerator random,
            Counters counters,
            ShardHealth health,
            LoopScheduler scheduler,
            Partitions partitions,
            Customers customers) {
        this.localShard = localShard;
        this.settings = settings;
        this.clock = clock;
        this.random = random;
        this.counters = counters;
        this.scheduler = scheduler;
        this.partitions = partitions;
        this.customers = customers;
        responder = new HashResponder(settings, clock, scheduler, customers);
        devicePacer = new Pacer(settings, clock, customers.getStore(), health);
        comparisonPacer = new Pacer(settings, clock, customers.getStore(), health);
    }

    public void receive(Partition partition, RemoteReplica from, PeerMessage message) {
        if (!isComparable(partition) || !partition.isHolder(from)) {
            return;
        }
        if (message.hasHashReply()) {
            if (comparison != null) {
                comparison.receiveReply(from, message.getHashReply());
            }
        } else if (message.hasComparisonRequest()) {
            if (suspects.size() < MAX_BATCH_CUSTOMERS) {
                suspects.add(Positions.getDigest(message.getComparisonRequest()));
            }
        } else if (isValid(partition, message.getHashRequest())) {
            responder.receiveRequest(from, message.getHashRequest());
        }
    }

    public void tick() {
        if (!verifying && devicePacer.isDue()) {
            verifySlice();
        }
        responder.tick();
        if (comparison == null && !suspects.isEmpty()) {
            comparesRange = false;
            startComparison(List.of(suspects.removeFirst()));
        } else if (comparison == null && comparisonPacer.isDue()) {
            continuePass();
        }
        if (comparison != null && comparison.advance()) {
            if (comparesRange) {
                comparisonPacer.recordSlice(comparisonStartMillis, comparison.getScannedBytes());
            }
            comparison = null;
        }
    }

    private void verifySlice() {
        verifying = true;
        long startMillis = clock.getNowMillis();
        customers.getStore().verifySlice(devicePacer.getSliceBytes(), slice -> {
            verifying = false;
            counters.count(Counter.SCRUB_BYTES_VERIFIED, slice.byteCount());
            if (slice.endsPass()) {
                counters.count(Counter.SCRUB_DEVICE_PASSES);
                devicePacer.startPause();
            } else {
                devicePacer.recordSlice(startMillis, slice.byteCount());
            }
        });
    }

    /** A pass starts at a random digest, so that a node that restarts often still covers all customers. */
    private void continuePass() {
        if (remainingRanges.isEmpty()) {
            Digest start = new Digest(random.nextLong(), 0);
            remainingRanges.add(new DigestRange(start.getSuccessor(), Digest.MAX));
            remainingRanges.add(new DigestRange(Digest.MIN, start));
        }
        DigestRange range = remainingRanges.remove();
        List<Digest> listed =
                customers.getStore().listCustomers(range.first(), range.last(), MAX_BATCH_CUSTOMERS).stream()
                        .map(RecordStore.IndexEntry::digest)
                        .toList();
        if (!listed.isEmpty()) {
            int partitionIndex = localShard.getTopology().getPartition(listed.getFirst());
            List<Digest> digests = listed.stream()
                    .takeWhile(digest -> localShard.getTopology().getPartition(digest) == partitionIndex)
                    .toList();
            // The rest is empty after the last digest, whose successor may wrap around.
            remainingRanges.addFirst(
                    digests.getLast().equals(range.last())
                            ? new DigestRange(Digest.MAX, Digest.MIN)
                            : new DigestRange(digests.getLast().getSuccessor(), range.last()));
            comparesRange = true;
            startComparison(digests);
        } else if (remainingRanges.isEmpty()) {
            counters.count(Counter.SCRUB_COMPARISON_PASSES);
            comparisonPacer.startPause();
        }
    }

    /** It skips the copy of a move in progress, whose hash would cost a lookup for each record that arrives. */
    private void startComparison(List<Digest> candidates) {
        List<Digest> digests = candidates.stream()
                .filter(digest ->
                        customers.getHeader(digest).getPlacement().getResidence() != Residence.RESIDENCE_STAGING)
                .toList();
        Partition partition = digests.isEmpty() ? null : partitions.find(digests.getFirst());
        List<RemoteReplica> peers = partition == null || !isComparable(partition)
                ? List.of()
                : partition.getReplicas().getListedOthers().stream()
                        .filter(peer -> peer.isReachable() && partition.isHolder(peer))
                        .toList();
        if (peers.isEmpty()) {
            counters.count(Counter.SCRUB_CUSTOMERS_SKIPPED, digests.size());
            return;
        }
        HashRequest.Builder request = HashRequest.newBuilder().setKey(random.nextLong());
        digests.forEach(digest -> request.addCustomers(Positions.create(digest, 0))
                .addHorizonsMillis(customers.getHeader(digest).getWatermarkMillis() + HORIZON_MILLIS));
        comparisonStartMillis = clock.getNowMillis();
        comparison =
                new Comparison(localShard, settings, clock, counters, scheduler, customers, peers, request.build());
    }

    private boolean isValid(Partition partition, HashRequest request) {
        return request.getCustomersCount() <= MAX_BATCH_CUSTOMERS
                && request.getHorizonsMillisCount() == request.getCustomersCount()
                && request.getCustomersList().stream()
                        .allMatch(position -> partition.equals(partitions.find(Positions.getDigest(position))));
    }

    private static boolean isComparable(Partition partition) {
        return !partition.isRecovering();
    }
}
