package io.domicile.cli.data;

import io.domicile.client.RequestOptions;
import picocli.CommandLine.Option;

/** The option of every read. A picocli mixin. */
final class ConsistencyOption {
    private enum Consistency {
        LEASE,
        QUORUM
    }

    @Option(
            names = "--consistency",
            paramLabel = "MODE",
            defaultValue = "lease",
            description = "lease (default) or quorum. Both are linearizable; quorum needs no clock, but a round trip.")
    private Consistency consistency;

    RequestOptions applyTo(RequestOptions options) {
        return new RequestOptions.Values(options.idempotencyKey(), consistency == Consistency.QUORUM);
    }
}
