package io.domicile.core.scrub;

import io.domicile.core.host.ShardSettings;
import io.domicile.core.peer.RemoteReplica;
import io.domicile.core.runtime.LoopScheduler;
import io.domicile.core.state.Customers;
import io.domicile.core.time.LocalClock;
import io.domicile.protocol.wire.HashRequest;
import io.domicile.protocol.wire.PeerMessage;
import java.util.LinkedHashMap;
import java.util.List;

/** Hashes customers for the peers' comparisons, one batch per peer. */
final class HashResponder {
    /** A batch is closed when its peer has not asked for this long. */
    private static final long TIMEOUT_MILLIS = 1_000;

    private record Job(RemoteReplica requester, HashBatch batch, long deadlineMillis) {
        void sendReply() {
            requester.sendBulk(PeerMessage.newBuilder().setHashReply(batch.createReply()));
        }
    }

    private final ShardSettings settings;
    private final LocalClock clock;
    private final LoopScheduler scheduler;
    private final Customers customers;
    private final LinkedHashMap<Integer, Job> jobsByNodeId = new LinkedHashMap<>();

    HashResponder(ShardSettings settings, LocalClock clock, LoopScheduler scheduler, Customers customers) {
        this.settings = settings;
        this.clock = clock;
        this.scheduler = scheduler;
        this.customers = customers;
    }

    void receiveRequest(RemoteReplica from, HashRequest request) {
        Job previous = jobsByNodeId.get(from.peer().getNodeId());
        boolean repeated = previous != null && previous.batch().getRequest().equals(request);
        if (previous != null && !repeated) {
            previous.batch().close();
        }
        HashBatch batch = previous != null && repeated
                ? previous.batch()
                : new HashBatch(settings, clock, scheduler, customers, request, () -> sendReply(from));
        Job job = new Job(from, batch, clock.getNowMillis() + TIMEOUT_MILLIS);
        jobsByNodeId.put(from.peer().getNodeId(), job);
        job.sendReply();
    }

    void tick() {
        for (Job job : List.copyOf(jobsByNodeId.values())) {
            if (clock.getNowMillis() > job.deadlineMillis()) {
                job.batch().close();
                jobsByNodeId.remove(job.requester().peer().getNodeId());
            }
        }
    }

    private void sendReply(RemoteReplica requester) {
        Job job = jobsByNodeId.get(requester.peer().getNodeId());
        if (job != null) {
            job.sendReply();
        }
    }
}
