package io.domicile.client;

import io.domicile.protocol.Limits;

/**
 * One page of a jurisdiction's customers, in the order of their digests.
 *
 * @param limit the maximum customer count, from 1 to 100,000
 * @param slice with a cursor, {@link ListSlice#ALL} stands for the cursor's slice
 * @param quarantinedOnly lists the customers who wait for an operator, instead of the residents
 * @param cursor that of the previous page's {@link CustomerPage#nextQuery}; empty for the first page. It holds no customer id, and does not expire.
 */
public record CustomerQuery(int limit, ListSlice slice, boolean quarantinedOnly, String cursor) {
    public static final CustomerQuery DEFAULT = new CustomerQuery(1_000, ListSlice.ALL, false, "");

    public CustomerQuery {
        if (limit < 1 || limit > Limits.MAX_LISTED_CUSTOMERS) {
            throw new DomicileException(
                    ErrorCode.INVALID_ARGUMENT,
                    "limit must be from 1 to " + Limits.MAX_LISTED_CUSTOMERS + ", not " + limit);
        }
    }

    public CustomerQuery withLimit(int newLimit) {
        return new CustomerQuery(newLimit, slice, quarantinedOnly, cursor);
    }

    public CustomerQuery withSlice(ListSlice newSlice) {
        return new CustomerQuery(limit, newSlice, quarantinedOnly, cursor);
    }

    public CustomerQuery withQuarantinedOnly(boolean newQuarantinedOnly) {
        return new CustomerQuery(limit, slice, newQuarantinedOnly, cursor);
    }

    public CustomerQuery withCursor(String newCursor) {
        return new CustomerQuery(limit, slice, quarantinedOnly, newCursor);
    }
}
