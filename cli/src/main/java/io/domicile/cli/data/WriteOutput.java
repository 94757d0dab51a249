package io.domicile.cli.data;

import io.domicile.cli.console.Console;

/** The result of a put or delete: the customer's version after it. */
record WriteOutput(long version) {
    void print(Console console) {
        console.printResult(this, () -> "version " + version);
    }
}
