package io.domicile.testing.simulation;

import static io.domicile.testing.simulation.Environment.require;

import com.google.protobuf.ByteString;
import io.domicile.core.customer.ResultKeys;
import io.domicile.core.customer.StoredResults;
import io.domicile.core.customer.SystemKeys;
import io.domicile.core.state.Customers;
import io.domicile.core.transaction.TransactionKeys;
import io.domicile.protocol.Digest;
import io.domicile.protocol.Limits;
import io.domicile.protocol.Requests;
import io.domicile.protocol.codec.ChangeView;
import io.domicile.protocol.codec.Slice;
import io.domicile.protocol.wire.Change;
import io.domicile.protocol.wire.ControlResult;
import io.domicile.protocol.wire.CustomerHeader;
import io.domicile.protocol.wire.Inquire;
import io.domicile.protocol.wire.MissingEvidence;
import io.domicile.protocol.wire.Request;
import io.domicile.protocol.wire.Response;
import io.domicile.protocol.wire.StoredDecision;
import io.domicile.protocol.wire.StoredRecord;
import io.domicile.protocol.wire.TransactionLink;
import io.domicile.testing.simulation.InvariantViolation.Invariant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks that a restore or an erasure records each decision, link and idempotency key that it drops, and that no node then takes the absence
 * of one for proof. It knows the records only from consecutive changes.
 */
final class EvidenceChecker {
    private static final ByteString DECISION_PREFIX = SystemKeys.FIRST.concat(ByteString.copyFromUtf8("d"));

    /** The offset of the nonce in the key of a decision. */
    private static final int NONCE_OFFSET = 2 + Long.BYTES;

    private record Key(int jurisdiction, Digest digest) {}

    private static final class State {
        final Map<ByteString, StoredRecord> records = new HashMap<>();
        final Map<ByteString, StoredRecord> droppedResults = new HashMap<>();
        final Set<Long> droppedDecisionNonces = new HashSet<>();
        CustomerHeader header = CustomerHeader.getDefaultInstance();
    }

    private final Environment environment;
    private final Map<Key, State> states = new HashMap<>();
    private final Set<Integer> recoveringJurisdictions = new HashSet<>();
    private final Set<Integer> recoveredJurisdictions = new HashSet<>();

    EvidenceChecker(Environment environment) {
        this.environment = environment;
    }

    void beginLoss(int jurisdiction) {
        recoveringJurisdictions.add(jurisdiction);
        recoveredJurisdictions.add(jurisdiction);
        states.keySet().removeIf(key -> key.jurisdiction() == jurisdiction);
    }

    void endLoss(int jurisdiction) {
        recoveringJurisdictions.remove(jurisdiction);
    }

    /** The cluster has had feature level 3 from its start. */
    void observeChange(int jurisdiction, ChangeView view) {
        if (view.getDigest().isCatalog() || recoveringJurisdictions.contains(jurisdiction)) {
            return;
        }
        Key key = new Key(jurisdiction, view.getDigest());
        State state = states.computeIfAbsent(key, _ -> new State());
        if (view.getHeader().getSequence() <= state.header.getSequence()) {
            return;
        }
        // Only the view's header has the placement of a change that does not alter it.
        CustomerHeader header = view.getHeader().toMessage();
        Change change = view.toMessage().toBuilder().setHeader(header).build();
        boolean isConsecutive = header.getSequence() == state.header.getSequence() + change.getSequenceOffset() + 1;
        if (isConsecutive
                && change.getClear()
                && (Customers.isResident(header) || header.getPlacement().getErased())) {
            checkDroppedRecords(key, state, change);
        } else if (header.getPlacement().getEpoch()
                == state.header.getPlacement().getEpoch()) {
            checkNewResults(key, state, change);
        }
        if (change.getClear() || !isConsecutive) {
            state.records.clear();
        }
        for (StoredRecord mutation : change.getMutationsList()) {
            if (mutation.getDeleted()) {
                state.records.remove(mutation.getKey());
            } else if (SystemKeys.isSystemKey(mutation.getKey()) && Customers.isResident(header)) {
                state.records.put(mutation.getKey(), mutation);
            }
        }
        state.header = header;
    }

    void checkResponse(Machine machine, Request request, long arrivalMillis, Response response) {
        Inquire inquiry = request.getTransactionControl().getInquire();
        if (request.getTransactionControl().hasInquire()
                && !inquiry.getAcceptsLostDecision()
                && response.hasControlResult()
                && response.getControlResult().equals(ControlResult.getDefaultInstance())) {
            State state = states.get(new Key(machine.jurisdiction, Requests.getDigest(request)));
            require(
                    state == null
                            || !state.droppedDecisionNonces.contains(
                                    inquiry.getId().getNonce()),
                    Invariant.EVIDENCE,
                    () -> machine + " aborts a part whose decision " + Requests.getDigest(request) + " has dropped");
        }
    }

    private void checkDroppedRecords(Key key, State state, Change change) {
        CustomerHeader header = change.getHeader();
        MissingEvidence missing = header.getPlacement().getMissingEvidence();
        Set<ByteString> keptKeys =
                change.getMutationsList().stream().map(StoredRecord::getKey).collect(Collectors.toSet());
        for (StoredRecord record : state.records.values()) {
            if (keptKeys.contains(record.getKey())
                    || (record.getExpiresAtMillis() != 0
                            && record.getExpiresAtMillis() <= header.getWatermarkMillis())) {
                continue;
            }
            if (record.getKey().startsWith(DECISION_PREFIX)) {
                long decisionTime = Slice.copyOf(record.getValue())
                        .parseMessage(StoredDecision.parser())
                        .getDecisionTime();
                requireRecorded(decisionTime <= missing.getDecisionsTime(), key, "decision");
                state.droppedDecisionNonces.add(
                        record.getKey().asReadOnlyByteBuffer().slice().getLong(NONCE_OFFSET));
            } else if (record.getKey().startsWith(TransactionKeys.LINK_PREFIX)) {
                long decisionTime = TransactionKeys.decodeLinkKey(Slice.copyOf(record.getKey()));
                requireRecorded(
                        decisionTime <= missing.getLinksTime() || isLinkUnneeded(key, header, record, decisionTime),
                        key,
                        "link");
            } else if (record.getKey().startsWith(SystemKeys.FIRST_RESULT)
                    && Customers.isResident(header)
                    && !keptKeys.contains(SystemKeys.DROPPED_RESULTS)) {
                requireRecorded(record.getExpiresAtMillis() <= missing.getResultsExpiryMillis(), key, "result");
                state.droppedResults.put(record.getKey(), record);
            }
        }
    }

    /** A search has checked the links from before a recovery. In a tombstone, a later link with the same counterpart stands for earlier ones. */
    private boolean isLinkUnneeded(Key key, CustomerHeader header, StoredRecord record, long decisionTime) {
        if (Customers.isResident(header)) {
            return recoveredJurisdictions.contains(key.jurisdiction());
        }
        TransactionLink link = Slice.copyOf(record.getValue()).parseMessage(TransactionLink.parser());
        return decisionTime < header.getCommitTime() - Limits.MIN_LINK_LIFETIME_MICROS
                || header.getPlacement().getMovesList().getLast().getErasedLinksList().stream()
                        .filter(kept -> kept.getDecisionTime() >= decisionTime)
                        .flatMap(kept -> Digest.joinHalves(kept.getCounterpartDigestsList()).stream())
                        .collect(Collectors.toSet())
                        .containsAll(Digest.joinHalves(link.getCounterpartDigestsList()));
    }

    private static void checkNewResults(Key key, State state, Change change) {
        CustomerHeader header = change.getHeader();
        for (StoredRecord mutation : change.getMutationsList()) {
            StoredRecord dropped = state.droppedResults.get(mutation.getKey());
            require(
                    dropped == null
                            || !ResultKeys.isKeyedResult(dropped)
                            || !StoredResults.decodeResponse(mutation).hasTransaction()
                            || dropped.getExpiresAtMillis() <= header.getWatermarkMillis()
                            || header.getPlacement().getMissingEvidence().getAcceptsLostKeys(),
                    Invariant.EVIDENCE,
                    () -> key.digest() + " runs a transaction whose result it has dropped");
        }
    }

    private void requireRecorded(boolean isRecorded, Key key, String recordKind) {
        require(
                isRecorded,
                Invariant.EVIDENCE,
                () -> key.digest() + " drops a " + recordKind + " without recording that");
        environment.addCount("evidence.dropped_" + recordKind + "s", 1);
    }
}
