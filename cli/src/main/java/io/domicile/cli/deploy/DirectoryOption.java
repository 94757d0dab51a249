package io.domicile.cli.deploy;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option of the commands that need a cluster directory. A picocli mixin, or the superclass of one. */
public class DirectoryOption {
    @Option(
            names = "--dir",
            required = true,
            paramLabel = "DIR",
            defaultValue = "${env:DOMICILE_DIR}",
            description = "The cluster directory. [DOMICILE_DIR]")
    public Path root;
}
