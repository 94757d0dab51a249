package io.domicile.core.transaction;

import io.domicile.core.customer.Moves;
import io.domicile.core.partition.Customers;
import io.domicile.core.partition.OwnedCustomer;
import io.domicile.core.runtime.Incarnations;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.codec.RecordView;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.LinkPage;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.TransactionAudit;
import io.domicile.protocol.wire.TransactionLink;
import io.domicile.protocol.wire.Work;
import io.domicile.storage.RecordStore;
import java.util.function.Consumer;

/** Executes the steps by which an operator finds the transactions of which a recovery has kept only some parts. */
public final class AuditExecutor {
    private final RecordStore store;
    private final LinkReader links;

    public AuditExecutor(RecordStore store, Incarnations incarnations) {
        this.store = store;
        links = new LinkReader(store, incarnations);
    }

    /** Makes the reads of {@link #execute} as a trial. */
    public void tryReads(Digest digest, TransactionAudit step) {
        if (step.hasListLinks()) {
            links.readPage(digest, -1, step.getListLinks());
        } else if (step.hasFindLink()) {
            hasLink(digest, step.getFindLink());
        }
    }

    /** Answers {@code step}, now or later, or returns false if it must run again. */
    public boolean execute(OwnedCustomer customer, TransactionAudit step, Consumer<Response.Builder> responder) {
        Placement placement = customer.getPlacement();
        LinkPage page = LinkPage.getDefaultInstance();
        if (!Customers.isResident(placement)) {
            // A customer leaves only after its transactions are complete.
            page = LinkPage.newBuilder().setLacksLink(placement.getLost()).build();
        } else if (step.hasListLinks()) {
            page = links.readPage(
                    customer.getDigest(), Moves.getArrivalGeneration(customer.getHeader()), step.getListLinks());
        } else if (step.hasFindLink()) {
            Work work = Works.getWork(customer.getHeader());
            boolean isPrepared = work.hasIntent()
                    && work.getIntent().getTransactionId().getNonce()
                            == step.getFindLink().getNonce();
            page = LinkPage.newBuilder()
                    .setLacksLink(!isPrepared && !hasLink(customer.getDigest(), step.getFindLink()))
                    .build();
        } else {
            customer.propose(
                    createMark(customer),
                    ControlExecutor.createCompletion(Response.newBuilder().setLinkPage(page), responder));
            return true;
        }
        if (page == null) {
            customer.requestNextStep();
            return false;
        }
        responder.accept(Response.newBuilder().setLinkPage(page));
        return true;
    }

    private boolean hasLink(Digest digest, TransactionLink expected) {
        RecordView record = new RecordView();
        return store.readRecord(
                        digest.high(), digest.low(), TransactionKeys.encodeLinkKey(expected.getDecisionTime()), record)
                && record.getValue().parseMessage(TransactionLink.parser()).getNonce() == expected.getNonce();
    }

    private static Change.Builder createMark(OwnedCustomer customer) {
        Placement marked = Quarantine.addReason(
                        customer.getPlacement().toBuilder(), QuarantineReason.QUARANTINE_REASON_PARTIAL_TRANSACTION)
                .build();
        Change.Builder change = customer.createChange();
        change.getHeaderBuilder().setPlacement(marked);
        Move undecided = Moves.findUndecided(marked);
        return undecided == null ? change : Moves.abort(change, marked, undecided);
    }
}
