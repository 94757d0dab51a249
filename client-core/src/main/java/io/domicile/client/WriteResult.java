package io.domicile.client;

/**
 * The result of a put or delete.
 *
 * @param version the customer's version after the write; after a put, also the record's version
 */
public record WriteResult(long version, RequestTrace trace) {}
