package io.domicile.cli.connection;

import io.domicile.cli.console.CommandException;
import io.domicile.client.DomicileClient;
import io.domicile.client.OperatorCalls;
import io.domicile.core.backup.RestoreAudit;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.BackupReport;
import io.domicile.protocol.wire.ListCustomers;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Finds a hybrid time that covers every acknowledged write of a jurisdiction, whatever the wall clocks say. */
public final class AcknowledgedTime {
    private static final int MAX_OPEN_REQUEST_COUNT = 64;

    private AcknowledgedTime() {}

    /** An empty listing waits until its replica has applied all that the partition's leaders have committed. */
    public static long fetchTime(DomicileClient client) {
        Topology topology = client.getTopology();
        long time = 0;
        for (int first = 0; first < topology.partitionCount(); first += MAX_OPEN_REQUEST_COUNT) {
            List<CompletableFuture<Response>> answers = IntStream.range(
                            first, Math.min(first + MAX_OPEN_REQUEST_COUNT, topology.partitionCount()))
                    .mapToObj(partition -> requestEmptyListing(client, topology.getFirstDigest(partition)))
                    .toList();
            for (CompletableFuture<Response> answer : answers) {
                time = Math.max(time, answer.join().getCustomerList().getHighestTime());
            }
        }
        return Math.max(1, time);
    }

    /**
     * Returns the bounds of a restore from the agent with {@code report}. Fails if that lacks a recovery, since it then takes the
     * writes that the recovery has lost for present on the nodes.
     */
    public static RestoreAudit.Bounds computeRestoreBounds(
            DomicileClient client, BackupReport report, long acknowledgedTime) {
        if (report.getRestorePoint() < acknowledgedTime
                && report.getReconciledIncarnation()
                        < requestEmptyListing(client, client.getTopology().getFirstDigest(0))
                                .join()
                                .getIncarnation()) {
            throw new CommandException(
                    CommandException.UNAVAILABLE,
                    "the backup agent has not caught up with the last recovery of " + client.getJurisdiction()
                            + ", so it does not know which writes that has lost; wait until 'backup list' shows a later restore point,"
                            + " or name another agent with --agent");
        }
        // The restore point is below acknowledgedTime only after a timeout, by which every node's clock has passed
        // that.
        return new RestoreAudit.Bounds(report.getRestorePoint(), Math.max(report.getRestorePoint(), acknowledgedTime));
    }

    private static CompletableFuture<Response> requestEmptyListing(DomicileClient client, Digest digest) {
        return OperatorCalls.sendRequest(
                client,
                Request.newBuilder()
                        .setDigestHigh(digest.high())
                        .setDigestLow(digest.low())
                        .setIssuer(client.getJurisdiction())
                        .setListCustomers(ListCustomers.newBuilder()
                                .setLastDigestHigh(digest.high())
                                .setLastDigestLow(digest.low()))
                        .build());
    }
}
