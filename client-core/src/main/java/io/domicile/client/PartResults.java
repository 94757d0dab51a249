package io.domicile.client;

import java.util.List;

/**
 * The result of a transaction across customers.
 *
 * @param parts one per part, in order; after a replay, only that of the first, or none if its customer was erased
 * @param replayed an earlier call with the same idempotency key has applied the transaction
 */
public record PartResults(List<TransactionResult> parts, boolean replayed) {}
