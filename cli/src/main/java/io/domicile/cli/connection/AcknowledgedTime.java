package io.domicile.cli.connection;

import io.domicile.client.DomicileClient;
import io.domicile.client.OperatorCalls;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Topology;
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
