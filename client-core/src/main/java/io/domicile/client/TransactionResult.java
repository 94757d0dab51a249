package io.domicile.client;

import java.util.List;

/**
 * The result of a transaction or a multi-get.
 *
 * @param version the customer's version after the transaction
 * @param results one per operation or key, in order
 */
public record TransactionResult(long version, List<OperationResult> results, String jurisdiction, RequestTrace trace) {}
