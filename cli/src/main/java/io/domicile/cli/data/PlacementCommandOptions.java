package io.domicile.cli.data;

import io.domicile.client.PlacementOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a re-home, a move and an erasure. A picocli mixin. */
final class PlacementCommandOptions {
    @Mixin
    private IdempotencyOption idempotency = new IdempotencyOption();

    @Option(
            names = "--expected-epoch",
            paramLabel = "EPOCH",
            description = "Fail with condition_failed unless the customer has this epoch.")
    private @Nullable Long expectedEpoch;

    PlacementOptions createPlacementOptions() {
        PlacementOptions options = PlacementOptions.of(idempotency.createRequestOptions());
        return expectedEpoch == null ? options : options.withExpectedEpoch(expectedEpoch);
    }
}
