package io.domicile.client;

/** An existing record, and the jurisdiction in which it was read. */
public record GetResult(Contents value, long version, String jurisdiction, RequestTrace trace) {}
