package io.domicile.client;

import io.domicile.client.internal.ListCollector;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Topology;
import io.domicile.protocol.wire.CustomerList;
import io.domicile.protocol.wire.ListCustomers;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Turns a {@link CustomerQuery} into a {@link CustomerPage}. Thread-safe. */
final class CustomerPager {
    private final Topology topology;
    private final RequestSender sender;
    private final ResultDecoder decoder;
    private final ListCursors cursors;

    CustomerPager(Topology topology, RequestSender sender, ResultDecoder decoder) {
        this.topology = topology;
        this.sender = sender;
        this.decoder = decoder;
        cursors = new ListCursors(new CursorCodec(topology.clusterId(), decoder.getJurisdiction()));
    }

    CompletableFuture<CustomerPage> readPage(CustomerQuery query, boolean omitsIds) {
        ListCursors.Position start;
        try {
            start = cursors.decodePosition(query);
        } catch (DomicileException e) {
            return CompletableFuture.failedFuture(e);
        }
        Digest last = start.slice().getLastDigest();
        ListCustomers command = ListCustomers.newBuilder()
                .setLastDigestHigh(last.high())
                .setLastDigestLow(last.low())
                .setLimit(query.limit())
                .setQuarantinedOnly(query.quarantinedOnly())
                .setOmitsIds(omitsIds)
                .build();
        return sender.unwrapFailure(new ListCollector(topology, command, this::sendRequest, System::nanoTime)
                .collectPage(start.next())
                .thenApply(page -> new CustomerPage(
                        decoder.decodeCustomers(page.entries()),
                        Optional.ofNullable(page.next())
                                .map(next -> cursors.encodeCursor(
                                        new ListCursors.Position(start.slice(), next), query.quarantinedOnly()))
                                .map(query::withCursor))));
    }

    private CompletableFuture<CustomerList> sendRequest(Request.Builder request) {
        return sender.sendMessage(request.setIssuer(decoder.getJurisdiction()).build())
                .thenApply(Response::getCustomerList);
    }
}
