package io.domicile.cli.console;

import org.jspecify.annotations.Nullable;

/** An expected failure of a command. It is printed as {@code code: detail}, without a stack trace. */
public class CommandException extends RuntimeException {
    /** The arguments or an input file are wrong. */
    public static final String INVALID_ARGUMENT = "invalid_argument";

    /** An input exceeds its limit. */
    public static final String TOO_LARGE = "too_large";

    /** A signal such as Ctrl-C ended the command. */
    public static final String INTERRUPTED = "interrupted";

    /** A node, port or file that the command needs cannot be used now. */
    public static final String UNAVAILABLE = "unavailable";

    /** The command may or may not have taken effect. */
    public static final String OUTCOME_UNKNOWN = "outcome_unknown";

    /** The command ran to its end, and a result that it verifies is wrong. */
    public static final String CHECK_FAILED = "check_failed";

    private static final long serialVersionUID = 1;

    private final String code;

    public CommandException(String code, String detail) {
        this(code, detail, null);
    }

    public CommandException(String code, String detail, @Nullable Throwable cause) {
        super(detail, cause);
        this.code = code;
    }

    public static CommandException createInvalidArgument(String detail) {
        return new CommandException(INVALID_ARGUMENT, detail);
    }

    /** Throws {@code invalid_argument} with {@code detail} unless {@code condition} holds. */
    public static void requireArgument(boolean condition, String detail) {
        if (!condition) {
            throw createInvalidArgument(detail);
        }
    }

    public String getCode() {
        return code;
    }
}
