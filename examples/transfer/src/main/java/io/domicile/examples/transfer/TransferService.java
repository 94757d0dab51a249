package io.domicile.examples.transfer;

import io.domicile.client.BlockingClient;
import io.domicile.client.Condition;
import io.domicile.client.Contents;
import io.domicile.client.DomicileException;
import io.domicile.client.ErrorCode;
import io.domicile.client.Move;
import io.domicile.client.Operation;
import io.domicile.client.OperationResult;
import io.domicile.client.Part;
import java.util.List;

/**
 * Transfers money by one transaction across customers, or through {@link Clearing} if the payee is abroad. Thread-safe.
 *
 * <p>Every step can be repeated at any time and by any process. A record that must be absent makes it idempotent. An
 * idempotency key would expire after 24 hours, and an outbox record may be older than that.
 */
public final class TransferService {
    public static final String BALANCE_KEY = "balance";

    static final String CLOSED_KEY = "closed";

    private static final String SENT_PREFIX = "sent/";

    // The routes of a transfer, besides the jurisdiction whose clearing customer has taken the amount.
    private static final String DIRECT = "(direct)";
    private static final String DECLINED = "(declined)";

    private final CustomerRouter router;
    private final Clearing clearing;

    public TransferService(CustomerRouter router) {
        this.router = router;
        clearing = new Clearing(router);
    }

    /**
     * Returns whether the payee has got the amount. It has not if the payer's balance is too low, or either account is closed or
     * the payee's missing. After an exception the outcome is unknown: call it again with the same {@code transfer}.
     */
    public boolean runTransfer(Transfer transfer) throws InterruptedException {
        // A refund needs a client of every jurisdiction, so without them a refusal must precede the debit.
        String route =
                router.hasAllClients() || isOpen(transfer.payee()) ? selectRoute(transfer) : declineTransfer(transfer);
        return route.equals(DIRECT) || (!route.equals(DECLINED) && clearing.settleTransfer(route, transfer));
    }

    /** Runs only the payer's transaction, and returns false if that is declined. {@link #relayOutboxes} pays a payee abroad. */
    public boolean debitPayer(Transfer transfer) throws InterruptedException {
        return !selectRoute(transfer).equals(DECLINED);
    }

    /**
     * Like {@link #runTransfer}, but returns one transaction earlier. {@link #relayOutboxes} deletes the outbox record, and
     * refunds the payer if the payee has refused the amount.
     */
    public boolean creditPayee(Transfer transfer) throws InterruptedException {
        String route = selectRoute(transfer);
        return route.equals(DIRECT) || (!route.equals(DECLINED) && clearing.creditPayee(route, transfer));
    }

    /** Completes all transfers abroad whose payers are debited, and returns their count. */
    public int relayOutboxes() throws InterruptedException {
        return clearing.relayOutboxes();
    }

    /** Closes an account whose balance is 0, and starts the customer's erasure. The router's clients need the role admin. */
    public Move closeAccount(String customerId) throws InterruptedException {
        if (Clearing.isClearingCustomer(customerId)) {
            throw new IllegalArgumentException("a clearing customer cannot be closed");
        }
        OperationResult balance = router.sendRequest(
                        customerId, client -> client.getAll(customerId, List.of(BALANCE_KEY)))
                .results()
                .get(0);
        if (balance.exists() && balance.value().parseLong() != 0) {
            throw new IllegalStateException("the balance is not 0; transfer it before you close the account");
        }
        List<Operation> closure = List.of(
                Operation.check(
                        BALANCE_KEY, balance.exists() ? Condition.ifVersion(balance.version()) : Condition.IF_ABSENT),
                Operation.put(CLOSED_KEY, Contents.EMPTY));
        router.sendRequest(customerId, client -> client.transact(customerId, closure));
        return router.sendRequest(customerId, client -> client.eraseCustomer(customerId));
    }

    /** Debits the payer, unless an earlier call has decided the transfer, and returns the route in the payer's record. */
    private String selectRoute(Transfer transfer) throws InterruptedException {
        if (Clearing.isClearingCustomer(transfer.payer()) || Clearing.isClearingCustomer(transfer.payee())) {
            throw new IllegalArgumentException("neither payer nor payee may be a clearing customer");
        }
        try {
            return router.sendRequest(transfer.payer(), client -> debitOnce(client, transfer));
        } catch (DomicileException e) {
            Clearing.requireRefusal(e);
        }
        return declineTransfer(transfer);
    }

    private boolean isOpen(String customerId) throws InterruptedException {
        try {
            router.sendRequest(
                    customerId,
                    client -> client.transact(customerId, List.of(Operation.check(CLOSED_KEY, Condition.IF_ABSENT))));
            return true;
        } catch (DomicileException e) {
            Clearing.requireRefusal(e);
            return false;
        }
    }

    /** Declines the transfer, unless an earlier call has decided it, and returns the route in the payer's record. */
    private String declineTransfer(Transfer transfer) throws InterruptedException {
        // Without this record, an earlier attempt with an unknown outcome could still succeed, after a deposit.
        String[] fields = router.putIfAbsent(
                        transfer.payer(), SENT_PREFIX + transfer.id(), encodeRoute(DECLINED, transfer))
                .decodeUtf8()
                .split(" ", 2);
        if (!fields[1].equals(transfer.encodeValue().decodeUtf8())) {
            throw new IllegalArgumentException("the transfer id was used with another payee or amount");
        }
        return fields[0];
    }

    private static String debitOnce(BlockingClient client, Transfer transfer) {
        try {
            client.transactAcross(List.of(
                    createDebit(DIRECT, transfer),
                    Clearing.createCredit(transfer.payee(), transfer.getReference(), transfer)));
            return DIRECT;
        } catch (DomicileException e) {
            if (e.getCode() != ErrorCode.WRONG_JURISDICTION) {
                throw e;
            }
        }
        // If it is the payer who is abroad, this read fails, and the router follows its hint.
        client.getAll(transfer.payer(), List.of(BALANCE_KEY));
        client.transactAcross(
                List.of(createDebit(client.getJurisdiction(), transfer), Clearing.prepareDeposit(client, transfer)));
        return client.getJurisdiction();
    }

    private static Part createDebit(String route, Transfer transfer) {
        return Part.of(
                transfer.payer(),
                Operation.put(SENT_PREFIX + transfer.id(), encodeRoute(route, transfer))
                        .withCondition(Condition.IF_ABSENT),
                Operation.check(CLOSED_KEY, Condition.IF_ABSENT),
                Operation.add(BALANCE_KEY, -transfer.amount(), 0));
    }

    private static Contents encodeRoute(String route, Transfer transfer) {
        return Contents.ofUtf8(route + " " + transfer.encodeValue().decodeUtf8());
    }
}
