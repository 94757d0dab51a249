package io.domicile.cli.data;

import io.domicile.cli.connection.ConnectionOptions;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The customer that a command addresses, and the way to it. A picocli mixin. */
class CustomerOptions {
    @Parameters(index = "0", paramLabel = "CUSTOMER", description = "The customer id, such as eu:12345.")
    String id;

    @Mixin
    ConnectionOptions connection;
}
