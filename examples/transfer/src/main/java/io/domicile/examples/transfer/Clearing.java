package io.domicile.examples.transfer;

import static io.domicile.examples.transfer.TransferService.BALANCE_KEY;

import io.domicile.client.BlockingClient;
import io.domicile.client.Condition;
import io.domicile.client.Contents;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.Operation;
import io.domicile.client.OperationResult;
import io.domicile.client.Part;
import io.domicile.client.ScanPage;
import io.domicile.client.ScanQuery;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Carries money between jurisdictions through clearing customers, which never move and are never erased. So an open transfer
 * outlasts its payer, and one scan per clearing customer finds it. Thread-safe.
 */
final class Clearing {
    /** Per jurisdiction. A transfer's reference selects one, so this number must never change. */
    private static final int CUSTOMER_COUNT = 4;

    private static final String OUTBOX_PREFIX = "outbox/";
    private static final String OUTCOME_PREFIX = "outcome/";
    private static final Contents CREDITED = Contents.ofUtf8("credited");
    private static final Contents REJECTED = Contents.ofUtf8("rejected");

    private final CustomerRouter router;

    Clearing(CustomerRouter router) {
        this.router = router;
    }

    /** Returns the part that puts {@code transfer} and its amount into an outbox in the jurisdiction of {@code client}. */
    static Part prepareDeposit(BlockingClient client, Transfer transfer) {
        return Part.of(
                createCustomer(client, transfer.getReference()),
                Operation.put(OUTBOX_PREFIX + transfer.getReference(), transfer.encodeValue()),
                Operation.add(BALANCE_KEY, transfer.amount()));
    }

    static boolean isClearingCustomer(String customerId) {
        String issuer = CustomerRouter.parseIssuer(customerId);
        return IntStream.range(0, CUSTOMER_COUNT)
                .anyMatch(index -> getCustomerId(issuer, index).equals(customerId));
    }

    static Part createCredit(String customerId, String reference, Transfer transfer) {
        return Part.of(
                customerId,
                Operation.put("received/" + reference, transfer.encodeValue()).withCondition(Condition.IF_ABSENT),
                Operation.check(TransferService.CLOSED_KEY, Condition.IF_ABSENT),
                Operation.add(BALANCE_KEY, transfer.amount()));
    }

    /** Throws {@code error}, unless a customer's state has caused it. */
    static void requireRefusal(DomicileException error) {
        if (error.getCode() != ErrorCode.CONDITION_FAILED && error.getCode() != ErrorCode.CUSTOMER_NOT_FOUND) {
            throw error;
        }
    }

    /** Pays the payee of a transfer in an outbox of {@code jurisdiction}, or else refunds it and returns false. */
    boolean settleTransfer(String jurisdiction, Transfer transfer) throws InterruptedException {
        String reference = transfer.getReference();
        List<Operation> completion = new ArrayList<>(List.of(Operation.delete(OUTBOX_PREFIX + reference)));
        boolean isCredited = creditPayee(jurisdiction, transfer);
        if (!isCredited && !payOut(jurisdiction, transfer.payer(), "refund:" + reference, transfer)) {
            completion.add(Operation.put("unclaimed/" + reference, transfer.encodeValue()));
        }
        String customerId = getCustomerId(jurisdiction, reference.hashCode());
        router.sendRequest(customerId, client -> client.transact(customerId, completion));
        return isCredited;
    }

    boolean creditPayee(String jurisdiction, Transfer transfer) throws InterruptedException {
        return payOut(jurisdiction, transfer.payee(), transfer.getReference(), transfer);
    }

    /** A failure concerns one transfer or jurisdiction, so it is thrown only after the others are settled. */
    int relayOutboxes() throws InterruptedException {
        int settledCount = 0;
        List<DomicileException> failures = new ArrayList<>();
        for (String jurisdiction : router.listJurisdictions()) {
            for (Transfer transfer : readOutboxes(jurisdiction, failures)) {
                try {
                    settleTransfer(jurisdiction, transfer);
                    settledCount++;
                } catch (DomicileException e) {
                    failures.add(e);
                }
            }
        }
        if (!failures.isEmpty()) {
            throw failures.get(0);
        }
        return settledCount;
    }

    /**
     * Credits the customer at most once, wherever it resides. If it returns false, no process can do so any more.
     *
     * @param source the jurisdiction of the outbox. Its outcome also prevents a credit in a jurisdiction that is added later.
     */
    private boolean payOut(String source, String customerId, String reference, Transfer transfer)
            throws InterruptedException {
        if (!hasOutcome(source, reference) && tryCredit(customerId, reference, transfer)) {
            return true;
        }
        // An earlier attempt may have succeeded, or be in progress, in any jurisdiction that exists once source has an
        // outcome.
        if (rejectUnlessCredited(source, reference)) {
            return true;
        }
        for (String jurisdiction : router.listJurisdictions()) {
            if (!jurisdiction.equals(source) && rejectUnlessCredited(jurisdiction, reference)) {
                return true;
            }
        }
        return false;
    }

    private boolean hasOutcome(String jurisdiction, String reference) throws InterruptedException {
        String clearingId = getCustomerId(jurisdiction, reference.hashCode());
        List<String> keys = List.of(computeOutcomeKey(reference), OUTCOME_PREFIX + reference);
        try {
            return router.sendRequest(clearingId, client -> client.getAll(clearingId, keys)).results().stream()
                    .anyMatch(OperationResult::exists);
        } catch (DomicileException e) {
            requireRefusal(e);
            return false;
        }
    }

    /** Returns false if the customer or an earlier outcome in its jurisdiction refuses the credit. */
    private boolean tryCredit(String customerId, String reference, Transfer transfer) throws InterruptedException {
        try {
            router.sendRequest(
                    customerId,
                    client -> client.transactAcross(List.of(
                            createCredit(customerId, reference, transfer),
                            Part.of(
                                    createCustomer(client, reference),
                                    Operation.check(OUTCOME_PREFIX + reference, Condition.IF_ABSENT),
                                    Operation.put(computeOutcomeKey(reference), CREDITED)
                                            .withCondition(Condition.IF_ABSENT),
                                    Operation.add(BALANCE_KEY, -transfer.amount())))));
            return true;
        } catch (DomicileException e) {
            requireRefusal(e);
            return false;
        }
    }

    /** Prevents a later credit in {@code jurisdiction}, and returns whether an earlier one has succeeded there. */
    private boolean rejectUnlessCredited(String jurisdiction, String reference) throws InterruptedException {
        router.requireClient(jurisdiction);
        String clearingId = router.sendRequest(
                getCustomerId(jurisdiction, reference.hashCode()),
                client -> createCustomer(client, jurisdiction, reference));
        return router.putIfAbsent(clearingId, computeOutcomeKey(reference), REJECTED)
                        .equals(CREDITED)
                || hasLegacyCredit(clearingId, reference);
    }

    /** The example of release 0.4.0 has the unhashed {@code reference} in the key of an outcome. */
    private boolean hasLegacyCredit(String clearingId, String reference) throws InterruptedException {
        OperationResult outcome = router.sendRequest(
                        clearingId, client -> client.getAll(clearingId, List.of(OUTCOME_PREFIX + reference)))
                .results()
                .get(0);
        return outcome.exists() && outcome.value().equals(CREDITED);
    }

    /** An outcome outlasts the payer, in any jurisdiction, so its key must not have the payer's id in {@code reference}. */
    private static String computeOutcomeKey(String reference) {
        try {
            byte[] hash = MessageDigest.getInstance("SHA-256").digest(reference.getBytes(StandardCharsets.UTF_8));
            return OUTCOME_PREFIX + HexFormat.of().formatHex(hash);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the JDK lacks SHA-256", e);
        }
    }

    /** Stops at the first timeout, since each further outbox of an unavailable jurisdiction would take as long. */
    private List<Transfer> readOutboxes(String jurisdiction, List<DomicileException> failures)
            throws InterruptedException {
        List<Transfer> transfers = new ArrayList<>();
        for (int index = 0; index < CUSTOMER_COUNT; index++) {
            try {
                transfers.addAll(readOutbox(getCustomerId(jurisdiction, index)));
            } catch (DomicileException e) {
                failures.add(e);
                if (e.isRetryable()) {
                    break;
                }
            }
        }
        return transfers;
    }

    private List<Transfer> readOutbox(String customerId) throws InterruptedException {
        List<Transfer> transfers = new ArrayList<>();
        try {
            for (Optional<ScanQuery> next = Optional.of(ScanQuery.ofPrefix(OUTBOX_PREFIX)); next.isPresent(); ) {
                ScanQuery query = next.get();
                ScanPage page = router.sendRequest(customerId, client -> client.scan(customerId, query));
                page.records()
                        .forEach(entry -> transfers.add(Transfer.decodeValue(
                                entry.key().decodeUtf8().substring(OUTBOX_PREFIX.length()), entry.value())));
                next = page.nextQuery();
            }
        } catch (DomicileException e) {
            if (e.getCode() != ErrorCode.CUSTOMER_NOT_FOUND) {
                throw e;
            }
        }
        return transfers;
    }

    private static String createCustomer(BlockingClient client, String reference) {
        return createCustomer(client, client.getJurisdiction(), reference);
    }

    /** Returns the id of the clearing customer for {@code reference}. A bank would create them all in advance. */
    private static String createCustomer(BlockingClient client, String jurisdiction, String reference) {
        String customerId = getCustomerId(jurisdiction, reference.hashCode());
        try {
            client.createCustomer(customerId, client.getRegion());
        } catch (DomicileException e) {
            if (e.getCode() != ErrorCode.CUSTOMER_EXISTS) {
                throw e;
            }
        }
        return customerId;
    }

    private static String getCustomerId(String jurisdiction, int hash) {
        return jurisdiction + ":clearing-" + Math.floorMod(hash, CUSTOMER_COUNT);
    }
}
