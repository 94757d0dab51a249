package io.domicile.cli.transfer;

import io.domicile.cli.console.Console;
import io.domicile.server.json.ProblemJson;

/**
 * An input line that cannot succeed when it is retried. The other lines go on.
 *
 * @param subject names the line or the customer for the user
 */
record Rejection(long lineNumber, String subject, ProblemJson error) {
    /** The error code of a command that finished, but rejected some lines. */
    static final String LINES_REJECTED = "lines_rejected";

    Rejection(long lineNumber, ProblemJson error) {
        this(lineNumber, "line " + lineNumber, error);
    }

    void print(Console console) {
        String detail = subject + ": " + Console.escapeControlCharacters(error.detail());
        console.printError(new ProblemJson(error.code(), detail, false, null, error.jurisdiction(), error.epoch()));
    }
}
