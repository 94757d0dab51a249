package io.domicile.core.scrub;

import io.domicile.core.partition.Customers;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.runtime.ShardContext;
import io.domicile.protocol.wire.HashRequest;
import io.domicile.protocol.wire.PeerMessage;
import java.util.LinkedHashMap;
import java.util.List;

/** Hashes customers for the peers' comparisons: one batch per peer, and one slice per tick for all of them in turn. */
final class HashResponder {
    /** A batch is closed when its peer has not asked for this long. */
    private static final long TIMEOUT_MILLIS = 1_000;

    private record Job(RemoteReplica requester, HashBatch batch, long deadlineMillis) {
        void sendReply() {
            requester.sendBulk(PeerMessage.newBuilder().setHashReply(batch.createReply()));
        }
    }

    private final ShardContext context;
    private final Customers customers;
    private final LinkedHashMap<Integer, Job> jobsByNodeId = new LinkedHashMap<>();

    HashResponder(ShardContext context, Customers customers) {
        this.context = context;
        this.customers = customers;
    }

    void receiveRequest(RemoteReplica from, HashRequest request) {
        Job previous = jobsByNodeId.get(from.peer().getNodeId());
        boolean repeated = previous != null && previous.batch().getRequest().equals(request);
        if (previous != null && !repeated) {
            previous.batch().close();
        }
        HashBatch batch = previous != null && repeated ? previous.batch() : new HashBatch(context, customers, request);
        Job job = new Job(from, batch, context.getNowMillis() + TIMEOUT_MILLIS);
        jobsByNodeId.put(from.peer().getNodeId(), job);
        job.sendReply();
    }

    void tick() {
        for (Job job : List.copyOf(jobsByNodeId.values())) {
            if (context.getNowMillis() > job.deadlineMillis()) {
                job.batch().close();
                jobsByNodeId.remove(job.requester().peer().getNodeId());
            }
        }
        jobsByNodeId.values().stream()
                .filter(job -> job.batch().isScanning())
                .findFirst()
                .ifPresent(this::advanceJob);
    }

    private void advanceJob(Job job) {
        jobsByNodeId.putLast(job.requester().peer().getNodeId(), job);
        job.batch().scanSlice();
        if (!job.batch().isScanning()) {
            job.sendReply();
        }
    }
}
