package io.domicile.cli.transfer;

import io.domicile.cli.console.Console;
import io.domicile.server.json.ProblemJson;

/** An input line that cannot succeed when it is retried. The other lines go on. */
record Rejection(long lineNumber, ProblemJson error) {
    /** The error code of a command that finished, but rejected some lines. */
    static final String LINES_REJECTED = "lines_rejected";

    void print(Console console) {
        String detail = "line " + lineNumber + ": " + Console.escapeControlCharacters(error.detail());
        console.printError(new ProblemJson(error.code(), detail, false, null, error.jurisdiction(), error.epoch()));
    }
}
