package io.domicile.cli.data;

import io.domicile.client.Condition;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The conditions of a put or delete. A picocli mixin. */
final class ConditionOptions {
    @Option(names = "--if-version", paramLabel = "VERSION", description = "Only if the record has this version.")
    private @Nullable Long version;

    @Option(names = "--if-absent", arity = "0", description = "Only if the record does not exist.")
    private boolean absent;

    @Option(names = "--if-present", arity = "0", description = "Only if the record exists.")
    private boolean present;

    Condition createCondition() {
        return new Condition(version == null ? OptionalLong.empty() : OptionalLong.of(version), absent, present);
    }
}
