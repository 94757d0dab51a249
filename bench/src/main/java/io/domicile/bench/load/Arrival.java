package io.domicile.bench.load;

import io.domicile.bench.check.Customer;

/** A request of the stream with index {@code stream} whose operation is not drawn yet. See {@link ThreadLayout#drawSelector}. */
record Arrival(long scheduledNanos, int stream, Customer customer, int entryRegion, int clientSelector) {}
