/** The files of a cluster's directory, which both deployment and connections use. */
@NullMarked
package io.domicile.cli.directory;

import org.jspecify.annotations.NullMarked;
