package io.domicile.core.transaction;

import io.domicile.core.command.CommandEvaluator;
import io.domicile.core.command.Evaluation;
import io.domicile.core.customer.EvidenceHorizons;
import io.domicile.core.customer.Moves;
import io.domicile.core.routing.OwnedCustomer;
import io.domicile.core.runtime.Incarnations;
import io.domicile.core.state.Customers;
import io.domicile.core.state.LossMarks;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Quarantine;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.RequestView;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.Intent;
import io.domicile.protocol.wire.LinkPage;
import io.domicile.protocol.wire.Move;
import io.domicile.protocol.wire.Placement;
import io.domicile.protocol.wire.QuarantineReason;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.TransactionAudit;
import io.domicile.protocol.wire.TransactionLink;
import io.domicile.storage.RecordStore;
import java.util.List;
import java.util.function.Consumer;

/** Evaluates the steps by which an operator finds the transactions of which a recovery has kept only some parts. */
public final class AuditEvaluator implements CommandEvaluator {
    /** Reaches a customer who has left in its present jurisdiction. */
    public interface ForeignLinks {
        void fetchLinks(Digest digest, Placement placement, long afterTime, Consumer<Response.Builder> responder);

        void quarantineAbroad(
                Digest digest, Placement placement, TransactionLink link, Consumer<Response.Builder> responder);
    }

    private final LinkReader links;
    private final Incarnations incarnations;
    private final ForeignLinks foreignLinks;

    public AuditEvaluator(RecordStore store, Incarnations incarnations, ForeignLinks foreignLinks) {
        this.incarnations = incarnations;
        this.foreignLinks = foreignLinks;
        links = new LinkReader(store, incarnations);
    }

    @Override
    public void tryReads(RequestView request) {
        Digest digest = Requests.getDigest(request.toMessage());
        TransactionAudit step = request.toMessage().getTransactionAudit();
        if (step.hasListLinks()) {
            links.readPage(digest, -1, step.getListLinks());
        } else if (step.hasFindLink() && !links.hasPart(digest, step.getFindLink())) {
            links.readHorizon(digest);
        }
    }

    @Override
    public Evaluation evaluate(OwnedCustomer customer, RequestView request, Evaluation evaluation) {
        TransactionAudit step = request.toMessage().getTransactionAudit();
        Placement placement = customer.getPlacement();
        int generation = customer.getHeader().getGeneration();
        boolean isResident = Customers.isResident(placement);
        boolean hasRecovered = links.isFromEarlierIncarnation(0);
        LinkPage page = LinkPage.getDefaultInstance();
        if (step.hasFindLink()) {
            page = findPart(customer, step.getFindLink());
        } else if (!step.hasListLinks()) {
            if (isResident) {
                return evaluation
                        .setChange(createMark(customer))
                        .addResponse(Response.newBuilder().setLinkPage(page))
                        .markRepeatable()
                        .replyAfterCommit();
            } else if (step.hasPartialLink()
                    && !placement.getHintJurisdiction().isEmpty()
                    && incarnations.isSearchPending()) {
                // Outside a recovery, an operator has no authority over a customer abroad.
                return evaluation.replyRemotely(responder -> foreignLinks.quarantineAbroad(
                        customer.getDigest(), placement, step.getPartialLink(), responder));
            }
        } else if (hasRecovered && isResident) {
            page = links.readPage(
                    customer.getDigest(), Moves.getArrivalGeneration(generation, placement), step.getListLinks());
            if (page != null) {
                page = page.toBuilder()
                        .setIsRolledBack(LossMarks.needsAcceptance(placement))
                        .setIsIncomplete(EvidenceHorizons.mayLackLinks(placement, step.getListLinks()))
                        .build();
            }
        } else if (hasRecovered && placement.getErased()) {
            page = ErasedLinks.readPage(placement, step.getListLinks(), incarnations.getCurrent());
        } else if (hasRecovered && !placement.getHintJurisdiction().isEmpty()) {
            return evaluation.replyRemotely(responder ->
                    foreignLinks.fetchLinks(customer.getDigest(), placement, step.getListLinks(), response -> {
                        if (response.hasLinkPage() && !response.getLinkPage().getIsErased()) {
                            response.getLinkPageBuilder().setIsFromAbroad(true);
                        }
                        responder.accept(markLocalLinks(response, placement, generation));
                    }));
        }
        if (page == null) {
            customer.requestNextStep();
            return evaluation.retry();
        }
        return evaluation.reply(markLocalLinks(Response.newBuilder().setLinkPage(page), placement, generation));
    }

    /** Relates the links of other stays to the moves from here. A link's generation is the attempt of an arrival, or of a later purge. */
    private static Response.Builder markLocalLinks(Response.Builder response, Placement placement, int generation) {
        if (!response.hasLinkPage()) {
            return response;
        }
        // A recovery raises the generation to the attempt of an erasure abroad, which is no move between jurisdictions.
        int lastArrivalAttempt = response.getLinkPage().getLastArrivalAttempt();
        int lastStayGeneration = lastArrivalAttempt == 0 ? generation : Math.min(generation, lastArrivalAttempt);
        for (TransactionLink.Builder link : response.getLinkPageBuilder().getLinksBuilderList()) {
            List<Move> laterMoves = placement.getMovesList().stream()
                    .filter(move -> Moves.isCommitted(move) && move.getAttempt() > link.getGeneration())
                    .toList();
            if (laterMoves.stream().anyMatch(move -> move.getArrivalAttempt() <= link.getGeneration())) {
                link.clearIsFromOtherStay();
            } else if (laterMoves.isEmpty() && !Customers.isResident(placement)) {
                // A recovery does not reconstruct a move that was done.
                link.setPrecedesLostMove(link.getGeneration() < lastStayGeneration);
            }
            link.clearGeneration();
        }
        return response;
    }

    private LinkPage findPart(OwnedCustomer customer, TransactionLink link) {
        LinkPage.Builder page = LinkPage.newBuilder();
        Intent intent = Works.getWork(customer.getHeader()).getIntent();
        if (!Customers.isResident(customer.getPlacement())) {
            // A customer leaves only after its transactions are complete.
            page.setDeniesCommit(true)
                    .setLacksLink(customer.getPlacement().getLost())
                    .setIsUnknownId(customer.getHeader().getSequence() == 0);
        } else if (customer.isLockedForReads() && intent.getTransactionId().getNonce() == link.getNonce()) {
            page.addDeciderDigest(intent.getDeciderDigestHigh()).addDeciderDigest(intent.getDeciderDigestLow());
        } else if (!links.hasPart(customer.getDigest(), link)) {
            page.setDeniesCommit(true).setLacksLink(link.getDecisionTime() > links.readHorizon(customer.getDigest()));
        }
        return page.build();
    }

    public static Change.Builder createMark(OwnedCustomer customer) {
        Placement marked = Quarantine.addReason(
                        customer.getPlacement().toBuilder(), QuarantineReason.QUARANTINE_REASON_PARTIAL_TRANSACTION)
                .build();
        Change.Builder change = customer.createChange();
        change.getHeaderBuilder().setPlacement(marked);
        Move undecided = Moves.findUndecided(marked);
        return undecided == null ? change : Moves.abort(change, marked, undecided);
    }
}
