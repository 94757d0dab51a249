package io.domicile.cli.console;

import java.util.Optional;
import picocli.CommandLine.ParseResult;

/** A command or mixin with options that have no effect in some combinations. It is checked before the command runs. */
public interface CheckedOptions {
    /** Returns the error message if the command would ignore an option of {@code arguments}. */
    Optional<String> findConflict(ParseResult arguments);
}
