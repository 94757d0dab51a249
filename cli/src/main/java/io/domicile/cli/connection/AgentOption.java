package io.domicile.cli.connection;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --agent} option. A picocli mixin. */
public final class AgentOption {
    @Option(
            names = "--agent",
            paramLabel = "NAME",
            description = "The backup agent. Default: the first that has the time, or else the most recent.")
    public @Nullable String name;
}
