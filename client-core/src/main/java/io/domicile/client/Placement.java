package io.domicile.client;

/**
 * Where a customer resides.
 *
 * @param home the region that orders the customer's writes
 * @param epoch rises with every change of the home or the pin, and with every move and abort
 * @param pinned the home does not follow the customer's traffic
 */
public record Placement(String jurisdiction, String home, long epoch, boolean pinned, RequestTrace trace) {}
