package io.domicile.cli.data;

import io.domicile.cli.console.CommandException;
import io.domicile.client.RequestOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option of every write. A picocli mixin. */
final class IdempotencyOption {
    @Option(
            names = "--idempotency-key",
            paramLabel = "KEY",
            description = "Repeating the command with this key returns the first result and changes nothing.")
    private @Nullable String key;

    RequestOptions createRequestOptions() {
        if (key == null) {
            return RequestOptions.DEFAULT;
        }
        // An unset shell variable must not silently turn deduplication off.
        CommandException.requireArgument(!key.isEmpty(), "--idempotency-key is empty");
        return RequestOptions.withIdempotencyKey(key);
    }
}
